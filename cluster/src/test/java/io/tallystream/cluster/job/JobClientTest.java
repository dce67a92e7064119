package io.tallystream.cluster.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tallystream.api.data.Columns;
import io.tallystream.api.job.JobParameters;
import io.tallystream.cluster.Json;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.node.DismissalRoute;
import io.tallystream.engine.JobVersions;
import io.tallystream.formats.TextFormat;
import io.tallystream.metering.CycleDayChanges;
import io.tallystream.metering.PeriodTotalsJob;
import io.tallystream.protocol.HistoryProgress;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.RejectFilter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobClientTest {
  private final List<ControlCommand> commands = new CopyOnWriteArrayList<>();

  private final AtomicInteger followerRequestCount = new AtomicInteger();
  private HttpServer follower;
  private HttpServer server;
  private ClusterConfig config;
  private JobClient client;
  private volatile long historyDelayMillis;

  @BeforeEach
  void startLeader(@TempDir Path directory) throws IOException {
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
            null);
    client = new JobClient(config, Duration.ofSeconds(30));
  }

  @AfterEach
  void stopLeader() {
    server.stop(0);
    follower.stop(0);
  }

  @Test
  void sendsACommandFirstToTheLeaderThatGaveItsDeadline() {
    client.dismissRejects(RejectFilter.getDefaultInstance());

    assertThat(followerRequestCount).hasValue(0);
  }

  @Test
  void sendsItsDeadlineWithADismissal() {
    client.dismissRejects(RejectFilter.getDefaultInstance());

    assertThat(commands).map(ControlCommand::getDeadlineMillis).containsOnly(30_000L);
  }

  @Test
  void renewsALoadDuringALongScanOfTheLedger() throws IOException {
    String file =
        IntStream.range(0, 300_000)
            .mapToObj(subscriberId -> subscriberId + ",5\n")
            .collect(Collectors.joining("", "subscriber_id,cycle_day\n", ""));
    AtomicLong clockNanos = new AtomicLong();
    new CycleDayUpload(
            client,
            consumer -> {
              for (int page = 0; page < 4; page++) {
                clockNanos.addAndGet(Duration.ofSeconds(30).toNanos());
                consumer.acceptRows(new Columns(CycleDayUpload.FILE_SCHEMA, 0));
              }
            },
            TextFormat.CSV.openReader(
                new ByteArrayInputStream(file.getBytes(StandardCharsets.UTF_8)),
                CycleDayUpload.FILE_SCHEMA),
            clockNanos::get)
        .uploadRows(LookupTableUpload.Mode.MERGE, false);

    assertThat(commands.stream().distinct().map(JobCommands::parseLookupChunk))
        .map(
            chunk ->
                chunk.getPartitionsList().stream()
                    .mapToInt(part -> part.getRows().getRowCount())
                    .sum())
        .containsExactly(262_144, 0, 0, 37_856);
  }

  /** The time status has a short delay throughout, because it trusts restarted workers' disks. */
  @Test
  void waitsForUnreportedInputBeforeAClose() {
    LocalDate lastStart = LocalDate.of(2025, 1, 1);
    client.waitForEarlierInput(lastStart);

    historyDelayMillis = Long.MAX_VALUE;

    assertThatThrownBy(
            () -> new JobClient(config, Duration.ofSeconds(1)).waitForEarlierInput(lastStart))
        .hasMessageContaining("nothing was closed");
  }

  /** The upgrade is planned in batch 3, behind the stalled batch 2. */
  @Test
  void repeatsUpgradeThatIsBehindStalledBatch() throws IOException {
    client.waitForUpgrade(3);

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
                  List.of(
                      JobStatus.Table.describeTable(PeriodTotalsJob.CYCLE_DAYS, 0),
                      JobStatus.Table.describeTable(CycleDayChanges.TABLE, 0)),
                  List.of(),
                  List.of(),
                  true);
          case TimeRoutes.TIME_PATH -> Map.of("plan_time_millis", 0, "planning_delay_millis", 0);
          case "/v1/history" -> Map.of(HistoryProgress.DELAY_NAME, historyDelayMillis);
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
