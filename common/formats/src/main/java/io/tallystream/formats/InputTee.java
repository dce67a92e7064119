package io.tallystream.formats;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** Gives two readers the same bytes. It buffers those that an open branch has yet to read. */
final class InputTee {
  private final InputStream source;
  private final Branch firstBranch = new Branch();
  private final Branch secondBranch = new Branch();

  InputTee(InputStream source) {
    this.source = source;
  }

  InputStream getFirstBranch() {
    return firstBranch;
  }

  InputStream getSecondBranch() {
    return secondBranch;
  }

  private final class Branch extends InputStream {
    private final Deque<ByteBuffer> buffers = new ArrayDeque<>();
    private boolean closed;

    @Override
    public int read() throws IOException {
      byte[] bytes = readNBytes(1);
      return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if (buffers.isEmpty()) {
        int byteCount = source.read(target, offset, length);
        Branch other = equals(firstBranch) ? secondBranch : firstBranch;
        if (byteCount > 0 && !other.closed) {
          other.buffers.add(
              ByteBuffer.wrap(Arrays.copyOfRange(target, offset, offset + byteCount)));
        }
        return byteCount;
      }
      ByteBuffer buffer = buffers.getFirst();
      int byteCount = Math.min(length, buffer.remaining());
      buffer.get(target, offset, byteCount);
      if (!buffer.hasRemaining()) {
        buffers.removeFirst();
      }
      return byteCount;
    }

    @Override
    public void close() {
      closed = true;
      buffers.clear();
    }
  }
}
