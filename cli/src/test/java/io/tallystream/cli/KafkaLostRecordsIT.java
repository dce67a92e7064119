package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaLostRecordsIT {
  /** No batch contradicts the workers' snapshot, so the cluster's timeline does not change. */
  @Test
  void rewindsAfterTheWorkersLoseAcknowledgedRecords(@TempDir Path directory) throws Exception {
    try (KafkaFixture kafka = new KafkaFixture(directory)) {
      ClusterFixture cluster = kafka.cluster;
      cluster.createClusterWithDefaults("--partitions=8", "--coordinators=1", "--workers=2");
      kafka.broker.createTopic("usage", 1, Map.of());
      kafka.sendRecords("usage", "7", 2);
      Process source = kafka.startSource("usage");
      kafka.assertRecordCount("7", 2);
      ForkTestBase.runShell(
          cluster,
          "kill -9 $(cat run/coordinator-0.pid) && kill -STOP $(cat run/worker-*.pid) && mkdir snapshot && cp -a data/worker-* snapshot && kill -CONT $(cat run/worker-*.pid)");
      kafka.sendRecords("usage", "7", 3);
      kafka.waitForMetric(source, "acknowledged_messages_total", 5);

      cluster.runClusterCommand("stop").requireSuccess();
      ForkTestBase.runShell(cluster, "rm -r data/worker-* && mv snapshot/* data");
      cluster.runClusterCommand("start").requireSuccess();

      kafka.assertRecordCount("7", 5);
      assertThat(kafka.readRejectReasons("")).isEmpty();
    }
  }
}
