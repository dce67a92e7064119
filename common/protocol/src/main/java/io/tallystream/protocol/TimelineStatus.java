package io.tallystream.protocol;

import io.tallystream.protocol.proto.TimelineBranch;
import java.util.List;

/**
 * The answer to {@code GET /v1/history}, from a leader that has confirmed its quorum.
 *
 * @param historyNumber grows with every resolved fork
 * @param batch the latest planned batch
 * @param branchId the branch that planned {@code batch}; the two identify it for ever
 * @param disagreements how each copy differs from the metadata log; empty unless {@code forked}
 * @param obstacle why the fork cannot be resolved now; otherwise empty
 * @param branches oldest first
 */
public record TimelineStatus(
    String clusterId,
    int historyNumber,
    long batch,
    int branchId,
    boolean forked,
    List<String> disagreements,
    String obstacle,
    List<Branch> branches) {
  /** The batches that one leader planned, which end at {@code lastBatch}. */
  public record Branch(int id, long lastBatch) {}

  /** Returns whether the batch of an earlier status is still in the timeline. */
  public boolean containsBatch(long earlierBatch, int earlierBranchId) {
    return TimelineMarks.containsBatch(
        branches.stream()
            .map(
                branch ->
                    TimelineBranch.newBuilder()
                        .setId(branch.id())
                        .setLastBatch(branch.lastBatch())
                        .build())
            .toList(),
        earlierBatch,
        earlierBranchId);
  }
}
