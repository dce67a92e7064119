package io.tallystream.ledger.store;

import io.tallystream.runtime.TaskExecutor;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the tasks that use a shard's open storage, on the main event loop. After the first {@link
 * IOException} it starts no task and delivers no result, and it reports the failure once the
 * running tasks have ended, so that the storage can be closed and opened again. Any other failure
 * halts the node.
 */
public final class StorageTasks {
  private final Consumer<Optional<IOException>> onDrained;
  private int runningCount;
  private volatile boolean ended;
  private @Nullable IOException failure;

  public StorageTasks(Consumer<Optional<IOException>> onDrained) {
    this.onDrained = onDrained;
  }

  /** Submits tasks to one executor. */
  public final class Lane {
    private final TaskExecutor executor;

    private Lane(TaskExecutor executor) {
      this.executor = executor;
    }

    public <T> void submitTask(Callable<T> task, Consumer<T> onSuccess) {
      submitTask(task, onSuccess, () -> {});
    }

    /** Runs {@code onAborted} instead of {@code onSuccess} if the storage fails first. */
    public <T> void submitTask(Callable<T> task, Consumer<T> onSuccess, Runnable onAborted) {
      if (hasEnded()) {
        onAborted.run();
        return;
      }
      runningCount++;
      executor.submitTask(
          task,
          result -> {
            if (hasEnded()) {
              onAborted.run();
            } else {
              onSuccess.accept(result);
            }
            finishTask();
          },
          cause -> {
            if (!(cause instanceof IOException storageFailure)) {
              throw new IllegalStateException("A ledger task failed: " + cause, cause);
            }
            failure = ended ? failure : storageFailure;
            ended = true;
            onAborted.run();
            finishTask();
          });
    }
  }

  public Lane createLane(TaskExecutor executor) {
    return new Lane(executor);
  }

  /** Returns whether the storage has failed or is being closed. */
  public boolean hasEnded() {
    return ended;
  }

  /** Ends the use of the storage as a failure would. */
  public void endTasks() {
    if (!ended) {
      ended = true;
      runningCount++;
      finishTask();
    }
  }

  private void finishTask() {
    if (--runningCount == 0 && ended) {
      onDrained.accept(Optional.ofNullable(failure));
    }
  }
}
