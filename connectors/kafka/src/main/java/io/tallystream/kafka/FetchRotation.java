package io.tallystream.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Distinguishes a partition that the consumer omits from one that awaits its turn in the broker's
 * rotation. Each other partition restarts a timeout only once, so steady traffic hides no stall.
 */
final class FetchRotation {
  private static final int TIMEOUT_ROUNDS = 15;

  private record Wait(long startRound, int roundCount) {}

  private final Map<TopicPartition, Long> lastFetchRounds = new HashMap<>();
  private final Map<TopicPartition, Wait> waits = new HashMap<>();
  private long round;

  /** The earliest previous fetch of the partitions that were fetched in this round. */
  private long oldestPreviousRound = Long.MAX_VALUE;

  void recordFetch(TopicPartition partition) {
    Long previousRound = lastFetchRounds.put(partition, round);
    oldestPreviousRound = Math.min(oldestPreviousRound, previousRound == null ? -1 : previousRound);
  }

  void endWait(TopicPartition partition) {
    waits.remove(partition);
  }

  void startRound() {
    waits.replaceAll(
        (partition, wait) ->
            oldestPreviousRound < wait.startRound() ? new Wait(wait.startRound(), 0) : wait);
    oldestPreviousRound = Long.MAX_VALUE;
    round++;
  }

  /** Counts a round without a fetch of {@code partition}, and returns whether it has timed out. */
  boolean countWaitingRound(TopicPartition partition) {
    Wait wait = waits.getOrDefault(partition, new Wait(round, 0));
    waits.put(partition, new Wait(wait.startRound(), wait.roundCount() + 1));
    return wait.roundCount() + 1 >= TIMEOUT_ROUNDS;
  }
}
