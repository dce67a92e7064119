package io.tallystream.cluster.sandbox;

import com.sun.management.ThreadMXBean;
import io.tallystream.cluster.job.StoppableThread;
import io.tallystream.engine.operator.CallMonitor;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread for a job's code. The thread that submits a task observes it, and can stop a call of a
 * function. It holds no lock and no resource of the node, so it can also be abandoned.
 */
final class JobThread {
  /** A function can allocate tens of megabytes in this time. */
  private static final long TICK_MILLIS = 5;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /**
   * What one call has used since it was first observed.
   *
   * @param elapsedMillis its CPU time and the ticks that it slept or waited, so that neither a
   *     pause of the process nor a busy machine counts
   */
  record CallUsage(CallMonitor.Call call, long elapsedMillis, long allocatedBytes) {}

  private record Runner(Thread thread, CallMonitor monitor) {}

  private final ThreadPoolExecutor executor;

  private volatile @Nullable Runner runner;
  private CallMonitor.@Nullable Call observedCall;
  private long startCpuNanos;
  private long startAllocatedBytes;
  private long waitedMillis;

  JobThread() {
    this(0);
  }

  /** A {@code stackBytes} of 0 selects the JVM's default. */
  JobThread(long stackBytes) {
    executor =
        new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            task -> createThread(task, stackBytes));
  }

  <T> Future<T> submitTask(Supplier<T> task) {
    runner = null;
    observedCall = null;
    return executor.submit(
        () -> {
          runner = new Runner(Thread.currentThread(), CallMonitor.getCurrent());
          return task.get();
        });
  }

  /** Waits for one tick at most, and returns whether the task is still running. */
  static boolean awaitTick(Future<?> task) {
    try {
      task.get(TICK_MILLIS, TimeUnit.MILLISECONDS);
      return false;
    } catch (ExecutionException failed) {
      return false;
    } catch (TimeoutException running) {
      return true;
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while a task of the job was running");
    }
  }

  /** Returns the result of a task that has ended, or throws its failure. */
  static <T> T getResult(Future<T> task) {
    try {
      return task.get();
    } catch (ExecutionException failed) {
      if (failed.getCause() instanceof Error error) {
        throw error;
      }
      throw failed.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(failed.getCause());
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted after a task of the job");
    }
  }

  /** Returns the usage of the call in progress, or null if there is none. Call it once a tick. */
  @Nullable CallUsage measureCall() {
    Runner current = runner;
    CallMonitor.Call call = current == null ? null : current.monitor().findCall();
    if (current == null || call == null) {
      return null;
    }
    long cpuNanos = THREADS.getThreadCpuTime(current.thread().getId());
    long allocatedBytes = THREADS.getThreadAllocatedBytes(current.thread().getId());
    if (!call.equals(observedCall)) {
      observedCall = call;
      startCpuNanos = cpuNanos;
      startAllocatedBytes = allocatedBytes;
      waitedMillis = 0;
    } else if (current.thread().getState() != Thread.State.RUNNABLE) {
      waitedMillis += TICK_MILLIS;
    }
    return new CallUsage(
        call,
        (cpuNanos - startCpuNanos) / 1_000_000 + waitedMillis,
        allocatedBytes - startAllocatedBytes);
  }

  /**
   * Returns the job's own frames on the stack, innermost first. It is empty if a stop could now hit
   * the engine between two calls, or the initializer of a class that outlasts the job's.
   */
  List<StackTraceElement> listJobFrames() {
    // From Java 21 on, Thread.getStackTrace returns only the innermost 1,024 frames.
    ThreadInfo info = THREADS.getThreadInfo(getRunner().thread().getId(), Integer.MAX_VALUE);
    List<StackTraceElement> frames = info == null ? List.of() : List.of(info.getStackTrace());
    boolean initializesNodeClass =
        frames.stream()
            .takeWhile(frame -> !isJobFrame(frame))
            .anyMatch(frame -> frame.getMethodName().equals("<clinit>"));
    return initializesNodeClass
        ? List.of()
        : frames.stream().filter(JobThread::isJobFrame).toList();
  }

  CallMonitor getMonitor() {
    return getRunner().monitor();
  }

  /**
   * Makes the thread throw {@link ThreadDeath}. Returns false on Java 20 or later, which cannot.
   */
  @SuppressWarnings({"deprecation", "removal"})
  boolean stopCall() {
    try {
      getRunner().thread().stop();
      return true;
    } catch (UnsupportedOperationException unsupported) {
      getRunner().thread().interrupt();
      return false;
    }
  }

  /** Makes the job's classes throw on this thread from now on, if they have stop checks. */
  void requestStop() {
    ((StoppableThread) getRunner().thread()).requestStop();
  }

  /** Lets the thread end with its task. */
  void abandonThread() {
    executor.shutdown();
  }

  private Runner getRunner() {
    return Objects.requireNonNull(runner);
  }

  private static boolean isJobFrame(StackTraceElement frame) {
    return frame.getModuleName() == null && !"app".equals(frame.getClassLoaderName());
  }

  private static Thread createThread(Runnable task, long stackBytes) {
    Thread thread = new StoppableThread(task, "job-compute", stackBytes);
    thread.setDaemon(true);
    return thread;
  }
}
