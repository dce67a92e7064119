package io.tallystream.cluster.admin.local;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.config.ClusterConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/**
 * The start that creates a local cluster. It may take several commands, and ends at this release's
 * feature level.
 */
record FirstStart(ClusterConfig config, Path runDirectory) {
  /** Returns whether no node has stored anything. A data directory may be an empty mount point. */
  boolean hasNoData() {
    return config.spec().nodes().stream()
        .map(node -> config.getDataDirectory(node.name()))
        .noneMatch(FirstStart::hasEntries);
  }

  void markPending() throws IOException {
    Files.writeString(getMarkerFile(), "", StandardOpenOption.CREATE, StandardOpenOption.SYNC);
  }

  boolean isPending() {
    return Files.exists(getMarkerFile());
  }

  void markFinished() {
    try {
      Files.deleteIfExists(getMarkerFile());
    } catch (IOException failure) {
      throw new ClusterException(
          "cannot delete %s: %s".formatted(getMarkerFile(), failure), failure);
    }
  }

  private Path getMarkerFile() {
    return runDirectory.resolve("first-start");
  }

  /** A directory that cannot be listed may have data. */
  private static boolean hasEntries(Path directory) {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.anyMatch(entry -> !entry.endsWith("lost+found"));
    } catch (IOException | UncheckedIOException unreadable) {
      return !Files.notExists(directory);
    }
  }
}
