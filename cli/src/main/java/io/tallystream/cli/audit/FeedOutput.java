package io.tallystream.cli.audit;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;

/**
 * Writes the batches of a feed to a pipe, and finds out how far the reader has come.
 *
 * <p>An empty pipe shows only that the bytes have reached the reader's buffer. A reader that then
 * takes one more byte has used up that buffer, so it is done with all earlier lines.
 */
final class FeedOutput {
  /** Returns the bytes that are in the pipe. */
  interface UnreadByteCounter {
    int countUnreadBytes() throws IOException;
  }

  private static final long FIRST_PROBE_MILLIS = 20;

  private final OutputStream output;
  private final UnreadByteCounter pipe;
  private final Duration timeout;
  private boolean readerStalled;
  private byte[] bytes = new byte[0];
  private int offset;

  /** After {@code timeout} without a read, it waits no more until the pipe is empty. */
  FeedOutput(OutputStream output, UnreadByteCounter pipe, Duration timeout) {
    this.output = output;
    this.pipe = pipe;
    this.timeout = timeout;
  }

  /**
   * Writes the start of {@code lines}, and returns whether the reader is done with all that came
   * before. Call {@link #writeRest} next.
   */
  boolean startLines(byte[] lines) throws IOException, InterruptedException {
    bytes = lines;
    offset = 0;
    return waitForReader();
  }

  void writeRest() throws IOException {
    writeBytes(bytes.length - offset);
  }

  private boolean waitForReader() throws IOException, InterruptedException {
    if (!waitUntilEmpty()) {
      return false;
    }
    writeBytes(Math.min(1, bytes.length - offset));
    return waitUntilEmpty();
  }

  /**
   * Writes a further byte now and then, because only a write reports that the reader has exited.
   */
  private boolean waitUntilEmpty() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long probeMillis = FIRST_PROBE_MILLIS;
    while (pipe.countUnreadBytes() > 0) {
      long waitedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
      if (readerStalled || waitedMillis > timeout.toMillis()) {
        readerStalled = true;
        return false;
      }
      if (waitedMillis > probeMillis && bytes.length - offset > 2) {
        writeBytes(1);
        probeMillis *= 2;
      }
      Thread.sleep(1);
    }
    readerStalled = false;
    return true;
  }

  private void writeBytes(int count) throws IOException {
    output.write(bytes, offset, count);
    offset += count;
  }
}
