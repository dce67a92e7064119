package io.tallystream.cli;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.metering.BuiltInJobs;
import io.tallystream.postgresql.Database;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** The options that describe a new cluster. */
final class NewClusterOptions {
  private static final String DEFAULT = " Default: ${DEFAULT-VALUE}.";

  @Option(names = "--workers", paramLabel = "N", description = "Worker count." + DEFAULT)
  private int workerCount = 3;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "Coordinator count. Default: 3, or 5 on five or more hosts.")
  private int coordinatorCount = 3;

  @Option(
      names = "--ledger-shards",
      paramLabel = "N",
      description =
          "Ledger node count; from 2 on, the ledger survives the loss of one. Default: one per host, up to 6.")
  private int ledgerShardCount = 1;

  @Option(names = "--partitions", paramLabel = "N", description = "Partition count." + DEFAULT)
  private int partitionCount = 1000;

  @Option(
      names = "--batch-interval",
      paramLabel = "DURATION",
      description = "Time between batches. Default: 1s.")
  private Duration batchInterval = Duration.ofSeconds(1);

  @Option(names = "--base-port", paramLabel = "PORT", description = "First port." + DEFAULT)
  private int basePort = 7400;

  @Option(
      names = "--job",
      paramLabel = "NAME",
      description =
          "usage-totals, period-totals, session-totals or a job from --job-jar." + DEFAULT)
  private String jobName = JobConfig.DEFAULT_NAME;

  @Option(names = "--job-jar", paramLabel = "FILE", description = "A JAR file with your own job.")
  private List<Path> jobClasspath = new ArrayList<>();

  @Option(names = "--job-option", paramLabel = "NAME=VALUE", description = "An option of the job.")
  private Map<String, String> jobOptions = new TreeMap<>();

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A tuning setting; see docs/configuration.md.")
  private Map<String, Long> settings = new TreeMap<>();

  @Option(
      names = "--single-copy",
      description = "Acknowledge with one synced copy, which a one-worker cluster needs.")
  private boolean singleCopy;

  @Option(
      names = "--for-tests",
      description = "Allow tally bench and tally feed to write generated usage into the cluster.")
  private boolean forTests;

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description =
          "Archive each batch before it is published, in a directory or at s3://BUCKET/PREFIX.")
  private @Nullable String archiveUrl;

  @Mixin private LedgerOptions ledgerOptions;

  int getPartitionCount() {
    return partitionCount;
  }

  /** Returns the normalized URL of {@code --archive}, or an empty string. */
  String getArchiveUrl() {
    return archiveUrl == null ? "" : ArchiveCommand.parseUrl(archiveUrl);
  }

  ClusterTemplate createTemplate() {
    if (!jobClasspath.isEmpty() && BuiltInJobs.NAMES.contains(jobName)) {
      throw new ConfigurationException(
          "job=%s is built in; name the class in %s with --job"
              .formatted(jobName, jobClasspath.get(0)));
    }
    if (jobOptions.containsKey("closed_through")) {
      throw new ConfigurationException(
          "--job-option closed_through is refused; only 'tally period close' closes periods");
    }
    return new ClusterTemplate()
        .setWorkerCount(workerCount)
        .setCoordinatorCount(coordinatorCount)
        .setLedgerShardCount(ledgerShardCount)
        .setPartitionCount(partitionCount)
        .setBatchInterval(batchInterval)
        .setBasePort(basePort)
        .setJob(
            new JobConfig(
                jobName, BuiltInJobs.completeNewOptions(jobName, jobOptions), jobClasspath))
        .setLedgerDatabase(ledgerOptions.getDatabase())
        .setArchiveUrl(getArchiveUrl())
        .putSettings(settings)
        .setForTests(forTests)
        .setSingleCopy(singleCopy);
  }

  /** Refuses a given option that contradicts what an existing cluster's data depends on. */
  void checkImmutableOptions(ClusterConfig existing, ParseResult given) {
    List<String> conflicts = listConflicts(existing, given);
    if (!conflicts.isEmpty()) {
      throw new ConfigurationException(
          String.join("; ", conflicts)
              + "; use another directory or, for the job, 'tally job upgrade'");
    }
  }

  List<String> listConflicts(ClusterConfig existing, ParseResult given) {
    ClusterSpec spec = existing.spec();
    List<String> conflicts = new ArrayList<>();
    addDifference(conflicts, given, "--partitions", spec.partitionCount());
    addDifference(conflicts, given, "--ledger-shards", spec.getNodes(Role.LEDGER).size());
    addDifference(conflicts, given, "--job", existing.job().name());
    JobConfig job = existing.job();
    if (!BuiltInJobs.completeNewOptions(job.name(), jobOptions).equals(job.options())) {
      addDifference(conflicts, given, "--job-option", job.options());
    }
    addDifference(conflicts, given, "--for-tests", existing.isForTests());
    // A URL with a password is refused here, before a message could repeat it.
    if (ledgerOptions.getDatabase() != null) {
      Database database = existing.ledgerDatabase();
      addDifference(
          conflicts,
          given,
          "--ledger",
          database == null ? "built-in ledger" : database.url().text());
    }
    if (archiveUrl != null && !getArchiveUrl().equals(existing.archiveUrl())) {
      throw new ConfigurationException(
          "--archive applies only to a new cluster; start this one without it, and run 'tally archive enable'");
    }
    return conflicts;
  }

  /** Describes the other given options that differ from an existing cluster's configuration. */
  List<String> listIgnoredOptions(ClusterConfig existing, ParseResult given) {
    ClusterSpec spec = existing.spec();
    List<String> ignored = new ArrayList<>();
    addDifference(ignored, given, "--workers", spec.getNodes(Role.WORKER).size());
    addDifference(ignored, given, "--coordinators", spec.getNodes(Role.COORDINATOR).size());
    addDifference(
        ignored, given, "--batch-interval", Duration.ofMillis(spec.batchIntervalMillis()));
    addDifference(ignored, given, "--base-port", spec.nodes().get(0).nodePort());
    addDifference(ignored, given, "--set", spec.settings());
    addDifference(ignored, given, "--single-copy", spec.singleCopy());
    return ignored;
  }

  private static void addDifference(
      List<String> differences, ParseResult given, String optionName, Object existingValue) {
    Object givenValue = given.matchedOptionValue(optionName, existingValue);
    if (!givenValue.equals(existingValue)) {
      differences.add(
          "%s %s differs from the existing cluster's %s"
              .formatted(optionName, givenValue, existingValue));
    }
  }
}
