package io.tallystream.kafka;

import java.util.OptionalLong;

/** After a failure, asks only once a leader has answered the history's thread. Thread-safe. */
final class GatedIdCounter implements KafkaSource.IdCounter {
  private final KafkaSource.IdCounter counter;
  private final HistoryTracker history;
  private long lastFailureNanos = System.nanoTime();

  GatedIdCounter(KafkaSource.IdCounter counter, HistoryTracker history) {
    this.counter = counter;
    this.history = history;
  }

  @Override
  public synchronized OptionalLong countAcceptedIds(
      long siteId, long streamId, long firstSequence, long count) {
    HistoryTracker.Snapshot snapshot = history.getSnapshot();
    if (snapshot == null
        || !history.isAvailable()
        || snapshot.requestNanos() - lastFailureNanos < 0) {
      return OptionalLong.empty();
    }
    OptionalLong answer = counter.countAcceptedIds(siteId, streamId, firstSequence, count);
    if (answer.isEmpty()) {
      lastFailureNanos = System.nanoTime();
    }
    return answer;
  }
}
