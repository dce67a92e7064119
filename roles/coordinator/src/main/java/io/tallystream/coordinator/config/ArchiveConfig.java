package io.tallystream.coordinator.config;

import io.tallystream.protocol.config.Setting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * What a coordinator's configuration says about the archive.
 *
 * @param url the archive that a cluster without one starts before its next publication, or empty
 * @param jobFiles reads the configured job's JAR files
 */
public record ArchiveConfig(String url, JobFileReader jobFiles) {
  public static final ArchiveConfig NONE = new ArchiveConfig("", List::of);

  public static final Setting RETENTION_MILLIS =
      new Setting(
          "archive_retention_millis",
          0,
          0,
          Duration.ofDays(36_500).toMillis(),
          "Age after which archived batches are deleted, unless the latest backup needs them; 0 keeps them for ever.");

  /** May block, and runs on any thread. */
  public interface JobFileReader {
    List<byte[]> readJobFiles() throws IOException;
  }
}
