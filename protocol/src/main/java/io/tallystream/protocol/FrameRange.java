package io.tallystream.protocol;

import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.RecordRange;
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
