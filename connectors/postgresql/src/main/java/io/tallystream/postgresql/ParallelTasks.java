package io.tallystream.postgresql;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking database work on several threads. */
final class ParallelTasks implements Closeable {
  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "ledger-postgresql");
            thread.setDaemon(true);
            return thread;
          });

  <T> Future<T> startTask(Callable<T> task) {
    return threads.submit(task);
  }

  /** Runs all tasks at once, and returns or throws only after all have ended. */
  <T> void runTasks(List<Callable<T>> tasks) throws IOException {
    try {
      for (Future<T> result : threads.invokeAll(tasks)) {
        checkResult(result);
      }
    } catch (InterruptedException interruption) {
      throw convertInterruption(interruption);
    }
  }

  /** Waits for a task and rethrows its failure. */
  static void checkResult(Future<?> result) throws IOException {
    try {
      result.get();
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof IOException storageFailure) {
        throw storageFailure;
      }
      throw new IllegalStateException("A database task failed: " + failure.getCause(), failure);
    } catch (InterruptedException interruption) {
      throw convertInterruption(interruption);
    }
  }

  @Override
  public void close() {
    threads.shutdown();
  }

  private static IOException convertInterruption(InterruptedException interruption) {
    Thread.currentThread().interrupt();
    return new IOException("interrupted while waiting for PostgreSQL", interruption);
  }
}
