package io.tallystream.cli.audit;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * Copies a response into a file as fast as it arrives, and reads from that file. A slow consumer
 * therefore never reaches the server's write timeout.
 */
final class ReadAheadStream extends InputStream {
  private final FileChannel file;
  private long readOffset;
  private long writtenBytes;
  private boolean ended;
  private @Nullable IOException failure;

  private ReadAheadStream(FileChannel file) {
    this.file = file;
  }

  /** Takes ownership of {@code source} and of the empty {@code file}. */
  static ReadAheadStream startReading(InputStream source, FileChannel file) {
    ReadAheadStream stream = new ReadAheadStream(file);
    Thread thread = new Thread(() -> stream.copySource(source), "read-ahead");
    thread.setDaemon(true);
    thread.start();
    return stream;
  }

  private void copySource(InputStream source) {
    byte[] buffer = new byte[1 << 16];
    IOException outcome = new IOException("the download failed");
    try (source) {
      for (int count = source.read(buffer); count >= 0; count = source.read(buffer)) {
        appendBytes(ByteBuffer.wrap(buffer, 0, count));
      }
      outcome = null;
    } catch (IOException exception) {
      outcome = exception;
    } finally {
      recordEnd(outcome);
    }
  }

  private void appendBytes(ByteBuffer bytes) throws IOException {
    try {
      while (bytes.hasRemaining()) {
        recordWrite(file.write(bytes));
      }
    } catch (IOException exception) {
      throw new IOException(
          "cannot buffer it in java.io.tmpdir=%s: %s"
              .formatted(System.getProperty("java.io.tmpdir"), exception.getMessage()),
          exception);
    }
  }

  private synchronized void recordWrite(int byteCount) {
    writtenBytes += byteCount;
    notifyAll();
  }

  private synchronized void recordEnd(@Nullable IOException outcome) {
    ended = true;
    failure = outcome;
    notifyAll();
  }

  /** Returns the number of unread bytes in the file, which is 0 only at the end of the source. */
  private synchronized long waitForBytes() throws IOException {
    try {
      while (readOffset == writtenBytes && !ended) {
        wait();
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    if (failure != null) {
      throw new IOException(failure.getMessage(), failure);
    }
    return writtenBytes - readOffset;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    long unreadBytes = waitForBytes();
    if (unreadBytes == 0 && length > 0) {
      return -1;
    }
    int count =
        file.read(ByteBuffer.wrap(target, offset, (int) Math.min(length, unreadBytes)), readOffset);
    readOffset += count;
    return count;
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
  }

  /** The copying thread ends at its next write. */
  @Override
  public void close() throws IOException {
    file.close();
  }
}
