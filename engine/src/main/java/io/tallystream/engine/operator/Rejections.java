package io.tallystream.engine.operator;

import io.tallystream.api.job.RecordRejectedException;
import java.util.SortedMap;
import java.util.TreeMap;

/** The first reason for which each origin of a batch of rows was rejected. */
public final class Rejections {
  private final SortedMap<Integer, String> reasons = new TreeMap<>();

  public void rejectOrigin(int origin, String reason) {
    reasons.putIfAbsent(origin, reason);
  }

  /** Rejects an origin because the function of {@code stepName} threw {@code exception}. */
  public void rejectOrigin(int origin, String stepName, Throwable exception) {
    // The JIT compiler may omit an exception's message, so only the class is reproducible.
    rejectOrigin(
        origin,
        exception instanceof RecordRejectedException rejection
            ? rejection.getReason()
            : "job_error: %s threw %s".formatted(stepName, exception.getClass().getName()));
  }

  /** Rejects an origin for which two calls of the function of {@code stepName} disagreed. */
  public void rejectNondeterministic(int origin, String stepName) {
    rejectOrigin(origin, "nondeterministic_function: " + stepName);
  }

  public SortedMap<Integer, String> getReasons() {
    return reasons;
  }

  public void clear() {
    reasons.clear();
  }
}
