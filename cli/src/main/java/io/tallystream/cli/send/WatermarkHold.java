package io.tallystream.cli.send;

import io.tallystream.cluster.routes.TimeRoutes.ReportResponse;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Reports a file's unsent rows to the leader as a source's backlog, so that the watermark passes
 * none of them. The backlog dates from the first chunk that has a later event time than such a row.
 * The hold ends early if the state grows too much, because its open windows would stop all input.
 */
final class WatermarkHold implements AutoCloseable {
  /** Added to each age, because the leader counts it from the report's arrival. */
  static final long MAX_LATENCY_MILLIS = 2_000;

  /** Precedes any watermark that the leader still delays. */
  static final long UNKNOWN_AGE_MILLIS = TimeUnit.DAYS.toMillis(365);

  /**
   * The hold's default share of the free state memory. The rest is for the rows sent until windows
   * close.
   */
  static final double FREE_MEMORY_SHARE = 0.25;

  private static final long REPORT_INTERVAL_MILLIS = 500;

  private record SentChunk(long startMillis, long maxEventTimeMillis) {}

  private final Function<OptionalLong, CompletableFuture<Optional<ReportResponse>>> sender;
  private final LongSupplier clockMillis;
  private final double freeMemoryShare;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Deque<SentChunk> chunks = new ArrayDeque<>();
  private volatile long backlogStartMillis;
  private long previousStartMillis = Long.MAX_VALUE;
  private volatile boolean finished;
  private boolean mayHaveLateRows;
  private double minMemoryUsage = 1;
  private long minStateBytes = Long.MAX_VALUE;

  /** {@code sender} takes the age of the backlog, or nothing once the file is acknowledged. */
  WatermarkHold(
      Function<OptionalLong, CompletableFuture<Optional<ReportResponse>>> sender,
      LongSupplier clockMillis,
      double freeMemoryShare) {
    this.freeMemoryShare = freeMemoryShare;
    this.sender = sender;
    this.clockMillis = clockMillis;
  }

  /**
   * Call it before sending a chunk, once the earlier ones are acknowledged.
   *
   * @param minUnsentMillis the earliest event time of this chunk and all later ones
   * @param isResent whether an earlier send, at an unknown time, may have sent rows of this chunk
   */
  void startChunk(long minUnsentMillis, long maxEventTimeMillis, boolean isResent) {
    boolean first = chunks.isEmpty();
    while (!chunks.isEmpty() && chunks.getFirst().maxEventTimeMillis() <= minUnsentMillis) {
      chunks.removeFirst();
    }
    mayHaveLateRows |= finished && !chunks.isEmpty();
    chunks.add(
        new SentChunk(
            clockMillis.getAsLong() - (isResent ? UNKNOWN_AGE_MILLIS : 0), maxEventTimeMillis));
    backlogStartMillis = chunks.getFirst().startMillis();
    if (first) {
      reportBacklog();
      var unused =
          timer.scheduleWithFixedDelay(
              this::reportBacklog,
              REPORT_INTERVAL_MILLIS,
              REPORT_INTERVAL_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  synchronized void reportBacklog() {
    if (!finished) {
      // One report's delay keeps the last acknowledgements from counting as concurrent with it.
      long startMillis = Math.min(previousStartMillis, backlogStartMillis);
      previousStartMillis = backlogStartMillis;
      long ageMillis = clockMillis.getAsLong() - startMillis + MAX_LATENCY_MILLIS;
      sender.apply(OptionalLong.of(ageMillis)).join().ifPresent(this::checkMemoryUsage);
    }
  }

  /** Returns whether a chunk was sent without the hold, and behind an earlier one in event time. */
  boolean mayHaveLateRows() {
    return mayHaveLateRows;
  }

  private void checkMemoryUsage(ReportResponse response) {
    if (response.stateMemoryUsage() == 0) {
      return; // The leader does not know every size yet.
    }
    minMemoryUsage = Math.min(minMemoryUsage, response.stateMemoryUsage());
    minStateBytes = Math.min(minStateBytes, response.stateBytes());
    // The usage also rises when partitions move to fewer workers, which no watermark undoes.
    double addedUsage =
        response.stateMemoryUsage() * (1 - (double) minStateBytes / response.stateBytes());
    if (addedUsage >= freeMemoryShare * (1 - minMemoryUsage)) {
      reportFinished();
    }
  }

  synchronized void reportFinished() {
    finished = true;
    sender.apply(OptionalLong.empty()).join();
  }

  /** Without {@link #reportFinished}, the hold lasts until the leader's timeout, for a retry. */
  @Override
  public void close() {
    timer.shutdownNow();
  }
}
