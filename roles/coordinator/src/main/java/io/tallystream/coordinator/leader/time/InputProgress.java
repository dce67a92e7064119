package io.tallystream.coordinator.leader.time;

import io.tallystream.protocol.SegmentId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds the time before which every acknowledged record is planned, and lets the watermark and
 * expiry time advance only with it. Times without another name are on the monotonic clock.
 */
public final class InputProgress {
  /** Records that are acknowledged within this time of each other count as concurrent. */
  public static final long CONCURRENCY_MILLIS = 200;

  private static final long UNKNOWN_MILLIS = Long.MIN_VALUE / 2;
  private static final int MAX_QUEUE_LENGTH = 64;

  /** The index of a segment's first unplanned block, and the index after its last. */
  public record Unplanned(long start, long end) {}

  /** Each block acknowledged before {@code timeMillis} was planned or was among {@code blocks}. */
  private record Backlog(long timeMillis, Map<SegmentId, Unplanned> blocks) {
    boolean isPlanned(Map<SegmentId, Unplanned> unplanned) {
      return blocks.entrySet().stream()
          .allMatch(
              awaited -> {
                Unplanned remaining = unplanned.get(awaited.getKey());
                return remaining == null || remaining.start >= awaited.getValue().end;
              });
    }
  }

  /** A watermark from records that were all received before {@code allocationMillis}. */
  private record PendingWatermark(long allocationMillis, long watermarkMillis) {}

  /**
   * No unplanned record that was acknowledged before {@code reportedUntilMillis} has an earlier
   * event time.
   */
  private record BacklogMinimum(long reportedUntilMillis, long eventTimeMillis) {}

  private final long batchIntervalMillis;
  private final Deque<Backlog> backlogs = new ArrayDeque<>();
  private final Deque<PendingWatermark> pendingWatermarks = new ArrayDeque<>();
  private OptionalLong watermarkMillis = OptionalLong.empty();
  private @Nullable BacklogMinimum backlogMinimum;
  private long plannedUntilMillis = UNKNOWN_MILLIS;
  private long previousAllocationMillis;
  private long runningMillis;

  /** The part of the time since the previous allocation in which the cluster refused input. */
  private long refusedMillis;

  private long availabilityMillis;

  public InputProgress(long batchIntervalMillis, long nowMillis) {
    this.batchIntervalMillis = batchIntervalMillis;
    previousAllocationMillis = nowMillis;
    availabilityMillis = nowMillis;
  }

  /** Records whether sites could get acknowledgements since the previous call. */
  public void recordAvailability(boolean acceptsInput, long nowMillis) {
    if (!acceptsInput) {
      refusedMillis += nowMillis - availabilityMillis;
    }
    availabilityMillis = nowMillis;
  }

  /**
   * Starts an allocation, which may turn out empty.
   *
   * @param unplanned the reported blocks that no earlier allocation holds
   * @param reportedUntilMillis each block acknowledged before this time has been reported
   */
  public void startAllocation(
      long nowMillis, Map<SegmentId, Unplanned> unplanned, OptionalLong reportedUntilMillis) {
    backlogMinimum = null;
    reportedUntilMillis.ifPresent(time -> addBounded(backlogs, new Backlog(time, unplanned)));
    // A block of a later backlog may be absent only because its holders have become unreachable.
    while (!backlogs.isEmpty()
        && backlogs.getFirst().timeMillis <= reportedUntilMillis.orElse(UNKNOWN_MILLIS)
        && backlogs.getFirst().isPlanned(unplanned)) {
      plannedUntilMillis = Math.max(plannedUntilMillis, backlogs.removeFirst().timeMillis);
    }
    if (isCaughtUp(nowMillis)) {
      runningMillis +=
          Math.min(nowMillis - previousAllocationMillis - refusedMillis, 2 * batchIntervalMillis);
    }
    refusedMillis = 0;
  }

