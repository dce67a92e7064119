package io.tallystream.protocol;

import io.tallystream.protocol.proto.Segment;
import java.util.Comparator;

/**
 * Names the blocks that one start of one worker wrote. The 128 bits are random, so a segment and a
 * block index always name the same bytes.
 */
public record SegmentId(long high, long low) implements Comparable<SegmentId> {
  private static final Comparator<SegmentId> ORDER =
      Comparator.comparingLong(SegmentId::high).thenComparingLong(SegmentId::low);

  public static SegmentId fromProto(Segment segment) {
    return new SegmentId(segment.getHigh(), segment.getLow());
  }

  public Segment toProto() {
    return Segment.newBuilder().setHigh(high).setLow(low).build();
  }

  @Override
  public int compareTo(SegmentId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return "%016x%016x".formatted(high, low);
  }
}
