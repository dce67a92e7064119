package io.tallystream.runtime.process;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;

/**
 * A file whose transfers pass through one small direct buffer per thread. Given a heap buffer,
 * {@link FileChannel} would allocate and keep a direct one as large as the largest transfer.
 */
final class FileSystemFile implements DiskFile {
  private static final int STAGING_BYTES = 256 << 10;
  private static final ThreadLocal<ByteBuffer> STAGING_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(STAGING_BYTES));

  private final FileChannel channel;

  FileSystemFile(FileChannel channel) {
    this.channel = channel;
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public void readBytes(long position, byte[] target, int offset, int length) throws IOException {
    ByteBuffer staging = STAGING_BUFFER.get();
    int copied = 0;
    while (copied < length) {
      staging.clear().limit(Math.min(STAGING_BYTES, length - copied));
      int count = channel.read(staging, position + copied);
      if (count < 0) {
        throw new EOFException(
            "expected %d bytes at position %d, found %d".formatted(length, position, copied));
      }
      staging.get(0, target, offset + copied, count);
      copied += count;
    }
  }

  @Override
  public void writeBytes(long position, ByteSlice source) throws IOException {
    writeSlices(position, List.of(source));
  }

  @Override
  public void writeSlices(long position, List<ByteSlice> sources) throws IOException {
    ByteBuffer staging = STAGING_BUFFER.get().clear();
    long nextPosition = position;
    for (ByteSlice source : sources) {
      int copied = 0;
      while (copied < source.length()) {
        int count = Math.min(staging.remaining(), source.length() - copied);
        staging.put(source.array(), source.offset() + copied, count);
        copied += count;
        if (!staging.hasRemaining()) {
          nextPosition += drainBuffer(staging, nextPosition);
        }
      }
    }
    drainBuffer(staging, nextPosition);
  }

  private int drainBuffer(ByteBuffer staging, long position) throws IOException {
    int count = staging.flip().remaining();
    while (staging.hasRemaining()) {
      channel.write(staging, position + staging.position());
    }
    staging.clear();
    return count;
  }

  @Override
  public void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
