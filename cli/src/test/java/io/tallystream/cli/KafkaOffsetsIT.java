package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.process.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The group's offsets follow what the cluster has, through resets, limits and restores. */
class KafkaOffsetsIT extends KafkaTestBase {
  KafkaOffsetsIT() {
    super("--set", "max_site_openings_per_hour=100");
  }

  @Test
  void resumesOffsetsOfRelease01AndReportsOnlyAResetThatSkips() throws Exception {
    kafka.createAdoptedTopic("reset", 1, Map.of());
    kafka.sendRecords("reset", "1", 5);
    Uuid topicId = kafka.broker.readTopicId("reset");
    setOffset("reset", new OffsetAndMetadata(2, "tallystream-1 " + topicId + " 0 2"));
    readTopic("reset").requireSuccess();
    kafka.assertRecordCount("1", 3);

    int rejectCount = kafka.readRejectReasons("").size();
    setOffset("reset", new OffsetAndMetadata(3));
    readTopic("reset").requireSuccess();

    kafka.sendRecords("reset", "1", 4);
    setOffset("reset", new OffsetAndMetadata(9));
    Tally.Result skipped = readTopic("reset");
    assertThat(skipped.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(skipped.errors()).contains("ALARM skipped_offsets");
    assertThat(Json.parseJson(skipped.output()).get("skipped_offsets").asLong()).isEqualTo(4);
    kafka.assertRecordCount("1", 3);
    assertThat(kafka.readRejectReasons("topic=reset"))
        .singleElement()
        .asString()
        .contains("offsets 5 to 8");
    assertThat(kafka.readRejectReasons("")).as("the rewind adds none").hasSize(rejectCount + 1);
  }

  @Test
  void commitsNoOffsetBeforeItsAcknowledgement() throws Exception {
    kafka.createAdoptedTopic("unacknowledged", 1, Map.of());
    kafka.sendRecords("unacknowledged", "8", 1);
    Process source = kafka.startSource("unacknowledged", "--group", "unacknowledged");
    waitUpToTimeout().until(() -> readCommit("unacknowledged").offset() == 1);

    List<ProcessHandle> workers =
        List.of("worker-0", "worker-1").stream()
            .map(name -> kafka.cluster.openCluster().findProcess(name).orElseThrow())
            .toList();
    workers.forEach(worker -> Tally.sendSignal("STOP", worker));
    try {
      kafka.sendRecords("unacknowledged", "8", 3);
      kafka.waitForMetric(source, "lag_offsets", 3);
      Thread.sleep(2000);
      source.destroy();
      source.waitFor();
      assertThat(readCommit("unacknowledged").offset()).isEqualTo(1);
    } finally {
      workers.forEach(worker -> Tally.sendSignal("CONT", worker));
    }
    kafka.runUntilCaughtUp("unacknowledged", "--group", "unacknowledged").requireSuccess();
    kafka.assertRecordCount("8", 4);
  }

  @Test
  void billsOtherSitesBehindALimitedOneAndReadsItAgainLater() throws Exception {
    kafka.createAdoptedTopic("limited", 1, Map.of());
    for (int message = 0; message < 50; message++) {
      kafka.sendMessages(
          "limited",
          IntStream.range(5000 * message, 5000 * (message + 1))
              .mapToObj(streamId -> formatIdentified("5", 7, streamId, 0))
              .collect(Collectors.joining("\n")));
    }
    kafka.sendMessages("limited", formatIdentified("6", 8, 1, 0));
    Process source = kafka.startSource("limited", "--group", "limited", "--consumers", 1);
    kafka.cluster.waitForTotals("6", 1, 10, 1);
    kafka.waitForMetric(source, "deferred_sites", 1);
    assertThat(kafka.readMetric(source, "lag_offsets")).isEqualTo(51);

    kafka.cluster.runClusterCommand("stop").requireSuccess();
    Path configuration = kafka.cluster.directory.resolve("cluster.conf");
    Files.writeString(
        configuration,
        Files.readString(configuration)
            .replaceFirst("(max_site_openings_per_hour\\W+)100", "$11000000"));
    kafka.cluster.runClusterCommand("start").requireSuccess();
    waitUpToTimeout().until(() -> kafka.readMetric(source, "lag_offsets") == 0);
    kafka.assertRecordCount("5", 250_000);
    kafka.assertRecordCount("6", 1);
  }

  @Test
  void readsAgainWhatARestoredClusterLacksAndRefusesAnotherCluster(@TempDir Path directory)
      throws Exception {
    kafka.createAdoptedTopic("restored", 1, Map.of());
    kafka.sendRecords("restored", "7", 2);
    readTopic("restored").requireSuccess();
    Path data = kafka.cluster.directory.resolve("data");
    Path backup = directory.resolve("backup");
    kafka.cluster.runClusterCommand("stop").requireSuccess();
    runProgram("cp", "-a", data, backup);
    kafka.cluster.runClusterCommand("start").requireSuccess();
    kafka.sendRecords("restored", "7", 3);
    readTopic("restored").requireSuccess();
    kafka.assertRecordCount("7", 5);

    kafka.cluster.runClusterCommand("stop").requireSuccess();
    runProgram("mv", data, directory.resolve("lost"));
    runProgram("cp", "-a", backup, data);
    kafka.cluster.runClusterCommand("start").requireSuccess();
    kafka.assertRecordCount("7", 2);
    readTopic("restored").requireSuccess();
    kafka.assertRecordCount("7", 5);

    Path configuration = Files.createDirectory(directory.resolve("other")).resolve("cluster.conf");
    String clusterId = kafka.cluster.openCluster().getConfig().spec().clusterId();
    Files.writeString(
        configuration,
        Files.readString(kafka.cluster.directory.resolve("cluster.conf"))
            .replace(clusterId, "0".repeat(clusterId.length())));
    Tally.Result refused =
        Tally.runTally(
            "kafka",
            "-d",
            configuration.getParent(),
            "--topic=restored",
            "--group=restored",
            "--until-caught-up",
            "--bootstrap-server=" + kafka.broker.address);
    assertThat(refused.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(refused.errors()).contains("belong to cluster=" + clusterId);
  }
}
