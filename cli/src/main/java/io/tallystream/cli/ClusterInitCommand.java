package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cluster.admin.credentials.SecureClusterSetup;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.job.analysis.DeterminismScanner;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** {@code tally cluster init}. */
@Command(
    name = "init",
    description = {
      "Create the configuration and credentials of a cluster that uses TLS, without starting it.",
      "If DIR already has a cluster.conf, create the credentials that its nodes lack."
    },
    footer = {
      "  tally cluster init --directory my-cluster",
      "  tally cluster init --directory production --hosts 10.0.0.1,10.0.0.2,10.0.0.3"
    })
final class ClusterInitCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;
  @Mixin private NewClusterOptions clusterOptions;
  @Mixin private HostOptions hostOptions;

  @Override
  public Integer call() throws IOException {
    Path file =
        directoryOption.directory.toAbsolutePath().normalize().resolve(ClusterConfig.FILE_NAME);
    ParseResult given = command.commandLine().getParseResult();
    if (!LocalCluster.hasCluster(directoryOption.directory)) {
      ClusterTemplate template = hostOptions.createTemplate(clusterOptions, given);
      ClusterConfig planned = template.createConfig(file);
      LocalCluster.checkNoOrphanedData(planned);
      DeterminismScanner.checkJob(JobLoader.loadClusterJob(planned));
      LocalCluster.createDirectory(directoryOption.directory);
      SecureClusterSetup.copyInputFiles(planned, template);
      OwnerOnlyFiles.writeText(file, template.formatConfig());
    } else if (given.matchedOptionsSet().size() > 1) {
      throw new ConfigurationException(
          "%s exists; edit it and repeat this command with --directory alone".formatted(file));
    }
    ClusterConfig config = ClusterConfig.readFile(file);
    SecureClusterSetup.createMissingCredentials(config);
    hostOptions.printNextSteps(config, directoryOption.directory, command.commandLine().getOut());
    return 0;
  }
}
