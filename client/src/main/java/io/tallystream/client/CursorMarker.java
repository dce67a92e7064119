package io.tallystream.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file beside a spool's directory, which says that the spool has had a cursor. It tells a
 * deleted spool from a new one. Thread-safe.
 */
final class CursorMarker {
  private static final Logger LOG = LoggerFactory.getLogger(CursorMarker.class);

  private final Path file;
  private boolean creationAttempted;

  CursorMarker(Path spoolDirectory) {
    Path directory = spoolDirectory.toAbsolutePath().normalize();
    file = directory.resolveSibling(directory.getFileName() + ".has-cursor");
  }

  boolean isPresent() {
    return Files.exists(file);
  }

  /** A spool needs write access only to its own directory, so a failure is logged. */
  synchronized void createFile() {
    if (creationAttempted) {
      return;
    }
    creationAttempted = true;
    // An interrupt would close the channel.
    boolean interrupted = Thread.interrupted();
    try (FileChannel parent = FileChannel.open(file.getParent(), StandardOpenOption.READ)) {
      if (!isPresent()) {
        Files.createFile(file);
        parent.force(true);
      }
    } catch (IOException failure) {
      LOG.warn(
          "Cannot create {}; without that file, a deleted spool passes for a new one: {}",
          file,
          failure.toString());
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
