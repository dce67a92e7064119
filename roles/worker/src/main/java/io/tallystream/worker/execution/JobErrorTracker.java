package io.tallystream.worker.execution;

import io.tallystream.engine.JobSandbox;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.runtime.EventLoop;
import io.tallystream.worker.spill.SpillException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** Remembers the latest failure of the job or the engine in a task, for the leader's alarm. */
final class JobErrorTracker {
  /** Longer than the leader's delay between two retries. */
  private static final long RETENTION_MILLIS = Timeouts.LOSS_MILLIS;

  private static final int MAX_BATCH_COUNT = 256;

  /** An exception of the engine, which every retry of the task would throw again. */
  private static final class EngineException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    EngineException(RuntimeException cause) {
      super(cause);
    }
  }

  private final EventLoop eventLoop;
  private final Set<Long> failedBatches = new LinkedHashSet<>();
  private String description = "";
  private long failureMillis;

  JobErrorTracker(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /**
   * Calls {@code computation}, whose only I/O is on spill files, so that {@link #recordFailure}
   * reports what else it throws.
   */
  static <T> T callEngine(Supplier<T> computation) {
    try {
      return computation.get();
    } catch (SpillException failure) {
      throw failure;
    } catch (RuntimeException failure) {
      throw new EngineException(failure);
    }
  }

  /** Ignores any other exception than that of {@link #callEngine}: it comes from storage. */
  void recordFailure(Throwable failure) {
    if (isJobFailure(failure)) {
      if (describeRecentError().isEmpty()) {
        failedBatches.clear();
      }
      description = describeFailure(failure);
      failureMillis = eventLoop.getMonotonicMillis();
    }
  }

  /** As {@link #recordFailure(Throwable)}, for a task of {@code batch}. */
  void recordFailure(long batch, Throwable failure) {
    recordFailure(failure);
    if (isJobFailure(failure)
        && failedBatches.add(batch)
        && failedBatches.size() > MAX_BATCH_COUNT) {
      failedBatches.remove(failedBatches.iterator().next());
    }
  }

  /** Returns a description of a task's failure that may be logged. */
  static String describeFailure(Throwable failure) {
    if (!isJobFailure(failure)) {
      return failure.toString();
    }
    Throwable origin =
        failure instanceof Error ? failure : Objects.requireNonNull(failure.getCause());
    // The message may quote a record.
    StackTraceElement[] frames = origin.getStackTrace();
    return origin instanceof JobSandbox.LimitError
        ? String.valueOf(origin.getMessage())
        : origin.getClass().getName() + (frames.length == 0 ? "" : " at " + frames[0]);
  }

  List<Long> listRecentBatches() {
    return describeRecentError().isEmpty() ? List.of() : List.copyOf(failedBatches);
  }

  void clear() {
    description = "";
  }

  /** Returns the class and the origin of a recent error, or the empty string. */
  String describeRecentError() {
    return eventLoop.getMonotonicMillis() - failureMillis < RETENTION_MILLIS ? description : "";
  }

  private static boolean isJobFailure(Throwable failure) {
    return failure instanceof Error || failure instanceof EngineException;
  }
}
