package io.tallystream.protocol;

import io.tallystream.protocol.proto.Segment;
import org.jspecify.annotations.Nullable;

/**
 * Names the blocks that one start of one worker wrote. The 128 bits are random, so a segment and a
 * block index always name the same bytes.
 */
public record SegmentId(long high, long low) implements Comparable<SegmentId> {

  public static SegmentId fromProto(Segment segment) {
    return new SegmentId(segment.getHigh(), segment.getLow());
  }

  public Segment toProto() {
    return Segment.newBuilder().setHigh(high).setLow(low).build();
  }

  @Override
  public int compareTo(SegmentId other) {
    return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
  }

  // The generated methods go through method handles, which only the C2 compiler inlines.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SegmentId segment && high == segment.high && low == segment.low;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(high ^ low);
  }

  @Override
  public String toString() {
    return "%016x%016x".formatted(high, low);
  }
}
