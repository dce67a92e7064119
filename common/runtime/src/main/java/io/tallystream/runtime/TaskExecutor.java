package io.tallystream.runtime;

import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Runs tasks off the main event loop and delivers their results on it. Callers bound the number of
 * tasks that they submit.
 */
public interface TaskExecutor {
  /** Runs {@code task}; {@code onFailure} receives whatever it throws. */
  <T> void submitTask(Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure);

  /** Runs {@code task}, and halts the node if it throws. */
  default <T> void submitTask(Callable<T> task, Consumer<T> onSuccess) {
    submitTask(
        task,
        onSuccess,
        failure -> {
          throw new IllegalStateException("Background task failed: " + failure, failure);
        });
  }

  /** Returns the number of tasks that can run at once. */
  int getParallelism();
}
