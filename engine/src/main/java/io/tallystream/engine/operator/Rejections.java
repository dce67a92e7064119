package io.tallystream.engine.operator;

import io.tallystream.api.data.PartialRejects;
import io.tallystream.api.data.Utf8;
import io.tallystream.api.job.RecordRejectedException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The first reason for which each origin of a batch of rows was rejected. */
public final class Rejections {
  /** The reason of a record that would replace or continue a final total. */
  public static final String KEY_FINALIZED = "key_finalized";

  /** The reason of a completion that does not reproduce the rows that a later stage refused. */
  public static final String FORWARDED_ROWS_DIFFER = "forwarded_rows_differ";

  /** Receives a rejected origin. */
  public interface Visitor {
    void visitRejection(int origin, String reason);
  }

  private final BitSet origins = new BitSet();
  private final NavigableMap<Integer, String> partialReasons = new TreeMap<>();
  private String[] reasons = new String[0];
  private int count;

  // A fault usually rejects many records alike, so the latest reason and exception are reused.
  private String latestReason = "";
  private String failedStepName = "";
  private Class<?> failureClass = Void.class;
  private String failureReason = "";

  public void rejectOrigin(int origin, String reason) {
    if (origins.get(origin)) {
      return;
    }
    if (!reason.equals(latestReason)) {
      // A job's reason can hold an unpaired surrogate, for example where it was truncated.
      latestReason =
          Utf8.findUnpairedSurrogate(reason) < 0
              ? reason
              : new String(reason.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
    }
    if (origin >= reasons.length) {
      reasons = Arrays.copyOf(reasons, 2 * (origin + 1));
    }
    reasons[origin] = latestReason;
    origins.set(origin);
    count++;
  }

  /**
   * Rejects an origin because the function of {@code stepName} threw {@code exception}. An error
   * need not recur in a replay, so it is thrown again unless the task is only run in isolation.
   */
  public void rejectOrigin(int origin, String stepName, Throwable exception) {
    if (exception instanceof Error error && !(error instanceof AssertionError)) {
      CallMonitor.getCurrent().handleError(error);
    } else if (exception.getCause() != null) {
      CallMonitor.getCurrent().handleWrappedError(exception);
    }
    if (exception instanceof RecordRejectedException rejection) {
      rejectOrigin(origin, rejection.getReason());
      return;
    }
    if (exception.getClass() != failureClass || !stepName.equals(failedStepName)) {
      failedStepName = stepName;
      failureClass = exception.getClass();
      // The JIT compiler may omit an exception's message, so only the class is reproducible.
      failureReason = "job_error: %s threw %s".formatted(stepName, failureClass.getName());
    }
    rejectOrigin(origin, failureReason);
  }

  /** Rejects an origin for which two calls of the function of {@code stepName} disagreed. */
  public void rejectNondeterministic(int origin, String stepName) {
    rejectOrigin(origin, "nondeterministic_function: " + stepName);
  }

  /** Replaces the reason of a rejected {@code origin}. */
  public void replaceReason(int origin, String reason) {
    reasons[origin] = reason;
  }

  public int getCount() {
    return count;
  }

  public boolean isRejected(int origin) {
    return origins.get(origin);
  }

  /** Visits the rejected origins in ascending order. */
  public void visitRejections(Visitor visitor) {
    for (int origin = origins.nextSetBit(0); origin >= 0; origin = origins.nextSetBit(origin + 1)) {
      visitor.visitRejection(origin, reasons[origin]);
    }
  }

  /** Returns a hash of the origins and their reasons, which is the same in every JVM. */
  public int computeDigest() {
    return origins.stream().map(origin -> origin ^ reasons[origin].hashCode()).sum();
  }

  /** Records that an origin, whose rows are kept, counts in only some of its windows. */
  void reportMissedWindows(int origin, int missedCount, boolean hasEarlierWindow) {
    partialReasons.putIfAbsent(
        origin,
        hasEarlierWindow
            ? PartialRejects.formatMissedLaterWindowsReason(missedCount)
            : PartialRejects.formatMissedWindowsReason(missedCount));
  }

  /** Adds the partly counted origins to the reasons. Call it once the rows have been applied. */
  public void addPartialReasons() {
    partialReasons.forEach(this::rejectOrigin);
  }

  public void clear() {
    origins.clear();
    count = 0;
    partialReasons.clear();
  }
}
