package io.tallystream.cluster.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tallystream.api.job.JobParameters;
import io.tallystream.cluster.Json;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.engine.JobVersions;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobClientTest {
  private final List<ControlCommand> commands = new CopyOnWriteArrayList<>();

  /** The upgrade is planned in batch 3, behind the stalled batch 2. */
  @Test
  void repeatsUpgradeThatIsBehindStalledBatch(@TempDir Path directory) throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answerRequest);
    server.start();
    try {
      ClusterConfig template =
          new ClusterTemplate().createConfig(directory.resolve("cluster.conf"));
      List<NodeSpec> nodes =
          template.spec().nodes().stream()
              .map(
                  node ->
                      new NodeSpec(
                          node.name(),
                          node.role(),
                          node.domain(),
                          "127.0.0.1",
                          1,
                          server.getAddress().getPort(),
                          2))
              .toList();
      ClusterConfig config =
          new ClusterConfig(
              template.file(),
              template.spec().withNodes(nodes),
              template.job(),
              template.dataRoot(),
              Map.of(),
              null,
              null);
      new JobClient(config, Duration.ofSeconds(30)).waitForUpgrade(3);
    } finally {
      server.stop(0);
    }
    assertThat(commands)
        .map(JobCommands::parseUpgrade)
        .map(JobUpgrade::getVersion)
        .containsOnly(
            JobVersions.createVersion(
                2, "example.Job", "hash", new JobParameters(Map.of("rate", "5"))));
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    Object answer =
        switch (exchange.getRequestURI().getPath()) {
          case JobRoutes.JOB_PATH ->
              new JobStatus(
                  1,
                  "example.Job",
                  "hash",
                  Map.of("rate", "5"),
                  3,
                  List.of(),
                  List.of(),
                  List.of(),
                  true);
          case TimeRoutes.TIME_PATH -> Map.of("plan_time_millis", 0);
          case JobRoutes.COMMANDS_PATH -> {
            commands.add(ControlCommand.parseFrom(exchange.getRequestBody()));
            yield Map.of("batch", 2);
          }
          default -> Map.of("visible_batch", commands.isEmpty() ? 1 : 2);
        };
    byte[] body = Json.formatJson(answer).getBytes(StandardCharsets.UTF_8);
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
