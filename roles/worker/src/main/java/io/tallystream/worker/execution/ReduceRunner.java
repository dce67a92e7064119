package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.JobSandbox;
import io.tallystream.engine.PartitionState;
import io.tallystream.engine.ReduceResult;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BootstrapRequest;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.worker.execution.PartitionAttempt.Task;
import io.tallystream.worker.execution.ShuffleInbox.BatchInput;
import io.tallystream.worker.spill.StateCache;
import io.tallystream.worker.storage.WorkerStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks that use a partition's state, one at a time for each attempt: load, bootstrap,
 * reduce and checkpoint.
 */
final class ReduceRunner {
  /**
   * Small partitions share a task, and so a thread wake-up and a commit message, up to this much
   * input.
   */
  private static final long TASK_INPUT_BYTES = 512 << 10;

  private static final int MAX_PENDING_OUTPUTS = 8;
  private static final int MAX_CONCURRENT_BOOTSTRAPS = 4;

  private static final int STATE_PAGE_BYTES = 1 << 20;
  private static final int STATE_PAGE_LEVEL = 5;
  private static final int MAX_CONCURRENT_LOADS = 64;

  /** No image starts while those that await publication take this fraction of the heap. */
  private static final int IMAGE_HEAP_DIVISOR = 16;

  /** Beyond this fraction of the heap in outputs, an attempt waits for each commit. */
  private static final int OUTPUT_HEAP_DIVISOR = 8;

  /** Assumed for the batches of a task, whose outputs are unknown: each row may be rejected. */
  private static final int OUTPUT_BYTES_PER_INPUT_BYTE = 128;

  /** Consecutive batches for one attempt. Its task fills {@code forwardedBlocks}. */
  private record Work(
      PartitionAttempt attempt,
      List<BatchInput> inputs,
      JobSandbox.Limit limit,
      int minOmittedRowCount,
      Map<StageBuffers.Plan, List<ByteSlice>> forwardedBlocks) {
    void addForwardedBlocks(BatchHeader header, List<ByteSlice> blocks) {
      if (!blocks.isEmpty()) {
        forwardedBlocks.put(new StageBuffers.Plan(header), blocks);
      }
    }
  }

  private final ExecutorContext context;
  private final AttemptSet attempts;
  private final ShuffleInbox inbox;
  private final StageExchange stageExchange;
  private final TaskIsolator isolator;
  private final ImageSender imageSender;
  private final StageTimer stageTimer;
  private final Runnable onProgress;

  /** {@code onProgress} runs after every task. */
  ReduceRunner(
      ExecutorContext context,
      AttemptSet attempts,
      ShuffleInbox inbox,
      StageExchange stageExchange,
      TaskIsolator isolator,
      StageTimer stageTimer,
      Runnable onProgress) {
    this.isolator = isolator;
    imageSender = new ImageSender(context);
    this.context = context;
    this.attempts = attempts;
    this.inbox = inbox;
    this.stageExchange = stageExchange;
    this.stageTimer = stageTimer;
    this.onProgress = onProgress;
  }

