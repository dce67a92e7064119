package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.IsolatedRunRequest;
import io.tallystream.protocol.proto.IsolatedRunResult;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/**
 * Protects a worker from a function of the job that does not return or exhausts the heap. Both
 * methods block, and any thread may call them. See journal/poison-records.md.
 */
public interface JobSandbox {
  /** How much one call of a function may use before its task is stopped. */
  enum Limit {
    /**
     * Far less than makes a record poison. A task that is stopped by mistake is run in isolation.
     */
    STRICT,
    /** For a job version whose calls have exceeded the strict limit and then returned. */
    TOLERANT,
    /** For a task that has finished elsewhere. */
    VERIFIED
  }

  /** A call exceeded its limit. The message names the step, and no value of a record. */
  final class LimitError extends Error {
    private static final long serialVersionUID = 1L;

    public LimitError(String message) {
      super(message);
    }
  }

  /**
   * Runs {@code task}, which calls the job's functions and does no I/O.
   *
   * @throws LimitError if a call exceeded {@code limit}
   * @throws java.util.concurrent.CancellationException if another task's stop may have affected it
   */
  <T> T runTask(Limit limit, Supplier<T> task);

  /** Returns what {@link IsolatedTask} finds for the task, in a JVM whose loss costs nothing. */
  IsolatedRunResult isolateTask(
      IsolatedRunRequest request, List<ByteSlice> stateChunks, List<ByteSlice> inputs)
      throws IOException;
}
