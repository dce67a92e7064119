package io.tallystream.protocol.schema;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.log.AtomicFiles;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest {@link SchemaVersion} that a worker or ledger node has received. A version takes
 * effect only once it is stored, so no data in the node's directory has a later one.
 */
public final class SchemaTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemaTracker.class);
  private static final String FILE_NAME = "schema-version";

  private final Disk disk;
  private volatile SchemaVersion version = SchemaVersion.getDefaultInstance();
  private boolean unreadable;

  public SchemaTracker(Disk disk) {
    this.disk = disk;
    try {
      Optional<ByteSlice> content = AtomicFiles.readFile(disk, FILE_NAME);
      if (content.isPresent()) {
        version = SchemaVersion.parseFrom(content.get().asByteBuffer());
      }
    } catch (IOException failure) {
      unreadable = true;
      LOGGER.warn(
          "Cannot read {}, which the leader sends again: {}", FILE_NAME, failure.toString());
    }
  }

  /** Any thread may call this. */
  public SchemaVersion getVersion() {
    return version;
  }

  /** Returns whether the directory may have data of a later version than {@link #getVersion}. */
  public boolean isUnreadable() {
    return unreadable;
  }

  /** Returns whether {@code received} replaces the version. If so, the call blocks for a sync. */
  public boolean adoptVersion(SchemaVersion received) {
    if (received.getNumber() < version.getNumber() || (received.equals(version) && !unreadable)) {
      return false;
    }
    try {
      AtomicFiles.writeFile(disk, FILE_NAME, ByteSlice.wrap(received.toByteArray()));
    } catch (IOException failure) {
      LOGGER.warn("Cannot write {}: {}", FILE_NAME, failure.toString());
      return false;
    }
    version = received;
    unreadable = false;
    return true;
  }
}
