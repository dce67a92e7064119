package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import io.tallystream.cluster.admin.local.Ports;
import io.tallystream.cluster.monitor.CoordinatorReport;
import io.tallystream.cluster.monitor.CoordinatorReport.Sample;
import io.tallystream.cluster.monitor.DashboardAssets;
import io.tallystream.cluster.monitor.DashboardData;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.coordinator.status.ClusterStatus.AlarmStatus;
import io.tallystream.coordinator.status.ClusterStatus.BatchTiming;
import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.coordinator.status.ClusterStatus.RecordFlow;
import io.tallystream.coordinator.status.ClusterStatus.WorkerStatus;
import io.tallystream.http.Access;
import io.tallystream.http.HttpResponse;
import io.tallystream.http.HttpRoutes;
import io.tallystream.http.HttpServer;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.process.ProcessEnvironment;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Renders the dashboard for states that a small healthy cluster does not reach. */
class DashboardIT {
  @TempDir Path scratchDirectory;

  @Test
  void showsTheUnhealthyAmongThousandWorkersAndKeepsTextAsText() {
    List<WorkerStatus> workers =
        IntStream.range(0, 1000)
            .mapToObj(
                index ->
                    new WorkerStatus(
                        "worker-" + index,
                        "rack",
                        index != 987,
                        false,
                        1,
                        1,
                        5,
                        Optional.empty(),
                        false))
            .toList();
    BatchTiming running = new BatchTiming(8, 1000, 50, 0, 5, 40, -1, -1, -1, 2, 1);
    LeaderStatus leader =
        new LeaderStatus(
            3,
            7,
            false,
            50,
            4,
            4000,
            "<i>waiting</i>",
            List.of("<b>alarm</b>"),
            List.of(new AlarmStatus("code", "", "<b>alarm</b>", "Run `tally <u>`.")),
            workers,
            List.of(running),
            List.of(),
            RecordFlow.UNKNOWN,
            Optional.empty());

    assertThat(renderReport(Optional.of(leader)))
        .contains("999 of 1,000 live", "worker-987</td>", "and 992 more", "reduce: 960 ms so far")
        .contains(
            "&lt;i&gt;waiting&lt;/i&gt;",
            "&lt;b&gt;alarm&lt;/b&gt;",
            "<code>tally &lt;u&gt;</code>",
            "worker-987 does not answer")
        .doesNotContain("worker-500</td>");
  }

  @Test
  void namesTheAwaitedMemberWithoutLeader() {
    assertThat(renderReport(Optional.empty()))
        .contains("No leader", "an answer from coordinator-2", "are not current")
        .doesNotContain("accepting");
  }

  @Test
  void isNotFullyReplicatedWithUnreachableLedgerNode() {
    assertThat(renderReport(createLeader(List.of()), List.of("ledger-2"), 200))
        .contains(">60 open rejects · Not fully replicated<", "ledger-2 does not answer");
  }

  @Test
  void showsReplicationAndNotesBesideAlarmAndOmitsUnknownValues() {
    assertThat(renderReport(createLeader(List.of("alarm"))))
        .contains("Alarm", "Fully replicated", "The note.")
        .contains(
            "Visible batch</dt><dd>unknown",
            "Backlog</dt><dd>unknown",
            "Input rate</dt><dd>unknown")
        .contains("draining</td><td>333</td>", "Open rejects</td><td class=\"degraded\">60</td>");
  }

  @Test
  void distinguishesRefusedCredentialFromDisconnect() {
    assertThat(renderReport(Optional.empty(), List.of(), 401))
        .contains("Not authorized")
        .doesNotContain("does not answer");
  }

  @Test
  void namesTheSlowestBatchAlthoughItHasNoTimeline() {
    BatchTiming published = new BatchTiming(9, 1000, 50, 0, 5, 40, 50, 60, 640, 0, 0);
    Sample spike =
        new Sample(1000, Optional.empty(), Optional.empty(), Optional.of(27_000L), Optional.of(8L));
    String report =
        formatReport(createLeader(List.of(), List.of(published)), List.of(), List.of(spike));

    assertThat(
            serveDashboard(
                () -> HttpResponse.createJson(200, report),
                uri -> Chromium.renderPage(uri, scratchDirectory)))
        .contains("no timeline of batch 8");
  }

