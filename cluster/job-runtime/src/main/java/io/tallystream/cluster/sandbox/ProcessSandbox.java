package io.tallystream.cluster.sandbox;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobSandbox;
import io.tallystream.protocol.proto.IsolatedRunRequest;
import io.tallystream.protocol.proto.IsolatedRunResult;
import java.io.IOException;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sandbox of a worker process. */
public final class ProcessSandbox implements JobSandbox {
  private static final long STRICT_MILLIS = 1_000;
  private static final long STRICT_BYTES = 64 << 20;
  private static final int TOLERANT_TIMEOUT_FACTOR = 2;
  private static final int VERIFIED_TIMEOUT_FACTOR = 30;

  /** Only the pages that a call reaches take memory. */
  private static final long LARGE_STACK_BYTES = 512L << 20;

  /** A function can catch a stop, so it is repeated for this many ticks. */
  private static final int MAX_STOP_COUNT = 200;

  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessSandbox.class);

  private final CompiledJob job;
  private final long timeoutMillis;
  private final IsolatedRunProcess child;
  private final Deque<JobThread> idleThreads = new ConcurrentLinkedDeque<>();
  private final AtomicLong stopCount = new AtomicLong();

  /**
   * A recursion that has fit the stack as compiled code can overflow it while it is interpreted.
   */
  private volatile boolean verifiedTaskOverflowed;

  /** {@code timeoutMillis} is the time after which a call makes its record poison. */
  public ProcessSandbox(CompiledJob job, JobConfig config, long timeoutMillis) {
    this.job = job;
    this.timeoutMillis = timeoutMillis;
    child = new IsolatedRunProcess(config, job.getPartitionCount(), timeoutMillis);
  }

  @Override
  public <T> T runTask(Limit limit, Supplier<T> task) {
    long initialStopCount = stopCount.get();
    boolean usesLargeStack = limit == Limit.VERIFIED && verifiedTaskOverflowed;
    JobThread thread =
        usesLargeStack
            ? new JobThread(LARGE_STACK_BYTES)
            : Objects.requireNonNullElseGet(idleThreads.pollFirst(), JobThread::new);
    Future<T> result = thread.submitTask(task);
    while (JobThread.awaitTick(result)) {
      JobThread.CallUsage usage = thread.measureCall();
      String excess = usage == null ? null : findExcess(usage, limit);
      List<StackTraceElement> frames = excess == null ? List.of() : thread.listJobFrames();
      // The frames may be those of a later call, and the excess that of the engine before it.
      if (usage != null
          && !frames.isEmpty()
          && usage.call().equals(thread.getMonitor().findCall())) {
        stopTask(thread, result);
        throw new LimitError(
            "a call of %s that %s, at %s"
                .formatted(usage.call().stepName(), excess, frames.get(0)));
      }
    }
    if (usesLargeStack) {
      thread.abandonThread();
    } else {
      idleThreads.addFirst(thread);
    }
    try {
      T value = JobThread.getResult(result);
      if (stopCount.get() != initialStopCount) {
        throw new CancellationException("another task of the job was stopped meanwhile");
      }
      return value;
    } catch (Error error) {
      if (limit == Limit.VERIFIED && error instanceof StackOverflowError) {
        verifiedTaskOverflowed = true;
      }
      // A class whose initializer failed stays unusable.
      job.reloadClasses();
      throw error instanceof OutOfMemoryError ? new LimitError("an exhausted heap") : error;
    }
  }

  @Override
  public IsolatedRunResult isolateTask(
      IsolatedRunRequest request, List<ByteSlice> stateChunks, List<ByteSlice> inputs)
      throws IOException {
    return child.isolateTask(
        request.toBuilder().setInitialInputFieldCount(job.getInputSchema().getFieldCount()).build(),
        stateChunks,
        inputs);
  }

  private @Nullable String findExcess(JobThread.CallUsage usage, Limit limit) {
    long maxMillis =
        switch (limit) {
          case STRICT -> Math.min(STRICT_MILLIS, timeoutMillis);
          case TOLERANT -> TOLERANT_TIMEOUT_FACTOR * timeoutMillis;
          case VERIFIED -> VERIFIED_TIMEOUT_FACTOR * timeoutMillis;
        };
    if (usage.elapsedMillis() > maxMillis) {
      return "ran for over %d ms".formatted(maxMillis);
    }
    Runtime runtime = Runtime.getRuntime();
    long maxBytes = Math.min(STRICT_BYTES, runtime.maxMemory() / 16);
    if (limit == Limit.VERIFIED || usage.allocatedBytes() <= maxBytes) {
      return null;
    }
    long usedBytes = runtime.totalMemory() - runtime.freeMemory();
    return limit == Limit.STRICT || usedBytes > runtime.maxMemory() / 8 * 7
        ? "allocated over %d MiB".formatted(maxBytes >> 20)
        : null;
  }

  /**
   * A stop can leave the job's static fields half written. Later tasks therefore get new classes,
   * and the results of those that are running are void.
   */
  private void stopTask(JobThread thread, Future<?> result) {
    job.reloadClasses();
    stopCount.incrementAndGet();
    thread.requestStop();
    for (int count = 0; count < MAX_STOP_COUNT && !result.isDone(); count++) {
      if (!thread.listJobFrames().isEmpty()) {
        thread.stopCall();
      }
      JobThread.awaitTick(result);
    }
    if (!result.isDone()) {
      LOGGER.error(
          "A function of the job cannot be stopped, and keeps a core busy until this worker is restarted");
    }
    thread.abandonThread();
  }
}
