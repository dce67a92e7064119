package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.process.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Records without ids move to a mirror in another Kafka cluster, and back. */
class KafkaMirrorIT extends KafkaTestBase {
  @Test
  void billsNoCopyInAMoveAndAFailback(@TempDir Path directory) throws Exception {
    kafka.broker.createTopic("usage", 1, Map.of());
    kafka.sendRecords("usage", "1", 3);
    Process originalSource = kafka.startSource("usage", "--group", "usage");
    kafka.assertRecordCount("1", 3);
    JsonNode original = readStatus().at("/topics/0");
    assertThat(original.at("/partitions/0/received_end_offset").asLong()).isEqualTo(3);

    moveToMirror(directory);

    // The reverse mirror copies two messages, and the source on the original still runs.
    kafka.sendRecords("usage", "1", 3);
    kafka.waitForMetric(originalSource, "blocked_partitions", 1);
    assertThat(kafka.runUntilCaughtUp("usage", "--group", "other").errors())
        .contains("would be billed again");
    assertPlannerRejectsCopy(original.get("site_id").asLong(), directory.resolve("rejects.csv"));

    assertThat(kafka.adoptTopic("usage", "--offsets=0=5").errors()).contains("was replaced by");
    kafka
        .adoptTopic("usage", "--offsets=0=5", "--replaces=copy", "--end-offsets=0=5")
        .requireSuccess();
    kafka.assertRecordCount("1", 6);

    kafka.stopSources();
    waitUpToTimeout()
        .untilAsserted(() -> kafka.broker.admin.deleteConsumerGroups(List.of("usage")).all().get());
    readTopic("usage", "--state-directory", directory.resolve("empty")).requireSuccess();
    kafka.assertRecordCount("1", 6);
  }

  /** The mirror has copies of the original's three messages, and two new ones. */
  private void moveToMirror(Path directory) throws Exception {
    try (KafkaFixture mirror = kafka.startOtherBroker(directory.resolve("mirror"))) {
      mirror.broker.createTopic("copy", 1, Map.of());
      mirror.sendRecords("copy", "1", 5);
      Object[] newHost = {"--group", "usage", "--state-directory", directory.resolve("state")};
      Tally.Result refused = mirror.runUntilCaughtUp("copy", newHost);
      assertThat(refused.exitCode()).isEqualTo(ExitCode.FAILURE);
      assertThat(refused.errors()).contains("would be billed again");
      assertThat(mirror.adoptTopic("copy", "--offsets=0=3").errors()).contains("pass --replaces");
      assertThat(
              mirror
                  .adoptTopic("copy", "--offsets=0=2", "--replaces=usage", "--end-offsets=0=2")
                  .errors())
          .contains("is received up to 0=3");
      kafka.assertRecordCount("1", 3);

      mirror
          .adoptTopic("copy", "--offsets=0=3", "--replaces=usage", "--end-offsets=0=3")
          .requireSuccess();
      JsonNode idlePartition = readStatus().at("/topics/0/partitions/0");
      assertThat(idlePartition.get("received_end_offset").asLong()).isZero();
      assertThat(idlePartition.get("first_unbilled_offset").asLong()).isEqualTo(3);
      mirror.runUntilCaughtUp("copy", newHost).requireSuccess();
      kafka.assertRecordCount("1", 5);
    }
  }

  private JsonNode readStatus() throws Exception {
    return Json.parseJson(
        Tally.runTally("kafka", "status", "-d", kafka.cluster.directory, "--json")
            .requireSuccess());
  }

  /** Sends offset 3 as a source would that has not seen the replacement. */
  private void assertPlannerRejectsCopy(long siteId, Path rejectsFile) throws Exception {
    kafka.cluster.postCsvRows("worker-0", siteId + ",0,3,1,1767225600000,1,10\n");
    waitUpToTimeout()
        .untilAsserted(
            () -> assertThat(kafka.readRejectReasons("")).containsExactly("offset_not_admitted"));
    Tally.runTally("ledger", "rejects", "-d", kafka.cluster.directory, "--output", rejectsFile)
        .requireSuccess();
    assertThat(rejectsFile).content().contains("offset_not_admitted");
    kafka.cluster.sendFile(rejectsFile).requireSuccess();
    kafka.assertRecordCount("1", 5);
  }
}
