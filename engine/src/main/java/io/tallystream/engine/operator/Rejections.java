package io.tallystream.engine.operator;

import io.tallystream.api.data.PartialRejects;
import io.tallystream.api.data.Utf8;
import io.tallystream.api.job.RecordRejectedException;
import java.nio.charset.StandardCharsets;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The first reason for which each origin of a batch of rows was rejected. */
public final class Rejections {
  /** The reason of a record that would replace or continue a final total. */
  public static final String KEY_FINALIZED = "key_finalized";

  private final NavigableMap<Integer, String> reasons = new TreeMap<>();
  private final NavigableMap<Integer, String> partialReasons = new TreeMap<>();

  public void rejectOrigin(int origin, String reason) {
    // A job's reason can hold an unpaired surrogate, for example where it was truncated.
    reasons.putIfAbsent(
        origin,
        Utf8.findUnpairedSurrogate(reason) < 0
            ? reason
            : new String(reason.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8));
  }

  /**
   * Rejects an origin because the function of {@code stepName} threw {@code exception}. An error
   * need not recur in a replay, so it is thrown again unless the task is only screened.
   */
  public void rejectOrigin(int origin, String stepName, Throwable exception) {
    if (exception instanceof Error error && !(error instanceof AssertionError)) {
      CallMonitor.getCurrent().handleError(error);
    }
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

  public NavigableMap<Integer, String> getReasons() {
    return reasons;
  }

  /** Records that an origin, whose rows are kept, counts in only some of its windows. */
  void reportMissedWindows(int origin, int missedCount) {
    partialReasons.putIfAbsent(origin, PartialRejects.formatMissedWindowsReason(missedCount));
  }

  /** Adds the partly counted origins to the reasons. Call it once the rows have been applied. */
  public void addPartialReasons() {
    partialReasons.forEach(reasons::putIfAbsent);
  }

  public void clear() {
    reasons.clear();
    partialReasons.clear();
  }
}
