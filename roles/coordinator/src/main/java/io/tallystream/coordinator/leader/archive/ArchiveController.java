package io.tallystream.coordinator.leader.archive;

import io.tallystream.coordinator.config.ArchiveConfig;
import io.tallystream.coordinator.leader.state.ArchiveLimits;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.archive.ArchiveState;
import io.tallystream.coordinator.status.ArchiveStatus;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ArchiveChange;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.DiskLevel;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.WorkerPoll;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Archives each batch between its publish intent and its publication, and carries out the
 * operator's requests. The rest of the leader sees only the resulting {@link ArchiveLimits}.
 */
public final class ArchiveController {
  private static final AlarmType UNAVAILABLE =
      new AlarmType(
          "archive_unavailable",
          "Restore the access of the coordinators and ledger nodes to the archive, or run `tally archive pause` to publish without it.");
  private static final AlarmType PAUSED =
      new AlarmType("archive_paused", "Run `tally archive resume`.");
  private static final AlarmType FENCED =
      new AlarmType(
          "archive_fenced",
          "Stop this cluster, and send what `tally cluster export-records --output exported-records` writes to the restored one.");

  /**
   * A pause keeps unarchived batches until a block log or the leader's plan memory is this full.
   */
  private static final int MAX_PAUSED_USAGE_PERCENT = 45;

  /** The answer to a request, which the caller repeats until it is done or has a refusal. */
  public record Result(boolean done, String refusal) {
    private static final Result PENDING = new Result(false, "");
    private static final Result DONE = new Result(true, "");
  }

  private record Claim(String url, long startMillis) {}

  private final ArchiveContext context;
  private final ArchiveConfig config;
  private final ArchiveState archive;
  private final ClusterState state;
  private final BooleanSupplier haltCondition;
  private final LongPredicate copiedIntentCondition;
  private final BackupController backups;
  private final MoveMarkerWriter moveMarkers;
  private final MoveCopyTracker moveCopies;
  private String writerUrl;
  private ManifestWriter writer;
  private BlockUploads uploads;
  private ClaimScanner claimScanner;
  private RetentionScheduler retention;
  private boolean logging;

  /** Set from the check of a new archive until its start is logged or has failed. */
  private boolean starting;

  /** The check of a new archive that awaits its store. The result of any other is ignored. */
  private @Nullable Claim pendingClaim;

  /** The last batch that may get an intent before the pending change is logged. */
  private long barrierBatch = Long.MAX_VALUE;

  private @Nullable Runnable deferredAppend;
  private String startUrl = "";
  private String startError = "";
  private long startFailureMillis = Long.MIN_VALUE / 2;
  private long nextPositionMillis = Long.MIN_VALUE;
  private long awaitedBatch;
  private long progressMillis;

  /**
   * @param haltCondition whether a fork is known or suspected
   * @param copiedIntentCondition whether the log copy of every shard's primary has a batch's intent
   */
  public ArchiveController(
      ArchiveContext context,
      ArchiveConfig config,
      BackupController backups,
      BooleanSupplier haltCondition,
      LongPredicate copiedIntentCondition,
      MoveCopyTracker moveCopies) {
    this.moveCopies = moveCopies;
    this.context = context;
    this.config = config;
    this.backups = backups;
    this.haltCondition = haltCondition;
    this.copiedIntentCondition = copiedIntentCondition;
    archive = context.getArchive();
    state = context.state();
    moveMarkers = new MoveMarkerWriter(context);
    retention = new RetentionScheduler(context);
    claimScanner = new ClaimScanner(context);
    writerUrl = archive.getUrl();
    writer = new ManifestWriter(context);
    uploads = new BlockUploads(context, writerUrl);
    progressMillis = context.getMonotonicMillis();
    state.publication.setArchiveLimits(computeLimits());
  }

  /** Starts the requests that are due, and updates the limits. */
  public void advanceArchive() {
    if (!writerUrl.equals(archive.getUrl())) {
      writerUrl = archive.getUrl();
      writer = new ManifestWriter(context);
      uploads = new BlockUploads(context, writerUrl);
      claimScanner = new ClaimScanner(context);
      retention = new RetentionScheduler(context);
    }
    Runnable append = deferredAppend;
    if (append != null && state.publication.getPublishedBatch() >= barrierBatch) {
      deferredAppend = null;
      append.run();
    }
    if (isWriting()) {
      long batch = getNextBatch();
      uploads.advanceUploads(batch);
      writeManifestIfReady(batch);
    }
    state.publication.setArchiveLimits(computeLimits());
  }

