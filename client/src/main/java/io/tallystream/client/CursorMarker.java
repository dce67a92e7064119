package io.tallystream.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empty files that say that a spool has had a cursor, and so tell a lost spool from a new one. One
 * is beside the spool's directory. The other is in the user's state directory, which outlasts the
 * spool's volume. Thread-safe.
 */
final class CursorMarker {
  private static final Logger LOG = LoggerFactory.getLogger(CursorMarker.class);
  private static final String SUFFIX = ".has-cursor";

  private final List<Path> files = new ArrayList<>();
  private boolean creationAttempted;

  CursorMarker(Path spoolDirectory) {
    Path directory = spoolDirectory.toAbsolutePath().normalize();
    files.add(directory.resolveSibling(directory.getFileName() + SUFFIX));
    UUID pathHash = UUID.nameUUIDFromBytes(directory.toString().getBytes(StandardCharsets.UTF_8));
    findStateDirectory()
        .ifPresent(state -> files.add(state.resolve("tallystream").resolve(pathHash + SUFFIX)));
  }

  boolean isPresent() {
    return files.stream().anyMatch(Files::exists);
  }

  synchronized void createFile() {
    if (creationAttempted) {
      return;
    }
    creationAttempted = true;
    // An interrupt would close the channel.
    boolean interrupted = Thread.interrupted();
    files.forEach(CursorMarker::createMarkerFile);
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** A spool needs write access only to its own directory, so a failure is logged. */
  private static void createMarkerFile(Path file) {
    if (Files.exists(file)) {
      return;
    }
    Path directory = Objects.requireNonNull(file.getParent());
    try {
      if (!Files.isDirectory(directory)) {
        Files.createDirectories(directory);
      }
      Files.createFile(file);
      try (FileChannel parent = FileChannel.open(directory, StandardOpenOption.READ)) {
        parent.force(true);
      }
    } catch (IOException failure) {
      LOG.warn(
          "Cannot create {}; without that file, a lost spool may pass for a new one: {}",
          file,
          failure.toString());
    }
  }

  /** Returns {@code $XDG_STATE_HOME}, or else {@code ~/.local/state} if the user has a home. */
  private static Optional<Path> findStateDirectory() {
    return Stream.of(
            System.getenv().getOrDefault("XDG_STATE_HOME", ""),
            System.getProperty("user.home", "?") + "/.local/state")
        .flatMap(text -> parsePath(text).stream())
        .filter(Path::isAbsolute)
        .findFirst();
  }

  /** Returns empty if {@code text} is no path, as with non-ASCII characters in the POSIX locale. */
  private static Optional<Path> parsePath(String text) {
    try {
      return Optional.of(Path.of(text));
    } catch (InvalidPathException failure) {
      LOG.warn(
          "Cannot use the state directory {}; set XDG_STATE_HOME to an ASCII path, or a lost spool may pass for a new one: {}",
          text,
          failure.getReason());
      return Optional.empty();
    }
  }
}
