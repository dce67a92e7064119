package io.tallystream.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Finds out why a partition's fetches return nothing, which the Kafka client does not report. */
final class StallDetector {
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);
  private static final int PROBE_ROUND = 2;

  /**
   * The first round whose request followed the probe, and so shows that the leader still answers.
   */
  private static final int ALARM_ROUND = PROBE_ROUND + 2;

  private static final int RESTART_ROUND = 15;

  interface Listener {
    /** The log has no readable message at the fetch offset; they end at {@code stableOffset}. */
    void handleLogEnd(TopicPartition partition, long stableOffset);

    /** The leader has messages at the fetch offset, and returns none. */
    void handleStall(TopicPartition partition);

    /** Only the consumer gets no messages, so its session is about to end. */
    void handleRestart();
  }

  interface StableOffsetSource {
    Map<TopicPartition, CompletableFuture<ListOffsetsResultInfo>> requestStableOffsets(
        Set<TopicPartition> partitions, Duration timeout);
  }

  interface BatchProbe {
    LogProbe.Extent readBatch(TopicPartition partition, long offset);
  }

  private final StableOffsetSource inspector;
  private final BatchProbe probe;
  private final BooleanSupplier isConsumerThrottled;
  private final Listener listener;
  private final Map<TopicPartition, CompletableFuture<ListOffsetsResultInfo>> stableOffsets =
      new HashMap<>();

  /** The unexplained rounds in which a partition had readable messages and no fetch. */
  private final Map<TopicPartition, Integer> roundCounts = new HashMap<>();

  private final Set<TopicPartition> unreadablePartitions = new HashSet<>();
  private final FetchRotation rotation = new FetchRotation();
  private long roundDueNanos = System.nanoTime();

  StallDetector(
      StableOffsetSource inspector,
      BatchProbe probe,
      BooleanSupplier isConsumerThrottled,
      Listener listener) {
    this.inspector = inspector;
    this.probe = probe;
    this.isConsumerThrottled = isConsumerThrottled;
    this.listener = listener;
  }

  /** Starts anew with a partition that was fetched, paused or moved. */
  void resetPartition(TopicPartition partition) {
    stableOffsets.remove(partition);
    roundCounts.remove(partition);
    unreadablePartitions.remove(partition);
    rotation.endWait(partition);
  }

  void recordFetch(TopicPartition partition) {
    resetPartition(partition);
    rotation.recordFetch(partition);
  }

  boolean isRoundDue() {
    return System.nanoTime() - roundDueNanos >= 0;
  }

  /** Throws a retriable exception if only a new consumer can read a partition. */
  void runRound(Map<TopicPartition, Long> fetchOffsets, long receivedBytes) {
    roundDueNanos = System.nanoTime() + ROUND_INTERVAL.toNanos();
    rotation.startRound(receivedBytes);
    fetchOffsets.forEach(
        (partition, offset) -> {
          CompletableFuture<ListOffsetsResultInfo> stableOffset = stableOffsets.get(partition);
          // After a probe's timeout, the remaining partitions wait for the next round.
          if (stableOffset != null && stableOffset.isDone()) {
            stableOffsets.remove(partition);
            if (stableOffset.isCompletedExceptionally()) {
              handleFailedRequest(partition);
            } else if (!isRoundDue()) {
              checkPartition(partition, offset, stableOffset.join().offset());
            }
          }
        });
    Set<TopicPartition> unrequested = new HashSet<>(fetchOffsets.keySet());
    unrequested.removeAll(stableOffsets.keySet());
    stableOffsets.putAll(inspector.requestStableOffsets(unrequested, ROUND_INTERVAL));
  }

  /**
   * An outage explains a failed probe, so that one is discarded. The rounds of a readable partition
   * stay counted: a slow broker would otherwise postpone the restart indefinitely.
   */
  private void handleFailedRequest(TopicPartition partition) {
    if (unreadablePartitions.contains(partition)) {
      resetPartition(partition);
    }
  }

  private void checkPartition(TopicPartition partition, long offset, long stableOffset) {
    if (stableOffset <= offset) {
      resetPartition(partition);
      listener.handleLogEnd(partition, stableOffset);
      return;
    }
    boolean unreadable = unreadablePartitions.contains(partition);
    if (!unreadable && rotation.explainsWait(partition)) {
      return;
    }
    int roundCount = roundCounts.merge(partition, 1, Integer::sum);
    if (roundCount == PROBE_ROUND) {
      LogProbe.Extent extent = probe.readBatch(partition, offset);
      if (extent.throttled()) {
        resetPartition(partition);
      } else if (extent.endOffset() == offset) {
        unreadablePartitions.add(partition);
      }
    } else if (roundCount == ALARM_ROUND && unreadable) {
      listener.handleStall(partition);
    } else if (unreadable && roundCount % RESTART_ROUND == 0) {
      // The earlier probe may have failed only because a read from tiered storage timed out.
      if (probe.readBatch(partition, offset).endOffset() > offset) {
        unreadablePartitions.remove(partition);
      }
    } else if (roundCount >= RESTART_ROUND && !unreadable && !isConsumerThrottled.getAsBoolean()) {
      // The client ignores a leader whose epoch is below one that it has seen, as after a restore.
      listener.handleRestart();
      throw new TimeoutException(
          "the consumer does not fetch %s at offset=%s, which is readable"
              .formatted(partition, offset));
    }
  }
}
