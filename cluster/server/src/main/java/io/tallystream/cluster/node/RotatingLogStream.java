package io.tallystream.cluster.node;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/**
 * Bounds the file to which standard error is appended, by moving its content to {@code FILE.1}.
 *
 * <p>The file is copied and truncated, not renamed, because the JVM writes its own messages, such
 * as the one for an exhausted heap, to the descriptor that the process inherited.
 */
final class RotatingLogStream extends FilterOutputStream {
  private final Path file;
  private final long maxBytes;
  private long sizeBytes;

  /** {@code output} must append to {@code file}. */
  RotatingLogStream(OutputStream output, Path file, long maxBytes) throws IOException {
    super(output);
    this.file = file;
    this.maxBytes = maxBytes;
    sizeBytes = Files.size(file);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    if (sizeBytes + length > maxBytes) {
      sizeBytes = 0;
      rotateFile();
    }
    out.write(bytes, offset, length);
    sizeBytes += length;
  }

  /** Truncates the file even if the copy fails, as it does on a full disk. */
  private void rotateFile() throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      try {
        Files.copy(file, Path.of(file + ".1"), StandardCopyOption.REPLACE_EXISTING);
      } finally {
        channel.truncate(0);
      }
    }
  }
}
