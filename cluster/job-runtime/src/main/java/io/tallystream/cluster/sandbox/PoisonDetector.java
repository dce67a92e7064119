package io.tallystream.cluster.sandbox;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.IsolatedTask;
import io.tallystream.engine.JobCompiler;
import io.tallystream.engine.JobResolver;
import io.tallystream.engine.JobSandbox;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.IsolatedRunRequest;
import io.tallystream.protocol.proto.IsolatedRunResult;
import io.tallystream.protocol.proto.JobVersion;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Isolates tasks in the child process, and stops each call that exceeds the timeout.
 *
 * <p>A full timeout for each of a thousand records would take hours. So once several calls have
 * failed in one loop, a later call is stopped early while it is in that same loop.
 */
final class PoisonDetector {
  private static final String TIMEOUT_CAUSE = "did not return";
  private static final String HEAP_CAUSE = "exhausted the heap";

  /** How many calls must have failed at a site before it stops others early. */
  private static final int KNOWN_SITE_FAILURE_COUNT = 3;

  private static final long EARLY_STOP_MILLIS = 100;
  private static final long EARLY_STOP_BYTES = 32 << 20;

  /** An early stop needs this multiple of what the greediest call that returned has used. */
  private static final int EARLY_STOP_FACTOR = 10;

  /** A function can catch a stop, so it is repeated for this many ticks. */
  private static final int MAX_STOP_COUNT = 200;

  /** How long one task may reload classes after errors that the job's code throws on purpose. */
  private static final long OPTIONAL_RELOAD_NANOS = 1_000_000_000;

  /** The job's frames of a stack, in one version of the job, and how a call there failed. */
  private record Site(JobVersion version, List<String> frames, String cause) {}

  private final JobResolver resolver;
  private final int partitionCount;
  private final long timeoutMillis;
  private final long functionBytes;
  private final JobThread thread = new JobThread();

  // The observer and the job's thread share the following, under this object's lock.
  private final Map<Site, Integer> failureCounts = new HashMap<>();
  private final Set<List<String>> callStacks = new HashSet<>();
  private JobThread.@Nullable CallUsage usage;
  private boolean callFailed;
  private String stopCause = "";
  private int stopCount;
  private JobVersion version = JobVersion.getDefaultInstance();
  private long maxReturnedMillis;
  private long maxReturnedBytes;
  private long reloadNanos;
  private boolean usable = true;
  private @Nullable ReloadableFunctions functions;

  PoisonDetector(JobResolver resolver, int partitionCount, long timeoutMillis, long functionBytes) {
    this.resolver = resolver;
    this.partitionCount = partitionCount;
    this.timeoutMillis = timeoutMillis;
    this.functionBytes = functionBytes;
  }

  /** Returns false once a call could not be stopped, so that the process must end. */
  synchronized boolean isUsable() {
    return usable;
  }

  IsolatedRunResult isolateTask(
      IsolatedRunRequest request, List<ByteSlice> stateChunks, List<ByteSlice> inputs) {
    startTask(request.getHeader().getJobVersion());
    IsolatedTask isolatedTask = new IsolatedTask(request, this::describeError);
    Future<IsolatedRunResult> result =
        thread.submitTask(() -> isolatedTask.runTask(compileJob(request), stateChunks, inputs));
    while (JobThread.awaitTick(result)) {
      try {
        if (!observeCall()) {
          return abandonTask(isolatedTask);
        }
      } catch (OutOfMemoryError full) {
        // The function has filled the heap, and gets the same error.
      }
    }
    return JobThread.getResult(result);
  }

  private CompiledJob compileJob(IsolatedRunRequest request) {
    if (functions != null) {
      functions.releaseFunctions();
    }
    functions = new ReloadableFunctions(() -> loadPipeline(request), this::checkNotStopped);
    return JobCompiler.compileVersion(
        functions.createPipeline(), request.getInitialInputFieldCount(), partitionCount);
  }

  /** Loads the request's job version from new classes, for the calling thread. */
  private Pipeline loadPipeline(IsolatedRunRequest request) {
    JobVersion jobVersion = request.getHeader().getJobVersion();
    ByteSlice jar = ByteStrings.toSlice(request.getJar());
    resolver.discardClassLoaders();
    Thread.currentThread().setContextClassLoader(PoisonDetector.class.getClassLoader());
    Optional<Pipeline> version1Pipeline =
        PlanRules.forHeader(request.getHeader()) == PlanRules.VERSION_1
            ? resolver.resolveVersion1Pipeline(jobVersion, jar)
            : Optional.empty();
    if (version1Pipeline.isPresent()) {
      return version1Pipeline.get();
    }
    resolver.findClassLoader(jar).ifPresent(Thread.currentThread()::setContextClassLoader);
    return resolver.resolvePipeline(jobVersion, jar);
  }

  /** Fails a call that was stopped, even if its function has caught or wrapped the stop. */
  private synchronized void checkNotStopped() {
    if (!stopCause.isEmpty() && isCallObserved()) {
      throw new JobSandbox.LimitError("a call that was stopped");
    }
  }

  private boolean isCallObserved() {
    return usage != null && usage.call().equals(thread.getMonitor().findCall());
  }

