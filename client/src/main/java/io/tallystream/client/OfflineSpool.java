package io.tallystream.client;

import io.tallystream.api.data.Schema;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.process.FileSystemDisk;
import io.tallystream.runtime.process.OverlayDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A spool that no client is using, opened for inspection. It sends nothing. Not thread-safe. */
public final class OfflineSpool implements Closeable {
  private final @Nullable FileSystemDisk lockedDisk;
  private final Schema schema;
  private final SpoolStore store;

  private OfflineSpool(Disk disk, @Nullable FileSystemDisk lockedDisk, Schema schema)
      throws IOException {
    this.lockedDisk = lockedDisk;
    this.schema = schema;
    store = new SpoolStore(disk, schema, Long.MAX_VALUE, new SecureRandom().nextLong());
  }

  /**
   * Locks and recovers the spool in {@code directory}. Only its owner may, because recovery creates
   * files that the client must be able to open.
   */
  public static OfflineSpool openDirectory(Path directory) throws IOException {
    Path stateFile = findStateFile(directory);
    Path probe = Files.createTempFile(directory, ".", ".tmp");
    UserPrincipal user = Files.getOwner(probe);
    Files.delete(probe);
    if (!user.equals(Files.getOwner(stateFile))) {
      throw new IOException(
          "%s belongs to user=%s; change it as that user, not as %s"
              .formatted(directory, Files.getOwner(stateFile).getName(), user.getName()));
    }
    return openSpool(directory, true);
  }

  /** As {@link #openDirectory}, for any user with access. Every change stays in memory. */
  public static OfflineSpool openReadOnly(Path directory) throws IOException {
    findStateFile(directory);
    return openSpool(directory, false);
  }

  private static OfflineSpool openSpool(Path directory, boolean writable) throws IOException {
    FileSystemDisk lockedDisk =
        writable || Files.exists(directory.resolve(".lock"))
            ? FileSystemDisk.openDirectory(directory)
            : null;
    try {
      Disk disk = writable ? Objects.requireNonNull(lockedDisk) : new OverlayDisk(directory);
      SpoolState state;
      try (SpoolStateFiles stateFiles = new SpoolStateFiles(disk)) {
        state = stateFiles.recoverState();
      }
      if (state == null) {
        throw createMissingStateError(directory);
      }
      return new OfflineSpool(disk, lockedDisk, state.schema());
    } catch (IOException | RuntimeException failure) {
      if (lockedDisk != null) {
        lockedDisk.close();
      }
      throw failure;
    }
  }

  private static Path findStateFile(Path directory) throws IOException {
    return SpoolStateFiles.NAMES.stream()
        .map(directory::resolve)
        .filter(Files::exists)
        .findFirst()
        .orElseThrow(() -> createMissingStateError(directory));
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
    SpoolStore.Summary summary = store.createSummary();
    return summary.cursorLost() ? Optional.empty() : summary.cursor().findValue();
  }

  public List<String> listLosses() {
    return store.createSummary().losses();
  }

  /** Like {@link RefusedFrames#visitFrames}. */
  public void visitRefusedFrames(Consumer<RefusedFrame> visitor) throws IOException {
    store.visitRefusedFrames(visitor);
  }

  /**
   * Passes each frame that the next start would send, or keep until its publication is confirmed.
   * {@code sameClusterVisitor} gets those that the spool's cluster has, or may have, acknowledged.
   */
  public void visitUnconfirmedFrames(
      Consumer<Frame> unsentVisitor, Consumer<Frame> sameClusterVisitor) throws IOException {
    store.visitUnconfirmedFrames(unsentVisitor, sameClusterVisitor);
  }

  /** Lets the next client send to a cluster with another id than the stored one. */
  public void forgetCluster() throws IOException {
    store.forgetCluster();
  }

  /** Like {@link RefusedFrames#removeVisitedFrames}. */
  public void removeVisitedFrames() throws IOException {
    store.removeVisitedFrames();
  }

  @Override
  public void close() throws IOException {
    try (lockedDisk) {
      store.close();
    }
  }

  private static IOException createMissingStateError(Path directory) {
    return new IOException(
        "%s has no intact spool state; a client of version 0.2 or later writes it when it connects"
            .formatted(directory));
  }
}
