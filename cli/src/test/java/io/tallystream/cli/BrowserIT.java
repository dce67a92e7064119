package io.tallystream.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import io.tallystream.cluster.admin.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses the dashboard and the search page of a TLS cluster in Chromium. */
class BrowserIT {
  private static final String SUBSCRIBER_ID = "001019876543210";

  /** The least integer that a JavaScript number cannot hold. */
  private static final String STREAM_ID = "9007199254740993";

  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final Path SCREENSHOT_DIRECTORY = Path.of("target/screenshots");

  @TempDir Path scratchDirectory;
  private final List<String> scriptErrors = new ArrayList<>();

  @Test
  void operatorFindsRecordsFollowsAnAlarmAndSeesOutages() throws IOException {
    Chromium.assumeInstalled();
    assumeTrue(Tally.isInstalled("certutil"), "certutil is not on the PATH");
    PlaywrightAssertions.setDefaultAssertionTimeout(60_000);
    try (ClusterFixture cluster = new ClusterFixture(scratchDirectory.resolve("cluster"));
        Playwright playwright = Chromium.createPlaywright()) {
      cluster
          .runClusterCommand(
              "init",
              "--hosts=127.0.0.1",
              "--job=session-totals",
              "--partitions=8",
              "--batch-interval=100ms",
              "--base-port=" + Ports.findFreeRange(200))
          .requireSuccess();
      cluster.runClusterCommand("start").requireSuccess();
      sendRecord(cluster, 0, "first", "2026-01-01T00:00:00Z").requireSuccess();
      Page page = openBrowser(playwright, cluster, "reader");
      String dashboardUrl = cluster.getUri("coordinator-0", "/").toString();
      page.navigate(dashboardUrl);
      assertThat(page.locator("#banner")).hasClass("healthy");

      checkReject(cluster, page);
      checkSearch(page);
      page.navigate(dashboardUrl);
      checkAlarmCommands(cluster, page);
      checkMonitorCannotSearch(cluster, openBrowser(playwright, cluster, "monitor"));
      checkWorkerAndLedgerOutages(cluster, page);
      checkCoordinatorOutage(cluster, page);
      assertThat(scriptErrors).isEmpty();
    }
  }

  private void checkReject(ClusterFixture cluster, Page page) throws IOException {
    sendRecord(cluster, 1, MARKUP, "2099-01-01T00:00:00Z");
    assertThat(page.locator("#health")).containsText("1 open reject ·");
    assertThat(page.locator("#banner")).hasClass("degraded");
    page.locator("#reject-warning a").click();
    assertThat(page.locator("#rejects td.reason")).containsText("over a day ahead");
    assertThat(page.locator("#rejects tbody")).containsText(MARKUP);
    assertThat(page.locator("#rejects tbody")).containsText(STREAM_ID);
  }

  private static void checkSearch(Page page) {
    Locator subscriber = page.getByLabel("subscriber_id");
    subscriber.fill(MARKUP + "&batch=1");
    subscriber.press("Enter");
    assertThat(page.locator("#totals .failed")).containsText(MARKUP + "&batch=1");
    assertThat(page.locator("img")).hasCount(0);
    subscriber.fill(SUBSCRIBER_ID);
    subscriber.press("Enter");
    assertThat(page.locator("#totals tbody")).containsText(SUBSCRIBER_ID);
    assertThat(page.locator("#totals tbody")).containsText("300");
    page.locator("#table").selectOption("accounts");
    page.getByLabel("account_id").fill(MARKUP);
    page.getByLabel("account_id").press("Enter");
    assertThat(page.locator("#totals .results")).containsText("0 rows as of batch");

    page.locator("#record [name=site_id]").fill("17");
    page.locator("#record [name=stream_id]").fill(STREAM_ID);
    page.locator("#record [name=sequence]").fill("0");
    page.locator("#record button").click();
    assertThat(page.locator("#record tbody")).containsText("billed");
    assertThat(page.locator("#record tbody")).containsText(STREAM_ID);
    checkLayout(page, "search");
  }

  private void checkAlarmCommands(ClusterFixture cluster, Page page) throws IOException {
    sendRecord(cluster, 0, "second", "2026-01-01T00:00:00Z");
    Locator commands = page.locator("#alarms code");
    assertThat(commands).hasCount(4);
    List<String> commandTexts = commands.allTextContents();
    commands.nth(1).click();
    for (int pollCount = 0; pollCount < 2; pollCount++) {
      page.waitForResponse("**/v1/leader/status", () -> {});
    }
    assertThat(page.evaluate("getSelection().toString()")).isEqualTo(commandTexts.get(1));
    checkLayout(page, "alarm");

    for (String command : commandTexts.subList(0, 3)) {
      ProcessBuilder shell =
          new ProcessBuilder("sh", "-c", command).directory(cluster.directory.toFile());
      Path launcherDirectory =
          Path.of(System.getProperty("tallystream.launcher")).resolveSibling("");
      shell.environment().put("PATH", launcherDirectory + ":" + System.getenv("PATH"));
      Tally.runProcess(shell).requireSuccess();
    }
    assertThat(commands).hasCount(0);
    assertThat(
            runTally("ledger", "get", SUBSCRIBER_ID, "--format=csv", "-d", cluster.directory)
                .requireSuccess())
        .contains(",600,");
  }

