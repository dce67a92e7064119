package io.tallystream.cluster.admin.job;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.job.command.JobStatus;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.routes.DismissalRoute;
import io.tallystream.cluster.routes.JobRoutes;
import io.tallystream.cluster.routes.TimeRoutes;
import io.tallystream.metering.CycleDayChanges;
import io.tallystream.metering.PeriodTotalsJob;
import io.tallystream.protocol.TimelineProgress;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.ControlCommand;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Connects a client to a fake follower and a fake leader, which records the commands. */
public abstract class FakeLeaderTestBase {
  protected final List<ControlCommand> commands = new CopyOnWriteArrayList<>();

  protected final AtomicInteger followerRequestCount = new AtomicInteger();
  private HttpServer follower;
  private HttpServer server;
  protected ClusterConfig config;
  protected JobClient client;
  protected volatile long historyDelayMillis;

  @BeforeEach
  protected void startLeader(@TempDir Path directory) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answerRequest);
    server.start();
    follower = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    follower.createContext(
        "/",
        exchange -> {
          if (commands.isEmpty() && exchange.getRequestMethod().equals("POST")) {
            followerRequestCount.incrementAndGet();
          }
          try (exchange) {
            exchange.sendResponseHeaders(503, -1);
          }
        });
    follower.start();
    ClusterConfig template = new ClusterTemplate().createConfig(directory.resolve("cluster.conf"));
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
                        (node.name().equals("coordinator-0") ? follower : server)
                            .getAddress()
                            .getPort(),
                        2))
            .toList();
    config =
        new ClusterConfig(
            template.file(),
            template.spec().withNodes(nodes),
            template.job(),
            template.dataRoot(),
            Map.of(),
            null,
            null,
            "");
    client = new JobClient(config, Duration.ofSeconds(30));
  }

  @AfterEach
  protected void stopLeader() {
    server.stop(0);
    follower.stop(0);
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
                  List.of(
                      JobStatus.Table.describeTable(PeriodTotalsJob.CYCLE_DAYS, 0),
                      JobStatus.Table.describeTable(CycleDayChanges.TABLE, 0)),
                  List.of(),
                  List.of(),
                  true);
          case TimeRoutes.TIME_PATH -> Map.of("plan_time_millis", 0, "planning_delay_millis", 0);
          case "/v1/history" -> Map.of(TimelineProgress.DELAY_NAME, historyDelayMillis);
          case JobRoutes.COMMANDS_PATH, DismissalRoute.PATH -> {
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
