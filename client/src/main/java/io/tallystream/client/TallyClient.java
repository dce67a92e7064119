package io.tallystream.client;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.runtime.process.ProcessEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends records to a cluster, and resends them until they are acknowledged. Thread-safe.
 *
 * <p>Futures complete on the client's own thread, so their callbacks must not block or send.
 */
public final class TallyClient implements AutoCloseable {
  private static final String THREAD_NAME = "tally-client";
  private static final long POLL_MILLIS = 10;
  private static final int MAX_CLOSE_ATTEMPTS = 100;

  private final ProcessEnvironment environment;
  private final SecureRandom random = new SecureRandom();
  private final long ownStreamId = random.nextLong() & Long.MAX_VALUE;
  private final Map<Long, Long> nextSequencesBySite = new HashMap<>();
  private final Set<PendingSend> pendingSends = ConcurrentHashMap.newKeySet();
  private final int maxPendingBytes;
  private final PendingBytes pendingBytes;
  private final SiteClient client;
  private final @Nullable Spool spool;
  private final @Nullable CursorMarker cursorMarker;
  private volatile @Nullable Schema schema;
  private volatile @Nullable SendException firstFailure;
  private volatile @Nullable SendException terminalFailure;

  private TallyClient(
      ClientOptions options, ProcessEnvironment environment, @Nullable SpoolOptions spoolOptions) {
    this.environment = environment;
    maxPendingBytes = options.maxPendingBytes();
    pendingBytes = new PendingBytes(maxPendingBytes);
    schema = options.schema();
    client =
        environment.callOnEventLoop(() -> new SiteClient(environment, options, random.nextLong()));
    if (spoolOptions == null) {
      spool = null;
      cursorMarker = null;
      environment.getEventLoop().execute(() -> client.setLimitListener(pendingBytes::setHeldBytes));
    } else {
      cursorMarker = new CursorMarker(spoolOptions.directory());
      boolean hadCursor = cursorMarker.isPresent();
      spool =
          environment.callOnEventLoop(
              () -> new Spool(environment, client, spoolOptions.maxBytes(), hadCursor));
      if (environment.callOnEventLoop(spool::hasCursor)) {
        cursorMarker.createFile();
      }
    }
    var unused =
        environment.getTermination().whenComplete((none, cause) -> failPendingSends(cause));
  }

  /** Creates a client, which connects in the background and accepts records at once. */
  public static TallyClient connect(ClientOptions options) {
    return new TallyClient(
        options, ProcessEnvironment.createForClient(THREAD_NAME, options.credential()), null);
  }

  /**
   * Creates a client that keeps unacknowledged records on disk, and sends those that an earlier one
   * left there. Its futures complete once the records are synced to that disk; {@link #flush} waits
   * for the cluster.
   *
   * @param options must have a schema, since the site may start while no worker is reachable
   */
  public static TallyClient connect(ClientOptions options, SpoolOptions spoolOptions)
      throws IOException {
    ProcessEnvironment environment =
        ProcessEnvironment.createEnvironment(
            new ProcessEnvironment.Options(
                THREAD_NAME, spoolOptions.directory(), 1, false, options.credential()));
    try {
      return new TallyClient(options, environment, spoolOptions);
    } catch (RuntimeException failure) {
      environment.close();
      if (failure instanceof UncheckedIOException unreadable) {
        throw new IOException(
            spoolOptions.directory() + ": " + unreadable.getMessage(), unreadable);
      }
      throw failure;
    }
  }

