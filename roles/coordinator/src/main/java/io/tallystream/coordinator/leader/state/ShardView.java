package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.ShardStatus;

/** What the leader knows about one ledger shard on one node, which is its primary or a standby. */
public final class ShardView {
  private static final long STATUS_TIMEOUT_MILLIS = Timeouts.SETTLE_MILLIS;

  /** The name of the node. */
  public final String name;

  public final int index;

  /** On the primary, how often the shard's primary has changed. */
  long viewNumber;

  /** The latest accepted status; its status number is 0 before the first. */
  ShardStatus status = ShardStatus.getDefaultInstance();

  /** Whether {@link #status} is from the current start of the shard, fenced in this epoch. */
  boolean fenced;

  long statusMillis;

  /** The latest fence of this epoch that any start of the shard has answered. */
  long answeredRequestNumber;

  /** The start nonce that the leader saw before it last confirmed its quorum. */
  long confirmedNonce;

  boolean confirming;

  /** The batch of the last publish request, or 0 after a discard request, and when it was sent. */
  long requestedBatch = -1;

  long requestMillis;

  /** Whether the node has sent a heartbeat, and so can hold the shard without a standby. */
  boolean sharesSink;

  /** The node's uptime at its last answer; 0 before the first. */
  long uptimeMillis;

  /** The rounds of fences since the last answer of any kind, and since the last status. */
  int silentRounds;

  int statusSilentRounds;

  /** Whether the connection to the primary closed since its last answer, which suggests a crash. */
  boolean disconnected;

  /** Whether most workers wait for the node's link. */
  boolean degraded;

  boolean besideDegradedWorker;

  /** Whether the node is to hold no shard, because other ledger nodes do not reach it. */
  boolean isolated;

  /** Whether the node is to keep a standby. */
  boolean selected;

  /**
   * Whether this leader has seen the replica being bootstrapped, or it reports a recent bootstrap.
   */
  boolean bootstrapped;

  /** A batch that the primary had published {@link #lagRounds} rounds ago. */
  long awaitedBatch;

  int lagRounds;

  /** Whether the standby has been close to its primary since it was last silent. */
  boolean caughtUp;

  /**
   * The recent fraction of rounds in which a standby trailed its primary, or a primary most others.
   */
  double trailingFraction;

  /** The consecutive rounds in which this primary has been behind most others. */
  int trailingRounds;

  /** The batches that the standby lacked when its progress was last checked. */
  long checkedLagBatches = Long.MAX_VALUE;

  /** Whether it trails far more often than the replicas in its role on other nodes. */
  boolean slow;

  /** Whether the standby fails to catch up, so that another node keeps one too. */
  boolean fallingBehind;

  /** For how many rounds the standby has been able to take over, without being slow. */
  int currentRounds;

  public ShardView(String name, int index) {
    this.name = name;
    this.index = index;
  }

  public boolean isFenced() {
    return fenced;
  }

  /** Returns whether this leader has received a status. */
  public boolean hasAnswered() {
    return status.getStatusNumber() > 0;
  }

  public ShardStatus getStatus() {
    return status;
  }

  public long getViewNumber() {
    return viewNumber;
  }

  public long getRequestedBatch() {
    return requestedBatch;
  }

  public long getRequestMillis() {
    return requestMillis;
  }

  public long getAnsweredRequestNumber() {
    return answeredRequestNumber;
  }

  public long getConfirmedNonce() {
    return confirmedNonce;
  }

  public long getStatusMillis() {
    return statusMillis;
  }

  /** Makes an attempt write to this primary. */
  public AttemptSpec.Builder addressAttempt(AttemptSpec.Builder spec) {
    return spec.setLedgerNode(name).setViewNumber(viewNumber).setGeneration(status.getGeneration());
  }

  /** Returns the epoch of requests to this primary, which a failover raises. */
  public long getEpoch(long leaderEpoch) {
    return leaderEpoch + viewNumber;
  }

  public boolean isReachable(long nowMillis) {
    return fenced && nowMillis - statusMillis < STATUS_TIMEOUT_MILLIS;
  }

  /** Records a heartbeat of a node that shares the primary's sink. */
  public void acceptHeartbeat(ShardStatus heartbeat) {
    sharesSink = true;
    recordAnswer(heartbeat);
  }

  /** Returns whether {@code next} is newer than the last status, which it then replaces. */
  public boolean acceptStatus(ShardStatus next, long lastRequestNumber, long nowMillis) {
    // Nonces have no order, but the current start soon answers a later fence than any other did.
    boolean outdated =
        next.getStartNonce() == status.getStartNonce()
            ? next.getStatusNumber() <= status.getStatusNumber()
            : next.getRequestNumber() < answeredRequestNumber;
    if (outdated) {
      return false;
    }
    // A higher number is from an earlier epoch, and would make the next start look outdated.
    if (next.getRequestNumber() <= lastRequestNumber
        && next.getRequestNumber() > answeredRequestNumber) {
      answeredRequestNumber = next.getRequestNumber();
      statusSilentRounds = 0;
      recordAnswer(next);
    }
    status = next;
    statusMillis = nowMillis;
    return true;
  }

  public void setFenced(boolean newFenced) {
    fenced = newFenced;
  }

  public void setBesideDegradedWorker(boolean beside) {
    besideDegradedWorker = beside;
  }

  public void setIsolated(boolean newIsolated) {
    isolated = newIsolated;
  }

  public void setDegraded(boolean newDegraded) {
    degraded = newDegraded;
  }

  /** Returns false if the leader is already confirming its quorum for this replica. */
  public boolean startConfirmation() {
    boolean started = !confirming;
    confirming = true;
    return started;
  }

  public void finishConfirmation(boolean leading, long startNonce) {
    confirming = false;
    if (leading) {
      confirmedNonce = startNonce;
    }
  }

  /** Records a request to publish {@code batch}, or to discard commits if it is 0. */
  public void recordRequest(long batch, long nowMillis) {
    requestedBatch = batch;
    requestMillis = nowMillis;
  }

  private void recordAnswer(ShardStatus answer) {
    silentRounds = 0;
    disconnected = false;
    uptimeMillis = answer.getUptimeMillis();
  }
}
