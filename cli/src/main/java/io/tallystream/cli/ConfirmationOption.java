package io.tallystream.cli;

import io.tallystream.cluster.admin.ClusterException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.Option;

/** The {@code --yes} option of commands that ask before they act. */
final class ConfirmationOption {
  @Option(names = "--yes", description = "Do not ask for confirmation.")
  private boolean confirmed;

  /** Throws unless {@code --yes} was given or the user answers {@code question} with yes. */
  void requireConfirmation(String question, PrintWriter progress) throws IOException {
    if (!confirmed) {
      progress.print(question + " [yes/no] ");
      progress.flush();
      String answer =
          new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
      if (answer == null || !answer.strip().matches("(?i)y|yes")) {
        throw new ClusterException(
            "not confirmed, so nothing was changed; answer yes, or pass --yes");
      }
    }
  }
}
