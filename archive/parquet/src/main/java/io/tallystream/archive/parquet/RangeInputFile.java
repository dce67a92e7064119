package io.tallystream.archive.parquet;

import java.io.IOException;
import java.io.InputStream;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.SeekableInputStream;

/** Lets Parquet read one file by byte ranges. It is its own, only stream. */
public final class RangeInputFile extends InputStream implements InputFile {
  /** Returns exactly the requested bytes of the file. */
  public interface RangeSource {
    byte[] readRange(long offset, int byteCount) throws IOException;
  }

  /** Parquet reads its indexes byte by byte. */
  private static final int MIN_RANGE_BYTES = 64 << 10;

  private final RangeSource source;
  private final long byteCount;
  private byte[] buffer = new byte[0];
  private long bufferOffset;
  private long position;

  public RangeInputFile(long byteCount, RangeSource source) {
    this.byteCount = byteCount;
    this.source = source;
  }

  @Override
  public long getLength() {
    return byteCount;
  }

  @Override
  public SeekableInputStream newStream() {
    return new DelegatingSeekableInputStream(this) {
      @Override
      public long getPos() {
        return position;
      }

      @Override
      public void seek(long newPosition) {
        position = newPosition;
      }
    };
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (position >= byteCount) {
      return -1;
    }
    if (position < bufferOffset || position >= bufferOffset + buffer.length) {
      bufferOffset = Math.min(position, Math.max(0, byteCount - MIN_RANGE_BYTES));
      buffer =
          source.readRange(
              bufferOffset,
              (int) Math.min(byteCount - bufferOffset, Math.max(length, MIN_RANGE_BYTES)));
    }
    int start = (int) (position - bufferOffset);
    int count = Math.min(length, buffer.length - start);
    System.arraycopy(buffer, start, target, offset, count);
    position += count;
    return count;
  }
}
