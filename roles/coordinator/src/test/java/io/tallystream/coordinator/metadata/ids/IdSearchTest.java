package io.tallystream.coordinator.metadata.ids;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tallystream.protocol.PackedIdSet;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.QueriedRange;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class IdSearchTest {
  private static final SequenceIndex.RunVisitor IGNORING_VISITOR =
      new SequenceIndex.RunVisitor() {
        @Override
        public void visitAccepted(long firstSequence, long count) {}

        @Override
        public void visitExcluded(long firstSequence, long count, long maxEventTime) {}
      };

  @Property(tries = 300, seed = "1")
  void answersLikeASetOfBits(@ForAll long seed, @ForAll boolean nearMaximum) {
    Random random = new Random(seed);
    long base = nearMaximum ? Long.MAX_VALUE - 299 : 0;
    SequenceIndex index = new SequenceIndex(new PackedIdSet(20), 5);
    BitSet present = new BitSet();
    for (int step = random.nextInt(1_500); step > 0; step--) {
      int offset = random.nextInt(300);
      int streamId = random.nextInt(3);
      insertId(index, streamId, base + offset);
      present.set(offset, present.get(offset) || streamId == 1);
    }
    IdSearch search = new IdSearch(index);
    RunList runs = new RunList();
    long expectedCount = 0;
    for (int step = 0; step < 40; step++) {
      int start = random.nextInt(300);
      int end = random.nextInt(start, 300) + 1;
      List<IdSearch.Run> expected = new ArrayList<>();
      for (int first = present.nextClearBit(start); first < end; ) {
        int next = present.nextSetBit(first) < 0 ? end : Math.min(end, present.nextSetBit(first));
        long partFirst = expected.size() == 8 ? expected.remove(7).first() : base + first;
        expected.add(new IdSearch.Run(partFirst, base + (next - 1)));
        first = present.nextClearBit(next);
      }
      assertThat(search.listAbsentParts(createRange(base + start, base + (end - 1)), 8))
          .isEqualTo(expected);
      runs.addRun(1, 1, base + start, end - start, 0);
      expectedCount += present.get(start, end).cardinality();
    }
    assertThat(search.countIds(runs)).isEqualTo(expectedCount);
  }

  /** A search that read every interval for every range would read three billion. */
  @Example
  void answersThousandsOfRangesThatEachSpanAllGaps() {
    SequenceIndex index = new SequenceIndex();
    for (long sequence = 0; sequence <= 400_000; sequence += 2) {
      insertId(index, 1, sequence);
    }
    IdSearch search = new IdSearch(index);
    RunList runs = new RunList();
    for (int count = 0; count < 8_192; count++) {
      assertThat(search.listAbsentParts(createRange(0, 400_000), 8))
          .hasSize(8)
          .endsWith(new IdSearch.Run(15, 399_999));
      runs.addRun(1, 1, 0, 400_001, 0);
    }
    assertThat(search.countIds(runs)).isEqualTo(8_192L * 200_001);
  }

  @Example
  void allocatesLessThanOneBytePerGapOfARange() {
    int gapCount = 4_000_000;
    SequenceIndex index = new SequenceIndex();
    for (long sequence = 0; sequence < 2L * gapCount; sequence += 2) {
      insertId(index, 1, sequence);
    }
    QueriedRange range = createRange(0, 2L * gapCount - 1);

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    List<IdSearch.Run> parts = new IdSearch(index).listAbsentParts(range, 8);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(gapCount);
    assertThat(parts).hasSize(8).endsWith(new IdSearch.Run(15, range.getLastSequence()));
  }

  private static QueriedRange createRange(long first, long last) {
    return QueriedRange.newBuilder()
        .setSiteId(1)
        .setStreamId(1)
        .setFirstSequence(first)
        .setLastSequence(last)
        .build();
  }

  private static void insertId(SequenceIndex index, long streamId, long sequence) {
    RunList runs = new RunList();
    runs.addRun(1, streamId, sequence, 1, 0);
    index.insertRun(runs, 0, IGNORING_VISITOR);
    index.packIdsIfDue();
  }
}
