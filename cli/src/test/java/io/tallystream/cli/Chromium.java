package io.tallystream.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Playwright;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Renders pages in the headless Chromium on the PATH. */
final class Chromium {
  private static final List<String> OFFLINE_OPTIONS =
      List.of(
          "--no-first-run",
          "--disable-quic",
          "--disable-background-networking",
          "--disable-component-update",
          "--disable-sync");

  /** Presents the only client certificate without asking. */
  private static final String PREFERENCES =
      """
      {"profile": {"content_settings": {"exceptions": {"auto_select_certificate":
        {"https://*,*": {"setting": {"filters": [{}]}}}}}}}
      """;

  private Chromium() {}

  static Playwright createPlaywright() {
    return Playwright.create(
        new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
  }

  /** Starts a browser in {@code homeDirectory} that has imported a .p12 file and its authority. */
  static BrowserContext startWithCredential(
      Playwright playwright,
      Path homeDirectory,
      Path authorityFile,
      Path pkcs12File,
      String password)
      throws IOException {
    String database = "sql:" + Files.createDirectories(homeDirectory.resolve(".pki/nssdb"));
    runProgram("certutil", "-d", database, "-N", "--empty-password");
    runProgram(
        "certutil",
        "-d",
        database,
        "-A",
        "-n",
        "authority",
        "-t",
        "C,,",
        "-i",
        authorityFile.toString());
    runProgram("pk12util", "-d", database, "-i", pkcs12File.toString(), "-W", password);
    Path profile = homeDirectory.resolve("profile");
    Files.writeString(
        Files.createDirectories(profile.resolve("Default")).resolve("Preferences"), PREFERENCES);
    return startBrowser(playwright, homeDirectory);
  }

  static BrowserContext startBrowser(Playwright playwright, Path homeDirectory) {
    return playwright
        .chromium()
        .launchPersistentContext(
            homeDirectory.resolve("profile"),
            new BrowserType.LaunchPersistentContextOptions()
                .setExecutablePath(Path.of(runProgram("sh", "-c", "command -v chromium").strip()))
                .setArgs(OFFLINE_OPTIONS)
                .setEnv(Map.of("HOME", homeDirectory.toString(), "PATH", System.getenv("PATH"))));
  }

  private static String runProgram(String... command) {
    return Tally.runProcess(new ProcessBuilder(command)).requireSuccess();
  }

  static void assumeInstalled() {
    assumeTrue(Tally.isInstalled("chromium"), "chromium is not on the PATH");
  }

  /** Returns the document after its scripts have run. */
  static String renderPage(URI page, Path scratchDirectory) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--user-data-dir=" + scratchDirectory.resolve("chromium"),
                "--virtual-time-budget=900",
                "--dump-dom",
                page.toString()));
    command.addAll(1, OFFLINE_OPTIONS);
    if (System.getProperty("user.name").equals("root")) {
      // Chromium's sandbox refuses to run as root.
      command.add(1, "--no-sandbox");
    }
    return Tally.runProcess(new ProcessBuilder(command)).requireSuccess();
  }
}
