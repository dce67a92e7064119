package io.tallystream.protocol.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The body of a frame whose ids have no records. The ids are planned and deduplicated like any
 * others, and the job never sees them.
 *
 * <p>Layout: the byte 255, which is no valid column width, the reason's length (varint), its UTF-8.
 *
 * @param reason empty if the ids count as filtered; otherwise why the frame's one id is rejected
 */
public record Placeholder(String reason) {
  public static final int MAX_REASON_BYTES = 4096;

  /** Precedes the reason in the reject output, so that it cannot equal one of the cluster's own. */
  public static final String REASON_PREFIX = "source_error: ";

  private static final int MARKER = 0xFF;

  /** Reads a placeholder, or returns null and consumes nothing if the body holds records. */
  public static @Nullable Placeholder readIfPresent(ByteReader body) {
    if (body.peekByte() != MARKER) {
      return null;
    }
    body.skip(1);
    ByteSlice text = body.readSlice(body.readCount(MAX_REASON_BYTES));
    return new Placeholder(new String(text.array(), text.offset(), text.length(), UTF_8));
  }

  public ByteSlice encodeBody() {
    byte[] text = reason.getBytes(UTF_8);
    if (text.length > MAX_REASON_BYTES) {
      throw new IllegalArgumentException(
          "reason length=%d must be at most %d bytes".formatted(text.length, MAX_REASON_BYTES));
    }
    ByteWriter body = new ByteWriter(3 + text.length);
    body.writeByte(MARKER);
    body.writeVarLong(text.length);
    body.writeBytes(text, 0, text.length);
    return body.asSlice();
  }
}
