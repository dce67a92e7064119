package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.CSV_HEADER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.admin.local.LaunchOptions;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.admin.local.Ports;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.runtime.Endpoint;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Offers a worker with a 96 MiB heap several times that much unfinished or oversized input. */
class LimitsIT {
  private static final String ROW = "1,1,%d,42,2027-01-01T00:00:00Z,1,2\n";

  private final List<Socket> sockets = new ArrayList<>();

  @Test
  void smallWorkerServesOthersWhileSendersStall(@TempDir Path directory) throws Exception {
    ClusterTemplate template =
        new ClusterTemplate()
            .setWorkerCount(1)
            .setCoordinatorCount(1)
            .setSingleCopy(true)
            .setPartitionCount(4)
            .setBatchInterval(Duration.ofMillis(100));
    template.setBasePort(Ports.findFreeRange(template.getPortCount()));
    LaunchOptions smallHeap =
        new LaunchOptions(node -> List.of(), node -> List.of("-Xms96m", "-Xmx96m", "-Xmn24m"));
    try (ClusterFixture fixture = new ClusterFixture(directory)) {
      LocalCluster cluster = LocalCluster.createCluster(directory, template, smallHeap);
      cluster.startCluster();
      NodeSpec worker = cluster.getConfig().getNode("worker-0");

      byte[] largestFramePrefix = {0, 0, 0x40, 0};
      byte[] largestUploadHead =
          "POST /v1/records HTTP/1.1\r\nContent-Type: text/csv\r\nContent-Length: 16777216\r\n\r\n"
              .getBytes(UTF_8);
      for (int index = 0; index < 100; index++) {
        sendAndStall(worker.getSiteEndpoint(), largestFramePrefix);
        sendAndStall(worker.getHttpEndpoint(), largestUploadHead);
      }
      fixture.postCsvRows("worker-0", ROW.formatted(0));
      Path file = Files.writeString(directory.resolve("input.csv"), CSV_HEADER + ROW.formatted(1));
      fixture.sendFile(file).requireSuccess();
      closeSockets();

      assertRefused(fixture, 413, "text/csv", "a".repeat((16 << 20) + 1));
      assertRefused(fixture, 400, "text/csv", CSV_HEADER + "a".repeat(15 << 20));
      assertRefused(fixture, 400, "text/csv", CSV_HEADER + ",".repeat(15 << 20) + "1");
      assertRefused(fixture, 400, "application/x-ndjson", "{\"a\":" + "[".repeat(15 << 20));
      assertRefused(fixture, 400, "application/x-ndjson", "{\"site_id\":" + "1".repeat(15 << 20));
      fixture.waitForTotals("42", 2, 4, 2);
    } finally {
      closeSockets();
    }
  }

  /** Repeats after a 503, since the memory of closed uploads is freed asynchronously. */
  private static void assertRefused(
      ClusterFixture fixture, int expectedStatus, String contentType, String body) {
    int status =
        ClusterFixture.waitUpToTimeout()
            .until(
                () -> fixture.postRecords("worker-0", contentType, body).statusCode(),
                code -> code != 503);
    assertThat(status).isEqualTo(expectedStatus);
  }

  private void sendAndStall(Endpoint endpoint, byte[] head) throws IOException {
    Socket socket = new Socket(endpoint.host(), endpoint.port());
    sockets.add(socket);
    try {
      socket.getOutputStream().write(head);
      socket.getOutputStream().write(new byte[2 << 20]);
    } catch (IOException evicted) {
      // The worker may close a connection to stay within its memory limit.
    }
  }

  private void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
