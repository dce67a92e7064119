package io.tallystream.cli.audit;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** Waits for a response that has no keep-alive and no bound on its duration. */
final class MonitoredRead {
  private MonitoredRead() {}

  /** Runs {@code read} on another thread, and fails once a periodic {@code healthCheck} does. */
  static <T> T runRead(Callable<T> read, long intervalMillis, BooleanSupplier healthCheck)
      throws IOException, InterruptedException {
    FutureTask<T> task = new FutureTask<>(read);
    Thread thread = new Thread(task, "monitored-read");
    thread.setDaemon(true);
    thread.start();
    do {
      try {
        return task.get(intervalMillis, TimeUnit.MILLISECONDS);
      } catch (ExecutionException failure) {
        throw new IOException(Objects.requireNonNull(failure.getCause()).getMessage(), failure);
      } catch (TimeoutException stillRunning) {
        // The health check decides whether to continue.
      }
    } while (healthCheck.getAsBoolean());
    throw new SocketTimeoutException("the node answers no health check");
  }
}
