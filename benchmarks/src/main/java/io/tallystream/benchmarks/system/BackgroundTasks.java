package io.tallystream.benchmarks.system;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Threads whose failure the owner rethrows, and which {@link #close} interrupts. */
public final class BackgroundTasks implements AutoCloseable {
  /** The body of a thread. An interrupt ends it normally. */
  public interface Task {
    void runTask() throws IOException, InterruptedException;
  }

  private static final long JOIN_TIMEOUT_MILLIS = 15_000;

  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private volatile @Nullable IOException failure;

  public Thread startTask(String name, Task task) {
    Thread thread = new Thread(() -> runGuarded(name, task), name);
    thread.setDaemon(true);
    threads.add(thread);
    thread.start();
    return thread;
  }

  public void checkFailure() throws IOException {
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    // The owner's own interrupt must not skip the wait, or a task could restart a stopped node.
    boolean interrupted = Thread.interrupted();
    for (Thread thread : threads) {
      try {
        thread.join(JOIN_TIMEOUT_MILLIS);
      } catch (InterruptedException exception) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void runGuarded(String name, Task task) {
    try {
      task.runTask();
    } catch (InterruptedException closed) {
      // The owner has closed the group.
    } catch (IOException | RuntimeException | Error exception) {
      failure = new IOException(name + ": " + exception, exception);
    }
  }
}
