package io.tallystream.coordinator.leader.state;

import io.tallystream.coordinator.leader.state.Command.FinishRepairRound;
import io.tallystream.protocol.SegmentId;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The results of the latest rounds of repair. */
public final class RepairProgress {
  /** The rounds after which every block that existed before the first one has been examined. */
  private static final int FULL_SCAN_ROUND_COUNT = 3;

  private final WorkerRegistry workers;
  private final BackgroundBudget budget;
  private final Set<Long> requestedScrubIds = new HashSet<>();

  /**
   * By segment, the end of the blocks known one and two rounds ago. Later ones may be in flight.
   */
  private Map<SegmentId, Long> previousEnds = Map.of();

  private Map<SegmentId, Long> settledEnds = Map.of();
  private long roundMillis = Long.MIN_VALUE / 2;
  private long roundCount;

  /** The rounds since the workers or their inventories were last replaced. */
  private long validRoundCount;

  private boolean complete;
  private boolean drained;
  private boolean verified;
  private long scrubId;

  RepairProgress(WorkerRegistry workers, BackgroundBudget budget) {
    this.workers = workers;
    this.budget = budget;
  }

  /**
   * Returns whether every worker is healthy and has verified the data that it recovered and, since
   * the last change of that, nothing lacked a copy.
   */
  public boolean isComplete() {
    return complete
        && hasScannedAll()
        && verified
        && workers.getWorkers().stream().allMatch(WorkerView::isHealthy);
  }

  /**
   * Returns whether eligible workers hold all data durably, and every copy of what a draining
   * worker holds. Under load, some other block may lack its third copy at any time.
   */
  public boolean isDrained() {
    return drained && hasScannedAll();
  }

  /** Returns the end of the blocks of {@code segment} whose replication has had time to finish. */
  public long getSettledEnd(SegmentId segment) {
    return settledEnds.getOrDefault(segment, 0L);
  }

  /** Returns when the previous round ran. */
  public long getRoundMillis() {
    return roundMillis;
  }

  /**
   * Makes repair incomplete until the workers have reread their data, unless {@code id} is known.
   */
  public void requestScrub(long id) {
    if (requestedScrubIds.add(id)) {
      scrubId = id;
      verified = false;
    }
  }

  /** Returns the id of the latest requested scrub, or 0. */
  public long getScrubId() {
    return scrubId;
  }

  public long getRoundCount() {
    return roundCount;
  }

  public void finishRound(FinishRepairRound round, long nowMillis) {
    validRoundCount = roundMillis > budget.getLastChangeMillis() ? validRoundCount + 1 : 1;
    roundMillis = nowMillis;
    roundCount++;
    complete = round.complete();
    drained = round.drained();
    verified =
        workers.getWorkers().stream()
            .filter(worker -> worker.live)
            .map(worker -> worker.report.getStorage())
            .allMatch(
                storage ->
                    !storage.getUnverified() && (scrubId == 0 || storage.getScrubId() == scrubId));
    settledEnds = previousEnds;
    previousEnds = round.segmentEnds();
  }

  /** Forgets that repair was complete, because a worker's inventory was replaced. */
  void invalidate() {
    validRoundCount = 0;
  }

  private boolean hasScannedAll() {
    return roundMillis > budget.getLastChangeMillis() && validRoundCount >= FULL_SCAN_ROUND_COUNT;
  }
}
