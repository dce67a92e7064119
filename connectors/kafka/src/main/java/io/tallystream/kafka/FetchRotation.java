package io.tallystream.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Distinguishes a stalled partition from one that awaits its turn in the broker's rotation. Each
 * other partition explains only one round of a wait, so steady traffic hides no stall.
 */
final class FetchRotation {
  /** Metadata responses can pass for a transfer, so one explains only this many rounds. */
  private static final int MAX_TRANSFER_ROUNDS = 30;

  private static final int MIN_TRANSFER_BYTES = 64 << 10;

  private final Map<TopicPartition, Long> lastFetchRounds = new HashMap<>();
  private final Map<TopicPartition, Wait> waits = new HashMap<>();
  private long round;
  private long previousReceivedBytes;
  private boolean transferring;

  /** The earliest previous fetch of the partitions that were fetched in this round. */
  private long oldestPreviousRound = Long.MAX_VALUE;

  /** {@code progressRound} follows another partition's first fetch since {@code startRound}. */
  private record Wait(long startRound, long progressRound) {}

  void recordFetch(TopicPartition partition) {
    Long previousRound = lastFetchRounds.put(partition, round);
    oldestPreviousRound = Math.min(oldestPreviousRound, previousRound == null ? -1 : previousRound);
  }

  void endWait(TopicPartition partition) {
    waits.remove(partition);
  }

  /** {@code receivedBytes} is the consumer's total, with the parts of incomplete responses. */
  void startRound(long receivedBytes) {
    round++;
    transferring =
        oldestPreviousRound == Long.MAX_VALUE
            && receivedBytes - previousReceivedBytes >= MIN_TRANSFER_BYTES;
    previousReceivedBytes = receivedBytes;
    waits.replaceAll(
        (partition, wait) ->
            oldestPreviousRound < wait.startRound() ? new Wait(wait.startRound(), round) : wait);
    oldestPreviousRound = Long.MAX_VALUE;
  }

  /** Returns whether the rotation explains why the last round did not fetch {@code partition}. */
  boolean explainsWait(TopicPartition partition) {
    Wait wait = waits.putIfAbsent(partition, new Wait(round, round));
    return wait != null && round - wait.progressRound() <= (transferring ? MAX_TRANSFER_ROUNDS : 0);
  }
}
