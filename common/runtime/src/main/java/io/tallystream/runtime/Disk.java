package io.tallystream.runtime;

import java.io.IOException;
import java.util.List;

/**
 * A flat directory of files. Calls block, so they run in tasks or while the node starts, and are
 * thread-safe. Creating, renaming and deleting are durable only after {@link #syncDirectory}.
 */
public interface Disk {
  /** Opens the file {@code name}, creating it empty if it does not exist. */
  DiskFile openFile(String name) throws IOException;

  /**
   * As {@link #openFile}, for data that is synced at once and rarely read. The first write starts
   * at position 0, and each later one where the last ended or at most {@link
   * DiskFile#MAX_REWRITTEN_BYTES} before. The bytes after a write are undefined, and an unsynced
   * write may not survive the process.
   */
  default DiskFile openUncached(String name) throws IOException {
    return openFile(name);
  }

  /**
   * As {@link #openUncached}, but no read is served from the page cache.
   *
   * @throws IOException also if the file system has no direct I/O
   */
  default DiskFile openDirect(String name) throws IOException {
    return openFile(name);
  }

  /** Returns the file names in ascending order. */
  List<String> listFiles() throws IOException;

  default boolean hasFile(String name) throws IOException {
    return listFiles().contains(name);
  }

  /** Renames atomically, replacing {@code targetName}. Open handles follow the file. */
  void renameFile(String sourceName, String targetName) throws IOException;

  /** Deletes {@code name} if it exists. */
  void deleteFile(String name) throws IOException;

  void syncDirectory() throws IOException;

  /** Returns false once the directory or its lock file has been deleted or replaced. */
  default boolean isLocked() throws IOException {
    return true;
  }

  /** Returns whether {@link #getChangeTimeNanos} is supported. It does not block. */
  default boolean hasChangeTimes() {
    return false;
  }

  /** Returns when the file's inode last changed. No copy of the file preserves that time. */
  default long getChangeTimeNanos(String name) throws IOException {
    throw new IOException("name=%s has no change time on this disk".formatted(name));
  }

  /** Returns the bytes that the file system can still allocate. */
  long getUsableBytes() throws IOException;

  /**
   * Returns the size of the file system as of the start, or the greatest value. It does not block.
   */
  default long getCapacityBytes() {
    return Long.MAX_VALUE;
  }
}