  /** Returns the configured schema, or waits until a receiver has announced the job's. */
  public Schema getSchema(Duration timeout) throws InterruptedException, TimeoutException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Schema knownSchema = schema;
    while (knownSchema == null) {
      SendException failure = environment.callOnEventLoop(client::getTerminalFailure);
      if (failure != null) {
        throw new SendException(String.valueOf(failure.getMessage()), failure);
      } else if (System.nanoTime() - deadlineNanos > 0) {
        throw createTimeout("no receiver answered", timeout);
      }
      Thread.sleep(POLL_MILLIS);
      knownSchema = environment.callOnEventLoop(client::getSchema);
    }
    schema = knownSchema;
    return knownSchema;
  }

  /** Returns the random stream id under which this client numbers new records. */
  public long getStreamId() {
    return ownStreamId;
  }

  /** Returns the latest reason for a resend or a reconnect, or the empty string. */
  public String getLastProblem() {
    return environment.callOnEventLoop(client::getLastProblem);
  }

  /**
   * Returns how often an acknowledgement or a publication answer came on another connection than
   * the one before. A restore or the loss of a receiver's disk increases it.
   */
  public long getConnectionChangeCount() {
    return environment.callOnEventLoop(client::getConnectionChangeCount);
  }

  /** Returns the backlog and the problems. */
  public ClientStatus getStatus() {
    return environment.callOnEventLoop(spool == null ? client::getStatus : spool::getStatus);
  }

  /**
   * Returns the cursor of the last send that reached the spool, in this or an earlier process.
   *
   * @throws SendException if the spool or its state was lost, until an empty send sets a cursor
   * @throws IllegalStateException if the client has no spool
   */
  public Optional<String> findCursor() {
    return environment.callOnEventLoop(requireSpool()::findCursor);
  }

  /**
   * Returns the frames that the spool keeps because the cluster refused them.
   *
   * @throws IllegalStateException if the client has no spool
   */
  public RefusedFrames getRefusedFrames() {
    return new RefusedFrames(environment, requireSpool());
  }

  /**
   * Copies {@code records}, and gives them the site's next sequences. It neither blocks nor sends.
   * Each call declares new usage, so call it once for the same records.
   *
   * @throws IllegalArgumentException if a value is invalid; no sequence is used
   */
  public NumberedBatch assignIds(long siteId, RecordBatch records) {
    Columns columns = records.getColumns();
    SendException invalid = checkRecords(columns, 0, columns.getRowCount());
    if (invalid != null) {
      throw new IllegalArgumentException(invalid.getMessage());
    }
    return new NumberedBatch(
        numberFrames(siteId, Frame.encodeFrames(siteId, ownStreamId, 0, columns)));
  }

  /**
   * Sends {@code batch}. Repeating the call, as after a timeout or an interrupt, is safe.
   *
   * @return a future that completes once all records are durable, or fails with {@link
   *     SendException}
   */
  public CompletableFuture<@Nullable Void> sendRecords(NumberedBatch batch)
      throws InterruptedException {
    return scheduleSend(
        batch.frames(),
        null,
        send -> submitFrames(batch.frames(), null, /* mayReuseIds= */ false, send));
  }

  /**
   * Assigns ids to new records, and stores them with the next cursor: after any crash the spool has
   * both or neither. The batch may be empty. The send fails unless it continues from the spool's
   * latest cursor, so it can neither repeat an accepted send nor pass a failed one.
   *
   * @throws IllegalArgumentException if there are records, but {@code cursor} does not change
   * @throws IllegalStateException if the client has no spool
   */
  public CompletableFuture<@Nullable Void> sendRecords(
      long siteId, RecordBatch records, CursorUpdate cursor) throws InterruptedException {
    requireSpool();
    if (records.getColumns().getRowCount() > 0 && cursor.next().equals(cursor.previous())) {
      throw new IllegalArgumentException(
          "the next cursor=%s must differ from the previous one in a send with records"
              .formatted(cursor.next()));
    }
    return sendNewRecords(siteId, records.getColumns(), cursor);
  }

  /** Sends records under explicit ids. Sending them again, even after a restart, is safe. */
  public CompletableFuture<@Nullable Void> sendRecords(
      long siteId, long streamId, long firstSequence, Columns records) throws InterruptedException {
    return sendRecords(siteId, streamId, firstSequence, records, 0, records.getRowCount());
  }

  /**
   * Sends {@code rowCount} rows from {@code firstRow}, which the caller may change afterwards.
   * Blocks while {@code maxPendingBytes} are unacknowledged; if interrupted, it has sent nothing.
   *
   * @return a future that completes once all rows are durable, or fails with {@link SendException}
   */
  public CompletableFuture<@Nullable Void> sendRecords(
      long siteId, long streamId, long firstSequence, Columns records, int firstRow, int rowCount)
      throws InterruptedException {
    SendException invalid = checkRecords(records, firstRow, rowCount);
    return invalid != null
        ? failSend(invalid)
        : sendFrames(
            Frame.encodeFrames(siteId, streamId, firstSequence, records, firstRow, rowCount));
  }

  /** Returns what {@code frames} count against {@code maxPendingBytes}. */
  public static long estimateMemoryBytes(List<Frame> frames) {
    return frames.stream().mapToLong(Frame::estimateMemoryBytes).sum();
  }

  /** Like {@code sendRecords}, for frames in the client's schema. The list must not change. */
  public CompletableFuture<@Nullable Void> sendFrames(List<Frame> frames)
      throws InterruptedException {
    return scheduleSend(
        frames, null, send -> submitFrames(frames, null, /* mayReuseIds= */ true, send));
  }

  /** Like {@link #sendRecords(long, RecordBatch, CursorUpdate)}, for frames of any sites. */
  public CompletableFuture<@Nullable Void> sendFrames(List<Frame> frames, CursorUpdate cursor)
      throws InterruptedException {
    requireSpool();
    return scheduleSend(
        frames, cursor, send -> submitFrames(frames, cursor, /* mayReuseIds= */ true, send));
  }

  /**
   * Waits until all records sent so far are acknowledged. After a timeout the client keeps sending.
   *
   * @throws SendException if any send of this client has failed, or its spool has lost data or
   *     holds refused frames
   */
  public void flush(Duration timeout) throws InterruptedException, TimeoutException {
    awaitSends(timeout, /* untilPublished= */ false);
  }

  /**
   * Like {@link #flush}, and also waits until those records are published, and archived if the
   * cluster has an archive. The spool no longer needs them then.
   *
   * @throws IllegalStateException if the client has no spool
   */
  public void awaitPublication(Duration timeout) throws InterruptedException, TimeoutException {
    requireSpool();
    awaitSends(timeout, /* untilPublished= */ true);
  }

  /**
   * For a sender that keeps its records itself. The future completes with those of the acknowledged
   * {@code ranges} that the cluster has lost, once all others are published, and archived if it has
   * an archive. It has no timeout, and stays incomplete if the client stops.
   */
  public CompletableFuture<List<IdRange>> findMissingIds(List<IdRange> ranges) {
    List<IdRange> copy = List.copyOf(ranges);
    for (IdRange range : copy) {
      if (!range.isValid()) {
        throw new IllegalArgumentException(range + IdRange.VALIDITY_RULE);
      }
    }
    CompletableFuture<List<IdRange>> outcome = new CompletableFuture<>();
    environment.getEventLoop().execute(() -> client.findMissingIds(copy, outcome::complete));
    return outcome;
  }

  private void awaitSends(Duration timeout, boolean untilPublished)
      throws InterruptedException, TimeoutException {
    environment.checkMayBlock();
    List<CompletableFuture<?>> outcomes = new ArrayList<>();
    pendingSends.stream()
        .filter(send -> send.holdsRecords)
        .forEach(send -> outcomes.add(send.completionSignal));
    PendingSend drain = new PendingSend(1, 0, false);
    if (spool == null) {
      drain.handleAcknowledgement();
    } else {
      startSend(drain, () -> spool.awaitFrames(drain, untilPublished));
    }
    outcomes.add(drain.outcome);
    try {
      CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new))
          .get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException recordedFailure) {
      // Thrown below, like the failure of a send that had already completed.
    } catch (TimeoutException expired) {
      throw createTimeout(
          spool == null
              ? pendingSends.size() + " sends were not acknowledged"
              : "the spool was not " + (untilPublished ? "published" : "drained"),
          timeout);
    } finally {
      if (spool != null && pendingSends.remove(drain)) {
        environment.getEventLoop().execute(() -> requireSpool().cancelWait(drain));
      }
    }
    SendException failure = drain.failure == null ? firstFailure : drain.failure;
    if (drain.failure != null && terminalFailure == null) {
      RefusedFrames.awaitSpoolCall(environment, requireSpool()::markLossesReported);
    }
    if (failure != null) {
      throw new SendException(String.valueOf(failure.getMessage()), failure);
    }
  }

  /** Disconnects, and fails the futures of unacknowledged records. Call {@link #flush} first. */
  @Override
  public void close() {
    // An interrupt ends the wait for the threads, before the spool's lock is released.
    boolean interrupted = false;
    int attemptCount = 0;
    do {
      interrupted |= Thread.interrupted();
      environment.close();
    } while (Thread.currentThread().isInterrupted() && ++attemptCount < MAX_CLOSE_ATTEMPTS);
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    if (spool != null) {
      try {
        spool.close();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private CompletableFuture<@Nullable Void> sendNewRecords(
      long siteId, Columns records, CursorUpdate cursor) throws InterruptedException {
    SendException invalid = checkRecords(records, 0, records.getRowCount());
    if (invalid != null) {
      return failSend(invalid);
    }
    List<Frame> frames = Frame.encodeFrames(siteId, ownStreamId, 0, records);
    return scheduleSend(frames, cursor, send -> submitNewFrames(siteId, frames, cursor, send));
  }

  /** Numbers the frames on the event loop, so that they are sent in order and leave no gap. */
  private void submitNewFrames(
      long siteId, List<Frame> frames, CursorUpdate cursor, PendingSend send) {
    synchronized (nextSequencesBySite) {
      long firstSequence = nextSequencesBySite.getOrDefault(siteId, 0L);
      if (!submitFrames(numberFrames(siteId, frames), cursor, /* mayReuseIds= */ false, send)) {
        // The failure's callbacks have run, and may have assigned further ids.
        nextSequencesBySite.replace(siteId, firstSequence + countRecords(frames), firstSequence);
      }
    }
  }

  /** Moves {@code frames}, whose sequences start at 0, to the site's next sequences. */
  private List<Frame> numberFrames(long siteId, List<Frame> frames) {
    long firstSequence;
    synchronized (nextSequencesBySite) {
      firstSequence = nextSequencesBySite.getOrDefault(siteId, 0L);
      nextSequencesBySite.put(siteId, firstSequence + countRecords(frames));
    }
    return frames.stream()
        .map(
            frame ->
                new Frame(
                    siteId,
                    ownStreamId,
                    firstSequence + frame.firstSequence(),
                    frame.recordCount(),
                    frame.body()))
        .toList();
  }

  private static long countRecords(List<Frame> frames) {
    return frames.stream().mapToLong(Frame::recordCount).sum();
  }

  /** Reserves the memory of {@code frames}, and runs {@code submission} on the event loop. */
  private CompletableFuture<@Nullable Void> scheduleSend(
      List<Frame> frames, @Nullable CursorUpdate cursor, Consumer<PendingSend> submission)
      throws InterruptedException {
    if (frames.isEmpty() && cursor == null) {
      return CompletableFuture.completedFuture(null);
    }
    if (cursor != null && cursorMarker != null) {
      cursorMarker.createFile();
    }
    // A send without frames holds its cursor.
    long byteCount = frames.isEmpty() ? CursorUpdate.MAX_LENGTH : estimateMemoryBytes(frames);
    PendingSend send =
        new PendingSend(
            spool == null ? frames.size() : 1, (int) Math.min(maxPendingBytes, byteCount), true);
    pendingBytes.acquireBytes(frames, send.reservedBytes);
    startSend(send, () -> submission.accept(send));
    return send.outcome.copy();
  }

  private CompletableFuture<@Nullable Void> failSend(SendException failure) {
    PendingSend send = new PendingSend(1, 0, true);
    send.handleFailure(failure);
    return send.outcome;
  }

  private Spool requireSpool() {
    if (spool == null) {
      throw new IllegalStateException("the client has no spool; connect with SpoolOptions");
    }
    return spool;
  }

  /** Returns false if the spool refuses the frames. */
  private boolean submitFrames(
      List<Frame> frames, @Nullable CursorUpdate cursor, boolean mayReuseIds, PendingSend send) {
    if (spool != null) {
      return spool.storeFrames(frames, cursor, mayReuseIds, send);
    }
    // PendingBytes has applied the bound on the sending thread.
    client.queueSend(frames, send);
    return true;
  }

  private void startSend(PendingSend send, Runnable action) {
    pendingSends.add(send);
    SendException failure = terminalFailure;
    if (failure != null) {
      send.handleFailure(failure);
    } else {
      environment.getEventLoop().execute(action);
    }
  }

  /** Returns the failure for a value that the cluster would refuse, or null. */
  private @Nullable SendException checkRecords(Columns records, int firstRow, int rowCount) {
    Schema recordSchema = records.getSchema();
    Schema knownSchema = schema;
    if (knownSchema == null) {
      throw new IllegalStateException("call getSchema first, or set a schema in the options");
    }
    if (!knownSchema.equals(recordSchema)) {
      throw new IllegalArgumentException(
          "records have schema=%s, expected %s".formatted(recordSchema, knownSchema));
    }
    Objects.checkFromIndexSize(firstRow, rowCount, records.getRowCount());
    return RecordBatch.findInvalidValue(records, firstRow, rowCount)
        .map(problem -> new SendException("nothing was sent: " + problem))
        .orElse(null);
  }

  private TimeoutException createTimeout(String event, Duration timeout) {
    return new TimeoutException(
        "%s within %d ms (last problem: %s)"
            .formatted(event, timeout.toMillis(), getLastProblem()));
  }

  private void failPendingSends(@Nullable Throwable cause) {
    SendException failure =
        cause == null
            ? new SendException("the client was closed")
            : new SendException("the client failed: " + cause, cause);
    terminalFailure = failure;
    pendingSends.forEach(send -> send.handleFailure(failure));
  }

  /** The frames of one call, or the wait of a flush for the spool. */
  private final class PendingSend implements FrameListener {
    private final CompletableFuture<@Nullable Void> outcome = new CompletableFuture<>();

    /** Completes after the dependents of {@link #outcome}, which include the caller's future. */
    private final CompletableFuture<@Nullable Void> completionSignal = new CompletableFuture<>();

    private final int reservedBytes;
    private final boolean holdsRecords;
    private int remainingFrameCount;
    private volatile @Nullable SendException failure;

    PendingSend(int frameCount, int reservedBytes, boolean holdsRecords) {
      this.holdsRecords = holdsRecords;
      remainingFrameCount = frameCount;
      this.reservedBytes = reservedBytes;
    }

    @Override
    public void handleAcknowledgement() {
      if (--remainingFrameCount == 0) {
        outcome.complete(null);
        releaseBytes();
      }
    }

    @Override
    public void handleFailure(SendException cause) {
      if (!outcome.isDone()) {
        failure = cause;
        if (holdsRecords && firstFailure == null) {
          firstFailure = cause;
        }
      }
      outcome.completeExceptionally(cause);
      releaseBytes();
    }

    private void releaseBytes() {
      if (pendingSends.remove(this)) {
        pendingBytes.releaseBytes(reservedBytes);
        completionSignal.complete(null);
      }
    }
  }
}
