package io.tallystream.kafka;

import io.tallystream.protocol.AlarmCommands;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Formats the commands that a source's messages advise, with the source's own options. */
public record CommandHints(
    Path directory, @Nullable Path credentialFile, @Nullable Path propertiesFile) {
  /** The caller names the options that say where billing starts. */
  String formatAdopt(KafkaOptions options, String topic) {
    return "tally kafka adopt"
        + formatClusterOptions()
        + formatOption("--bootstrap-server", options.bootstrapServers())
        + formatOption("--group", options.group())
        + formatOption("--topic", topic)
        + formatPath("--kafka-config", propertiesFile);
  }

  String formatConfirmEpoch(long siteId, int partition, int epoch) {
    return "tally kafka confirm-epoch%s %s %s %s"
        .formatted(formatClusterOptions(), siteId, partition, epoch);
  }

  private String formatClusterOptions() {
    return formatPath("--directory", directory) + formatPath("--credential", credentialFile);
  }

  private static String formatPath(String name, @Nullable Path path) {
    return path == null ? "" : formatOption(name, path.toAbsolutePath().toString());
  }

  private static String formatOption(String name, String value) {
    return " " + name + " " + AlarmCommands.quoteArgument(value);
  }
}