  private synchronized void startTask(JobVersion taskVersion) {
    version = taskVersion;
    reloadNanos = 0;
  }

  /** Returns false if the call in progress must be stopped and cannot be. */
  private synchronized boolean observeCall() {
    JobThread.CallUsage previous = usage;
    JobThread.CallUsage current = thread.measureCall();
    usage = current;
    if (previous != null && (current == null || !current.call().equals(previous.call()))) {
      finishCall(previous);
    }
    if (current == null
        || callFailed
        || (current.elapsedMillis() < Math.min(EARLY_STOP_MILLIS, timeoutMillis)
            && current.allocatedBytes() < EARLY_STOP_BYTES)) {
      return true;
    }
    List<String> frames = formatFrames(thread.listJobFrames());
    if (frames.isEmpty() || !current.call().equals(thread.getMonitor().findCall())) {
      return true;
    }
    callStacks.add(frames);
    if (stopCause.isEmpty()) {
      stopCause = findStopCause(current, frames);
    }
    return stopCause.isEmpty() || (stopCount++ < MAX_STOP_COUNT && thread.stopCall());
  }

  /**
   * Omits the generated part of a lambda's class name, which changes whenever the job is loaded.
   */
  static List<String> formatFrames(List<StackTraceElement> frames) {
    return frames.stream()
        .map(frame -> frame.toString().replaceFirst("\\$\\$Lambda.*", ""))
        .toList();
  }

  private void finishCall(JobThread.CallUsage last) {
    if (!callFailed && stopCause.isEmpty()) {
      maxReturnedMillis = Math.max(maxReturnedMillis, last.elapsedMillis());
      maxReturnedBytes = Math.max(maxReturnedBytes, last.allocatedBytes());
    }
    callFailed = false;
    stopCause = "";
    stopCount = 0;
    callStacks.clear();
  }

  private String findStopCause(JobThread.CallUsage current, List<String> frames) {
    if (current.elapsedMillis() > timeoutMillis
        || (isKnownSite(frames, TIMEOUT_CAUSE)
            && current.elapsedMillis()
                > Math.max(EARLY_STOP_MILLIS, EARLY_STOP_FACTOR * maxReturnedMillis))) {
      return TIMEOUT_CAUSE;
    }
    return isKnownSite(frames, HEAP_CAUSE)
            && current.allocatedBytes()
                > Math.max(EARLY_STOP_BYTES, EARLY_STOP_FACTOR * maxReturnedBytes)
        ? HEAP_CAUSE
        : "";
  }

  private boolean isKnownSite(List<String> frames, String cause) {
    return failureCounts.getOrDefault(new Site(version, frames, cause), 0)
        >= KNOWN_SITE_FAILURE_COUNT;
  }

  /** Runs on the job's thread, after the function's frames are gone. */
  private synchronized String describeError(Error error) {
    // A stop that arrives after its call has returned hits a record that is not at fault.
    boolean observed = isCallObserved();
    String cause;
    if (observed && !stopCause.isEmpty()) {
      cause = stopCause;
    } else if (error instanceof OutOfMemoryError && hadFunctionHeap()) {
      cause = HEAP_CAUSE;
    } else if (error instanceof OutOfMemoryError
        || error.getClass().getName().equals("java.lang.ThreadDeath")) {
      throw error;
    } else {
      cause = IsolatedTask.describeThrown(error);
    }
    if (observed) {
      callFailed = true;
      callStacks.forEach(
          frames -> failureCounts.merge(new Site(version, frames, cause), 1, Integer::sum));
    }
    // These end a call at any instruction, or leave a class unusable. Any other error comes from a
    // throw statement, like an exception, after which a worker also keeps its classes.
    boolean requiresReload =
        (observed && !stopCause.isEmpty())
            || error instanceof OutOfMemoryError
            || error instanceof StackOverflowError
            || error instanceof LinkageError
            || error.getCause() instanceof Error;
    if (usable && (requiresReload || reloadNanos < OPTIONAL_RELOAD_NANOS)) {
      reloadFunctions(error);
    }
    return cause;
  }

  private void reloadFunctions(Error error) {
    // The backtrace refers to the previous classes, and so retains their static fields.
    error.fillInStackTrace();
    long startNanos = System.nanoTime();
    try {
      Objects.requireNonNull(functions).reloadFunctions();
    } catch (OutOfMemoryError previousClassesRetained) {
      // The task ends with the records found so far, and another process finds the rest.
      usable = false;
    }
    reloadNanos += System.nanoTime() - startNanos;
  }

  /** Returns whether the heap was exhausted by the call, rather than by the task's own data. */
  private boolean hadFunctionHeap() {
    Runtime runtime = Runtime.getRuntime();
    System.gc();
    return runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory() >= functionBytes;
  }

  /** Reports the call in progress and the records before it. Another process finds the rest. */
  private IsolatedRunResult abandonTask(IsolatedTask isolatedTask) {
    synchronized (this) {
      usable = false;
    }
    try {
      thread.getMonitor().handleError(new JobSandbox.LimitError("a call that cannot be stopped"));
    } catch (JobSandbox.LimitError unattributed) {
      // The call has no record, or the task is over its limit.
    }
    return isolatedTask.getResult(false);
  }
}
