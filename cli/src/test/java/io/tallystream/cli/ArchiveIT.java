package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.archive.store.ObjectStores;
import io.tallystream.archive.store.S3Server;
import io.tallystream.cluster.admin.local.Ports;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.proto.ArchiveClaim;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The archive's commands, with a cluster of processes and a real S3 server. */
class ArchiveIT {
  private static final String URL = "s3://" + S3Server.BUCKET + "/cluster";

  @TempDir Path directory;
  private S3Server server;
  private ClusterFixture cluster;

  @BeforeEach
  void startServer() throws IOException {
    String executable = System.getenv("SEAWEEDFS_EXECUTABLE");
    assumeTrue(executable != null, "SEAWEEDFS_EXECUTABLE is not set; bin/test sets it");
    cluster = new ClusterFixture(directory.resolve("cluster"));
    server =
        S3Server.startServer(Path.of(executable), Files.createDirectory(directory.resolve("s3")));
    server.createBucket();
  }

  @AfterEach
  void stopProcesses() throws InterruptedException {
    if (server != null) {
      server.stopServer();
      cluster.close();
    }
  }

  @Test
  void archivesInADirectoryAndThenInABucketUntilItIsClaimed() throws Exception {
    runCommand(
            "cluster",
            "start",
            "--archive",
            directory.resolve("archive"),
            "--partitions=8",
            "--batch-interval=100ms",
            "--base-port",
            Ports.findFreeRange(20))
        .requireSuccess();
    billRecord(1);
    runCommand("backup").requireSuccess();
    // Without the pause, the leader would replace the lost backup within seconds.
    runCommand("archive", "pause").requireSuccess();
    Files.move(directory.resolve("archive/backups"), directory.resolve("backups"));
    assertThat(runCommand("archive", "verify").errors()).contains("lists no backup");
    runCommand("archive", "resume").requireSuccess();
    runCommand("backup").requireSuccess();
    assertThat(runCommand("archive", "verify").requireSuccess())
        .contains("batches 1 to", "with 1 records");
    assertThat(runCommand("archive", "enable", URL).errors()).contains("tally archive pause");
    assertThat(runCommand("archive", "pause").requireSuccess()).contains("paused");
    assertThat(runCommand("archive", "enable", "s3://writer:password@archive").errors())
        .contains("AWS_ACCESS_KEY_ID")
        .doesNotContain("password");
    assertThat(runCommand("archive", "enable", "s3://missing-bucket").errors())
        .contains("Cannot create s3://missing-bucket/");

    assertThat(runCommand("archive", "enable", URL).requireSuccess()).contains("active");
    billRecord(2);
    runCommand("archive", "pause").requireSuccess();
    billRecord(3);
    runCommand("archive", "resume").requireSuccess();
    billRecord(4);
    runCommand("backup").requireSuccess();
    assertThat(runCommand("archive", "verify").requireSuccess())
        .contains("with 3 records")
        .doesNotContain("gap");

    claimArchive();
    ClusterFixture.waitUpToTimeout()
        .untilAsserted(
            () ->
                assertThat(
                        cluster
                            .postRecords(
                                "worker-0", "text/csv", ClusterFixture.CSV_HEADER + formatRow(5))
                            .body())
                    .contains("taken over"));
    assertThat(runCommand("archive", "status").requireSuccess())
        .contains("fenced", "claim")
        .containsPattern("Archived batch: +(\\d+)\nPublished batch: \\1\n");
    assertThat(runCommand("archive", "verify").requireSuccess()).contains("with 3 records");
    ClusterFixture.waitUpToTimeout()
        .until(() -> cluster.getPath("ledger-0", "/v1/totals").statusCode() == 503);
  }

  private void claimArchive() throws IOException {
    server.configureClients();
    try (ObjectStore store = ObjectStores.openStore(URL)) {
      ArchiveReader reader = new ArchiveReader(store);
      ArchiveManifest last = reader.readManifest(reader.findLastIndex());
      while (!last.hasClaim()) {
        last =
            ManifestChain.createManifest(
                store,
                ManifestChain.startManifest(ManifestChain.getPosition(last), last.getClusterId(), 0)
                    .setTimeline(1)
                    .setClaim(ArchiveClaim.getDefaultInstance())
                    .build());
      }
    }
  }

  private void billRecord(int recordNumber) {
    cluster.postCsvRows("worker-0", formatRow(recordNumber));
    cluster.waitForTotals("7", 10L * recordNumber, 20L * recordNumber, recordNumber);
  }

  private static String formatRow(int recordNumber) {
    return "1,1,%d,7,2026-01-05T00:00:00Z,10,20\n".formatted(recordNumber - 1);
  }

  private Tally.Result runCommand(Object... arguments) {
    ProcessBuilder process = Tally.createProcess(arguments);
    process.command().addAll(List.of("--directory", cluster.directory.toString()));
    process.environment().putAll(server.getClientEnvironment());
    return Tally.runProcess(process);
  }
}
