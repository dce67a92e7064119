package io.tallystream.ledger.contract;

import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.CommitDetails;
import io.tallystream.protocol.proto.CommitStatus;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.PartitionOutput;
import java.util.ArrayList;
import java.util.List;

/**
 * One partition's hash chain: a base, which is published or a bootstrap, and the commits after it.
 */
final class PartitionChain {
  private static final long UNSEEDED = -1;

  private record Link(
      long outputHash,
      long planHash,
      ControlTotals totals,
      EncodedRows splitRecords,
      long epoch,
      long attempt) {}

  private final List<Link> links = new ArrayList<>();
  private long baseBatch = UNSEEDED;
  private long baseHash;

  /** 0 if unknown. */
  private long basePlanHash;

  boolean isBootstrapped() {
    return baseBatch != UNSEEDED;
  }

  long getBaseBatch() {
    return baseBatch;
  }

  long getBaseHash() {
    return baseHash;
  }

  /** Returns the last committed batch, or -1 before the bootstrap. */
  long getLastBatch() {
    return baseBatch + links.size();
  }

  long getNextHash() {
    return links.get(0).outputHash();
  }

  ControlTotals getNextTotals() {
    return links.get(0).totals();
  }

  void appendNextWinner(Columns winners) {
    EncodedRowsCodec.appendValues(winners, links.get(0).epoch(), links.get(0).attempt());
  }

  EncodedRows getNextSplitRecords() {
    return links.get(0).splitRecords();
  }

  /** Returns the plan hash of the base or of a commit; 0 if it is unknown. */
  long getPlanHash(long batch) {
    return batch == baseBatch ? basePlanHash : links.get((int) (batch - baseBatch - 1)).planHash();
  }

  /** Returns whether the chain has no commit of another plan for the batch of {@code header}. */
  boolean matchesPlan(BatchHeader header) {
    return header.getBatch() == baseBatch
        || TimelineMarks.isCommitOfPlan(getPlanHash(header.getBatch()), header);
  }

  /** Returns COMMITTED if {@code output} extends the chain, and otherwise why it does not. */
  CommitStatus classifyOutput(PartitionOutput output) {
    long batch = output.getBatch();
    if (!isBootstrapped() || batch > getLastBatch() + 1) {
      return CommitStatus.COMMIT_STATUS_RETRY;
    }
    if (followsOtherPlan(output)) {
      // A replan separates the two. The leader ends the attempt or discards the commits.
      return CommitStatus.COMMIT_STATUS_RETRY;
    }
    if (batch <= getLastBatch()) {
      return batch < baseBatch || getHash(batch) == output.getOutputHash()
          ? CommitStatus.COMMIT_STATUS_DUPLICATE
          : CommitStatus.COMMIT_STATUS_CHECKSUM_CONFLICT;
    }
    return getHash(batch - 1) == output.getPreviousHash()
        ? CommitStatus.COMMIT_STATUS_COMMITTED
        : CommitStatus.COMMIT_STATUS_CHECKSUM_CONFLICT;
  }

  void setBase(PartitionHead head, long planHash) {
    basePlanHash = planHash;
    baseBatch = head.batch();
    baseHash = head.outputHash();
  }

  void addCommit(CommitSummary commit) {
    CommitDetails details = ByteStrings.parseMessage(CommitDetails.parser(), commit.details());
    links.add(
        new Link(
            commit.head().outputHash(),
            details.getPlanHash(),
            details.getTotals(),
            details.getSplitRecords(),
            details.getEpoch(),
            details.getAttempt()));
  }

  void publishCommits(long batch) {
    baseHash = getHash(batch);
    basePlanHash = getPlanHash(batch);
    links.subList(0, (int) (batch - baseBatch)).clear();
    baseBatch = batch;
  }

  private boolean followsOtherPlan(PartitionOutput output) {
    long batch = output.getBatch();
    return batch > getLastBatch()
        ? TimelineMarks.isOtherPlan(getPlanHash(batch - 1), output.getPreviousPlanHash())
        : batch >= baseBatch && TimelineMarks.isOtherPlan(getPlanHash(batch), output.getPlanHash());
  }

  private long getHash(long batch) {
    return batch == baseBatch ? baseHash : links.get((int) (batch - baseBatch - 1)).outputHash();
  }
}
