package io.tallystream.runtime.process;

import com.sun.nio.file.ExtendedOpenOption;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.List;

/**
 * A file that is written sequentially and bypasses the page cache, as {@link
 * io.tallystream.runtime.Disk#openUncached} describes. Transfers cover whole pages, so it keeps the
 * last bytes that were written. A tiny write stays among them until the next transfer.
 */
final class DirectFile implements DiskFile {
  static final int PAGE_BYTES = 4096;

  private static final int MAX_TRANSFER_BYTES = 2 << 20;
  private static final ThreadLocal<ByteBuffer> TRANSFER_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(0));

  private final FileChannel channel;

  /** The bytes from {@link #tailStart}, a multiple of the page size, to the last write's end. */
  private byte[] tail = new byte[0];

  private long tailStart;

  /** The position of the first byte that is only in {@link #tail}. */
  private volatile long deferredPosition = Long.MAX_VALUE;

  /** {@code channel} must have been opened with {@link ExtendedOpenOption#DIRECT}. */
  DirectFile(FileChannel channel) {
    this.channel = channel;
  }

  @Override
  public long getSize() throws IOException {
    writeDeferred();
    return channel.size();
  }

  @Override
  public void readBytes(long position, byte[] target, int offset, int length) throws IOException {
    if (position + length > deferredPosition) {
      writeDeferred();
    }
    int copied = 0;
    while (copied < length) {
      int skipped = (int) ((position + copied) % PAGE_BYTES);
      ByteBuffer buffer = getBuffer((long) skipped + length - copied);
      int count =
          Math.min(length - copied, channel.read(buffer, position + copied - skipped) - skipped);
      if (count <= 0) {
        throw new EOFException(
            "expected %d bytes at position %d, found %d".formatted(length, position, copied));
      }
      buffer.get(skipped, target, offset + copied, count);
      copied += count;
    }
  }

  @Override
  public void writeBytes(long position, ByteSlice source) throws IOException {
    writeSlices(position, List.of(source));
  }

  @Override
  public synchronized void writeSlices(long position, List<ByteSlice> sources) throws IOException {
    long tailEnd = tailStart + tail.length;
    if (position > tailEnd || position < Math.max(tailStart, tailEnd - MAX_REWRITTEN_BYTES)) {
      throw new IllegalArgumentException(
          "position=%d does not continue the last write, which ended at %d"
              .formatted(position, tailEnd));
    }
    long byteCount = 0;
    for (ByteSlice source : sources) {
      byteCount += source.length();
    }
    if (byteCount > MAX_REWRITTEN_BYTES || tail.length > 2 * PAGE_BYTES) {
      writePages(position, sources, byteCount);
      return;
    }
    deferredPosition = Math.min(deferredPosition, position);
    tail = Arrays.copyOf(tail, (int) (position - tailStart + byteCount));
    ByteBuffer target = ByteBuffer.wrap(tail).position((int) (position - tailStart));
    sources.forEach(source -> target.put(source.array(), source.offset(), source.length()));
  }

  @Override
  public void truncate(long size) {
    throw new UnsupportedOperationException("an uncached file is only appended to");
  }

  @Override
  public void sync() throws IOException {
    writeDeferred();
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      if (channel.isOpen()) {
        writeDeferred();
      }
    }
  }

  private synchronized void writeDeferred() throws IOException {
    if (deferredPosition != Long.MAX_VALUE) {
      writePages(tailStart + tail.length, List.of(), 0);
    }
  }

  /** Writes the tail up to {@code position} and then {@code sources}, and keeps the new tail. */
  private void writePages(long position, List<ByteSlice> sources, long byteCount)
      throws IOException {
    long start = Math.min(position, deferredPosition) / PAGE_BYTES * PAGE_BYTES;
    long end = position + byteCount;
    ByteBuffer buffer = getBuffer(end - start);
    buffer.put(tail, (int) (start - tailStart), (int) (position - start));
    for (ByteSlice source : sources) {
      for (int copied = 0; copied < source.length(); ) {
        if (!buffer.hasRemaining()) {
          start += drainBuffer(buffer, start);
        }
        int count = Math.min(buffer.remaining(), source.length() - copied);
        buffer.put(source.array(), source.offset() + copied, count);
        copied += count;
      }
    }
    buffer.put(new byte[-buffer.position() & (PAGE_BYTES - 1)]);
    drainBuffer(buffer, start);
    keepTail(position, sources, end);
    deferredPosition = Long.MAX_VALUE;
  }

  private void keepTail(long position, List<ByteSlice> sources, long end) {
    long nextStart = Math.max(tailStart, (end - MAX_REWRITTEN_BYTES) / PAGE_BYTES * PAGE_BYTES);
    byte[] next = new byte[(int) (end - nextStart)];
    if (nextStart < position) {
      System.arraycopy(tail, (int) (nextStart - tailStart), next, 0, (int) (position - nextStart));
    }
    long sourceStart = position;
    for (ByteSlice source : sources) {
      int skipped = (int) Math.max(0, Math.min(source.length(), nextStart - sourceStart));
      if (skipped < source.length()) {
        System.arraycopy(
            source.array(),
            source.offset() + skipped,
            next,
            (int) (sourceStart + skipped - nextStart),
            source.length() - skipped);
      }
      sourceStart += source.length();
    }
    tail = next;
    tailStart = nextStart;
  }

  private int drainBuffer(ByteBuffer buffer, long position) throws IOException {
    int count = buffer.flip().remaining();
    while (buffer.hasRemaining()) {
      channel.write(buffer, position + buffer.position());
    }
    buffer.clear();
    return count;
  }

  /** Returns this thread's aligned buffer, limited to the pages that hold {@code byteCount}. */
  private static ByteBuffer getBuffer(long byteCount) {
    int length = (int) Math.min(MAX_TRANSFER_BYTES, (byteCount + PAGE_BYTES - 1) & -PAGE_BYTES);
    if (TRANSFER_BUFFER.get().capacity() < length) {
      int capacity = Integer.highestOneBit(2 * length - 1);
      TRANSFER_BUFFER.set(
          ByteBuffer.allocateDirect(capacity + PAGE_BYTES - 1).alignedSlice(PAGE_BYTES));
    }
    return TRANSFER_BUFFER.get().clear().limit(length);
  }
}
