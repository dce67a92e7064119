package io.tallystream.worker.ingest;

import io.tallystream.protocol.config.Timeouts;
import io.tallystream.runtime.Network;
import io.tallystream.worker.context.HostIntervals;
import io.tallystream.worker.context.WorkerContext;
import java.util.function.BooleanSupplier;

/**
 * Decides when a receiver reads its sites' sockets and ends a block; see journal/group-commit.md.
 *
 * <p>Under steady input, blocks end at fixed wall-clock phases that nearly coincide for neighbours
 * on the replication ring. A worker's own block and the two that it replicates then share one
 * fdatasync. The interval is longer at a moderate frame rate, unless a sender's rate depends on its
 * acknowledgements. Sparse input is committed at once, within a rate limit.
 */
final class CommitTimer {
  /** From this input rate, one read per interval could limit a site's rate. */
  private static final int HEAVY_INPUT_BYTES_PER_MILLI = 7_000;

  /** From this many frames per interval, reading them all at its end would delay the commit. */
  private static final int HEAVY_INPUT_FRAME_COUNT = 640;

  private static final int MIN_BUSY_FRAMES_PER_SECOND = 500;

  /** Above this, the empty TCP segments that precede late answers cost more than more blocks. */
  private static final int MAX_BUSY_FRAMES_PER_SECOND = 8_000;

  // A token bucket limits immediate commits. Every block takes a token, so steady input empties it.
  private static final int INTERVALS_PER_TOKEN = 2;
  private static final int MAX_TOKEN_COUNT = 4;

  private final WorkerContext context;
  private final Network network;
  private final IngestIntervals intervals;
  private final long phaseMillis;
  private final BooleanSupplier commitOpenBlock;
  private long intervalMillis;
  private long intervalBytes;
  private int intervalFrameCount;
  private boolean heavyInput;
  private boolean commitScheduled;
  private long windowStartMillis;
  private long windowFrameCount;
  private boolean windowHasSynchronousSender;

  /** The monotonic time from which the bucket holds a token. */
  private long nextTokenMillis = Long.MIN_VALUE;

  /** {@code commitOpenBlock} ends the open block, and returns false if that is empty. */
  CommitTimer(WorkerContext context, int ringIndex, BooleanSupplier commitOpenBlock) {
    this.context = context;
    this.commitOpenBlock = commitOpenBlock;
    network = context.environment().getNetwork();
    intervals = IngestIntervals.computeIntervals(context);
    intervalMillis = intervals.blockMillis();
    phaseMillis = HostIntervals.computeBlockOffsetMillis(ringIndex);
    windowStartMillis = context.getMonotonicMillis();
    network.configureSitePolling(intervals.sitePollMillis(), intervals.pollsAllSites());
  }

  /** Returns the longest time for which a frame waits for the end of its block. */
  long getMaxIntervalMillis() {
    return intervals.busyBlockMillis();
  }

  /** Returns whether a commit is pending, so that frames may be waiting in unread sockets. */
  boolean isCommitScheduled() {
    return commitScheduled;
  }

  /** Counts a frame of the open block, and ensures that a commit follows. */
  void recordFrame(int byteCount) {
    intervalBytes += byteCount;
    intervalFrameCount++;
    windowFrameCount++;
    if (!commitScheduled) {
      scheduleCommit();
    }
  }

  /** Selects the short interval, for the current rate window and the next. */
  void recordSynchronousSender() {
    windowHasSynchronousSender = true;
    intervalMillis = intervals.blockMillis();
  }

  /** Takes a token for a block, whether this timer or a size limit ended it. */
  void recordBlock() {
    long nowMillis = context.getMonotonicMillis();
    long refillMillis = INTERVALS_PER_TOKEN * intervalMillis;
    long fullBucketMillis = nowMillis - (MAX_TOKEN_COUNT - 1) * refillMillis;
    nextTokenMillis =
        Math.min(nowMillis, Math.max(nextTokenMillis, fullBucketMillis)) + refillMillis;
  }

  private boolean hasToken() {
    return context.getMonotonicMillis() >= nextTokenMillis;
  }

  private void scheduleCommit() {
    long wallClockMillis = context.environment().getWallClockMillis();
    long delayMillis =
        hasToken()
            ? 0
            : intervalMillis - Math.floorMod(wallClockMillis - phaseMillis, intervalMillis);
    commitScheduled = true;
    context.getEventLoop().schedule(delayMillis, this::runScheduledCommit);
  }

  /** Reads the sites' sockets and commits. While input lasts, this is the only reader of most. */
  private void runScheduledCommit() {
    network.pollSites(heavyInput ? 0 : intervalMillis);
    commitScheduled = false;
    heavyInput =
        intervalBytes >= HEAVY_INPUT_BYTES_PER_MILLI * intervalMillis
            || intervalFrameCount >= HEAVY_INPUT_FRAME_COUNT;
    intervalBytes = 0;
    intervalFrameCount = 0;
    updateInterval();
    if (commitOpenBlock.getAsBoolean() && !hasToken()) {
      scheduleCommit();
    } else {
      // No commit is scheduled to read the sockets, so the regular polls must resume.
      network.pollSites(0);
    }
  }

  private void updateInterval() {
    long elapsedMillis = context.getMonotonicMillis() - windowStartMillis;
    if (elapsedMillis >= Timeouts.REPORT_MILLIS) {
      boolean busy =
          !windowHasSynchronousSender
              && windowFrameCount * 1_000 >= MIN_BUSY_FRAMES_PER_SECOND * elapsedMillis
              && windowFrameCount * 1_000 <= MAX_BUSY_FRAMES_PER_SECOND * elapsedMillis;
      intervalMillis = busy ? intervals.busyBlockMillis() : intervals.blockMillis();
      windowStartMillis += elapsedMillis;
      windowFrameCount = 0;
      windowHasSynchronousSender = false;
    }
  }
}
