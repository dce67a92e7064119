package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.JobSandbox;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.IsolatedRunRequest;
import io.tallystream.protocol.proto.IsolatedRunResult;
import io.tallystream.protocol.proto.IsolatedRunStatus;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.SuspectBatch;
import io.tallystream.protocol.proto.TaskId;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.worker.execution.PartitionAttempt.Task;
import io.tallystream.worker.storage.WorkerStorage;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers which tasks failed in the job's code, keeps them from running again, and isolates the
 * tasks that the leader suspects, one at a time.
 */
final class TaskIsolator {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskIsolator.class);

  /** How long a task stays blocked by a failure that no isolated run has explained. */
  private static final long RETRY_DELAY_MILLIS = Timeouts.LOSS_MILLIS;

  private static final IsolatedRunResult CLEAN = IsolatedRunResult.getDefaultInstance();
  private static final IsolatedRunResult INCONCLUSIVE =
      IsolatedRunResult.newBuilder().setInconclusive(true).build();

  private static final class Entry {
    final IsolatedRunStatus.Builder status;
    long updateMillis;

    Entry(TaskId task) {
      status = IsolatedRunStatus.newBuilder().setTask(task);
    }
  }

  private record IsolatedRun(
      Entry entry, BatchHeader header, Callable<IsolatedRunResult> task, Runnable onFinished) {}

  private final ExecutorContext context;
  private final Runnable onProgress;
  private final Runnable reportSender;
  private final TaskExecutor executor;
  private final Map<TaskId, Entry> entries = new LinkedHashMap<>();
  private final Deque<IsolatedRun> queue = new ArrayDeque<>();
  private List<SuspectBatch> suspectBatches = List.of();
  private long intentBatch;
  private long tolerantVersionNumber = -1;
  private boolean running;

  /** {@code reportSender} tells the leader of a failure or a result before its next poll. */
  TaskIsolator(ExecutorContext context, Runnable onProgress, Runnable reportSender) {
    this.context = context;
    this.onProgress = onProgress;
    this.reportSender = reportSender;
    executor = context.environment().createSerialExecutor("screening");
  }

  static TaskId createTaskId(BatchHeader header, boolean reduce, int index) {
    return TaskId.newBuilder()
        .setBatch(header.getBatch())
        .setPlanHash(header.getPlanHash())
        .setReduce(reduce)
        .setIndex(index)
        .build();
  }

  void handlePoll(WorkerPoll poll) {
    intentBatch = poll.getIntentBatch();
    suspectBatches = poll.getSuspectBatchesList();
    entries.keySet().removeIf(task -> task.getBatch() <= intentBatch);
  }

  void handleReplan() {
    entries.clear();
  }

  List<IsolatedRunStatus> listIsolatedRuns() {
    return entries.values().stream().map(entry -> entry.status.build()).toList();
  }

  /** Returns the limit of the code of {@code header}, where nothing is known about the task. */
  JobSandbox.Limit getDefaultLimit(BatchHeader header) {
    return header.getJobVersion().getNumber() == tolerantVersionNumber
        ? JobSandbox.Limit.TOLERANT
        : JobSandbox.Limit.STRICT;
  }

  /** Returns the limit under which a task may run now, or null if it must not. */
  JobSandbox.@Nullable Limit findLimit(BatchHeader header, boolean reduce, int index) {
    if (header.getBatch() <= intentBatch) {
      return JobSandbox.Limit.VERIFIED;
    }
    Entry entry = entries.isEmpty() ? null : entries.get(createTaskId(header, reduce, index));
    if (entry == null || !entry.status.hasResult()) {
      boolean blocked =
          (reduce && findSuspect(header).isPresent())
              || (entry != null
                  && entry.status.getFailed()
                  && (entry.status.getPending() || !isRetryDue(entry)));
      return blocked ? null : getDefaultLimit(header);
    }
    if (entry.status.getResult().equals(CLEAN)) {
      return JobSandbox.Limit.VERIFIED;
    }
    return entry.status.getResult().getInconclusive() && isRetryDue(entry)
        ? JobSandbox.Limit.TOLERANT
        : null;
  }

  /** Records the failure of a task, unless something else than the job's code caused it. */
  void recordFailure(TaskId task, Throwable failure) {
    if (failure instanceof Error && task.getBatch() > intentBatch) {
      boolean isFirstFailure = entries.isEmpty();
      Entry entry = entries.computeIfAbsent(task, Entry::new);
      entry.status.setFailed(true);
      if (entry.status.getResult().getRecordsCount() == 0
          && !entry.status.getResult().getOverLimit()) {
        entry.status.clearResult();
      }
      entry.updateMillis = context.getMonotonicMillis();
      if (isFirstFailure) {
        reportSender.run();
      }
    }
  }

  void isolateRanges(BatchLaunch launch) {
    BatchHeader header = launch.getHeader();
    for (PlanRange range : launch.getRangesList()) {
      TaskId task = createTaskId(header, false, range.getRangeIndex());
      if (needsIsolatedRun(task)) {
        IsolatedRunRequest request =
            startRequest(header, launch.getMaxPoisonCount()).setRange(range).build();
        WorkerStorage.Reader reader = context.storage().createBlockReader(range.getBlocks());
        addIsolatedRun(
            task,
            header,
            () -> context.sandbox().isolateTask(request, List.of(), reader.readAll()),
            () -> {});
      }
    }
  }

  /**
   * Isolates the next task of an idle attempt if its batch is suspect, and holds its state
   * meanwhile.
   */
  void isolateIfSuspect(PartitionAttempt attempt, ShuffleInbox.BatchInput input) {
    TaskId task = createTaskId(input.header(), true, attempt.partition);
    Optional<SuspectBatch> suspect = findSuspect(input.header());
    if (suspect.isPresent() && needsIsolatedRun(task)) {
      IsolatedRunRequest request =
          startRequest(input.header(), suspect.get().getMaxPoisonCount())
              .setStateBytes(attempt.getState().getRetainedBytes())
              .build();
      attempt.startTask(Task.ISOLATED_RUN);
      addIsolatedRun(
          task,
          input.header(),
          () ->
              context
                  .sandbox()
                  .isolateTask(request, attempt.getState().readImage(), input.shuffleBlocks()),
          attempt::finishTask);
    }
  }

  private boolean isRetryDue(Entry entry) {
    return context.getMonotonicMillis() - entry.updateMillis >= RETRY_DELAY_MILLIS;
  }

  private Optional<SuspectBatch> findSuspect(BatchHeader header) {
    return suspectBatches.stream()
        .filter(suspect -> suspect.getPlanHash() == header.getPlanHash())
        .findFirst();
  }

  private boolean needsIsolatedRun(TaskId task) {
    Entry entry = entries.get(task);
    return task.getBatch() > intentBatch
        && (entry == null || (!entry.status.getPending() && !entry.status.hasResult()));
  }

  private IsolatedRunRequest.Builder startRequest(BatchHeader header, int maxPoisonCount) {
    IsolatedRunRequest.Builder request =
        IsolatedRunRequest.newBuilder().setHeader(header).setMaxPoisonCount(maxPoisonCount);
    ByteSlice jar = context.job().findJar(header.getJobVersion().getJarHash());
    return jar == null ? request : request.setJar(ByteStrings.wrapSlice(jar));
  }

  private void addIsolatedRun(
      TaskId task, BatchHeader header, Callable<IsolatedRunResult> call, Runnable onFinished) {
    Entry entry = entries.computeIfAbsent(task, Entry::new);
    entry.status.setPending(true);
    queue.addLast(new IsolatedRun(entry, header, call, onFinished));
    startNextIsolatedRun();
  }

  private void startNextIsolatedRun() {
    while (!running && !queue.isEmpty()) {
      IsolatedRun isolatedRun = queue.removeFirst();
      if (entries.get(isolatedRun.entry().status.getTask()) != isolatedRun.entry()) {
        isolatedRun.onFinished().run();
        continue;
      }
      running = true;
      executor.submitTask(
          () -> callWithRetry(isolatedRun.task()),
          result -> finishIsolatedRun(isolatedRun, result),
          failure -> {
            LOGGER.warn(
                "An isolated run of batch={} failed: {}",
                isolatedRun.header().getBatch(),
                JobErrorTracker.describeFailure(failure));
            finishIsolatedRun(isolatedRun, INCONCLUSIVE);
          });
    }
  }

  /** An inconclusive result delays the batch by seconds, which one lost child process need not. */
  private static IsolatedRunResult callWithRetry(Callable<IsolatedRunResult> task)
      throws Exception {
    try {
      return task.call();
    } catch (IOException firstFailure) {
      return task.call();
    }
  }

  private void finishIsolatedRun(IsolatedRun isolatedRun, IsolatedRunResult result) {
    running = false;
    Entry entry = isolatedRun.entry();
    if (entry.status.getFailed() && result.equals(CLEAN)) {
      tolerantVersionNumber = isolatedRun.header().getJobVersion().getNumber();
    }
    entry.status.setPending(false).setResult(result);
    entry.updateMillis = context.getMonotonicMillis();
    context
        .getMetric(
            "task_screenings_total", "Tasks that ran in a child process to find poison records.")
        .increment();
    isolatedRun.onFinished().run();
    startNextIsolatedRun();
    onProgress.run();
    if (!running) {
      reportSender.run();
    }
  }
}
