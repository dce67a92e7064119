package io.tallystream.protocol.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.tallystream.api.data.ByteSlice;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a message as a list of slices, in which its large {@code bytes} fields are not copied.
 */
final class GatheringEncoder extends OutputStream {
  /** Protobuf passes on either its own buffer of this size, or the array of a larger field. */
  private static final int BUFFER_BYTES = 1 << 10;

  private static final int MAX_SEGMENT_BYTES = 64 << 10;

  private final List<ByteSlice> parts = new ArrayList<>();

  /** Receives the copied bytes. Those from {@code start} to {@code end} are in no part yet. */
  private byte[] segment = new byte[2 * BUFFER_BYTES];

  private int start;
  private int end;

  private GatheringEncoder() {}

  static List<ByteSlice> encodeMessage(MessageLite message) {
    GatheringEncoder encoder = new GatheringEncoder();
    CodedOutputStream output = CodedOutputStream.newInstance(encoder, BUFFER_BYTES);
    try {
      message.writeTo(output);
      output.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    encoder.finishPart();
    return encoder.parts;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (length > BUFFER_BYTES) {
      finishPart();
      parts.add(new ByteSlice(bytes, offset, length));
      return;
    }
    if (length > segment.length - end) {
      finishPart();
      segment = new byte[Math.min(MAX_SEGMENT_BYTES, 2 * segment.length)];
      start = 0;
      end = 0;
    }
    System.arraycopy(bytes, offset, segment, end, length);
    end += length;
  }

  private void finishPart() {
    if (end > start) {
      parts.add(new ByteSlice(segment, start, end - start));
      start = end;
    }
  }
}
