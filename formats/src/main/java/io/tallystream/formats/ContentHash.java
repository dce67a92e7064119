package io.tallystream.formats;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Derives a stream's identity from parsed values, so that it does not depend on how they were
 * written. The derivation must never change: a file sent again would be billed again.
 *
 * <p>It is the SHA-256 of cells by row: a number as 8 little-endian bytes, and a string as its
 * length in that form followed by its UTF-8 bytes.
 */
public final class ContentHash {
  /** The first two big-endian 64-bit words of the hash, without their sign bits. */
  public record StreamIdentity(long siteId, long streamId) {}

  private final ByteWriter rowBytes = new ByteWriter(256);
  private final MessageDigest digest = createDigest();
  private @Nullable StreamIdentity firstRowIdentity;

  ContentHash() {}

  /** Returns the identity of a source that the user has named. */
  public static StreamIdentity deriveFromName(String sourceName) {
    return parseIdentity(
        createDigest().digest(("name:" + sourceName).getBytes(StandardCharsets.UTF_8)));
  }

  void addRow(Columns rows, int rowIndex) {
    rowBytes.clear();
    for (int fieldIndex = 0; fieldIndex < rows.getSchema().getFieldCount(); fieldIndex++) {
      if (rows.getSchema().getField(fieldIndex).type() == FieldType.STRING) {
        ByteSlice text = rows.getUtf8(fieldIndex, rowIndex);
        rowBytes.writeLong(text.length());
        rowBytes.writeBytes(text);
      } else {
        rowBytes.writeLong(rows.getLong(fieldIndex, rowIndex));
      }
    }
    ByteSlice encoded = rowBytes.asSlice();
    digest.update(encoded.array(), encoded.offset(), encoded.length());
    if (firstRowIdentity == null) {
      firstRowIdentity = parseIdentity(createDigest().digest(encoded.toByteArray()));
    }
  }

  /** Returns the identity of the first row alone, which a file keeps as it grows. */
  public Optional<StreamIdentity> findFirstRowIdentity() {
    return Optional.ofNullable(firstRowIdentity);
  }

  /**
   * Returns the identity of all rows, which release 0.1 assigned. Call once, after the last row.
   */
  public StreamIdentity finishIdentity() {
    return parseIdentity(digest.digest());
  }

  private static StreamIdentity parseIdentity(byte[] hash) {
    ByteBuffer words = ByteBuffer.wrap(hash);
    return new StreamIdentity(words.getLong(0) & Long.MAX_VALUE, words.getLong(8) & Long.MAX_VALUE);
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