  @Test
  void dropsTheUnfinishedTimelineOfAFormerLeader() {
    BatchTiming running = new BatchTiming(8, 1000, 50, 0, 5, 40, -1, -1, -1, 0, 0);
    AtomicReference<String> report =
        new AtomicReference<>(
            formatReport(createLeader(List.of(), List.of(running)), List.of(), List.of()));

    String details =
        serveDashboard(
            () -> HttpResponse.createJson(200, report.get()),
            uri -> {
              try (Playwright playwright = Chromium.createPlaywright()) {
                Page page = Chromium.startBrowser(playwright, scratchDirectory).newPage();
                page.navigate(uri.toString());
                page.fill("#selected-batch", "8");
                page.getByText("unpublished for").waitFor();
                report.set(formatReport(createLeader(List.of()), List.of(), List.of()));
                page.locator("#batches .note").waitFor();
                return page.textContent("#selected-details");
              }
            });

    assertThat(details).isEqualTo("This leader has no timeline of batch 8.");
  }

  private static Optional<LeaderStatus> createLeader(List<String> alarms) {
    return createLeader(alarms, List.of());
  }

  private static Optional<LeaderStatus> createLeader(
      List<String> alarms, List<BatchTiming> batches) {
    WorkerStatus worker =
        new WorkerStatus("worker-0", "rack", true, true, 500, 333, 5, Optional.empty(), false);
    RecordFlow flow = new RecordFlow(0, false, Optional.empty(), Optional.of(60L));
    return Optional.of(
        new LeaderStatus(
            3,
            7,
            true,
            50,
            4,
            4000,
            "",
            alarms,
            alarms.stream().map(cause -> new AlarmStatus("code", "", cause, "")).toList(),
            List.of(worker),
            batches,
            List.of("The note."),
            flow,
            Optional.empty()));
  }

  private String renderReport(Optional<LeaderStatus> leader) {
    return renderReport(leader, List.of(), 200);
  }

  private String renderReport(
      Optional<LeaderStatus> leader, List<String> unreachableLedgerNodes, int httpStatus) {
    String report = formatReport(leader, unreachableLedgerNodes, List.of());
    return serveDashboard(
        () -> HttpResponse.createJson(httpStatus, report),
        uri -> Chromium.renderPage(uri, scratchDirectory));
  }

  private static String formatReport(
      Optional<LeaderStatus> leader, List<String> unreachableLedgerNodes, List<Sample> samples) {
    MetadataLog.Status log =
        new MetadataLog.Status(
            Optional.empty(), 3, true, List.of("coordinator-2"), List.of(), Optional.empty());
    return Json.formatJson(
        new CoordinatorReport(
            "id",
            "coordinator-0",
            2000,
            "job",
            1000,
            1000,
            log,
            8,
            4,
            leader,
            samples,
            Map.of(),
            Map.of(),
            unreachableLedgerNodes,
            Optional.empty(),
            new DashboardData(
                List.of(),
                List.of(),
                leader.map(LeaderStatus::alarmDetails).orElse(List.of()),
                false,
                List.of())));
  }

  private static String serveDashboard(
      Supplier<HttpResponse> statusResponse, Function<URI, String> browser) {
    Chromium.assumeInstalled();
    HttpRoutes routes = new HttpRoutes();
    DashboardAssets.addRoutes(routes);
    routes.addRoute(
        "GET",
        "/v1/leader/status",
        Access.MONITOR,
        (request, responder) -> responder.sendResponse(statusResponse.get()));
    Endpoint endpoint = new Endpoint("127.0.0.1", Ports.findFreeRange(1));
    try (ProcessEnvironment environment = ProcessEnvironment.createForClient("dashboard")) {
      HttpServer.startServer(environment, endpoint, routes);
      return browser.apply(URI.create("http://" + endpoint + "/"));
    }
  }
}
