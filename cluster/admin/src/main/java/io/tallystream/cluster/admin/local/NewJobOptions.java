package io.tallystream.cluster.admin.local;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.metering.BuiltInJobs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.stream.Collectors;

/** Gives a hand-written configuration the job options that a generated one has. */
final class NewJobOptions {
  private NewJobOptions() {}

  /** Appends the missing options to the file of {@code config}. No node may have data yet. */
  static void completeFile(ClusterConfig config) {
    JobConfig job = config.job();
    String lines =
        BuiltInJobs.completeNewOptions(job.name(), job.options()).entrySet().stream()
            .filter(option -> !job.options().containsKey(option.getKey()))
            .map(
                option -> "job_options.%s = \"%s\"\n".formatted(option.getKey(), option.getValue()))
            .collect(Collectors.joining());
    if (lines.isEmpty()) {
      return;
    }
    String failure =
        "a new cluster needs %s; add that to %s".formatted(lines.strip(), config.file());
    try {
      String content = Files.readString(config.file());
      Files.writeString(
          config.file(), "\n" + lines, StandardOpenOption.APPEND, StandardOpenOption.SYNC);
      try {
        ClusterConfig.readFile(config.file());
      } catch (ConfigurationException enclosedInBraces) {
        Files.writeString(config.file(), content);
        throw new ConfigurationException(failure, enclosedInBraces);
      }
    } catch (IOException unwritable) {
      throw new ClusterException(failure + ", which cannot be written: " + unwritable, unwritable);
    }
  }
}
