package io.tallystream.runtime;

import io.tallystream.api.data.ByteSlice;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** An open file. Power loss may drop or tear any write that no {@link #sync} has followed. */
public interface DiskFile extends Closeable {
  /** See {@link Disk#openUncached}. */
  int MAX_REWRITTEN_BYTES = 64;

  long getSize() throws IOException;

  /** Reads exactly {@code length} bytes, or throws {@link java.io.EOFException}. */
  void readBytes(long position, byte[] target, int offset, int length) throws IOException;

  /** Writes all of {@code source}, extending the file if needed. */
  void writeBytes(long position, ByteSlice source) throws IOException;

  /** Writes the concatenation of {@code sources}. */
  default void writeSlices(long position, List<ByteSlice> sources) throws IOException {
    long nextPosition = position;
    for (ByteSlice source : sources) {
      writeBytes(nextPosition, source);
      nextPosition += source.length();
    }
  }

  void truncate(long size) throws IOException;

  /**
   * Allows the disk to close the file's descriptor between calls, and to open it again by its name.
   * The file must not be renamed afterwards, and an uncached one must not be written.
   */
  default void markSealed() throws IOException {}

  /** Calls fdatasync. After a failure, the unsynced writes may be lost even if a retry succeeds. */
  void sync() throws IOException;
}
