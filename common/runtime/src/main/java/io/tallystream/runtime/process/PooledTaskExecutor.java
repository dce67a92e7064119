package io.tallystream.runtime.process;

import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.TaskExecutor;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A pool whose threads start with the first tasks and end after a minute without one. */
final class PooledTaskExecutor implements TaskExecutor {
  private final ThreadPoolExecutor pool;
  private final EventLoop resultLoop;

  PooledTaskExecutor(int threadCount, ThreadFactory threadFactory, EventLoop resultLoop) {
    this.resultLoop = resultLoop;
    pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            threadFactory,
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
  }

  ExecutorService getPool() {
    return pool;
  }

  @Override
  public <T> void submitTask(
      Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    pool.execute(
        () -> {
          T result;
          try {
            result = task.call();
          } catch (OutOfMemoryError exhausted) {
            // A worker's JVM does not exit by itself, because its job's code may be the cause.
            resultLoop.execute(
                () -> {
                  throw exhausted;
                });
            return;
          } catch (Throwable failure) {
            resultLoop.execute(() -> onFailure.accept(failure));
            return;
          }
          resultLoop.execute(() -> onSuccess.accept(result));
        });
  }

  @Override
  public int getParallelism() {
    return pool.getMaximumPoolSize();
  }
}
