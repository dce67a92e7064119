package io.tallystream.worker.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.worker.blob.StoredBlob;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrameIndexTest {
  private static final SegmentId SEGMENT = new SegmentId(1, 2);

  @Test
  void findsExactlyTheOverlappingFramesOfUndeletedBlocks() {
    SplittableRandom random = new SplittableRandom(1);
    FrameIndex index = new FrameIndex(Long.MAX_VALUE);
    List<FrameRange> frames = new ArrayList<>();
    long[] bases = {0, 1L << 40, Long.MAX_VALUE - 1_009};
    // Enough blocks for several compactions, and out of order, as pages of old blocks are.
    for (int step = 0; step < 40_000; step++) {
      StoredBlob block = createBlock(step ^ 63);
      RunList runs = new RunList();
      int recordIndex = 0;
      boolean deleted = random.nextInt(10) > 0;
      for (int run = 0; run < 3; run++) {
        long siteId = random.nextInt(20);
        long first = bases[random.nextInt(3)] + random.nextInt(1_001);
        int count = random.nextInt(1, 11);
        runs.addRun(siteId, 7, first, count, 0);
        if (!deleted) {
          frames.add(new FrameRange(SEGMENT, block.ordinal, recordIndex, count, siteId, 7, first));
        }
        recordIndex += count;
      }
      index.addBlock(block, ByteStrings.toSlice(runs.encodeRuns()));
      if (deleted) {
        block.location = null;
      }
    }

    RunList ids = new RunList();
    ids.addRun(3, 7, 100, 200, 0);
    ids.addRun(3, 7, Long.MAX_VALUE - 19, 20, 0);
    ids.addRun(3, 8, 0, 1_000, 0);
    List<FrameRange> expected =
        frames.stream()
            .filter(frame -> frame.siteId() == 3)
            .filter(
                frame ->
                    (frame.firstSequence() <= 299 && frame.getLastSequence() >= 100)
                        || frame.getLastSequence() >= Long.MAX_VALUE - 19)
            .toList();
    assertThat(index.findFrames(ids, 1_000)).isNotEmpty().isEqualTo(expected);
    assertThat(index.findFrames(ids, 2)).isEqualTo(expected.subList(0, 2));
  }

  @Test
  void keepsTheOldestCopiesInTruncatedResult() {
    FrameIndex index = new FrameIndex(Long.MAX_VALUE);
    RunList ids = new RunList();
    ids.addRun(1, 7, 0, 1, 0);
    for (int ordinal = 100; ordinal >= 0; ordinal--) {
      index.addBlock(createBlock(ordinal), ByteStrings.toSlice(ids.encodeRuns()));
    }

    assertThat(index.findFrames(ids, 3))
        .extracting(FrameRange::blockIndex)
        .containsExactly(0L, 1L, 2L);
  }

  @Test
  void dropsTheOldestBlocksAtItsLimit() {
    FrameIndex index = new FrameIndex(20_000);
    for (int ordinal = 0; ordinal < 5_000; ordinal++) {
      RunList runs = new RunList();
      runs.addRun(1, ordinal, 0, 1, 0);
      index.addBlock(createBlock(ordinal), ByteStrings.toSlice(runs.encodeRuns()));
      assertThat(index.estimateHeapBytes()).isLessThanOrEqualTo(20_000);
    }

    RunList ids = new RunList();
    ids.addRun(1, 0, 0, 1, 0);
    ids.addRun(1, 4_970, 0, 1, 0);
    assertThat(index.findFrames(ids, 10)).extracting(FrameRange::streamId).containsExactly(4_970L);
  }

  /** Repair appends the newest blocks first. */
  @Test
  void dropsTheEarliestReleasesWhateverTheirOrderInTheLog() {
    FrameIndex index = new FrameIndex(20_000);
    for (int ordinal = 0; ordinal < 5_000; ordinal++) {
      StoredBlob block = createBlock(ordinal);
      if (ordinal > 0) {
        block.releaseMillis = -ordinal;
      }
      RunList runs = new RunList();
      runs.addRun(1, 7, ordinal, 1, 0);
      if (index.acceptsBlock(block)) {
        index.addBlock(block, ByteStrings.toSlice(runs.encodeRuns()));
      }
    }

    RunList ids = new RunList();
    ids.addRun(1, 7, 0, 2, 0);
    ids.addRun(1, 7, 4_999, 1, 0);
    assertThat(index.findFrames(ids, 10))
        .extracting(FrameRange::blockIndex)
        .containsExactly(0L, 1L);
  }

  @Test
  void acceptsLaterReleasesAfterDroppingUnreleasedBlocks() {
    FrameIndex index = new FrameIndex(20_000);
    RunList runs = new RunList();
    runs.addRun(1, 7, 0, 1, 0);
    for (int ordinal = 0; ordinal < 5_000; ordinal++) {
      index.addBlock(createBlock(ordinal), ByteStrings.toSlice(runs.encodeRuns()));
    }
    StoredBlob released = createBlock(5_000);
    released.releaseMillis = 1;

    assertThat(index.acceptsBlock(createBlock(0))).isFalse();
    assertThat(index.acceptsBlock(released)).isTrue();
  }

  @Test
  void findsOneFrameStreamsInFortyBytesEach() {
    FrameIndex index = new FrameIndex(40 * 100_000);
    RunList ids = new RunList();
    List<FrameRange> expected = new ArrayList<>();
    for (int ordinal = 0; ordinal < 100; ordinal++) {
      StoredBlob block = createBlock(ordinal);
      boolean deleted = ordinal % 10 == 9;
      RunList runs = new RunList();
      for (int recordIndex = 0; recordIndex < 1_000; recordIndex++) {
        long streamId = 1_000L * ordinal + recordIndex;
        runs.addRun(recordIndex % 7, streamId, 0, 1, 0);
        ids.addRun(recordIndex % 7, streamId, 0, 1, 0);
        if (!deleted) {
          expected.add(
              new FrameRange(SEGMENT, ordinal, recordIndex, 1, recordIndex % 7, streamId, 0));
        }
      }
      index.addBlock(block, ByteStrings.toSlice(runs.encodeRuns()));
      if (deleted) {
        block.location = null;
      }
    }
    List<FrameRange> found = index.findFrames(ids, Integer.MAX_VALUE);
    assertThat(found.size()).isEqualTo(expected.size());
    assertThat(found).isEqualTo(expected);
  }

  private static StoredBlob createBlock(long ordinal) {
    StoredBlob record = new StoredBlob(new BlockKey(SEGMENT, ordinal).encodeKey(), 0);
    record.ordinal = ordinal;
    record.location = new RecordLocation(1, 0, 0);
    return record;
  }
}
