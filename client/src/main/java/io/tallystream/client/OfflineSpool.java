package io.tallystream.client;

import io.tallystream.api.data.Schema;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A spool that no client is using, opened for inspection. It sends nothing. Not thread-safe. */
public final class OfflineSpool implements Closeable {
  private final FileSystemDisk disk;
  private final Schema schema;
  private final SpoolStore store;

  private OfflineSpool(FileSystemDisk disk, Schema schema) throws IOException {
    this.disk = disk;
    this.schema = schema;
    store = new SpoolStore(disk, schema, Long.MAX_VALUE, new SecureRandom().nextLong());
  }

  /** Locks and recovers the spool in {@code directory}. */
  public static OfflineSpool openDirectory(Path directory) throws IOException {
    if (SpoolStateFiles.NAMES.stream().noneMatch(name -> Files.exists(directory.resolve(name)))) {
      throw createMissingStateError(directory);
    }
    FileSystemDisk disk = FileSystemDisk.openDirectory(directory);
    try (SpoolStateFiles stateFiles = new SpoolStateFiles(disk)) {
      SpoolState state = stateFiles.recoverState();
      if (state == null) {
        throw createMissingStateError(directory);
      }
      return new OfflineSpool(disk, state.schema());
    } catch (IOException | RuntimeException failure) {
      disk.close();
      throw failure;
    }
  }

  public Schema getSchema() {
    return schema;
  }

  /** Returns the records that the next start sends, of which some may be acknowledged already. */
  public long getPendingRecordCount() {
    return store.createSummary().recordCount();
  }

  public long getRefusedRecordCount() {
    return store.createSummary().refusedRecordCount();
  }

  public Optional<String> findCursor() {
    return store.createSummary().cursor().findValue();
  }

  public List<String> listLosses() {
    return store.createSummary().losses();
  }

  /** Like {@link RefusedFrames#visitFrames}. */
  public void visitRefusedFrames(Consumer<RefusedFrame> visitor) throws IOException {
    store.visitRefusedFrames(visitor);
  }

  /** Like {@link RefusedFrames#removeVisitedFrames}. */
  public void removeVisitedFrames() throws IOException {
    store.removeVisitedFrames();
  }

  @Override
  public void close() throws IOException {
    try (disk) {
      store.close();
    }
  }

  private static IOException createMissingStateError(Path directory) {
    return new IOException(
        "%s has no intact spool state; a client of version 0.2 or later writes it when it connects"
            .formatted(directory));
  }
}
