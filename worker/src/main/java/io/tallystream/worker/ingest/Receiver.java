package io.tallystream.worker.ingest;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.worker.storage.BlockLog;
import io.tallystream.worker.storage.BlockLog.AppendListener;
import io.tallystream.worker.storage.HostIntervals;
import io.tallystream.worker.storage.Roster;
import io.tallystream.worker.storage.WorkerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Admits frames and commits them to the block log in groups.
 *
 * <p>Under steady input, blocks end at fixed wall-clock phases that nearly coincide for neighbours
 * on the replication ring. A worker's own block and the two that it replicates then share one
 * fdatasync. Sparse input is committed at once, within a rate limit.
 */
public final class Receiver {
  /** From this much input per interval, one read per interval could limit a site's rate. */
  private static final int HEAVY_INPUT_BYTES = 200 << 10;

  // A token bucket limits immediate commits. Every block takes a token, so steady input empties it.
  private static final int INTERVALS_PER_TOKEN = 2;
  private static final int MAX_TOKEN_COUNT = 4;

  private final WorkerContext context;
  private final BlockLog log;
  private final BlockBuilder builder;
  private final OpeningLimiter openingLimiter;
  private final long intervalMillis;
  private final long phaseMillis;
  private final long maxPendingBytes;
  private final long readWindowBytes;
  private final Metric acknowledgedFrameCount;
  private final Metric acknowledgedRecordCount;
  private final Metric blockCount;
  private final Metric pendingBytesGauge;
  private final Metric memoryDeferralCount;
  private final Metric fullDeferralCount;
  private final Metric stallDeferralCount;
  private final Metric openingDeferralCount;
  private List<AppendListener> openListeners = new ArrayList<>();
  private long openBytes;
  private long pendingBytes;
  private long intervalBytes;
  private boolean heavyInput;
  private boolean commitScheduled;

  /** The monotonic time from which the bucket holds a token. */
  private long nextTokenMillis = Long.MIN_VALUE;

  public Receiver(WorkerContext context, BlockLog log) {
    this.context = context;
    this.log = log;
    builder = new BlockBuilder(context);
    openingLimiter = new OpeningLimiter(context.getSetting(IngestSettings.MAX_OPENINGS_PER_HOUR));
    IngestIntervals intervals = IngestIntervals.computeIntervals(context);
    intervalMillis = intervals.blockMillis();
    phaseMillis = HostIntervals.computeBlockOffsetMillis(log.getRingIndex());
    context
        .environment()
        .getNetwork()
        .configureSitePolling(intervals.sitePollMillis(), intervals.pollsAllSites());
    maxPendingBytes = context.getScaledSetting(IngestSettings.MAX_PENDING_BYTES);
    readWindowBytes = context.getScaledSetting(IngestSettings.READ_WINDOW_BYTES);
    acknowledgedFrameCount = context.getMetric("ingest_frames_total", "Frames made durable.");
    acknowledgedRecordCount = context.getMetric("ingest_records_total", "Records made durable.");
    blockCount = context.getMetric("ingest_blocks_total", "Blocks that this receiver made.");
    pendingBytesGauge = context.getMetric("ingest_pending_bytes", "Unacknowledged input.");
    memoryDeferralCount =
        context.getMetric("ingest_memory_deferrals_total", "Input deferred at the memory bound.");
    fullDeferralCount =
        context.getMetric("ingest_log_full_deferrals_total", "Input deferred at the disk bound.");
    stallDeferralCount =
        context.getMetric("ingest_stall_deferrals_total", "Input deferred by stalled replication.");
    openingDeferralCount =
        context.getMetric(
            "ingest_opening_deferrals_total", "Input deferred for too many streams or gaps.");
  }

  long getIntervalMillis() {
    return intervalMillis;
  }

