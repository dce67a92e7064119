package io.tallystream.coordinator.metadata.resends;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.coordinator.metadata.plans.SegmentBlocks;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.ExclusionSnapshot;
import io.tallystream.protocol.proto.Outcome;
import io.tallystream.protocol.proto.PlanRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The records that plans excluded because their ids were taken. Each is pending until a later
 * allocation carries its comparison result; see journal/duplicate-proof.md.
 */
public final class ExcludedRecords {
  private static final int MAX_PENDING_RANGE_COUNT = 1 << 20;
  private static final int SNAPSHOT_RANGES_PER_CHUNK = 1 << 15;

  private final SegmentBlocks plannedBlocks;
  private final FrameRangeSet pending = new FrameRangeSet();
  private final SegmentBlocks untrustedBlocks = new SegmentBlocks();
  private final UnequalCopies unequalCopies = new UnequalCopies(untrustedBlocks);
  private SegmentBlocks heldBlocks = new SegmentBlocks();
  private long duplicateCount;
  private long conflictCount;
  private long unverifiedCount;

  public ExcludedRecords(SegmentBlocks plannedBlocks) {
    this.plannedBlocks = plannedBlocks;
  }

  /** Returns the records that await a comparison result, which the caller must not modify. */
  public FrameRangeSet getPending() {
    return pending;
  }

  /** Returns the unreleased blocks of released batches, which the caller must not modify. */
  public SegmentBlocks getHeldBlocks() {
    return heldBlocks;
  }

  public long getDuplicateCount() {
    return duplicateCount;
  }

  public long getConflictCount() {
    return conflictCount;
  }

  public long getUnverifiedCount() {
    return unverifiedCount;
  }

  /**
   * Returns how many more pending ranges fit in memory, which bounds the runs of the next
   * allocation.
   */
  public int getFreeRangeCount() {
    return Math.max(0, MAX_PENDING_RANGE_COUNT - pending.getRangeCount());
  }

  /**
   * Returns the parts of a stored frame that a plan accepted, or that were proven equal to accepted
   * records. A resend may be compared with nothing else.
   */
  public List<FrameRange> listOriginals(FrameRange frame) {
    if (!containsBlock(plannedBlocks, frame) || containsBlock(untrustedBlocks, frame)) {
      return List.of();
    }
    List<FrameRange> originals = new ArrayList<>(1);
    for (FrameRange decided : pending.listAbsent(frame)) {
      originals.addAll(unequalCopies.listAbsent(decided));
    }
    return originals;
  }

  /** Adds records that a plan excluded. A plan of version 1 decides their outcome itself. */
  public void addExclusion(FrameRange records, BatchHeader header) {
    if (header.getPlanVersion() == 0) {
      unequalCopies.addRange(records);
    } else {
      pending.addRange(records);
    }
  }

  /** Returns false, and changes nothing, unless all of {@code records} are pending. */
  boolean applyComparisonResult(FrameRange records, Outcome outcome) {
    if (!pending.removeRange(records)) {
      return false;
    }
    if (outcome != Outcome.DUPLICATE) {
      unequalCopies.addRange(records);
    }
    switch (outcome) {
      case SEQUENCE_CONFLICT -> conflictCount += records.count();
      case UNVERIFIED_DUPLICATE -> unverifiedCount += records.count();
      default -> duplicateCount += records.count();
    }
    return true;
  }

  /** Returns whether records with {@code outcome} go to the reject output. */
  public static boolean isReject(Outcome outcome) {
    return outcome == Outcome.SEQUENCE_CONFLICT || outcome == Outcome.UNVERIFIED_DUPLICATE;
  }

  /**
   * Adds the blocks of {@code releasedPlans}, and those that an earlier release held, to {@code
   * releasedBlocks}. A block is held while it has a pending record, or a reject of {@code
   * laterPlans}.
   */
  public void releaseBlocks(
      List<BatchPlan> releasedPlans, List<BatchPlan> laterPlans, SegmentBlocks releasedBlocks) {
    SegmentBlocks neededBlocks = new SegmentBlocks();
    pending.listBlocks().forEach(neededBlocks::addBlocks);
    streamRanges(laterPlans)
        .filter(PlanRange::getRejectsOnly)
        .forEach(range -> neededBlocks.addBlocks(range.getBlocks()));
    streamRanges(releasedPlans).forEach(range -> heldBlocks.addBlocks(range.getBlocks()));
    List<BlockInterval> candidates = heldBlocks.listBlocks();
    heldBlocks = new SegmentBlocks();
    for (BlockInterval blocks : candidates) {
      SegmentId segment = SegmentId.fromProto(blocks.getSegment());
      IntervalSet needed = neededBlocks.getBlocks(segment);
      for (Interval held : needed.listPresent(blocks.getStart(), blocks.getEnd())) {
        heldBlocks.addBlocks(held.toBlockInterval(segment));
      }
      for (Interval released : needed.listAbsent(blocks.getStart(), blocks.getEnd())) {
        releasedBlocks.addBlocks(released.toBlockInterval(segment));
      }
    }
  }

