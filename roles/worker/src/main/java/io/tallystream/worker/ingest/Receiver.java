package io.tallystream.worker.ingest;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.worker.context.InputLatency.Arrival;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.context.WorkerMembership;
import io.tallystream.worker.storage.BlockLog;
import io.tallystream.worker.storage.BlockLog.AppendListener;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Admits frames, and commits them to the block log in the groups that {@link CommitTimer} ends. */
public final class Receiver {
  private static final int MAX_REPORTED_SITE_COUNT = 1_024;

  private final WorkerContext context;
  private final BlockLog log;
  private final BlockBuilder builder;
  private final GapRateLimiter gapLimiter;
  private final CommitTimer commitTimer;
  private final long maxPendingBytes;
  private final long readWindowBytes;
  private final Metric acknowledgedFrameCount;
  private final Metric acknowledgedRecordCount;
  private final Metric blockCount;
  private final Metric pendingBytesGauge;
  private final Metric memoryDeferralCount;
  private final Metric fullDeferralCount;
  private final Metric stallDeferralCount;
  private final Metric newIntervalDeferralCount;
  private List<AppendListener> openListeners = new ArrayList<>();
  private long openBytes;
  private long pendingBytes;

  /** The earliest time at which a frame of the open block can have arrived. */
  private long openStartMillis;

  /** The time by which each site that a limit has deferred should have sent again. */
  private final Map<Long, Long> retryDeadlinesBySite = new TreeMap<>();

  public Receiver(WorkerContext context, BlockLog log, BooleanSupplier expandsRecords) {
    this.context = context;
    this.log = log;
    builder = new BlockBuilder(context, expandsRecords);
    KnownSites knownSites = new KnownSites(context);
    gapLimiter =
        new GapRateLimiter(
            context.getSetting(IngestSettings.MAX_OPENINGS_PER_HOUR),
            context.environment().getMaxHeapBytes(),
            context.admission(),
            context.refusedSites()::refusesNewSites,
            knownSites::lookUpSites,
            knownSites);
    commitTimer = new CommitTimer(context, log.getRingIndex(), this::commitOpenBlock);
    maxPendingBytes = context.getBufferSetting(IngestSettings.MAX_PENDING_BYTES);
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
    newIntervalDeferralCount =
        context.getMetric(
            "ingest_opening_deferrals_total", "Input deferred for too many streams or gaps.");
    context.inputReporter().setRefusalReporter(this::reportRefusals);
  }

