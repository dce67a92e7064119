package io.tallystream.benchmarks.fault;

import io.tallystream.benchmarks.system.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;

/**
 * A copy of a node's data directory. Updated while the node is paused, it is the image that a crash
 * would leave.
 */
record DiskSnapshot(Path dataDirectory, Path copyDirectory) {
  /** A file changed this recently may change again without getting a new modification time. */
  private static final Duration TIMESTAMP_RESOLUTION = Duration.ofSeconds(1);

  /** Copies the files that are new or changed since the last call, and drops the deleted ones. */
  void copyChanges() throws IOException {
    Files.createDirectories(copyDirectory);
    for (Path copy : Directories.listFileSizes(copyDirectory).keySet()) {
      if (!Files.exists(dataDirectory.resolve(copyDirectory.relativize(copy)))) {
        Files.delete(copy);
      }
    }
    for (Path file : Directories.listFileSizes(dataDirectory).keySet()) {
      try {
        copyIfChanged(file, copyDirectory.resolve(dataDirectory.relativize(file)));
      } catch (NoSuchFileException deleted) {
        // The node is still running, and the next call sees the file's absence.
      }
    }
  }

  /** Replaces the data directory of a stopped node with the copy. */
  void restoreCopy() throws IOException {
    Directories.deleteTree(dataDirectory);
    Files.move(copyDirectory, dataDirectory);
  }

  private static void copyIfChanged(Path file, Path copy) throws IOException {
    FileTime modified = Files.getLastModifiedTime(file);
    if (!Files.exists(copy) || !Files.getLastModifiedTime(copy).equals(modified)) {
      boolean settled = modified.toInstant().plus(TIMESTAMP_RESOLUTION).isBefore(Instant.now());
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING);
      Files.setLastModifiedTime(copy, settled ? modified : FileTime.fromMillis(0));
    }
  }
}
