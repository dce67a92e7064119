package io.tallystream.runtime.process;

import io.tallystream.runtime.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** An event loop on a single-threaded executor. It discards actions after a shutdown. */
final class ExecutorEventLoop implements EventLoop {
  private final ScheduledExecutorService executor;
  private final Consumer<Runnable> guard;
  private final long originNanos;

  /**
   * @param guard runs an action and handles its failure
   * @param originNanos the {@link System#nanoTime} at which the monotonic clock reads 0
   */
  ExecutorEventLoop(ScheduledExecutorService executor, Consumer<Runnable> guard, long originNanos) {
    this.executor = executor;
    this.guard = guard;
    this.originNanos = originNanos;
  }

  @Override
  public void execute(Runnable action) {
    try {
      executor.execute(() -> guard.accept(action));
    } catch (RejectedExecutionException shutDown) {
      // The environment is closed.
    }
  }

  @Override
  public Timer schedule(long delayMillis, Runnable action) {
    try {
      Future<?> future =
          executor.schedule(() -> guard.accept(action), delayMillis, TimeUnit.MILLISECONDS);
      return () -> future.cancel(false);
    } catch (RejectedExecutionException shutDown) {
      return () -> {};
    }
  }

  @Override
  public long getMonotonicMillis() {
    return (System.nanoTime() - originNanos) / 1_000_000;
  }
}
