package io.tallystream.client;

import io.tallystream.api.data.Schema;
import io.tallystream.client.SpoolEntry.Cursor;
import io.tallystream.client.SpoolLog.ReadEntry;
import io.tallystream.client.SpoolStore.Write;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.site.LossProbe;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.runtime.ThrottledWarning;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps frames on the site's disk until the cluster has acknowledged them, and then, space
 * permitting, until it has published them. Unacknowledged frames are sent again under their
 * original ids after a restart, and acknowledged ones when the cluster reports them missing.
 *
 * <p>It is a deterministic state machine: call it only on the environment's event loop. A disk
 * failure halts the environment.
 */
public final class Spool implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Spool.class);
  private static final int MAX_IN_FLIGHT_BYTES = 8 << 20;
  private static final long FULL_DISK_RETRY_MILLIS = 1_000;

  private static final long QUERY_INTERVAL_MILLIS = 30_000;

  private static final String CURSOR_LOSS_MESSAGE =
      "the spool's directory or both state files were lost, and with them its cursor; find out what"
          + " was sent, and send an empty batch with new CursorUpdate(null, POSITION)";

  private interface StoreAction {
    void run() throws IOException;
  }

  private final NodeEnvironment environment;
  private final SiteClient client;
  private final long maxBytes;
  private final long openedMillis;
  private final TaskExecutor diskExecutor;
  private final ThrottledWarning refusalWarning;
  private final ThrottledWarning fullDiskWarning;

  /** Used only on {@link #diskExecutor}, once open. */
  private final SpoolStore store;

  private final Deque<FrameListener> writeListeners = new ArrayDeque<>();
  private final List<DrainWait> drainWaits = new ArrayList<>();
  private final Set<Delivery> deliveries = new LinkedHashSet<>();
  private final Set<Long> refusedSiteIds = new HashSet<>();
  private final List<Write> newWrites = new ArrayList<>();
  private final List<ReadEntry> newCompletions = new ArrayList<>();
  private final List<SpoolStore.Refusal> newRefusals = new ArrayList<>();
  private Consumer<RefusedFrame> refusalListener = refused -> {};
  private SpoolStore.Summary summary;
  private String lastRefusalReason = "";

  /** That of the last accepted send, which may not be stored yet. */
  private Cursor latestCursor;

  private long inFlightBytes;
  private long writeCount;
  private long startedCycleCount;
  private long finishedCycleCount;
  private int drainLossCount;
  private boolean drainHasUnconfirmable;
  private SpoolRetention.@Nullable Answer newAnswer;
  private boolean markerRequested;
  private boolean queryDue;
  private boolean cycleRunning;
  private boolean cycleRequested;

  /**
   * Recovers the spool on the environment's disk, which blocks, and starts to send it.
   *
   * @param client has a schema, and no other user
   */
  public Spool(NodeEnvironment environment, SiteClient client, long maxBytes) throws IOException {
    this(environment, client, maxBytes, /* hadCursor= */ false);
  }

  /** With {@code hadCursor}, an empty disk is a spool that was lost, not a new one. */
  Spool(NodeEnvironment environment, SiteClient client, long maxBytes, boolean hadCursor)
      throws IOException {
    Schema schema = client.getSchema();
    if (schema == null) {
      throw new IllegalArgumentException("a client with a spool needs a schema in its options");
    }
    this.environment = environment;
    this.client = client;
    this.maxBytes = maxBytes;
    openedMillis = environment.getWallClockMillis();
    diskExecutor = environment.createSerialExecutor("spool");
    refusalWarning = new ThrottledWarning(LOG, environment.getEventLoop());
    fullDiskWarning = new ThrottledWarning(LOG, environment.getEventLoop());
    store =
        new SpoolStore(
            environment.getDisk(), schema, maxBytes, environment.getRandom().nextLong(), hadCursor);
    try {
      store.mergeSmallFiles();
    } catch (IOException | RuntimeException failure) {
      store.close();
      throw failure;
    }
    summary = store.createSummary();
    latestCursor = summary.cursor();
    List<Endpoint> learnedReceivers =
        store.restoreReceivers(client.getConfiguredReceivers(), client.usesTls());
    client.trackReceivers(learnedReceivers, store.getClusterId(), this::requestCycle);
    environment.getEventLoop().scheduleRepeating(FULL_DISK_RETRY_MILLIS, this::retryWrites);
    environment.getEventLoop().scheduleRepeating(QUERY_INTERVAL_MILLIS, this::requestQuery);
    // A restore, and the loss of the receiver, end the connection.
    client.setWelcomeListener(this::handleWelcome);
    requestCycle();
  }

  /**
   * Stores {@code frame} once it fits; the caller bounds the frames that wait for space. The
   * listener's acknowledgement means that the frame is synced to the site's disk.
   */
  public void storeFrame(Frame frame, FrameListener listener) {
    storeFrames(List.of(frame), null, listener);
  }

  /**
   * Like {@link #storeFrame}. A crash keeps all of {@code frames} and {@code cursor}, or none.
   *
   * @return false if the listener has been told of a failure at once
   */
  public boolean storeFrames(
      List<Frame> frames, @Nullable CursorUpdate cursor, FrameListener listener) {
    return storeFrames(frames, cursor, /* mayReuseIds= */ true, listener);
  }

  /** {@code mayReuseIds} is false if the client has assigned the ids. */
  boolean storeFrames(
      List<Frame> frames,
      @Nullable CursorUpdate cursor,
      boolean mayReuseIds,
      FrameListener listener) {
    long nowMillis = SpoolEntry.encodeTime(environment.getWallClockMillis(), mayReuseIds);
    Cursor nextCursor =
        cursor == null ? Cursor.NONE : new Cursor(latestCursor.version() + 1, cursor.next());
    Write write = store.encodeWrite(new SpoolEntry(frames, nextCursor, nowMillis, ""));
    String problem = findProblem(write, cursor);
    if (problem != null) {
      listener.handleFailure(new SendException(problem));
      return false;
    }
    latestCursor = latestCursor.selectNewer(nextCursor);
    newWrites.add(write);
    writeListeners.add(listener);
    writeCount++;
    requestCycle();
    return true;
  }

  /**
   * Returns the cursor that was stored last, by this or an earlier process.
   *
   * @throws SendException if there may have been one that is lost
   */
  public Optional<String> findCursor() {
    if (summary.cursorLost()) {
      throw new SendException(CURSOR_LOSS_MESSAGE);
    }
    return summary.cursor().findValue();
  }

  /** Returns whether a cursor was ever stored, even one that is lost. */
  boolean hasCursor() {
    return summary.cursor().version() > 0;
  }

  /**
   * Tells {@code listener} once no frame of an earlier call is left to send. It reports a failure
   * if data was lost on disk, or the spool holds refused frames.
   */
  public void awaitDrain(FrameListener listener) {
    awaitFrames(listener, /* untilPublished= */ false);
  }

  /** Like {@link #awaitDrain}, and optionally waits until none of those frames is retained. */
  public void awaitFrames(FrameListener listener, boolean untilPublished) {
    drainWaits.add(new DrainWait(listener, untilPublished));
    requestCycle();
  }

  /** Ends the wait of {@code listener} without telling it. */
  void cancelWait(FrameListener listener) {
    drainWaits.removeIf(wait -> wait.listener == listener);
  }

  public ClientStatus getStatus() {
    ClientStatus status = client.getStatus();
    long nowMillis = environment.getWallClockMillis();
    long oldestMillis =
        deliveries.stream()
            .mapToLong(delivery -> delivery.read.entry().storedMillis())
            .map(storedMillis -> storedMillis == 0 ? openedMillis : storedMillis)
            .min()
            .orElse(nowMillis);
    return new ClientStatus(
        status.connected(),
        summary.recordCount(),
        summary.byteCount(),
        Math.max(0, nowMillis - oldestMillis),
        status.acknowledgedRecordCount(),
        summary.refusedRecordCount(),
        status.limitedBytesBySite(),
        summary.losses(),
        summary.diskFull()
            ? "the spool's disk is full; " + status.lastProblem()
            : status.lastProblem());
  }

  void setRefusalListener(Consumer<RefusedFrame> listener) {
    refusalListener = listener;
  }

  /** Calls {@code visitor} on the disk thread. */
  CompletableFuture<Boolean> visitRefusedFrames(Consumer<RefusedFrame> visitor) {
    return runOnStore(() -> store.visitRefusedFrames(visitor));
  }

  CompletableFuture<Boolean> removeVisitedFrames() {
    return runOnStore(store::removeVisitedFrames);
  }

  CompletableFuture<Boolean> resendRefusedFrames() {
    client.reconnect();
    return runOnStore(store::resendRefusedFrames);
  }

  /** Lets the next start forget the losses of the last drain, which the application has seen. */
  CompletableFuture<Boolean> markLossesReported() {
    int count = drainLossCount;
    boolean coversUnconfirmable = drainHasUnconfirmable;
    return runOnStore(
        () -> {
          store.markLossesReported(count);
          if (coversUnconfirmable) {
            store.markUnconfirmableReported();
          }
        });
  }

  /** Closes the files, after the environment has stopped. */
  @Override
  public void close() throws IOException {
    store.close();
  }

  private CompletableFuture<Boolean> runOnStore(StoreAction action) {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    diskExecutor.submitTask(
        () -> {
          action.run();
          return store.createSummary();
        },
        newSummary -> {
          summary = newSummary;
          requestCycle();
          outcome.complete(true);
        },
        outcome::completeExceptionally);
    return outcome;
  }

  private @Nullable String findProblem(Write write, @Nullable CursorUpdate cursor) {
    SendException terminalFailure = client.getTerminalFailure();
    if (terminalFailure != null && client.hasOtherFields()) {
      return terminalFailure.getMessage();
    }
    String latestValue = latestCursor.findValue().orElse(null);
    if (cursor != null && summary.cursorLost() && latestCursor.equals(summary.cursor())) {
      if (cursor.previous() != null || !write.entry().frames().isEmpty()) {
        return CURSOR_LOSS_MESSAGE;
      }
    } else if (cursor != null && !Objects.equals(cursor.previous(), latestValue)) {
      return "the send continues from cursor=%s, but the spool is at cursor=%s; wait for the earlier sends, and continue from findCursor()"
          .formatted(cursor.previous(), latestValue);
    }
    if (SpoolStore.getChargedBytes(write) > maxBytes) {
      return "a send of %d bytes exceeds the spool's maxBytes=%d"
          .formatted(SpoolStore.getChargedBytes(write), maxBytes);
    }
    if (summary.refusedByteCount() > maxBytes) {
      for (Frame frame : write.entry().frames()) {
        if (refusedSiteIds.contains(frame.siteId())) {
          return ("refused frames, also of site_id=%d, exceed the spool's maxBytes=%d; resend them,"
                  + " or export and remove them (last answer: %s)")
              .formatted(frame.siteId(), maxBytes, lastRefusalReason);
        }
      }
    }
    return null;
  }

  /** Runs one cycle at a time, with all that has happened since the last. */
  private void requestCycle() {
    cycleRequested = cycleRunning;
    if (cycleRunning) {
      return;
    }
    cycleRunning = true;
    startedCycleCount++;
    SpoolStore.Request request =
        new SpoolStore.Request(
            takeAll(newWrites),
            takeAll(newCompletions),
            takeAll(newRefusals),
            client.getAnnouncedReceivers(),
            client.getLearnedClusterId(),
            MAX_IN_FLIGHT_BYTES - inFlightBytes,
            !drainWaits.isEmpty(),
            queryDue || drainWaits.stream().anyMatch(wait -> wait.untilPublished),
            newAnswer);
    queryDue = false;
    newAnswer = null;
    diskExecutor.submitTask(() -> store.runCycle(request), this::finishCycle);
  }

  /** The marker query precedes the first frame, so its answer precedes every acknowledgement. */
  private void handleWelcome() {
    if (!markerRequested) {
      markerRequested = true;
      client.findLossMarker(this::handleInitialMarker);
    }
    requestQuery();
  }

  private void handleInitialMarker(long lossMarker) {
    if (client.getConnectionChangeCount() == 0) {
      var unusedOutcome = runOnStore(() -> store.setInitialLossMarker(lossMarker));
    }
  }

  private void requestQuery() {
    queryDue = true;
    requestCycle();
  }

  private void handleMissingIds(List<IdRange> answeredRanges) {
    List<IdRange> missingRanges =
        answeredRanges.stream().filter(range -> !LossProbe.isProbe(range)).toList();
    if (!missingRanges.isEmpty()) {
      LOG.warn(
          "The cluster lacks {} acknowledged records; the spool sends them again",
          missingRanges.stream().mapToLong(IdRange::count).sum());
    }
    newAnswer =
        new SpoolRetention.Answer(
            client.getLearnedClusterId(),
            missingRanges,
            LossProbe.findLossMarker(answeredRanges),
            client.getConnectionChangeCount() > 0);
    requestCycle();
  }

  private void retryWrites() {
    if (summary.diskFull()) {
      fullDiskWarning.logWarning(() -> "the spool's disk is full; new records wait in memory");
      requestCycle();
    }
  }

  private void finishCycle(SpoolStore.Result result) {
    summary = result.summary();
    result.reads().forEach(read -> new Delivery(read).sendFrames());
    if (!result.queriedIds().isEmpty()) {
      client.findMissingIds(result.queriedIds(), this::handleMissingIds);
    }
    for (int count = result.storedCount(); count > 0; count--) {
      writeListeners.remove().handleAcknowledgement();
    }
    if (summary.detached()) {
      newWrites.clear();
      latestCursor = summary.cursor();
      List<FrameListener> listeners = List.copyOf(writeListeners);
      writeListeners.clear();
      SendException failure = new SendException(SpoolStore.DETACHED_MESSAGE);
      listeners.forEach(listener -> listener.handleFailure(failure));
    }
    cycleRunning = false;
    finishedCycleCount++;
    if (cycleRequested || (result.storedCount() > 0 && !writeListeners.isEmpty())) {
      requestCycle();
    }
    for (DrainWait wait : List.copyOf(drainWaits)) {
      if (wait.updateProgress() || client.getTerminalFailure() != null) {
        drainWaits.remove(wait);
        drainLossCount = summary.losses().size();
        SendException failure = findDrainFailure();
        drainHasUnconfirmable =
            failure == null && wait.untilPublished && summary.hasUnconfirmableRecords();
        if (drainHasUnconfirmable) {
          failure =
              new SendException(
                  "the publication of some acknowledged records cannot be confirmed, because the spool deleted them for space or now sends to another cluster; check 'tally audit gaps', and connect again");
        }
        if (failure == null) {
          wait.listener.handleAcknowledgement();
        } else {
          wait.listener.handleFailure(failure);
        }
      }
    }
  }

  private @Nullable SendException findDrainFailure() {
    if (!summary.losses().isEmpty()) {
      return new SendException(
          "the spool has lost data, and starts clean at the next connect: "
              + String.join("; ", summary.losses()));
    }
    if (client.getTerminalFailure() != null) {
      return client.getTerminalFailure();
    }
    return summary.refusedRecordCount() == 0
        ? null
        : new SendException(
            "the spool holds %d refused records (last answer: %s)"
                .formatted(summary.refusedRecordCount(), lastRefusalReason));
  }

  private static <T> List<T> takeAll(List<T> source) {
    List<T> elements = List.copyOf(source);
    source.clear();
    return elements;
  }

  /** A call of {@link #awaitFrames}. */
  private final class DrainWait {
    private final FrameListener listener;
    private final boolean untilPublished;
    private final long earlierWriteCount = writeCount;
    private final long earlierCycleCount = startedCycleCount;
    private SpoolLog.@Nullable Position endPosition;

    DrainWait(FrameListener listener, boolean untilPublished) {
      this.untilPublished = untilPublished;
      this.listener = listener;
    }

    /** Returns whether the wait is over. Call it after each cycle. */
    boolean updateProgress() {
      if (endPosition == null && writeCount - writeListeners.size() >= earlierWriteCount) {
        endPosition = summary.endPosition();
      }
      return endPosition != null
          && finishedCycleCount > earlierCycleCount
          && !(untilPublished ? summary.retainedPosition() : summary.completePosition())
              .isBefore(endPosition)
          && !summary.resendingRefusals();
    }
  }

  /** An entry in flight. */
  private final class Delivery {
    private final ReadEntry read;
    private int remainingFrameCount;

    Delivery(ReadEntry read) {
      this.read = read;
    }

    void sendFrames() {
      deliveries.add(this);
      inFlightBytes += SpoolStore.estimateMemoryBytes(read);
      remainingFrameCount = read.entry().frames().size();
      for (Frame frame : read.entry().frames()) {
        client.queueFrame(
            frame,
            new FrameListener() {
              @Override
              public void handleAcknowledgement() {
                completeFrame();
              }

              @Override
              public void handleFailure(SendException failure) {
                handleFrameFailure(frame, String.valueOf(failure.getMessage()));
              }
            });
      }
      if (remainingFrameCount == 0) {
        completeEntry();
      }
    }

    private void handleFrameFailure(Frame frame, String reason) {
      if (client.getTerminalFailure() != null) {
        // The frame was not refused, and stays for the next start.
        requestCycle();
        return;
      }
      lastRefusalReason = reason;
      refusedSiteIds.add(frame.siteId());
      refusalWarning.logWarning(() -> "site_id=%d: %s".formatted(frame.siteId(), reason));
      newRefusals.add(
          new SpoolStore.Refusal(
              read,
              new SpoolEntry(List.of(frame), Cursor.NONE, read.entry().storedMillis(), reason)));
      completeFrame();
      refusalListener.accept(new RefusedFrame(frame, reason));
    }

    private void completeFrame() {
      if (--remainingFrameCount == 0) {
        completeEntry();
      }
    }

    private void completeEntry() {
      deliveries.remove(this);
      inFlightBytes -= SpoolStore.estimateMemoryBytes(read);
      newCompletions.add(read);
      requestCycle();
    }
  }
}
