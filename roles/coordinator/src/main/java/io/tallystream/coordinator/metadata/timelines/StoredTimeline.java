package io.tallystream.coordinator.metadata.timelines;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.LogAdoptions;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.TimelineBranch;
import io.tallystream.protocol.proto.TimelineMark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a stored metadata log shows of its timeline before it is applied.
 *
 * @param committedMark the last entry that is certainly committed; its batch is a lower bound
 * @param allocationMark the last allocation, committed or not; its batch is an upper bound
 * @param historyNumber that of the last resolution, committed or not
 * @param entryCountsByBranch includes the entries that may be uncommitted
 */
public record StoredTimeline(
    TimelineMark committedMark,
    TimelineMark allocationMark,
    int historyNumber,
    Map<Integer, Long> entryCountsByBranch) {
  /**
   * The commit index is not stored, but a leader starts its branch only after committed entries,
   * and logs a publish intent only for a committed allocation.
   */
  public static StoredTimeline readTimeline(
      List<ByteSlice> snapshotChunks, List<ByteSlice> entries) {
    MetadataSnapshot snapshot =
        snapshotChunks.isEmpty()
            ? MetadataSnapshot.getDefaultInstance()
            : ByteStrings.parseMessage(MetadataSnapshot.parser(), snapshotChunks.get(0));
    TimelineState chain = new TimelineState();
    chain.readSnapshot(snapshot, snapshot.getIntentBatch() + snapshot.getPlanCount());
    // An upper bound, since allocations may be ignored. An intent then marks an earlier entry.
    long plannedBatch = chain.getLastBranch().getLastBatch();
    long intentBatch = snapshot.getIntentBatch();
    TimelineMark committedMark = createMark(chain, intentBatch);
    TimelineMark allocationMark =
        createMark(chain, plannedBatch).toBuilder()
            .setBranchId(TimelineMarks.findBranchId(chain.getBranches(), plannedBatch).orElse(0))
            .build();
    chain.replaceBranches(listRaftBranches(snapshot.getAdoptions(), chain.getBranches()));
    Map<Long, TimelineMark> marksByBatch = new HashMap<>();
    for (ByteSlice encoded : entries) {
      MetadataEntry entry = ByteStrings.parseMessage(MetadataEntry.parser(), encoded);
      TimelineMark previousMark = createMark(chain, intentBatch);
      if (!chain.applyLink(entry)) {
        break;
      }
      if (chain.getLastBranch().getId() != previousMark.getBranchId()) {
        committedMark = previousMark;
        marksByBatch.clear();
      }
      if (entry.hasAllocation()) {
        marksByBatch.put(++plannedBatch, createMark(chain, intentBatch));
        allocationMark = createMark(chain, plannedBatch);
      } else if (entry.hasPublishIntent() && entry.getPublishIntent() > intentBatch) {
        intentBatch = entry.getPublishIntent();
        committedMark = marksByBatch.getOrDefault(intentBatch, committedMark);
      } else if (entry.hasForkResolution()) {
        chain.applyResolution(entry.getForkResolution());
      } else if (entry.hasLogAdoption()) {
        TimelineMark end = entry.getLogAdoption();
        chain.applyLink(
            MetadataEntry.newBuilder().setLink(chain.createLink(end.getBranchId())).build());
        chain.applyResolution(
            ForkResolution.newBuilder().setHistoryNumber(end.getHistoryNumber()).build());
        plannedBatch = end.getBatch();
        allocationMark = end;
      }
    }
    Map<Integer, Long> entryCountsByBranch = new HashMap<>();
    chain
        .getBranches()
        .forEach(branch -> entryCountsByBranch.put(branch.getId(), branch.getEntryCount()));
    return new StoredTimeline(
        committedMark,
        allocationMark,
        chain.getResolution().getHistoryNumber(),
        entryCountsByBranch);
  }

  /** Returns the branches of the Raft log whose applied timeline has {@code branches}. */
  public static List<TimelineBranch> listRaftBranches(
      LogAdoptions adoptions, List<TimelineBranch> branches) {
    return Stream.concat(
            adoptions.getReplacedBranchesList().stream(),
            branches.stream().dropWhile(branch -> branch.getId() != adoptions.getFirstBranchId()))
        .toList();
  }

  private static TimelineMark createMark(TimelineState chain, long batch) {
    return TimelineMark.newBuilder()
        .setHistoryNumber(chain.getResolution().getHistoryNumber())
        .setBranchId(chain.getLastBranch().getId())
        .setEntryCount(chain.getLastBranch().getEntryCount())
        .setBatch(batch)
        .build();
  }
}
