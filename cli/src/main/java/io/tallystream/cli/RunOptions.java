package io.tallystream.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options of the commands that create a temporary cluster. */
final class RunOptions {
  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  @Option(
      names = "--work-directory",
      paramLabel = "DIR",
      description = "Where the temporary cluster is created. Default: ${DEFAULT-VALUE}.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "First port. Default: a free one.")
  int basePort;
}
