package io.tallystream.protocol;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Converts between protobuf's {@link ByteString} and {@link ByteSlice} without copying. */
public final class ByteStrings {
  private ByteStrings() {}

  public static ByteString wrapSlice(ByteSlice slice) {
    return UnsafeByteOperations.unsafeWrap(slice.array(), slice.offset(), slice.length());
  }

  public static ByteSlice toSlice(ByteString bytes) {
    ArrayCapture capture = new ArrayCapture();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, capture);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return capture.slice.length() == bytes.size()
        ? capture.slice
        : ByteSlice.wrap(bytes.toByteArray());
  }

  /** Parses a message whose {@code bytes} fields refer to, and keep alive, {@code source}. */
  public static <T> T parseMessage(Parser<T> parser, ByteSlice source) {
    CodedInputStream input = wrapSlice(source).newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (IOException exception) {
      throw createParseError(exception);
    }
  }

  static MalformedDataException createParseError(IOException cause) {
    return new MalformedDataException("invalid protobuf message: " + cause.getMessage(), cause);
  }

  /** Records the backing array, which an array-backed string passes to {@code writeLazy}. */
  private static final class ArrayCapture extends ByteOutput {
    private ByteSlice slice = ByteSlice.EMPTY;

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
      slice = new ByteSlice(value, offset, length);
    }

    @Override
    public void writeLazy(ByteBuffer value) {}

    @Override
    public void write(byte value) {}

    @Override
    public void write(byte[] value, int offset, int length) {}

    @Override
    public void write(ByteBuffer value) {}
  }
}
