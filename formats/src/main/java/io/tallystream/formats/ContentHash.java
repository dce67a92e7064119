package io.tallystream.formats;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import it.unimi.dsi.fastutil.longs.LongSet;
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
  /**
   * The first two big-endian 64-bit words of the hash, without their sign bits. Unless release 0.1
   * assigned it, {@code streamId} has only the low 32 bits, which tells the two apart.
   */
  public record StreamIdentity(long siteId, long streamId) {
    private StreamIdentity truncateStreamId() {
      return new StreamIdentity(siteId, streamId & 0xFFFF_FFFFL);
    }
  }

  /**
   * The first {@code rowCount} rows, and the identity that release 0.1 gave a file of just those.
   */
  public record Prefix(StreamIdentity identity, long rowCount) {}

  private final ByteWriter rowBytes = new ByteWriter(256);
  private final MessageDigest digest = createDigest();
  private final LongSet knownSiteIds;
  private long rowCount;
  private @Nullable Prefix knownPrefix;
  private @Nullable StreamIdentity firstRowIdentity;

  ContentHash(LongSet knownSiteIds) {
    this.knownSiteIds = knownSiteIds;
  }

  /** Returns the identity of a source that the user has named. */
  public static StreamIdentity deriveFromName(String sourceName) {
    return parseIdentity(
            createDigest().digest(("name:" + sourceName).getBytes(StandardCharsets.UTF_8)))
        .truncateStreamId();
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
      firstRowIdentity =
          parseIdentity(createDigest().digest(encoded.toByteArray())).truncateStreamId();
    }
    rowCount++;
    if (!knownSiteIds.isEmpty()) {
      StreamIdentity identity = parseIdentity(copyDigest().digest());
      if (knownSiteIds.contains(identity.siteId())) {
        knownPrefix = new Prefix(identity, rowCount);
      }
    }
  }

  /** Returns the identity of the first row alone, which a file keeps as it grows. */
  public Optional<StreamIdentity> findFirstRowIdentity() {
    return Optional.ofNullable(firstRowIdentity);
  }

  /** Returns the longest prefix whose site id is a known one. */
  public Optional<Prefix> findKnownPrefix() {
    return Optional.ofNullable(knownPrefix);
  }

  private MessageDigest copyDigest() {
    try {
      return (MessageDigest) digest.clone();
    } catch (CloneNotSupportedException unsupported) {
      throw new IllegalStateException(unsupported);
    }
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
