package io.tallystream.kafka.delivery;

import java.time.Duration;

/** Keeps a transaction well below Kafka's timeout of 60 s, under a quota or on a slow link. */
final class PageSizer {
  private static final int INITIAL_EVENT_COUNT = 256;
  private static final int MAX_EVENT_COUNT = 10_000;
  private static final Duration FAST_COMMIT_DURATION = Duration.ofSeconds(2);
  private static final Duration SLOW_COMMIT_DURATION = Duration.ofSeconds(10);

  private int eventLimit = INITIAL_EVENT_COUNT;

  int getEventLimit() {
    return eventLimit;
  }

  void recordCommit(int eventCount, Duration duration) {
    if (duration.compareTo(SLOW_COMMIT_DURATION) > 0) {
      eventLimit = Math.max(1, eventLimit / 2);
    } else if (eventCount >= eventLimit && duration.compareTo(FAST_COMMIT_DURATION) < 0) {
      eventLimit = Math.min(MAX_EVENT_COUNT, 2 * eventLimit);
    }
  }

  void recordFailure(int eventCount) {
    if (eventCount > 0) {
      eventLimit = Math.max(1, eventCount / 4);
    }
  }
}
