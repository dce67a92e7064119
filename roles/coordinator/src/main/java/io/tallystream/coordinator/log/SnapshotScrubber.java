package io.tallystream.coordinator.log;

import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.TaskExecutor;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the stored snapshot in the background, since later snapshots refer to its chunks and
 * only a start reads them otherwise. Used on the main loop.
 */
final class SnapshotScrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotScrubber.class);
  private static final long STEP_MILLIS = 1_000;
  private static final long STEP_BYTES = 8 << 20;

  private final SnapshotStore store;
  private final EventLoop loop;
  private final TaskExecutor executor;
  private final LogMetrics metrics;

  SnapshotScrubber(SnapshotStore store, EventLoop loop, TaskExecutor executor, LogMetrics metrics) {
    this.store = store;
    this.loop = loop;
    this.executor = executor;
    this.metrics = metrics;
  }

  void scheduleStep() {
    loop.schedule(
        STEP_MILLIS,
        () -> executor.submitTask(() -> store.scrubRecords(STEP_BYTES), this::finishStep));
  }

  void startPass() {
    executor.submitTask(
        () -> {
          store.startScrubPass();
          return store;
        },
        started -> {});
  }

  private void finishStep(Optional<IOException> failure) {
    if (failure.isPresent()) {
      metrics.damagedSnapshots.increment();
      LOGGER.warn("Wrote the metadata snapshot again: {}", failure.get().getMessage());
    }
    scheduleStep();
  }
}