  long getReadWindowBytes() {
    return readWindowBytes;
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  long getMaxPendingBytes() {
    return maxPendingBytes;
  }

  /** Returns why a sender should use another worker now, if it should. */
  public Optional<String> findObstacle() {
    return Optional.ofNullable(findDeferral())
        .filter(Deferral::switchReceiver)
        .map(Deferral::reason);
  }

  /** Returns why no input is admitted now, or null. */
  private @Nullable Deferral findDeferral() {
    String membershipObstacle = context.roster().findObstacle();
    if (membershipObstacle != null) {
      int delayMillis = membershipObstacle.equals(Roster.UNCONFIRMED) ? 100 : 1_000;
      return new Deferral(delayMillis, true, membershipObstacle);
    }
    if (context.history().isForked()) {
      return Deferral.FORKED;
    }
    BlockLog.Status status = log.getStatus();
    if (status == BlockLog.Status.FULL) {
      return Deferral.LOG_FULL;
    }
    if (status == BlockLog.Status.STALLED) {
      return Deferral.LOG_STALLED;
    }
    return pendingBytes >= maxPendingBytes ? Deferral.OUT_OF_MEMORY : null;
  }

  /** Like {@link #findDeferral}, for input that has arrived, whose deferral it counts. */
  private @Nullable Deferral checkAvailability() {
    Deferral deferral = findDeferral();
    if (Deferral.LOG_FULL.equals(deferral)) {
      fullDeferralCount.increment();
    } else if (Deferral.LOG_STALLED.equals(deferral)) {
      stallDeferralCount.increment();
    } else if (Deferral.OUT_OF_MEMORY.equals(deferral)) {
      memoryDeferralCount.increment();
    }
    return deferral;
  }

  /** Returns null and later calls {@code listener}, or keeps nothing and returns the reason. */
  @Nullable Deferral submitFrame(ValidFrame frame, AppendListener listener) {
    Deferral deferral = checkAvailability();
    if (deferral == null) {
      deferral = checkRejectBudget(frame);
    }
    if (deferral == null) {
      deferral = countDeferral(openingLimiter.admitFrame(frame, context.getMonotonicMillis()));
    }
    if (deferral == null) {
      addFrame(frame, listener);
    }
    return deferral;
  }

  /**
   * Like {@link #submitFrame} for all of {@code frames} or none; calls {@code listener} for each.
   */
  @Nullable Deferral submitFrames(List<ValidFrame> frames, AppendListener listener) {
    Deferral deferral = checkAvailability();
    for (int index = 0; deferral == null && index < frames.size(); index++) {
      deferral = checkRejectBudget(frames.get(index));
    }
    if (deferral == null) {
      deferral = countDeferral(openingLimiter.admitFrames(frames, context.getMonotonicMillis()));
    }
    if (deferral == null) {
      frames.forEach(frame -> addFrame(frame, listener));
    }
    return deferral;
  }

  private @Nullable Deferral checkRejectBudget(ValidFrame frame) {
    if (!context.refusedSites().refusesStream(frame.siteId(), frame.streamId())) {
      return null;
    }
    context
        .getMetric("ingest_reject_deferrals_total", "Input deferred by a full reject budget.")
        .increment();
    return Deferral.createSiteLimit(
        1_000,
        "the open rejects of site_id=%d fill ledger_reject_bytes; correct or dismiss them, see 'tally ledger rejects'"
            .formatted(frame.siteId()));
  }

  private @Nullable Deferral countDeferral(@Nullable Deferral openingDeferral) {
    if (openingDeferral != null) {
      openingDeferralCount.increment();
    }
    return openingDeferral;
  }

  private void addFrame(ValidFrame frame, AppendListener listener) {
    if (!builder.canAddFrame(frame)) {
      commitBlock();
    }
    builder.addFrame(frame);
    openListeners.add(listener);
    intervalBytes += frame.body().length();
    openBytes += frame.getChargedBytes();
    pendingBytes += frame.getChargedBytes();
    // Otherwise a heavy site could send only one read window per interval.
    if (openBytes >= readWindowBytes / 2) {
      commitBlock();
    }
    if (!commitScheduled) {
      scheduleCommit();
    }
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
    context.environment().getNetwork().pollSites(heavyInput ? 0 : intervalMillis);
    commitScheduled = false;
    heavyInput = intervalBytes >= HEAVY_INPUT_BYTES;
    intervalBytes = 0;
    boolean hasInput = !builder.isEmpty();
    if (hasInput) {
      commitBlock();
    }
    if (hasInput && !hasToken()) {
      scheduleCommit();
    } else {
      // No commit is scheduled to read the sockets, so the regular polls must resume.
      context.environment().getNetwork().pollSites(0);
    }
  }

  private boolean hasToken() {
    return context.getMonotonicMillis() >= nextTokenMillis;
  }

  private void takeToken() {
    long nowMillis = context.getMonotonicMillis();
    long refillMillis = INTERVALS_PER_TOKEN * intervalMillis;
    long fullBucketMillis = nowMillis - (MAX_TOKEN_COUNT - 1) * refillMillis;
    nextTokenMillis =
        Math.min(nowMillis, Math.max(nextTokenMillis, fullBucketMillis)) + refillMillis;
  }

  private void commitBlock() {
    List<AppendListener> listeners = openListeners;
    long chargedBytes = openBytes;
    int recordCount = builder.getRecordCount();
    ByteSlice block = builder.finishBlock();
    openListeners = new ArrayList<>(listeners.size());
    openBytes = 0;
    takeToken();
    blockCount.increment();
    pendingBytesGauge.set(pendingBytes);
    log.appendBlock(
        block,
        durable -> {
          pendingBytes -= chargedBytes;
          pendingBytesGauge.set(pendingBytes);
          if (durable) {
            acknowledgedFrameCount.add(listeners.size());
            acknowledgedRecordCount.add(recordCount);
          }
          listeners.forEach(listener -> listener.handleOutcome(durable));
        });
  }
}