  /**
   * Lets this allocation's watermark reach {@code eventTimeMillis}, the earliest of its unplanned
   * blocks, so that the windows of a long backlog need not all be open at once.
   */
  public void recordBacklogMinimum(long reportedUntilMillis, long eventTimeMillis) {
    backlogMinimum = new BacklogMinimum(reportedUntilMillis, eventTimeMillis);
  }

  /**
   * Queues the watermark that the earlier allocations allow, until their concurrent input is
   * planned. That input may have added a slower stream, so {@code proposedMillis} caps earlier
   * ones.
   */
  public void proposeWatermark(long proposedMillis) {
    addBounded(pendingWatermarks, new PendingWatermark(previousAllocationMillis, proposedMillis));
    while (!pendingWatermarks.isEmpty()
        && pendingWatermarks.getFirst().allocationMillis - CONCURRENCY_MILLIS
            <= plannedUntilMillis) {
      watermarkMillis = OptionalLong.of(pendingWatermarks.removeFirst().watermarkMillis);
    }
    for (PendingWatermark pending : pendingWatermarks) {
      if (backlogMinimum != null
          && pending.allocationMillis - CONCURRENCY_MILLIS <= backlogMinimum.reportedUntilMillis) {
        watermarkMillis =
            OptionalLong.of(
                Math.max(
                    watermarkMillis.orElse(Long.MIN_VALUE),
                    Math.min(pending.watermarkMillis, backlogMinimum.eventTimeMillis)));
      }
    }
    if (watermarkMillis.orElse(Long.MIN_VALUE) > proposedMillis) {
      watermarkMillis = OptionalLong.of(proposedMillis);
    }
  }

  public void finishAllocation(long nowMillis) {
    previousAllocationMillis = nowMillis;
  }

  /** Drops the watermarks from before a reset of plan time. */
  public void clearWatermarks() {
    pendingWatermarks.clear();
    watermarkMillis = OptionalLong.empty();
  }

  /** Returns the latest proposed watermark that passes no acknowledged, unplanned record. */
  public OptionalLong findWatermarkMillis() {
    return watermarkMillis;
  }

  /** Returns for how long this leader has accepted input and allocated it without a backlog. */
  public long getRunningMillis() {
    return runningMillis;
  }

  /** Returns the longest time for which an acknowledged record may have awaited its allocation. */
  public OptionalLong findWaitMillis(long nowMillis) {
    return plannedUntilMillis == UNKNOWN_MILLIS
        ? OptionalLong.empty()
        : OptionalLong.of(nowMillis - plannedUntilMillis);
  }

  /** Like {@link #findWaitMillis(long)}, for the records before {@code endEventTimeMillis}. */
  public OptionalLong findWaitMillis(long nowMillis, long endEventTimeMillis) {
    return backlogMinimum != null && backlogMinimum.eventTimeMillis >= endEventTimeMillis
        ? OptionalLong.of(nowMillis - backlogMinimum.reportedUntilMillis)
        : findWaitMillis(nowMillis);
  }

  public boolean isCaughtUp(long nowMillis) {
    return nowMillis - plannedUntilMillis <= getMaxCaughtUpMillis();
  }

  /**
   * Returns the most running time, of any leader, that has passed while an unplanned record waited.
   */
  public long getExpiryDelayMillis(long nowMillis) {
    return Math.min(nowMillis - plannedUntilMillis, getMaxCaughtUpMillis());
  }

  /**
   * A block that is being replicated at one allocation is in the next, which the one after it sees.
   */
  private long getMaxCaughtUpMillis() {
    return 3 * batchIntervalMillis + 5 * CONCURRENCY_MILLIS;
  }

  /** A later element implies an earlier one, so dropping the last only delays the result. */
  private static <T> void addBounded(Deque<T> queue, T element) {
    if (queue.size() == MAX_QUEUE_LENGTH) {
      queue.removeLast();
    }
    queue.addLast(element);
  }
}
