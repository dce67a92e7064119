package io.tallystream.engine.operator;

/**
 * A failure of the engine while a job's function was running, such as a full string heap. A replay
 * need not repeat it, so it fails the task and is never a reject.
 */
public final class EngineError extends Error {
  private static final long serialVersionUID = 1L;

  public EngineError(RuntimeException cause) {
    super(cause);
    setStackTrace(cause.getStackTrace());
  }
}