  /**
   * Makes those of {@code blocks} that no plan has count as planned and released, and as no
   * originals.
   */
  public void releaseUnplannedBlocks(BlockInterval blocks, SegmentBlocks releasedBlocks) {
    SegmentId segment = SegmentId.fromProto(blocks.getSegment());
    for (Interval unplanned :
        plannedBlocks.getBlocks(segment).listAbsent(blocks.getStart(), blocks.getEnd())) {
      List.of(plannedBlocks, untrustedBlocks, releasedBlocks)
          .forEach(set -> set.addBlocks(unplanned.toBlockInterval(segment)));
    }
  }

  /** Returns the state apart from the pending records, which {@link #encodePending} encodes. */
  public ExclusionSnapshot writeSnapshot() {
    return unequalCopies
        .writeSnapshot()
        .setPendingChunkCount(
            Math.floorDiv(pending.getRangeCount() - 1, SNAPSHOT_RANGES_PER_CHUNK) + 1)
        .addAllUntrustedBlocks(untrustedBlocks.listBlocks())
        .addAllHeldBlocks(heldBlocks.listBlocks())
        .setDuplicateCount(duplicateCount)
        .setConflictCount(conflictCount)
        .setUnverifiedCount(unverifiedCount)
        .build();
  }

  /** Appends a copy of the pending records to {@code chunks}. */
  public static void encodePending(List<FrameRange> ranges, List<ByteSlice> chunks) {
    for (int start = 0; start < ranges.size(); start += SNAPSHOT_RANGES_PER_CHUNK) {
      int end = Math.min(ranges.size(), start + SNAPSHOT_RANGES_PER_CHUNK);
      chunks.add(ByteSlice.wrap(FrameRange.encodeRanges(ranges.subList(start, end)).toByteArray()));
    }
  }

  /** Reads the pending records from the last of {@code chunks}, and returns the other chunks. */
  public List<ByteSlice> readSnapshot(ExclusionSnapshot snapshot, List<ByteSlice> chunks) {
    int otherCount = chunks.size() - snapshot.getPendingChunkCount();
    if (otherCount < 0 || otherCount > chunks.size()) {
      throw new MalformedDataException(
          "snapshot has pendingChunkCount=%d but %d remaining chunks"
              .formatted(snapshot.getPendingChunkCount(), chunks.size()));
    }
    for (ByteSlice chunk : chunks.subList(otherCount, chunks.size())) {
      FrameRange.decodeRanges(ByteStrings.parseMessage(EncodedRows.parser(), chunk))
          .forEach(pending::addRange);
    }
    unequalCopies.readSnapshot(snapshot);
    snapshot.getUntrustedBlocksList().forEach(untrustedBlocks::addBlocks);
    snapshot.getHeldBlocksList().forEach(heldBlocks::addBlocks);
    duplicateCount = snapshot.getDuplicateCount();
    conflictCount = snapshot.getConflictCount();
    unverifiedCount = snapshot.getUnverifiedCount();
    return chunks.subList(0, otherCount);
  }

  /** Starts from a snapshot of version 1, which does not say what released plans excluded. */
  public void readVersion1Snapshot(
      List<BlockInterval> releasedBlocks, List<BatchPlan> retainedPlans) {
    releasedBlocks.forEach(untrustedBlocks::addBlocks);
    streamRanges(retainedPlans)
        .filter(range -> range.getExclusionsCount() > 0)
        .forEach(range -> untrustedBlocks.addBlocks(range.getBlocks()));
  }

  private static boolean containsBlock(SegmentBlocks blocks, FrameRange records) {
    return blocks
        .getBlocks(records.segment())
        .containsInterval(records.blockIndex(), records.blockIndex() + 1);
  }

  private static Stream<PlanRange> streamRanges(List<BatchPlan> plans) {
    return plans.stream().flatMap(plan -> plan.getRangesList().stream());
  }
}
