package io.tallystream.protocol;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.RecordRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of one frame: their position in a block, and their ids. Ordered by position.
 *
 * @param recordIndex the index of the first record in its block
 */
public record FrameRange(
    SegmentId segment,
    long blockIndex,
    int recordIndex,
    int count,
    long siteId,
    long streamId,
    long firstSequence)
    implements Comparable<FrameRange> {

  private static final int MAX_ENCODED_COUNT = 1 << 23;
  private static final Schema SCHEMA =
      new Schema(
          Stream.of(
                  "segment_high",
                  "segment_low",
                  "block_index",
                  "record_index",
                  "count",
                  "site_id",
                  "stream_id",
                  "first_sequence")
              .map(Field::ofInteger)
              .toList());

  /** Encodes a list as packed columns, which is far faster than a message per range. */
  public static EncodedRows encodeRanges(Collection<FrameRange> ranges) {
    Columns rows = new Columns(SCHEMA, ranges.size());
    for (FrameRange range : ranges) {
      int row = rows.addRows(1);
      rows.setLong(0, row, range.segment.high());
      rows.setLong(1, row, range.segment.low());
      rows.setLong(2, row, range.blockIndex);
      rows.setLong(3, row, range.recordIndex);
      rows.setLong(4, row, range.count);
      rows.setLong(5, row, range.siteId);
      rows.setLong(6, row, range.streamId);
      rows.setLong(7, row, range.firstSequence);
    }
    return RowCodec.encodeRows(rows);
  }

  public static List<FrameRange> decodeRanges(EncodedRows encoded) {
    if (encoded.getRowCount() < 0 || encoded.getRowCount() > MAX_ENCODED_COUNT) {
      throw new MalformedDataException(
          "range count=%d must be between 0 and %d"
              .formatted(encoded.getRowCount(), MAX_ENCODED_COUNT));
    }
    Columns rows = new Columns(SCHEMA, 0);
    RowCodec.appendRows(encoded, rows);
    List<FrameRange> ranges = new ArrayList<>(rows.getRowCount());
    for (int row = 0; row < rows.getRowCount(); row++) {
      ranges.add(
          new FrameRange(
              new SegmentId(rows.getLong(0, row), rows.getLong(1, row)),
              rows.getLong(2, row),
              (int) rows.getLong(3, row),
              (int) rows.getLong(4, row),
              rows.getLong(5, row),
              rows.getLong(6, row),
              rows.getLong(7, row)));
    }
    return ranges;
  }

  public static FrameRange fromProto(RecordRange range) {
    return new FrameRange(
        SegmentId.fromProto(range.getSegment()),
        range.getBlockIndex(),
        range.getRecordIndex(),
        range.getCount(),
        range.getSiteId(),
        range.getStreamId(),
        range.getFirstSequence());
  }

  public RecordRange toProto() {
    return RecordRange.newBuilder()
        .setSegment(segment.toProto())
        .setBlockIndex(blockIndex)
        .setRecordIndex(recordIndex)
        .setCount(count)
        .setSiteId(siteId)
        .setStreamId(streamId)
        .setFirstSequence(firstSequence)
        .build();
  }

  public BlockInterval toBlockInterval() {
    return new IntervalSet.Interval(blockIndex, blockIndex + 1).toBlockInterval(segment);
  }

  /** Returns the index in the block that follows the last record. */
  public int getEndIndex() {
    return recordIndex + count;
  }

  public long getLastSequence() {
    return firstSequence + (count - 1);
  }

  public boolean isInSameBlock(FrameRange other) {
    return blockIndex == other.blockIndex && segment.equals(other.segment);
  }

  /** Returns {@code sliceCount} records, starting {@code offset} records after the first. */
  public FrameRange sliceRecords(int offset, int sliceCount) {
    return new FrameRange(
        segment,
        blockIndex,
        recordIndex + offset,
        sliceCount,
        siteId,
        streamId,
        firstSequence + offset);
  }

  /** Returns the records from sequence {@code first} to {@code last}, inclusive. */
  public FrameRange sliceSequences(long first, long last) {
    return sliceRecords(Math.toIntExact(first - firstSequence), Math.toIntExact(last - first + 1));
  }

  @Override
  public int compareTo(FrameRange other) {
    int order = segment.compareTo(other.segment);
    if (order == 0) {
      order = Long.compare(blockIndex, other.blockIndex);
    }
    return order != 0 ? order : Integer.compare(recordIndex, other.recordIndex);
  }

  // The generated methods go through method handles, which only the C2 compiler inlines.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FrameRange range
        && compareTo(range) == 0
        && count == range.count
        && siteId == range.siteId
        && streamId == range.streamId
        && firstSequence == range.firstSequence;
  }

  @Override
  public int hashCode() {
    return segment.hashCode() + 65_599 * Long.hashCode(blockIndex) + recordIndex;
  }
}
