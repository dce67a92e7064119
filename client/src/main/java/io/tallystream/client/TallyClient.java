package io.tallystream.client;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Sends records to a cluster, and resends them until they are acknowledged. Thread-safe.
 *
 * <p>Futures complete on the client's own thread, so their callbacks must not block or send.
 */
public final class TallyClient implements AutoCloseable {
  private static final String THREAD_NAME = "tally-client";
  private static final long POLL_MILLIS = 10;

  /** Covers a frame's memory apart from its body. */
  private static final int FRAME_OVERHEAD_BYTES = 512;

  private final ProcessEnvironment environment;
  private final SecureRandom random = new SecureRandom();
  private final long ownStreamId = random.nextLong() & Long.MAX_VALUE;
  private final Map<Long, Long> nextSequencesBySite = new HashMap<>();
  private final Set<PendingSend> pendingSends = ConcurrentHashMap.newKeySet();
  private final int maxPendingBytes;
  private final Semaphore freeBytes;
  private final SiteClient client;
  private final @Nullable Spool spool;
  private volatile @Nullable Schema schema;
  private volatile @Nullable SendException firstFailure;
  private volatile @Nullable SendException terminalFailure;

  private TallyClient(ClientOptions options, ProcessEnvironment environment, long maxSpoolBytes) {
    this.environment = environment;
    maxPendingBytes = options.maxPendingBytes();
    freeBytes = new Semaphore(maxPendingBytes, true);
    schema = options.schema();
    // The semaphore applies the bound on the sending threads.
    ClientOptions unboundedOptions = options.withMaxPendingBytes(Integer.MAX_VALUE);
    client =
        environment.callOnEventLoop(
            () -> new SiteClient(environment, unboundedOptions, random.nextLong()));
    spool =
        maxSpoolBytes == 0
            ? null
            : environment.callOnEventLoop(() -> new Spool(environment, client, maxSpoolBytes));
    var unused =
        environment.getTermination().whenComplete((none, cause) -> failPendingSends(cause));
  }

  /** Creates a client, which connects in the background and accepts records at once. */
  public static TallyClient connect(ClientOptions options) {
    return new TallyClient(
        options, ProcessEnvironment.createForClient(THREAD_NAME, options.credential()), 0);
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
      return new TallyClient(options, environment, spoolOptions.maxBytes());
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
   * Sends new records under the site's next sequences. Each call assigns new ids, so do not repeat
   * it for the same records: the client resends them itself.
   */
  public CompletableFuture<@Nullable Void> sendRecords(long siteId, RecordBatch records)
      throws InterruptedException {
    Columns columns = records.getColumns();
    long firstSequence;
    synchronized (nextSequencesBySite) {
      firstSequence = nextSequencesBySite.getOrDefault(siteId, 0L);
      nextSequencesBySite.put(siteId, firstSequence + columns.getRowCount());
    }
    return sendRecords(siteId, ownStreamId, firstSequence, columns);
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
    checkSchema(records.getSchema());
    Objects.checkFromIndexSize(firstRow, rowCount, records.getRowCount());
    return sendFrames(
        Frame.encodeFrames(siteId, streamId, firstSequence, records, firstRow, rowCount));
  }

  /** Returns what {@code frames} count against {@code maxPendingBytes}. */
  public static long estimateMemoryBytes(List<Frame> frames) {
    return frames.stream().mapToLong(frame -> frame.body().length() + FRAME_OVERHEAD_BYTES).sum();
  }

  /** Like {@code sendRecords}, for frames in the client's schema. The list must not change. */
  public CompletableFuture<@Nullable Void> sendFrames(List<Frame> frames)
      throws InterruptedException {
    if (frames.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    long byteCount = estimateMemoryBytes(frames);
    PendingSend send = new PendingSend(frames.size(), (int) Math.min(maxPendingBytes, byteCount));
    freeBytes.acquire(send.reservedBytes);
    startSend(send, () -> frames.forEach(frame -> submitFrame(frame, send)));
    return send.outcome.copy();
  }

  /**
   * Waits until all records sent so far are acknowledged. After a timeout the client keeps sending.
   *
   * @throws SendException if any send of this client has failed
   */
  public void flush(Duration timeout) throws InterruptedException, TimeoutException {
    List<CompletableFuture<?>> outcomes = new ArrayList<>();
    pendingSends.forEach(send -> outcomes.add(send.outcome));
    if (spool != null) {
      outcomes.add(awaitSpoolDrain(spool));
    }
    try {
      CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new))
          .get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException recordedInFirstFailure) {
      // Thrown below, like the failure of a send that had already completed.
    } catch (TimeoutException expired) {
      throw createTimeout(
          spool == null
              ? pendingSends.size() + " sends were not acknowledged"
              : "the spool was not drained",
          timeout);
    }
    SendException failure = firstFailure;
    if (failure != null) {
      throw new SendException(String.valueOf(failure.getMessage()), failure);
    }
  }

  /** Disconnects, and fails the futures of unacknowledged records. Call {@link #flush} first. */
  @Override
  public void close() {
    environment.close();
    if (spool != null) {
      try {
        spool.close();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private void submitFrame(Frame frame, FrameListener listener) {
    if (spool == null) {
      client.sendFrame(frame, listener);
    } else {
      spool.storeFrame(frame, listener);
    }
  }

  /** Tracks the drain like a send, so that its failure is recorded and closing ends it. */
  private CompletableFuture<?> awaitSpoolDrain(Spool target) {
    PendingSend drain = new PendingSend(1, 0);
    startSend(drain, () -> target.awaitDrain(drain));
    return drain.outcome;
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

  private void checkSchema(Schema recordSchema) {
    Schema knownSchema = schema;
    if (knownSchema == null) {
      throw new IllegalStateException("call getSchema first, or set a schema in the options");
    }
    if (!knownSchema.equals(recordSchema)) {
      throw new IllegalArgumentException(
          "records have schema=%s, expected %s".formatted(recordSchema, knownSchema));
    }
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

  /** The frames of one call. */
  private final class PendingSend implements FrameListener {
    private final CompletableFuture<@Nullable Void> outcome = new CompletableFuture<>();
    private final int reservedBytes;
    private int remainingFrameCount;

    PendingSend(int frameCount, int reservedBytes) {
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
    public void handleFailure(SendException failure) {
      if (!outcome.isDone() && firstFailure == null) {
        firstFailure = failure;
      }
      outcome.completeExceptionally(failure);
      releaseBytes();
    }

    private void releaseBytes() {
      if (pendingSends.remove(this)) {
        freeBytes.release(reservedBytes);
      }
    }
  }
}