  private static void checkMonitorCannotSearch(ClusterFixture cluster, Page page) {
    page.navigate(cluster.getUri("coordinator-1", "/").toString());
    assertThat(page.locator("#health")).containsText("1 open reject ·");
    for (String path : List.of("/", "/v1/search-page")) {
      assertThat(page.navigate(cluster.getUri("ledger-0", path).toString()).status())
          .isEqualTo(403);
    }
    page.context().close();
  }

  private void checkWorkerAndLedgerOutages(ClusterFixture cluster, Page page) throws IOException {
    stopNode(cluster, "worker-2");
    assertThat(page.locator("#banner")).containsText("worker-2 does not answer");
    assertThat(page.locator("#banner")).not().hasClass("stopped");
    page.getByLabel("Filter workers").fill("WORKER-2");
    assertThat(page.locator("#workers tr"))
        .hasText(new Pattern[] {Pattern.compile("worker-2unreachable")});

    stopNode(cluster, "ledger-0");
    sendRecord(cluster, 2, "third", "2026-01-01T00:00:00Z", "--publication-timeout=0s")
        .requireSuccess();
    assertThat(page.locator("#health")).containsText("Billing has stopped");
    assertThat(page.locator("#banner")).containsText("ledger-0, worker-2 do not answer");
    checkLayout(page, "stopped");
    cluster.runClusterCommand("start", "--node", "ledger-0").requireSuccess();
    assertThat(page.locator("#banner")).not().hasClass("stopped");

    page.locator("#latency-chart .u-over").click();
    assertThat(page.locator("#selected-title")).hasText("Selected batch");
    assertThat(page.locator("#selected-details"))
        .containsText(Pattern.compile("Batch \\d+: .* UTC, published after .*commit\\d"));
  }

  private static void checkCoordinatorOutage(ClusterFixture cluster, Page page) {
    stopNode(cluster, "coordinator-0");
    stopNode(cluster, "coordinator-2");
    assertThat(page.locator("#health")).hasText("Disconnected");
    assertThat(page.locator("#outage-details"))
        .containsText(Pattern.compile("last update was at [0-9:]+ UTC"));
    checkLayout(page, "disconnected");
    page.locator("#outage-details a").first().click();
    assertThat(page.locator("#health")).containsText("No leader");
    assertThat(page.locator("#banner")).containsText("coordinator-0, coordinator-2 do not answer");
  }

  /** Requires that only the tables scroll sideways, and saves screenshots. */
  private static void checkLayout(Page page, String name) {
    for (int width : List.of(320, 1280)) {
      page.setViewportSize(width, 720);
      page.waitForCondition(
          () ->
              (Boolean)
                  page.evaluate(
                      "[document.documentElement, ...document.querySelectorAll('section:not(.scrolling)')].every((box) => box.scrollWidth <= box.clientWidth)"));
      page.screenshot(
          new Page.ScreenshotOptions()
              .setFullPage(true)
              .setPath(SCREENSHOT_DIRECTORY.resolve(name + "-" + width + ".png")));
    }
  }

  private Page openBrowser(Playwright playwright, ClusterFixture cluster, String kind)
      throws IOException {
    String output =
        runTally(
                "credentials", "issue", "--" + kind, "browser", "--pkcs12", "-d", cluster.directory)
            .requireSuccess();
    Path credentials = cluster.directory.resolve("credentials");
    Page page =
        Chromium.startWithCredential(
                playwright,
                scratchDirectory.resolve(kind),
                credentials.resolve("ca.crt"),
                credentials.resolve(kind + "/browser.p12"),
                output.substring(output.lastIndexOf(' ') + 1, output.lastIndexOf(')')))
            .newPage();
    page.onPageError(scriptErrors::add);
    return page;
  }

  private static void stopNode(ClusterFixture cluster, String name) {
    cluster.runClusterCommand("stop", "--node", name).requireSuccess();
  }

  private Tally.Result sendRecord(
      ClusterFixture cluster, int sequence, String sessionId, String eventTime, Object... options)
      throws IOException {
    String row =
        "17,%s,%d,%s,%s,300,5,%s\n"
            .formatted(STREAM_ID, sequence, SUBSCRIBER_ID, eventTime, sessionId);
    return cluster.sendFile(
        Files.writeString(
            scratchDirectory.resolve("usage.csv"),
            ClusterFixture.CSV_HEADER.strip() + ",session_id\n" + row),
        options);
  }
}