  /** Starts the next task of every idle attempt that has one. */
  void startTasks(long publishedBatch) {
    long seedCount = 0;
    long loadCount = 0;
    long imageCount = 0;
    long imageBytes = 0;
    long freeOutputBytes = context.environment().getMaxHeapBytes() / OUTPUT_HEAP_DIVISOR;
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      seedCount += attempt.holdsBootstrap() ? 1 : 0;
      loadCount += attempt.isRunning(Task.LOAD) ? 1 : 0;
      imageCount += attempt.isRunning(Task.CHECKPOINT) ? 1 : 0;
      imageBytes += attempt.checkpoints.getImageBytes();
      freeOutputBytes -= attempt.estimateOutputBytes();
    }
    StateCache cache = context.stateCache();
    int maxLoadCount = cache.limitLoadCount(MAX_CONCURRENT_LOADS);
    int maxImageCount =
        imageBytes <= context.environment().getMaxHeapBytes() / IMAGE_HEAP_DIVISOR
            ? maxLoadCount
            : 0;
    long sentImageBytes =
        Math.max(context.storage().getOfferedCheckpointBytes(), imageSender.getRetainedBytes());
    List<Work> group = new ArrayList<>();
    long groupBytes = 0;
    for (PartitionAttempt attempt : listAttemptsByUrgency()) {
      if (!attempt.isIdle() || !attempt.getState().canStartUse(sentImageBytes)) {
        continue;
      }
      boolean needsImage =
          attempt.canStartTask(Task.CHECKPOINT) && attempt.checkpoints.needsImage();
      if (attempt.canStartTask(Task.LOAD) && !attempt.spec.hasStateSource()) {
        if (!attempt.spec.hasCheckpoint() || loadCount++ < maxLoadCount) {
          loadState(attempt);
        }
      } else if (attempt.canStartTask(Task.EXPORT_BOOTSTRAP)) {
        if (!attempt.holdsBootstrap()
            && seedCount++ < cache.limitLoadCount(MAX_CONCURRENT_BOOTSTRAPS)) {
          submitTask(
              attempt,
              Task.EXPORT_BOOTSTRAP,
              () ->
                  createBootstrap(
                      attempt.spec,
                      attempt.getState().readState(context.job()),
                      context.environment().getFeatureLevel().getActiveLevel()),
              attempt::setBootstrapChunks);
        }
      } else if (needsImage && attempt.getState().isLarge()) {
        // Its state is not loaded beside the image, which therefore must not await a publication.
        if (attempt.getAppliedBatch() <= getConfirmedBatch(attempt, publishedBatch)) {
          startImage(attempt);
        }
      } else if (needsImage && imageCount++ < maxImageCount) {
        startImage(attempt);
      } else if (attempt.canStartTask(Task.REDUCE)) {
        Work work = takeWork(attempt, freeOutputBytes);
        if (work == null) {
          continue;
        }
        freeOutputBytes -= work.inputs().size() * attempt.getMaxOutputBytes();
        if (attempt.getState().isSpilled()) {
          reduceGroup(List.of(work));
          continue;
        }
        if (!group.isEmpty()
            && (groupBytes >= TASK_INPUT_BYTES
                || isolatesBatches()
                || work.limit() != group.get(0).limit())) {
          reduceGroup(group);
          group = new ArrayList<>();
          groupBytes = 0;
        }
        group.add(work);
        groupBytes += work.inputs().stream().mapToLong(BatchInput::byteCount).sum();
      }
    }
    if (!group.isEmpty()) {
      reduceGroup(group);
    }
  }

  /** Spilled states load a few at a time, and publication waits for the one that is most behind. */
  private Collection<PartitionAttempt> listAttemptsByUrgency() {
    return context.stateCache().hasSpilledStates()
        ? attempts.getAttempts().stream()
            .sorted(Comparator.comparingLong(PartitionAttempt::getAppliedBatch))
            .toList()
        : attempts.getAttempts();
  }

  /** Stores the checkpoints whose batch is published with their attempt's output. */
  void storeCheckpoints(long publishedBatch) {
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      attempt.checkpoints.storeIfConfirmed(
          context, imageSender, getConfirmedBatch(attempt, publishedBatch));
    }
  }

  private static long getConfirmedBatch(PartitionAttempt attempt, long publishedBatch) {
    return Math.min(publishedBatch, attempt.getCommittedBatch());
  }

  private void startImage(PartitionAttempt attempt) {
    submitTask(
        attempt,
        Task.CHECKPOINT,
        attempt.checkpoints.createImageTask(context, attempt),
        attempt.checkpoints::setImage);
  }

  private void loadState(PartitionAttempt attempt) {
    if (!attempt.spec.hasCheckpoint()) {
      attempt.getState().setEmptyState(context.job().createState(attempt.partition));
      attempt.markLoaded();
      context.environment().getEventLoop().execute(onProgress);
      return;
    }
    WorkerStorage.Reader reader =
        context.storage().createCheckpointReader(attempt.spec.getCheckpoint());
    submitTask(
        attempt,
        Task.LOAD,
        () -> {
          attempt.getState().storeState(readCheckpoint(reader));
          return attempt;
        },
        loaded -> {
          loaded.markLoaded();
          context
              .getMetric("checkpoints_loaded_total", "Attempts that started from a checkpoint.")
              .increment();
        });
  }

  /** Holds one chunk at a time, since the whole image may not fit beside the state. */
  private PartitionState readCheckpoint(WorkerStorage.Reader reader) throws IOException {
    try {
      return context.job().readCheckpoint(reader.readLazily());
    } catch (UncheckedIOException unreadable) {
      throw Objects.requireNonNull(unreadable.getCause());
    }
  }

  private static List<BootstrapRequest> createBootstrap(
      AttemptSpec spec, PartitionState state, int featureLevel) {
    List<ByteSlice> image = spec.getSendsChangelog() ? state.exportChangelogImage() : List.of();
    List<List<ByteSlice>> pages =
        featureLevel >= STATE_PAGE_LEVEL ? splitImage(image) : List.of(image);
    List<EncodedRows> chunks =
        image.isEmpty()
            ? state.exportRows()
            : Collections.nCopies(pages.size(), EncodedRows.getDefaultInstance());
    List<BootstrapRequest> requests = new ArrayList<>();
    for (EncodedRows rows : chunks) {
      List<ByteSlice> page = image.isEmpty() ? image : pages.get(requests.size());
      requests.add(
          BootstrapRequest.newBuilder()
              .setGeneration(spec.getGeneration())
              .setAttempt(spec.getAttempt())
              .setPartition(spec.getPartition())
              .setBatch(state.getBatch())
              .setOutputHash(state.getOutputHash())
              .setChunkIndex(requests.size())
              .setChunkCount(chunks.size())
              .setRows(rows)
              .addAllStateChunks(page.stream().map(ByteStrings::wrapSlice).toList())
              .build());
    }
    return requests;
  }

  /** A ledger node holds one page at a time, so the state may exceed its heap. */
  private static List<List<ByteSlice>> splitImage(List<ByteSlice> image) {
    List<List<ByteSlice>> pages = new ArrayList<>();
    long byteCount = STATE_PAGE_BYTES;
    for (ByteSlice record : image) {
      if (byteCount >= STATE_PAGE_BYTES) {
        pages.add(new ArrayList<>());
        byteCount = 0;
      }
      pages.get(pages.size() - 1).add(record);
      byteCount += record.length();
    }
    return pages;
  }

  /** A failure discards a task's states and outputs, which must not include an earlier batch's. */
  private boolean isolatesBatches() {
    return !context.jobErrors().describeRecentError().isEmpty();
  }

  /** Takes the complete inputs that may run now under one limit, or starts their isolated run. */
  private @Nullable Work takeWork(PartitionAttempt attempt, long freeOutputBytes) {
    JobSandbox.Limit workLimit = null;
    List<BatchInput> inputs = new ArrayList<>();
    long inputBytes = 0;
    for (long batch = attempt.getAppliedBatch() + 1;
        batch <= attempt.getCommittedBatch() + (isolatesBatches() ? 1 : MAX_PENDING_OUTPUTS);
        batch++) {
      if (batch > attempt.getCommittedBatch() + 1
          && ((inputs.size() + 1) * attempt.getMaxOutputBytes() > freeOutputBytes
              || inputBytes * OUTPUT_BYTES_PER_INPUT_BYTE > freeOutputBytes)) {
        break;
      }
      BatchInput input =
          stageExchange.findInput(attempt, inbox.findInput(attempt.partition, batch));
      if (input == null) {
        break;
      }
      JobSandbox.Limit limit = isolator.findLimit(input.header(), true, attempt.partition);
      if (limit == null && inputs.isEmpty()) {
        isolator.isolateIfSuspect(attempt, input);
      }
      if (limit == null || (workLimit != null && limit != workLimit)) {
        break;
      }
      workLimit = limit;
      inbox.removeInput(attempt.partition, batch);
      inputs.add(input);
      inputBytes += input.byteCount();
      attempt.recordInput(input.byteCount());
    }
    return workLimit == null
        ? null
        : new Work(attempt, inputs, workLimit, attempt.minOmittedRowCount, new LinkedHashMap<>());
  }

  private void reduceGroup(List<Work> group) {
    GuardedTask guard =
        new GuardedTask(
            context,
            group.get(0).limit(),
            group.stream().flatMap(work -> work.inputs().stream()).map(BatchInput::header));
    submitTask(
        group.stream().map(Work::attempt).toList(),
        Task.REDUCE,
        () ->
            guard.callJob(
                () ->
                    group.stream()
                        .map(
                            work ->
                                work.attempt()
                                    .getState()
                                    .updateState(
                                        context.job(), state -> applyInputs(work, state, guard)))
                        .toList()),
        results -> {
          for (int index = 0; index < group.size(); index++) {
            Work work = group.get(index);
            BatchHeader lastHeader = work.inputs().get(work.inputs().size() - 1).header();
            work.attempt().addOutputs(lastHeader, results.get(index));
            work.attempt().stageBuffers.addOutputs(work.forwardedBlocks());
            stageTimer.recordReduce(lastHeader.getBatch());
            context
                .getMetric(
                    "replayed_batches_total",
                    "Partition batches recomputed from lineage without output.")
                .add(work.inputs().size() - results.get(index).size());
          }
        },
        failure -> {
          context.jobErrors().recordFailure(guard.getCurrentTask().getBatch(), failure);
          isolator.recordFailure(guard.getCurrentTask(), failure);
        });
  }

  private static List<UncommittedOutput> applyInputs(
      Work work, PartitionState state, GuardedTask guard) {
    List<UncommittedOutput> outputs = new ArrayList<>();
    for (BatchInput input : work.inputs()) {
      long batch = input.header().getBatch();
      guard.startTask(input.header(), true, work.attempt().partition);
      if (batch <= work.attempt().spec.getCommitAfterBatch()) {
        work.addForwardedBlocks(
            input.header(), state.replayBatch(input.header(), input.shuffleBlocks()));
      } else {
        long previousStateBytes = state.getRetainedBytes() + state.getIndexReserveBytes();
        ReduceResult result =
            work.attempt().spec.getSendsChangelog()
                ? state.applyBatchWithChanges(
                    input.header(), input.shuffleBlocks(), work.minOmittedRowCount())
                : state.applyBatch(input.header(), input.shuffleBlocks());
        work.addForwardedBlocks(input.header(), result.getForwardedBlocks());
        long reserveBytes = state.getIndexReserveBytes();
        long growthBytes = state.getRetainedBytes() + reserveBytes - previousStateBytes;
        outputs.add(new UncommittedOutput(input.header(), result, growthBytes, reserveBytes));
      }
    }
    return outputs;
  }

  private <T> void submitTask(
      PartitionAttempt owner, Task kind, Callable<T> task, Consumer<T> onSuccess) {
    submitTask(List.of(owner), kind, task, onSuccess, failure -> {});
  }

  /**
   * Runs {@code task}, which owns the states of {@code owners}; if it throws, they are discarded.
   */
  private <T> void submitTask(
      List<PartitionAttempt> owners,
      Task kind,
      Callable<T> task,
      Consumer<T> onSuccess,
      Consumer<Throwable> onFailure) {
    owners.forEach(attempt -> attempt.startTask(kind));
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            task,
            result -> {
              onSuccess.accept(result);
              owners.forEach(PartitionAttempt::finishTask);
              onProgress.run();
            },
            failure -> {
              context.jobErrors().recordFailure(failure);
              onFailure.accept(failure);
              owners.forEach(
                  attempt ->
                      attempts.failAttempt(attempt, JobErrorTracker.describeFailure(failure)));
              owners.forEach(PartitionAttempt::finishTask);
              onProgress.run();
            });
  }
}