  /** Does the work that no publication waits for. */
  public void runTick() {
    long nowMillis = context.getMonotonicMillis();
    advanceArchive();
    if (needsStart() && nowMillis - startFailureMillis >= Timeouts.RETRY_MILLIS) {
      startArchive(config.url());
    }
    long batch = getNextBatch();
    boolean waiting =
        needsStart()
            ? starting || !startError.isEmpty()
            : isWriting() && (!writer.getError().isEmpty() || canArchive(batch));
    if (!waiting || batch != awaitedBatch) {
      awaitedBatch = batch;
      progressMillis = nowMillis;
    }
    if (isWriting()) {
      writer.probeIfDue();
      logProgress(batch);
      retention.deleteExpiredIfDue();
    } else if (isActive() && !haltCondition.getAsBoolean()) {
      claimScanner
          .findFenceReason()
          .ifPresent(reason -> logChange(ArchiveChange.newBuilder().setFenceReason(reason)));
    }
    if (isLogConfirmed() && moveCopies.areMovesCopied()) {
      moveMarkers.writeDueMarkers();
    }
    updateAlarms();
  }

  /** Lets an intent carry the end of the chain, which saves an entry for each batch. */
  public void addToIntent(MetadataEntry.Builder intent) {
    if (hasUnloggedPosition()) {
      intent.setArchivePosition(writer.getPosition());
    }
  }

  public void addToPoll(WorkerPoll.Builder poll) {
    poll.setArchiveFenced(archive.isFenced());
  }

  /** Returns the end of the chain, which may be ahead of the logged one. */
  public ArchivePosition getPosition() {
    return writer.getPosition();
  }

  public ArchiveStatus getStatus() {
    return new ArchiveStatus(
        getState(),
        archive.isEnabled() ? archive.getUrl() : config.url(),
        getPosition().getTimeline(),
        getPosition().getIndex(),
        archive.getContinuousBatch(),
        getPosition().getBatch(),
        state.publication.getPublishedBatch(),
        context.metadata().getIntentBatch() + 1 - getNextBatch(),
        getState() == ArchiveStatus.State.UNAVAILABLE
            ? describeOutage()
            : archive.getFenceReason());
  }

  /**
   * Runs an operator's {@code request}, unless the resolution of a fork could undo its result.
   *
   * @param needsConfirmedLog whether the request is done only once the log has been compared with
   *     the ledger, since an old log may already have the requested state
   */
  public Result runRequest(boolean needsConfirmedLog, Supplier<Result> request) {
    if (context.metadata().getTimeline().isForked()) {
      return new Result(
          false,
          "the history has forked, so the archive was not changed; run 'tally cluster resolve-fork', and repeat the command");
    }
    if (haltCondition.getAsBoolean()) {
      return Result.PENDING;
    }
    Result result = request.get();
    return result.done() && needsConfirmedLog && !isLogConfirmed() ? Result.PENDING : result;
  }

  public Result enableArchive(String url) {
    if (url.equals(archive.getUrl())) {
      return archive.isPaused() || !archive.getFenceReason().isEmpty()
          ? new Result(
              false,
              "%s is already the archive, but is paused or fenced; see 'tally archive status'"
                  .formatted(url))
          : moveCopies.areMovesCopied() ? Result.DONE : Result.PENDING;
    }
    if ((archive.isEnabled() || (needsStart() && !url.equals(config.url())))
        && !archive.isPaused()) {
      return new Result(
          false,
          "the cluster has the archive %s; run 'tally archive pause' before replacing it"
              .formatted(getStatus().url()));
    }
    if (url.equals(startUrl)
        && !startError.isEmpty()
        && context.getMonotonicMillis() - startFailureMillis < Timeouts.RESTART_MILLIS) {
      Result refusal = new Result(false, startError);
      startError = "";
      return refusal;
    }
    if (pendingClaim != null
        && !pendingClaim.url().equals(url)
        && context.getMonotonicMillis() - pendingClaim.startMillis() > Timeouts.MAX_PAUSE_MILLIS) {
      cancelClaim();
    }
    startArchive(url);
    return Result.PENDING;
  }

  public Result setPaused(boolean paused) {
    if (getState() == ArchiveStatus.State.DISABLED) {
      return new Result(false, "the cluster has no archive; run 'tally archive enable URL'");
    }
    if (archive.isPaused() == paused && !logging) {
      return Result.DONE;
    }
    cancelClaim();
    logChange(ArchiveChange.newBuilder().setPaused(paused));
    return Result.PENDING;
  }

  private boolean needsStart() {
    return !archive.isEnabled() && !archive.isPaused() && !config.url().isEmpty();
  }

