package io.tallystream.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Renders pages in the headless Chromium on the PATH. */
final class Chromium {
  private Chromium() {}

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
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + scratchDirectory.resolve("chromium"),
                "--virtual-time-budget=900",
                "--dump-dom",
                page.toString()));
    if (System.getProperty("user.name").equals("root")) {
      // Chromium's sandbox refuses to run as root.
      command.add(1, "--no-sandbox");
    }
    return Tally.runProcess(new ProcessBuilder(command)).requireSuccess();
  }
}
