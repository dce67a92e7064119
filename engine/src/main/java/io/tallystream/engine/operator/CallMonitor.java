package io.tallystream.engine.operator;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows another thread which call of a job's function one thread is in. It costs nothing per
 * record: the observer reads the index that the step's row view has anyway.
 */
public final class CallMonitor {
  private static final ThreadLocal<CallMonitor> MONITORS =
      ThreadLocal.withInitial(CallMonitor::new);

  /** A chain of causes can be cyclic. */
  private static final int MAX_CAUSE_COUNT = 32;

  /** Receives the errors of functions during an isolated run. */
  public interface ErrorHandler {
    /** Returns to let the task continue without the record, or throws to end it. */
    void handleError(String stepName, long recordKey, Error error);
  }

  /** One run of a step on a chunk. It has no {@code rows} if its function is called for keys. */
  private record Step(
      long number, String name, RowView view, @Nullable RowBatch rows, OperatorContext context) {}

  /** Identifies one call. */
  public record Call(long stepNumber, String stepName, int rowIndex) {}

  private volatile @Nullable Step step;
  private long stepCount;
  private @Nullable ErrorHandler errorHandler;

  private CallMonitor() {}

  /** Returns the monitor of the calling thread. */
  public static CallMonitor getCurrent() {
    return MONITORS.get();
  }

  /** Marks that {@code view} moves over {@code rows}, or over keys if that is null. */
  public void startStep(
      String name, RowView view, @Nullable RowBatch rows, OperatorContext context) {
    step = new Step(++stepCount, name, view, rows, context);
  }

  public void finishStep() {
    step = null;
  }

  /** Starts an isolated run, or with null ends it. */
  public void setErrorHandler(@Nullable ErrorHandler handler) {
    errorHandler = handler;
  }

  public boolean isIsolated() {
    return errorHandler != null;
  }

  /** Returns the call in progress, or null between steps. Any thread may call this. */
  public @Nullable Call findCall() {
    Step current = step;
    return current == null
        ? null
        : new Call(current.number(), current.name(), current.view().getRowIndex());
  }

  /**
   * Handles an exhausted stack or heap that caused {@code exception}, as if it were not wrapped.
   */
  void handleWrappedError(Throwable exception) {
    Step current = step;
    if (current != null && current.context().getPlanRules().isAtLeast(PlanRules.VERSION_3)) {
      Stream.iterate(exception, Objects::nonNull, Throwable::getCause)
          .limit(MAX_CAUSE_COUNT)
          .filter(VirtualMachineError.class::isInstance)
          .findFirst()
          .ifPresent(cause -> handleError((Error) cause));
    }
  }

  /** Passes {@code error} to the handler as that of the call in progress, or else throws it. */
  public void handleError(Error error) {
    Step current = step;
    if (errorHandler == null
        || current == null
        || current.rows() == null
        || error instanceof EngineError) {
      throw error;
    }
    int origin = current.rows().getOrigins()[current.view().getRowIndex()];
    errorHandler.handleError(current.name(), current.context().getRecordKey(origin), error);
  }
}
