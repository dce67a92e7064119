package io.tallystream.kafka;

import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Tells the cluster how long a message may have waited for the group, so that the watermark passes
 * none that is unread. Thread-safe.
 */
final class BacklogReporter {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(500);

  /** Precedes any watermark that the cluster still delays. */
  private static final Duration UNKNOWN_AGE = Duration.ofDays(365);

  private record Backlog(long timeNanos, Map<TopicPartition, Long> endOffsets) {}

  private final Function<OptionalLong, CompletableFuture<?>> sender;
  private @Nullable Backlog awaited;
  private long deliveredUntilNanos = System.nanoTime() - UNKNOWN_AGE.toNanos();
  private long reportDueNanos = System.nanoTime();
  private CompletableFuture<?> lastReport = CompletableFuture.completedFuture(null);
  private boolean finished;

  BacklogReporter(Function<OptionalLong, CompletableFuture<?>> sender) {
    this.sender = sender;
  }

  /** Takes offsets that were requested after {@code requestNanos}. */
  synchronized void recordOffsets(
      long requestNanos,
      Map<TopicPartition, Long> committedOffsets,
      Map<TopicPartition, Long> endOffsets) {
    Backlog current = new Backlog(requestNanos, endOffsets);
    if (awaited == null) {
      awaited = current;
    }
    if (isDelivered(current, committedOffsets, endOffsets)) {
      deliveredUntilNanos = requestNanos;
      awaited = null;
    } else if (isDelivered(awaited, committedOffsets, endOffsets)) {
      deliveredUntilNanos = awaited.timeNanos();
      awaited = current;
    }
  }

  synchronized void reportIfDue() {
    long nowNanos = System.nanoTime();
    if (!finished && nowNanos - reportDueNanos >= 0 && lastReport.isDone()) {
      reportDueNanos = nowNanos + REPORT_INTERVAL.toNanos();
      lastReport =
          sender.apply(
              OptionalLong.of(TimeUnit.NANOSECONDS.toMillis(nowNanos - deliveredUntilNanos)));
    }
  }

  synchronized void awaitReport() {
    lastReport.join();
  }

  /** Lets the watermark advance without this source. */
  synchronized void reportFinished() {
    finished = true;
    awaitReport();
    sender.apply(OptionalLong.empty()).join();
  }

  /** A partition may have been truncated or deleted since. */
  private static boolean isDelivered(
      Backlog backlog,
      Map<TopicPartition, Long> committedOffsets,
      Map<TopicPartition, Long> endOffsets) {
    return backlog.endOffsets().entrySet().stream()
        .allMatch(
            end ->
                committedOffsets.getOrDefault(end.getKey(), 0L)
                    >= Math.min(end.getValue(), endOffsets.getOrDefault(end.getKey(), 0L)));
  }
}