  CommitTimer getCommitTimer() {
    return commitTimer;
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
  public Optional<String> findRefusalReason() {
    return Optional.ofNullable(findDeferral())
        .filter(Deferral::switchReceiver)
        .map(Deferral::reason);
  }

  private void reportRefusals(WorkerReport.Builder report) {
    retryDeadlinesBySite
        .values()
        .removeIf(deadlineMillis -> deadlineMillis <= context.getMonotonicMillis());
    report
        .setRefusesInput(refusesInput())
        .setInputThrottled(context.inputLimiter().isThrottling())
        .addAllLimitedSiteIds(retryDeadlinesBySite.keySet());
  }

  private boolean refusesInput() {
    Deferral deferral = findDeferral();
    return (deferral != null && !deferral.equals(Deferral.OUT_OF_MEMORY))
        || context.inputLimiter().isThrottling();
  }

  /** Returns why no input is admitted now, or null. */
  private @Nullable Deferral findDeferral() {
    // The removal of a worker also revokes it, and is the more useful reason.
    if (context.environment().isCredentialRevoked() && !context.membership().isDraining()) {
      return Deferral.CREDENTIAL_REVOKED;
    }
    String membershipRefusalReason = context.membership().findRefusalReason();
    if (membershipRefusalReason != null) {
      int delayMillis = membershipRefusalReason.equals(WorkerMembership.UNCONFIRMED) ? 100 : 1_000;
      return new Deferral(delayMillis, true, membershipRefusalReason);
    }
    if (context.timeline().isForked()) {
      return Deferral.FORKED;
    }
    if (context.timeline().isArchiveFenced()) {
      return Deferral.ARCHIVE_FENCED;
    }
    if (!context.timeline().allowsInput()) {
      return Deferral.UNVERIFIED;
    }
    if (context.schemas().isOutdated()) {
      return Deferral.SCHEMA_NOT_STORED;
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
  @Nullable Deferral submitFrame(
      ValidFrame frame, GapRateLimiter.StreamCache cache, AppendListener listener) {
    Deferral deferral = checkAvailability();
    if (deferral == null) {
      deferral = checkRefusedSites(frame);
    }
    if (deferral == null) {
      deferral = countDeferral(gapLimiter.admitFrame(frame, cache, context.getMonotonicMillis()));
    }
    if (deferral == null) {
      addFrame(frame, listener);
    } else {
      recordSiteLimit(deferral, List.of(frame));
    }
    return deferral;
  }

  /**
   * Like {@link #submitFrame} for all of {@code frames} or none; calls {@code listener} for each.
   */
  @Nullable Deferral submitFrames(List<ValidFrame> frames, AppendListener listener) {
    Deferral deferral = checkAvailability();
    for (int index = 0; deferral == null && index < frames.size(); index++) {
      deferral = checkRefusedSites(frames.get(index));
    }
    if (deferral == null) {
      deferral = countDeferral(gapLimiter.admitFrames(frames, context.getMonotonicMillis()));
    }
    if (deferral == null) {
      commitTimer.recordSynchronousSender();
      frames.forEach(frame -> addFrame(frame, listener));
    } else {
      recordSiteLimit(deferral, frames);
    }
    return deferral;
  }

  /** All {@code frames} of a request wait for the limit of one of their sites. */
  private void recordSiteLimit(Deferral deferral, List<ValidFrame> frames) {
    if (!deferral.limitsOneSite()) {
      return;
    }
    long deadlineMillis =
        context.getMonotonicMillis() + deferral.delayMillis() + Timeouts.RESTART_MILLIS;
    for (ValidFrame frame : frames) {
      if (retryDeadlinesBySite.size() < MAX_REPORTED_SITE_COUNT
          || retryDeadlinesBySite.containsKey(frame.siteId())) {
        retryDeadlinesBySite.merge(frame.siteId(), deadlineMillis, Math::max);
      }
    }
  }

  private @Nullable Deferral checkRefusedSites(ValidFrame frame) {
    if (context.refusedSites().lacksResendCredit(frame.siteId())) {
      context
          .getMetric("ingest_resend_deferrals_total", "Input deferred until resends are compared.")
          .increment();
      return Deferral.createSiteLimit(
          1_000, "site_id=%d resends faster than the cluster compares".formatted(frame.siteId()));
    }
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

  private @Nullable Deferral countDeferral(@Nullable Deferral newIntervalDeferral) {
    if (newIntervalDeferral == null) {
      return null;
    }
    newIntervalDeferralCount.increment();
    return newIntervalDeferral.limitDelay(Timeouts.MAX_SITE_DELAY_MILLIS);
  }

  private void addFrame(ValidFrame frame, AppendListener listener) {
    context.refusedSites().chargeFrame(frame.siteId(), frame.recordCount());
    if (!builder.canAddFrame(frame)) {
      commitBlock();
    }
    if (!commitTimer.isCommitScheduled()) {
      openStartMillis = context.getMonotonicMillis();
    }
    builder.addFrame(frame);
    context.inputLimiter().chargeRecords(frame.recordCount());
    openListeners.add(listener);
    openBytes += frame.getChargedBytes();
    pendingBytes += frame.getChargedBytes();
    // Otherwise a heavy site could send only one read window per interval.
    if (openBytes >= readWindowBytes / 2) {
      commitBlock();
    }
    commitTimer.recordFrame(frame.body().length());
  }

  private boolean commitOpenBlock() {
    boolean hasInput = !builder.isEmpty();
    if (hasInput) {
      commitBlock();
    }
    return hasInput;
  }

  private void commitBlock() {
    List<AppendListener> listeners = openListeners;
    long chargedBytes = openBytes;
    int recordCount = builder.getRecordCount();
    Arrival arrival =
        new Arrival(
            log.getNextBlockIndex(), openStartMillis, context.getMonotonicMillis(), recordCount);
    openStartMillis = arrival.endMillis();
    ByteSlice block = builder.finishBlock();
    openListeners = new ArrayList<>(listeners.size());
    openBytes = 0;
    commitTimer.recordBlock();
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
            context.inputLatency().recordAcknowledgement(arrival, context.getMonotonicMillis());
          }
          listeners.forEach(listener -> listener.handleOutcome(durable));
        });
  }
}
