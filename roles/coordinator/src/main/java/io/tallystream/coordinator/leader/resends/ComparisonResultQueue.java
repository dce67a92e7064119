package io.tallystream.coordinator.leader.resends;

import io.tallystream.coordinator.metadata.resends.ExcludedRecords;
import io.tallystream.coordinator.metadata.resends.FrameRangeSet;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.ComparisonResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The comparison results that workers have reported and no allocation has committed yet, at most
 * one per record.
 */
public final class ComparisonResultQueue {
  /** Applying an allocation must take far less than the leader timeout. */
  private static final long MAX_BATCH_BYTES = 512 << 10;

  private static final long MAX_QUEUED_BYTES = 8 * MAX_BATCH_BYTES;

  /** At least one frame, so that any comparison result fits an empty allocation. */
  private static final long MAX_BATCH_REJECTS = 100_000;

  /** Each block with a reject is a map task. */
  private static final int MAX_BATCH_REJECT_BLOCKS = 256;

  /**
   * The comparison results of one allocation.
   *
   * @param capped whether a limit left comparison results for the next allocation
   */
  public record Selection(List<ComparisonResult> comparisonResults, boolean capped) {}

  private final FrameRangeSet pending;
  private final FrameRangeSet decided = new FrameRangeSet();
  private final Map<FrameRange, ComparisonResult> comparisonResults = new LinkedHashMap<>();
  private long byteCount;
  private long committedCount;

  ComparisonResultQueue(FrameRangeSet pending) {
    this.pending = pending;
  }

  /**
   * Returns whether a pending record lacks a comparison result, and the queue has room for more.
   */
  boolean needsComparisonResults() {
    return byteCount < MAX_QUEUED_BYTES && decided.getRecordCount() < pending.getRecordCount();
  }

  /** Returns the parts of {@code records} without a comparison result in the queue. */
  List<FrameRange> listUndecided(FrameRange records) {
    return decided.listAbsent(records);
  }

  /** Returns false, and drops the comparison result, if any of its records has one already. */
  boolean addComparisonResult(ComparisonResult comparisonResult) {
    FrameRange records = FrameRange.fromProto(comparisonResult.getRecords());
    if (!pending.containsRange(records) || !listUndecided(records).equals(List.of(records))) {
      return false;
    }
    decided.addRange(records);
    comparisonResults.put(records, comparisonResult);
    byteCount += comparisonResult.getSerializedSize();
    return true;
  }

  /**
   * Drops the comparison results that have been committed, given the cluster's total of decided
   * records. They are normally the oldest, so the search ends early.
   */
  void removeCommitted(long newCommittedCount) {
    long remainingCount = newCommittedCount - committedCount;
    committedCount = newCommittedCount;
    Iterator<Map.Entry<FrameRange, ComparisonResult>> entries =
        comparisonResults.entrySet().iterator();
    while (remainingCount > 0 && entries.hasNext()) {
      Map.Entry<FrameRange, ComparisonResult> entry = entries.next();
      if (!pending.containsRange(entry.getKey())) {
        // A comparison result of an earlier epoch may have decided only a part.
        for (FrameRange committed : pending.listAbsent(entry.getKey())) {
          remainingCount -= committed.count();
        }
        decided.removeRange(entry.getKey());
        byteCount -= entry.getValue().getSerializedSize();
        entries.remove();
      }
    }
  }

  /**
   * Returns the oldest comparison results that fit one allocation. They stay queued until they are
   * committed.
   */
  Selection selectComparisonResults() {
    List<ComparisonResult> selected = new ArrayList<>();
    Set<BlockInterval> rejectBlocks = new HashSet<>();
    long selectedBytes = 0;
    long rejectCount = 0;
    for (Map.Entry<FrameRange, ComparisonResult> entry : comparisonResults.entrySet()) {
      if (ExcludedRecords.isReject(entry.getValue().getOutcome())) {
        rejectCount += entry.getKey().count();
        if (rejectCount > MAX_BATCH_REJECTS || rejectBlocks.size() == MAX_BATCH_REJECT_BLOCKS) {
          continue;
        }
        rejectBlocks.add(entry.getKey().toBlockInterval());
      }
      selected.add(entry.getValue());
      selectedBytes += entry.getValue().getSerializedSize();
      if (selectedBytes >= MAX_BATCH_BYTES) {
        break;
      }
    }
    return new Selection(selected, selected.size() < comparisonResults.size());
  }
}
