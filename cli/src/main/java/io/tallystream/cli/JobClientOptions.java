package io.tallystream.cli;

import io.tallystream.cli.audit.LedgerTotals;
import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.cluster.admin.sources.SourceRegistryClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.runtime.Principal;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of the commands that read or change a running cluster's job. */
final class JobClientOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Mixin private DirectoryOption directoryOption;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description =
          "How long to wait for a leader, and for the change to be visible. Default: 60s.")
  private Duration timeout = Duration.ofSeconds(60);

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  ClusterConfig getConfig() {
    return directoryOption.openRunningCluster().getConfig();
  }

  Duration getTimeout() {
    return timeout;
  }

  JobClient createClient() {
    return new JobClient(getConfig(), timeout);
  }

  SourceStore createSourceStore() {
    ClusterConfig config = getConfig();
    return new SourceRegistryClient(
        config, new NodeHttpClient(config, Principal.Kind.ADMIN), timeout);
  }

  LedgerTotals createTotalsReader() {
    return new LedgerTotals(directoryOption.openCluster().getConfig(), timeout);
  }

  /** Prints {@code result} with {@code --json}, and otherwise {@code text}. */
  void printResult(Object result, String text) {
    command.commandLine().getOut().println(json ? Json.formatJson(result) : text);
  }

  boolean isJson() {
    return json;
  }

  /** Prints a line on standard error. */
  void printNote(String text) {
    command.commandLine().getErr().println(text);
  }
}