  /** A log that has not been compared with the ledger may be an old one. */
  private boolean isLogConfirmed() {
    return state.publication.hasFencedAll() && !haltCondition.getAsBoolean();
  }

  private boolean isActive() {
    return archive.isEnabled() && !archive.isPaused() && archive.getFenceReason().isEmpty();
  }

  private boolean isWriting() {
    return isActive() && isLogConfirmed();
  }

  private long getNextBatch() {
    return archive.getNextBatch(writer.getPosition().getBatch());
  }

  /** No entry about the previous archive may follow the start of another. */
  private boolean hasUnloggedPosition() {
    return !starting
        && writerUrl.equals(archive.getUrl())
        && writer.getPosition().getIndex() > archive.getPosition().getIndex();
  }

  /** A fork resolution may drop an intent that no log copy has, and plan its batch differently. */
  private boolean canArchive(long batch) {
    return batch <= state.publication.getPublishedBatch()
        || (batch <= context.metadata().getIntentBatch() && copiedIntentCondition.test(batch));
  }

  private void writeManifestIfReady(long batch) {
    if (writer.canWrite() && canArchive(batch)) {
      uploads
          .findFiles(batch)
          .flatMap(
              files ->
                  archive.findPendingBatch(batch).map(content -> content.addAllBlockFiles(files)))
          .ifPresent(content -> writer.writeManifest(batch, content));
    }
  }

  private void logProgress(long nextBatch) {
    long publishedBatch = state.publication.getPublishedBatch();
    boolean expectsIntent =
        nextBatch > publishedBatch && publishedBatch < context.metadata().getPlannedBatch();
    if (!writer.getFenceReason().isEmpty()) {
      // A deposed leader also finds manifests that its log lacks, but cannot commit this entry.
      // The position comes first, because a fenced leader no longer reads the store.
      logChange(
          hasUnloggedPosition()
              ? ArchiveChange.newBuilder().setPosition(writer.getPosition())
              : ArchiveChange.newBuilder().setFenceReason(writer.getFenceReason()));
    } else if (hasUnloggedPosition()
        && !expectsIntent
        && context.getMonotonicMillis() >= nextPositionMillis) {
      nextPositionMillis = context.getMonotonicMillis() + Timeouts.SETTLE_MILLIS;
      logChange(ArchiveChange.newBuilder().setPosition(writer.getPosition()));
    } else if (nextBatch <= publishedBatch
        && writer.canWrite()
        && uploads.hasLostBlocks(nextBatch)) {
      logChange(ArchiveChange.newBuilder().setSkippedBatch(nextBatch));
    }
  }

  private void logChange(ArchiveChange.Builder change) {
    if (!logging && !starting) {
      logging = true;
      appendChange(change, () -> logging = false);
    }
  }

  /** No archive gets a batch whose intent precedes its start, so that batch is published first. */
  private void appendChange(ArchiveChange.Builder change, Runnable onFinished) {
    Runnable append =
        () ->
            context
                .appender()
                .accept(
                    MetadataEntry.newBuilder().setArchiveChange(change),
                    () -> {
                      barrierBatch = Long.MAX_VALUE;
                      context.runCallback(onFinished);
                    });
    if (!needsStart() && (change.hasStart() || !archive.isEnabled())) {
      barrierBatch =
          Math.min(context.metadata().getPlannedBatch(), context.metadata().getIntentBatch() + 1);
      deferredAppend = append;
    } else {
      append.run();
    }
  }

  private void startArchive(String url) {
    if (starting || logging || !isLogConfirmed()) {
      return;
    }
    starting = true;
    Claim attempt = new Claim(url, context.getMonotonicMillis());
    pendingClaim = attempt;
    new ArchiveClaimer(context, config)
        .claimArchive(
            url,
            claim -> {
              if (!finishClaim(attempt)) {
                return;
              }
              startError = "";
              appendChange(
                  ArchiveChange.newBuilder()
                      .setStart(ArchiveChange.Start.newBuilder().setUrl(url).setPosition(claim)),
                  () -> starting = false);
            },
            message -> {
              if (!finishClaim(attempt)) {
                return;
              }
              starting = false;
              startUrl = url;
              startError = message;
              startFailureMillis = context.getMonotonicMillis();
            });
  }

  /** Returns false if {@code attempt} was cancelled. */
  private boolean finishClaim(Claim attempt) {
    boolean isPending = attempt.equals(pendingClaim);
    if (isPending) {
      pendingClaim = null;
    }
    return isPending;
  }

