package io.tallystream.worker.execution;

import io.tallystream.engine.JobSandbox;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.TaskId;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One run of the job's code on a compute thread, which may cover several tasks in turn. */
final class GuardedTask {
  private final JobSandbox sandbox;
  private final JobSandbox.Limit limit;
  private final boolean fromJar;
  private volatile TaskId currentTask = TaskId.getDefaultInstance();

  /** Built-in code runs outside the sandbox, which would cost it a thread switch. */
  GuardedTask(ExecutorContext context, JobSandbox.Limit limit, Stream<BatchHeader> headers) {
    sandbox = context.sandbox();
    this.limit = limit;
    fromJar = headers.anyMatch(context.job()::isSampled);
  }

  /** Returns the task that ran last, or one of batch 0. */
  TaskId getCurrentTask() {
    return currentTask;
  }

  void startTask(BatchHeader header, boolean reduce, int index) {
    currentTask = TaskIsolator.createTaskId(header, reduce, index);
  }

  /** Calls {@code computation}, whose only I/O is on spill files. */
  <T> T callJob(Supplier<T> computation) {
    return fromJar
        ? sandbox.runTask(limit, () -> JobErrorTracker.callEngine(computation))
        : JobErrorTracker.callEngine(computation);
  }
}
