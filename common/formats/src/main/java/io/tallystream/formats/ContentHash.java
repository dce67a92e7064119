package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Derives a stream's identity from the {@link RowDigest} of parsed values, so that it does not
 * depend on how they were written. The derivation must never change: a file sent again would be
 * billed again.
 */
public final class ContentHash {
  public static final int MAX_SAMPLE_SIZE = 8192;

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

  /** Receives each row's hash, as {@link #listLeastRowHashes} samples it. */
  public interface RowHashListener {
    void addHash(long rowHash) throws IOException;
  }

  private final RowDigest rowDigest = new RowDigest();
  private final RowDigest paddedPrefixDigest = new RowDigest();
  private final NavigableSet<Long> leastRowHashes = new TreeSet<>();
  private final Columns omittedId = new Columns(RecordReader.appendIdFields(Schema.of()), 1);
  private final LongSet knownSiteIds;
  private final RowReader reader;
  private RowHashListener rowHashListener = rowHash -> {};
  private long rowCount;
  private boolean hasPadding;
  private @Nullable Prefix knownPrefix;
  private @Nullable StreamIdentity firstRowIdentity;
  private @Nullable StreamIdentity paddedFirstRowIdentity;

  ContentHash(LongSet knownSiteIds, RowReader reader) {
    this.knownSiteIds = knownSiteIds;
    this.reader = reader;
    reader.startTrackingPadding();
    omittedId.addRows(1);
    for (int fieldIndex = 0; fieldIndex < omittedId.getSchema().getFieldCount(); fieldIndex++) {
      omittedId.setLong(fieldIndex, 0, RecordReader.NO_ID);
    }
  }

  /** Returns the identity of a source that the user has named. */
  public static StreamIdentity deriveFromName(String sourceName) {
    byte[] hash =
        RowDigest.createDigest().digest(("name:" + sourceName).getBytes(StandardCharsets.UTF_8));
    return parseIdentity(ByteBuffer.wrap(hash)).truncateStreamId();
  }

  public void setRowHashListener(RowHashListener listener) {
    rowHashListener = listener;
  }

  /** Adds the reader's latest row. */
  void addRow(Columns rows, int rowIndex) throws IOException {
    rowDigest.addRow(rows, rowIndex);
    StreamIdentity rowIdentity = parseIdentity(rowDigest.finishHash());
    sampleRow(rowIdentity.siteId());
    rowHashListener.addHash(rowIdentity.siteId());
    rowCount++;
    for (int fieldIndex = 0;
        !hasPadding && fieldIndex < rows.getSchema().getFieldCount();
        fieldIndex++) {
      if (rows.getSchema().getField(fieldIndex).type() == FieldType.STRING) {
        String padded = reader.findPaddedString(fieldIndex);
        hasPadding = padded != null && !padded.equals(rows.getString(fieldIndex, rowIndex));
      }
    }
    if (rowCount > 1 && knownSiteIds.isEmpty()) {
      reader.stopTrackingPadding();
      return;
    }
    paddedPrefixDigest.addRow(rows, rowIndex, reader::findPaddedString);
    StreamIdentity identity = parseIdentity(paddedPrefixDigest.computeHash());
    if (knownSiteIds.contains(identity.siteId())) {
      knownPrefix = new Prefix(identity, rowCount);
    }
    if (rowCount == 1) {
      firstRowIdentity = rowIdentity.truncateStreamId();
      paddedFirstRowIdentity = identity.truncateStreamId();
    }
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns whether format version 2 read a CSV string of some row with its padding. */
  public boolean hasPadding() {
    return hasPadding;
  }

  /** Returns the identity of the first row alone, which a file keeps as it grows. */
  public Optional<StreamIdentity> findFirstRowIdentity() {
    return Optional.ofNullable(firstRowIdentity);
  }

  /** Returns that identity as format version 2 derived it, with the padding of CSV strings. */
  public Optional<StreamIdentity> findPaddedFirstRowIdentity() {
    return Optional.ofNullable(paddedFirstRowIdentity);
  }

  /** Returns the longest prefix whose site id is a known one. */
  public Optional<Prefix> findKnownPrefix() {
    return Optional.ofNullable(knownPrefix);
  }

  /**
   * Returns the least 63-bit hashes of single rows in ascending order: a sample that does not
   * depend on the rows' positions.
   */
  public List<Long> listLeastRowHashes() {
    return List.copyOf(leastRowHashes);
  }

  /**
   * Returns the hash that {@link #listLeastRowHashes} has for a record of the input schema that was
   * read without any id field.
   */
  public long hashRecord(Columns records, int rowIndex) {
    rowDigest.addRow(records, rowIndex);
    rowDigest.addRow(omittedId, 0);
    return parseIdentity(rowDigest.finishHash()).siteId();
  }

  private void sampleRow(long rowHash) {
    if (leastRowHashes.size() < MAX_SAMPLE_SIZE) {
      leastRowHashes.add(rowHash);
    } else if (rowHash < leastRowHashes.last() && leastRowHashes.add(rowHash)) {
      leastRowHashes.pollLast();
    }
  }

  private static StreamIdentity parseIdentity(ByteBuffer words) {
    return new StreamIdentity(words.getLong(0) & Long.MAX_VALUE, words.getLong(8) & Long.MAX_VALUE);
  }
}
