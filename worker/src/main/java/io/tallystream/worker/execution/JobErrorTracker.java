package io.tallystream.worker.execution;

import io.tallystream.runtime.EventLoop;

/** Remembers the latest {@link Error} of a task, for the leader's alarm. */
final class JobErrorTracker {
  /** Longer than the leader's delay between two retries. */
  private static final long RETENTION_MILLIS = 10_000;

  private final EventLoop eventLoop;
  private String description = "";
  private long failureMillis;

  JobErrorTracker(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Ignores an exception, which comes from storage: those of the job's functions are rejects. */
  void recordFailure(Throwable failure) {
    if (failure instanceof Error) {
      // The message may quote a record.
      StackTraceElement[] frames = failure.getStackTrace();
      description = failure.getClass().getName() + (frames.length == 0 ? "" : " at " + frames[0]);
      failureMillis = eventLoop.getMonotonicMillis();
    }
  }

  /** Returns the class and the origin of a recent error, or the empty string. */
  String describeRecentError() {
    return eventLoop.getMonotonicMillis() - failureMillis < RETENTION_MILLIS ? description : "";
  }
}
