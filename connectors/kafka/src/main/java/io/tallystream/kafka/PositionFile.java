package io.tallystream.kafka;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Properties;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A local copy of the group's last positions, which Kafka forgets when a topic is deleted or an
 * operator resets an offset. It serves only alarms, so a lost file loses no record.
 */
final class PositionFile {
  private static final Logger LOG = LoggerFactory.getLogger(PositionFile.class);

  private final Path file;
  private final Properties positions = new Properties();
  private boolean changed;
  private boolean warned;

  PositionFile(Path file) {
    this.file = file.toAbsolutePath();
    try (InputStream input = Files.newInputStream(file)) {
      positions.load(input);
    } catch (NoSuchFileException absent) {
      // This is the group's first source on this host.
    } catch (IOException | IllegalArgumentException unreadable) {
      LOG.warn("Ignoring the positions in {}: {}", file, unreadable.toString());
    }
  }

  @Nullable StoredPosition findPosition(TopicPartition partition) {
    return StoredPosition.parseText(positions.getProperty(partition.toString(), ""));
  }

  void putPosition(TopicPartition partition, StoredPosition position) {
    String text = position.formatText();
    changed |= !text.equals(positions.setProperty(partition.toString(), text));
  }

  /** Several sources may share the file; each writes the whole group's positions. */
  void saveChanges() {
    if (!changed) {
      return;
    }
    Path temporaryFile = Path.of(file + "." + UUID.randomUUID());
    try {
      Files.createDirectories(file.getParent());
      try {
        try (OutputStream output = Files.newOutputStream(temporaryFile)) {
          positions.store(output, null);
        }
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
      changed = false;
    } catch (IOException failure) {
      if (!warned) {
        LOG.warn(
            "Cannot write {}, so a topic that is recreated while the source is stopped raises no alarm; pass --state-directory: {}",
            file,
            failure.toString());
      }
      warned = true;
    }
  }
}
