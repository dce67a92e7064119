package io.tallystream.coordinator.metadata.ids;

import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RecordIdSet.Range;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Indexes completions without their stream ids, because each may have its own stream.
 *
 * <p>The sequence of a record's first completion depends only on the record's id. Each repeat, the
 * correction of a rejected completion, adds a hash of the completion's stream id. So a completion
 * is indexed once for each possible repeat count, by the sequence that the first would have had.
 */
final class CompletionIndex {
  private static final long BLOCK_SIZE = CorrectionIds.CONSECUTIVE_SEQUENCE_COUNT;

  private static final SequenceIndex.RunVisitor NO_OP_VISITOR =
      new SequenceIndex.RunVisitor() {
        @Override
        public void visitAccepted(long firstSequence, long count) {}

        @Override
        public void visitExcluded(long firstSequence, long count, long maxEventTime) {}
      };

  /** An aligned block of the sequences of first completions. */
  record BlockKey(long siteId, long repeatCount, long blockIndex) {
    static BlockKey fromSequence(long siteId, long repeatCount, long sequence) {
      return new BlockKey(siteId, repeatCount, sequence / BLOCK_SIZE);
    }
  }

  private final SequenceIndex firstCompletions = new SequenceIndex();

  /** Returns the sequences of first completions, with the repeat count as the stream id. */
  SequenceIndex getFirstCompletions() {
    return firstCompletions;
  }

  void addCompletions(Range completions) {
    for (Range range : listFirstCompletions(completions)) {
      RunList runs = new RunList();
      StreamKey stream = range.stream();
      runs.addRun(stream.siteId(), stream.streamId(), range.firstSequence(), range.count(), 0);
      firstCompletions.insertRun(runs, 0, NO_OP_VISITOR);
    }
    firstCompletions.packIdsIfDue();
  }

  /**
   * Returns the completions among {@code corrections}, by the blocks of their first completions.
   */
  static Map<BlockKey, List<Range>> groupByBlock(List<Range> corrections) {
    Map<BlockKey, List<Range>> rangesByBlock = new HashMap<>();
    for (Range range : corrections) {
      if (CompletionIds.isCompletionStream(range.stream().streamId())) {
        for (Range first : listFirstCompletions(range)) {
          StreamKey stream = first.stream();
          BlockKey key =
              BlockKey.fromSequence(stream.siteId(), stream.streamId(), first.firstSequence());
          rangesByBlock.computeIfAbsent(key, absent -> new ArrayList<>()).add(range);
        }
      }
    }
    return rangesByBlock;
  }

  /**
   * Returns the first sequence of each block in which {@code index} has an id of {@code stream}.
   */
  static List<Long> listBlockStarts(SequenceIndex index, StreamKey stream) {
    List<Long> starts = new ArrayList<>();
    // The sequence overflows after the last block.
    for (long sequence = 0; sequence >= 0; sequence += BLOCK_SIZE) {
      Optional<IntervalSet.Interval> next =
          index.findNextInterval(stream.siteId(), stream.streamId(), sequence);
      if (next.isEmpty()) {
        break;
      }
      sequence = Math.max(sequence, (next.get().start() + 1) / BLOCK_SIZE * BLOCK_SIZE);
      starts.add(sequence);
    }
    return starts;
  }

  /** Returns what {@code repeatCount} repeats add to a sequence, modulo 2^63. */
  static long computeRepeatOffset(long completionStreamId, long repeatCount) {
    return repeatCount * CompletionIds.deriveSequence(completionStreamId, 0);
  }

  /** Returns ranges like those of {@link #getFirstCompletions}, each within one block. */
  private static List<Range> listFirstCompletions(Range completions) {
    List<Range> ranges = new ArrayList<>();
    for (int repeatCount = 0; repeatCount < CorrectionStreams.MAX_COMPLETION_DEPTH; repeatCount++) {
      StreamKey stream = new StreamKey(completions.stream().siteId(), repeatCount);
      long repeatOffset = computeRepeatOffset(completions.stream().streamId(), repeatCount);
      for (long offset = 0; offset < completions.count(); ) {
        long first = (completions.firstSequence() + offset - repeatOffset) & Long.MAX_VALUE;
        long count = Math.min(completions.count() - offset, BLOCK_SIZE - first % BLOCK_SIZE);
        ranges.add(new Range(stream, first, count));
        offset += count;
      }
    }
    return ranges;
  }
}
