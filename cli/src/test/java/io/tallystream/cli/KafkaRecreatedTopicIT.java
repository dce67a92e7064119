package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cli.common.ExitCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A topic is deleted and created again. */
class KafkaRecreatedTopicIT extends KafkaTestBase {
  KafkaRecreatedTopicIT() {
    super("--set", "max_site_openings_per_hour=20");
  }

  @Test
  void billsReusedOffsetsOfARecreatedTopic() throws Exception {
    kafka.createAdoptedTopic("recreated", 1, Map.of());
    kafka.sendRecords("recreated", "4", 5);
    Process source = kafka.startSource("recreated", "--group", "recreated");
    kafka.assertRecordCount("4", 5);

    // The paused source keeps position 5, which the new topic passes.
    Tally.sendSignal("STOP", source.toHandle());
    kafka.broker.admin.deleteTopics(List.of("recreated")).all().get();
    kafka.broker.createTopic("recreated", 1, Map.of());
    kafka.sendRecords("recreated", "4", 8);
    Tally.sendSignal("CONT", source.toHandle());

    kafka.waitForMetric(source, "refused_topics", 1);
    kafka.assertRecordCount("4", 5);
    kafka.adoptTopic("recreated", "--from-beginning").requireSuccess();
    kafka.assertRecordCount("4", 13);
    kafka.waitForMetric(source, "deleted_topics_total", 1);
    assertThat(kafka.readMetric(source, "expired_offsets_total")).isZero();
  }

  @Test
  void reportsATopicThatWasRecreatedWhileTheSourceWasStopped() throws Exception {
    kafka.createAdoptedTopic("stopped", 1, Map.of());
    kafka.sendRecords("stopped", "2", 1);
    readTopic("stopped").requireSuccess();
    kafka.sendRecords("stopped", "2", 10);
    kafka.broker.admin.deleteTopics(List.of("stopped")).all().get();
    kafka.createAdoptedTopic("stopped", 1, Map.of());
    kafka.sendRecords("stopped", "2", 3);

    Tally.Result result = readTopic("stopped");
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(result.errors()).contains("ALARM topic=stopped", "was deleted");
    kafka.assertRecordCount("2", 4);
  }

  @Test
  void reportsARecreatedTopicWithoutTheStateDirectory(@TempDir Path emptyDirectory)
      throws Exception {
    kafka.createAdoptedTopic("stateless", 1, Map.of());
    kafka.sendRecords("stateless", "902", 1);
    readTopic("stateless").requireSuccess();
    kafka.sendRecords("stateless", "902", 5);
    kafka.broker.admin.deleteTopics(List.of("stateless")).all().get();
    kafka.broker.createTopic("stateless", 1, Map.of());
    kafka.sendRecords("stateless", "902", 3);

    Tally.Result result = readTopic("stateless", "--state-directory", emptyDirectory);
    kafka.assertRecordCount("902", 1);
    assertThat(result.errors()).contains("ALARM topic=stateless", "is not adopted");
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    kafka.adoptTopic("stateless", "--from-beginning").requireSuccess();
    readTopic("stateless", "--state-directory", emptyDirectory.resolve("next")).requireSuccess();
    kafka.assertRecordCount("902", 4);
  }

  @Test
  void reportsAndReadsARecreatedTopicWithOwnIdsWithoutAdoption(@TempDir Path emptyDirectory)
      throws Exception {
    kafka.broker.createTopic("identified", 1, Map.of());
    kafka.sendMessages("identified", formatIdentified("905", 7, 1, 0));
    readTopic("identified", "--missing-ids", "stop").requireSuccess();
    kafka.broker.admin.deleteTopics(List.of("identified")).all().get();
    kafka.broker.createTopic("identified", 1, Map.of());
    kafka.sendMessages(
        "identified", formatIdentified("905", 7, 1, 0), formatIdentified("905", 7, 1, 1));

    Tally.Result result =
        readTopic("identified", "--missing-ids", "stop", "--state-directory", emptyDirectory);
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(result.errors()).contains("ALARM topic=identified", "was deleted");
    kafka.assertRecordCount("905", 2);
  }

  @Test
  void outlastsABootstrapNameThatStopsResolving(@TempDir Path directory) throws Exception {
    kafka.createAdoptedTopic("unresolved", 1, Map.of());
    kafka.sendRecords("unresolved", "903", 1);
    Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost broker.test\n");
    Path log = directory.resolve("log");
    ProcessBuilder command =
        Tally.createProcess(
            "kafka",
            "-d",
            kafka.cluster.directory,
            "--topic=unresolved",
            "--group=unresolved",
            "--missing-ids=offset",
            "--bootstrap-server=" + kafka.broker.address.replaceFirst(".*:", "broker.test:"));
    command
        .environment()
        .put(
            "JAVA_TOOL_OPTIONS",
            "-Djdk.net.hosts.file="
                + hosts
                + " -Dsun.net.inetaddr.ttl=0 -Dsun.net.inetaddr.negative.ttl=0");
    Process source = command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      kafka.assertRecordCount("903", 1);
      Files.writeString(hosts, "127.0.0.1 localhost\n");
      kafka.broker.admin.deleteTopics(List.of("unresolved")).all().get();
      kafka.createAdoptedTopic("unresolved", 1, Map.of());
      kafka.sendRecords("unresolved", "903", 1);
      waitUpToTimeout().until(() -> Files.readString(log).contains("No resolvable bootstrap"));
      Files.writeString(hosts, "127.0.0.1 localhost broker.test\n");
      kafka.assertRecordCount("903", 2);
    } finally {
      Tally.killProcess(source);
    }
  }
}