  /** A store that hangs must not keep the operator from pausing or from choosing another. */
  private void cancelClaim() {
    if (pendingClaim != null) {
      pendingClaim = null;
      starting = false;
    }
  }

  private ArchiveStatus.State getState() {
    if (archive.isPaused()) {
      return ArchiveStatus.State.PAUSED;
    }
    if (!archive.isEnabled() && !needsStart()) {
      return ArchiveStatus.State.DISABLED;
    }
    if (!archive.getFenceReason().isEmpty()) {
      return ArchiveStatus.State.FENCED;
    }
    if (context.getMonotonicMillis() - progressMillis > Timeouts.MAX_PAUSE_MILLIS) {
      return ArchiveStatus.State.UNAVAILABLE;
    }
    return needsStart() ? ArchiveStatus.State.STARTING : ArchiveStatus.State.ACTIVE;
  }

  private ArchiveLimits computeLimits() {
    ArchiveStatus.State current = getState();
    boolean blocked =
        current == ArchiveStatus.State.UNAVAILABLE || current == ArchiveStatus.State.FENCED;
    long unlimited = Long.MAX_VALUE;
    if (!archive.isEnabled()) {
      return new ArchiveLimits(
          unlimited,
          needsStart() ? 0 : barrierBatch,
          unlimited,
          unlimited,
          blocked,
          archive.isPaused(),
          0);
    }
    long archivedBatch = getNextBatch() - 1;
    // A release also drops plans, which a later leader needs from the logged position on.
    long loggedBatch = archive.getNextBatch(0) - 1;
    boolean awaitsBackup = !backups.hasContinuousBackup();
    long firstUnarchivedBatch = findFirstUnarchivedBatch(archivedBatch, awaitsBackup);
    return archive.isPaused()
        ? new ArchiveLimits(
            archivedBatch,
            barrierBatch,
            unlimited,
            keepsPausedBatches() ? loggedBatch : unlimited,
            false,
            awaitsBackup,
            firstUnarchivedBatch)
        : new ArchiveLimits(
            archivedBatch,
            current == ArchiveStatus.State.FENCED ? 0 : unlimited,
            archivedBatch,
            loggedBatch,
            blocked,
            awaitsBackup,
            firstUnarchivedBatch);
  }

  private long findFirstUnarchivedBatch(long archivedBatch, boolean awaitsBackup) {
    // A restore ends before the gap, and the log does not keep the batch at which that started.
    if (awaitsBackup && archive.getContinuousBatch() > 1) {
      return 1;
    }
    return archive.isPaused() || archivedBatch < state.publication.getPublishedBatch()
        ? archivedBatch + 1
        : 0;
  }

  /** Once a batch is missing, only a new backup helps, and keeping later ones gains nothing. */
  private boolean keepsPausedBatches() {
    return archive.getNextBatch(0) == archive.getPosition().getBatch() + 1
        && archive.getFenceReason().isEmpty()
        && state.checkpointProgress.getPlanUsagePercent() < MAX_PAUSED_USAGE_PERCENT
        && state.workers.getWorkers().stream()
            .filter(WorkerView::isLive)
            .map(worker -> worker.getReport().getStorage())
            .allMatch(
                storage ->
                    storage.getLogUsagePercent() < MAX_PAUSED_USAGE_PERCENT
                        && storage.getDiskLevel() == DiskLevel.DISK_LEVEL_NORMAL);
  }

  private String describeOutage() {
    return Stream.of(
            needsStart() ? startError : "", writer.getError(), uploads.getError(getNextBatch()))
        .filter(error -> !error.isEmpty())
        .findFirst()
        .orElse("a request has not finished");
  }

  private void updateAlarms() {
    updateAlarm(
        UNAVAILABLE,
        ArchiveStatus.State.UNAVAILABLE,
        () -> "Publication waits for the archive: %s.".formatted(describeOutage()));
    updateAlarm(
        PAUSED,
        ArchiveStatus.State.PAUSED,
        () ->
            "The archive is paused, so a restore would lack the batches after batch %d."
                .formatted(getPosition().getBatch()));
    updateAlarm(
        FENCED,
        ArchiveStatus.State.FENCED,
        () ->
            archive.getFenceReason()
                + ". This cluster publishes nothing and refuses input and reads.");
  }

  private void updateAlarm(AlarmType type, ArchiveStatus.State alarmState, Supplier<String> cause) {
    if (getState() == alarmState) {
      context.alarms().raiseAlarm(type, "", cause.get());
    } else if (getState() != ArchiveStatus.State.DISABLED) {
      context.alarms().clearAlarm(type, "");
    }
  }
}
