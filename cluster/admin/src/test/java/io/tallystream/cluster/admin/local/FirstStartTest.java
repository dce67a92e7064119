package io.tallystream.cluster.admin.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstStartTest {
  @TempDir Path directory;

  @Test
  void isNotPendingBesideDataFromBeforeTheMarker() throws IOException {
    ClusterConfig config =
        ClusterConfig.readFile(
            Files.writeString(
                directory.resolve(ClusterConfig.FILE_NAME),
                """
        cluster_id = test
        partitions = 2
        nodes = [
          { name = coordinator-0, role = coordinator, host = "127.0.1.1", node_port = 7400, http_port = 7401 }
          { name = ledger-0, role = ledger, host = "127.0.2.1", node_port = 7400, http_port = 7401 }
          { name = worker-0, role = worker, host = "127.0.3.1", node_port = 7400, http_port = 7401, site_port = 7402 }
          { name = worker-1, role = worker, host = "127.0.3.2", node_port = 7400, http_port = 7401, site_port = 7402 }
        ]
        """));
    FirstStart start = new FirstStart(config, directory);
    start.markPending();
    Path file =
        Files.createFile(
            Files.createDirectories(config.getDataDirectory("worker-0")).resolve("identity"));
    assertThat(start.isPending()).isTrue();
    // Like a file that a node renames after the listing, this entry has no modification time.
    Files.createSymbolicLink(file.resolveSibling("renamed"), directory.resolve("absent"));
    assertThat(start.isPending()).isTrue();

    Files.setLastModifiedTime(file, FileTime.fromMillis(1_000));

    assertThat(start.isPending()).isFalse();
  }
}
