package io.tallystream.coordinator.leader.state;

import java.util.Arrays;

/** When each partition's checkpoint was last requested, the unspent pace, and the last release. */
public final class CheckpointProgress {
  private final long[] requestMillis;

  /** The checkpoints that the pace allowed up to {@link #creditedBatch} and were not requested. */
  private double credit;

  private long creditedBatch;
  private long roundMillis;
  private long proposalMillis = Long.MIN_VALUE / 2;
  private long releasedBatch;
  private long releaseMillis;
  private int planUsagePercent;
  private long replanBatch;

  CheckpointProgress(int partitionCount, long publishedBatch, long nowMillis) {
    requestMillis = new long[partitionCount];
    Arrays.fill(requestMillis, Long.MIN_VALUE / 2);
    creditedBatch = publishedBatch;
    roundMillis = nowMillis;
    releaseMillis = nowMillis;
  }

  public long getRequestMillis(int partition) {
    return requestMillis[partition];
  }

  public double getCredit() {
    return credit;
  }

  public long getCreditedBatch() {
    return creditedBatch;
  }

  /** Returns when the previous round ended. */
  public long getRoundMillis() {
    return roundMillis;
  }

  /** Returns when a release was last proposed. */
  public long getProposalMillis() {
    return proposalMillis;
  }

  /** Returns how long published batches have waited for a release. */
  public long getReleaseWaitMillis(long nowMillis) {
    return nowMillis - releaseMillis;
  }

  /** Returns the size of the unreleased plans, as a share of that at which no input is planned. */
  public int getPlanUsagePercent() {
    return planUsagePercent;
  }

  public void setPlanUsagePercent(int percent) {
    planUsagePercent = percent;
  }

  /** Returns the batch that was published at this leader's latest replan, or 0. */
  public long getReplanBatch() {
    return replanBatch;
  }

  public void recordReplan(long publishedBatch) {
    replanBatch = publishedBatch;
  }

  public void recordRequest(int partition, long nowMillis) {
    requestMillis[partition] = nowMillis;
  }

  public void recordProposal(long nowMillis) {
    proposalMillis = nowMillis;
  }

  public void setCredit(double newCredit, long publishedBatch) {
    credit = newCredit;
    creditedBatch = publishedBatch;
  }

  public void finishRound(long newReleasedBatch, long publishedBatch, long nowMillis) {
    roundMillis = nowMillis;
    if (newReleasedBatch > releasedBatch || newReleasedBatch >= publishedBatch) {
      releasedBatch = newReleasedBatch;
      releaseMillis = nowMillis;
    }
  }
}
