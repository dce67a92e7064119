package io.tallystream.cli.send;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Shows one phase's progress: redrawn on a terminal, and as occasional lines in a log. */
final class ProgressBar implements AutoCloseable {
  private static final int WIDTH = 30;

  private final PrintWriter output;
  private final String label;

  /** Set by the launcher script, because Java cannot tell whether standard error is a terminal. */
  private final boolean terminal = Boolean.getBoolean("tallystream.terminal");

  private final long intervalNanos = TimeUnit.MILLISECONDS.toNanos(terminal ? 200 : 5000);
  private long lastDrawNanos = System.nanoTime();
  private boolean drawn;

  ProgressBar(PrintWriter output, String label) {
    this.output = output;
    this.label = label;
  }

  /** Reports {@code completed} of {@code total} units of work; a total of 0 is unknown. */
  void updateProgress(long completed, long total, long recordCount) {
    if (System.nanoTime() - lastDrawNanos < intervalNanos) {
      return;
    }
    lastDrawNanos = System.nanoTime();
    String bar = "";
    if (total > 0) {
      double fraction = Math.min(1, (double) completed / total);
      bar =
          String.format(
              Locale.ROOT,
              " [%-" + WIDTH + "s] %3d%%",
              "#".repeat((int) (fraction * WIDTH)),
              (int) (fraction * 100));
    }
    output.printf(
        Locale.ROOT, "%s%s %,d records%s", label, bar, recordCount, terminal ? "\r" : "\n");
    drawn = true;
  }

  void printLine(String message) {
    close();
    output.println(message);
  }

  /** Erases the bar from a terminal. */
  @Override
  public void close() {
    if (terminal && drawn) {
      output.printf("\033[K");
    }
  }
}
