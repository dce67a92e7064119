package io.tallystream.cluster.admin.local;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.config.ClusterConfig;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The start that creates a local cluster. It may take several commands, and ends at this release's
 * feature level.
 */
record FirstStart(ClusterConfig config, Path runDirectory) {
  /** Returns whether no node has stored anything. A data directory may be an empty mount point. */
  boolean hasNoData() {
    return !hasEntry(entry -> true);
  }

  void markPending() throws IOException {
    Files.deleteIfExists(getMarkerFile());
    Files.writeString(getMarkerFile(), "", StandardOpenOption.CREATE, StandardOpenOption.SYNC);
  }

  /**
   * Older data is that of an existing cluster, whose volume was not mounted at the marked start.
   */
  boolean isPending() {
    File marker = getMarkerFile().toFile();
    return marker.exists() && !hasEntry(entry -> isModifiedBefore(entry, marker.lastModified()));
  }

  /** A running node can rename or delete {@code entry} after it was listed. */
  private static boolean isModifiedBefore(Path entry, long timeMillis) {
    try {
      return Files.getLastModifiedTime(entry).toMillis() < timeMillis;
    } catch (NoSuchFileException deleted) {
      return false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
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

  private boolean hasEntry(Predicate<Path> filter) {
    return config.spec().nodes().stream()
        .anyMatch(node -> hasEntry(config.getDataDirectory(node.name()), filter));
  }

  /** A directory that cannot be listed may have any entry. */
  private static boolean hasEntry(Path directory, Predicate<Path> filter) {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.anyMatch(entry -> !entry.endsWith("lost+found") && filter.test(entry));
    } catch (IOException | UncheckedIOException unreadable) {
      return !Files.notExists(directory);
    }
  }
}
