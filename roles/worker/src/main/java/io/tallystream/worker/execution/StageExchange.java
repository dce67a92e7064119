package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.StageLayout;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StageRequest;
import io.tallystream.protocol.proto.StageRows;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.worker.execution.ShuffleInbox.BatchInput;
import io.tallystream.worker.execution.StageBuffers.Plan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves forwarded rows between the stages of a job. A block depends only on its plan and its two
 * partitions, so a worker asks all workers for the blocks that it lacks, and accepts any attempt's
 * copy.
 */
final class StageExchange {
  /** A new attempt may start from a standby's state, which is a few batches old. */
  private static final int RETAINED_BATCH_COUNT = 4;

  /** The unapplied batches whose input an attempt requests. */
  private static final int REQUESTED_BATCH_COUNT = 4;

  private record RequestKey(Plan plan, List<Integer> sources) {}

  private record Subscriber(String worker, Plan plan, List<Integer> targets) {}

  private record Subscription(List<Integer> unsentSources, long expiryMillis) {}

  private final ExecutorContext context;
  private final AttemptSet attempts;
  private final ShuffleInbox inbox;
  private final StageLayout stages;
  private final Supplier<List<String>> workerNames;
  private final Map<Subscriber, Subscription> subscriptions = new LinkedHashMap<>();
  private long obsoleteBatch;

  StageExchange(
      ExecutorContext context,
      AttemptSet attempts,
      ShuffleInbox inbox,
      Supplier<List<String>> workerNames) {
    this.context = context;
    this.attempts = attempts;
    this.inbox = inbox;
    this.workerNames = workerNames;
    stages = context.job().getStageLayout();
  }

  void handlePoll(WorkerPoll poll) {
    long copiedBatch =
        poll.hasStandbyBatch()
            ? Math.min(poll.getStandbyBatch(), poll.getPublishedBatch())
            : poll.getPublishedBatch();
    obsoleteBatch = Math.min(copiedBatch, poll.getLeastAppliedBatch()) - RETAINED_BATCH_COUNT;
  }

  void handleRequest(String sender, StageRequest request) {
    subscriptions.put(
        new Subscriber(
            sender,
            new Plan(request.getBatch(), request.getPlanHash()),
            request.getTargetPartitionsList()),
        new Subscription(
            new ArrayList<>(request.getSourcePartitionsList()),
            context.getMonotonicMillis() + Timeouts.SETTLE_MILLIS));
  }

  void handleRows(StageRows rows) {
    for (StageRows.Block block : rows.getBlocksList()) {
      PartitionAttempt attempt = attempts.findAttempt(block.getTargetPartition());
      if (attempt != null && rows.getBatch() > attempt.getAppliedBatch()) {
        StageBuffers.Input input =
            attempt.stageBuffers.getInput(new Plan(rows.getBatch(), rows.getPlanHash()));
        if (input.blocksBySource.putIfAbsent(
                    block.getSourcePartition(), ByteStrings.toSlice(block.getRows()))
                == null
            && input.requestDueMillis != Long.MIN_VALUE) {
          input.requestDueMillis = context.getMonotonicMillis() + Timeouts.REPORT_MILLIS;
        }
      }
    }
  }

  /** Returns the input of {@code attempt} for the batch of {@code mapOutput}, if it is complete. */
  @Nullable BatchInput findInput(PartitionAttempt attempt, @Nullable BatchInput mapOutput) {
    if (mapOutput == null || stages.getStageIndex(attempt.partition) == 0) {
      return mapOutput;
    }
    StageBuffers.Input input = attempt.stageBuffers.getInput(new Plan(mapOutput.header()));
    int stageIndex = stages.getStageIndex(attempt.partition);
    if (input.blocksBySource.size()
        < stages.getFirstPartition(stageIndex) - stages.getFirstPartition(stageIndex - 1)) {
      return null;
    }
    List<ByteSlice> blocks = List.copyOf(input.blocksBySource.values());
    return new BatchInput(
        mapOutput.header(), blocks, blocks.stream().mapToLong(ByteSlice::length).sum());
  }

  /** Sends the requests that are due, and the blocks that other workers await. */
  void sendMessages() {
    if (stages.stageCount() == 1) {
      return;
    }
    long nowMillis = context.getMonotonicMillis();
    attempts
        .getAttempts()
        .forEach(
            attempt -> attempt.stageBuffers.dropBatches(attempt.getAppliedBatch(), obsoleteBatch));
    sendRequests(nowMillis);
    subscriptions.values().removeIf(subscription -> subscription.expiryMillis() < nowMillis);
    subscriptions.forEach(this::sendRows);
  }

  private void sendRequests(long nowMillis) {
    Map<RequestKey, List<Integer>> targetsByRequest = new LinkedHashMap<>();
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      for (int offset = 1; offset <= REQUESTED_BATCH_COUNT; offset++) {
        BatchHeader header = inbox.findHeader(attempt.getAppliedBatch() + offset);
        if (header == null) {
          break;
        }
        StageBuffers.Input input = attempt.stageBuffers.getInput(new Plan(header));
        List<Integer> sources =
            input.requestDueMillis <= nowMillis ? listMissingSources(attempt, input) : List.of();
        if (!sources.isEmpty()) {
          input.requestDueMillis = nowMillis + Timeouts.REPORT_MILLIS;
          targetsByRequest
              .computeIfAbsent(
                  new RequestKey(new Plan(header), sources), absent -> new ArrayList<>())
              .add(attempt.partition);
        }
      }
    }
    targetsByRequest.forEach(
        (key, targets) -> {
          StageRequest request =
              StageRequest.newBuilder()
                  .setBatch(key.plan().batch())
                  .setPlanHash(key.plan().planHash())
                  .addAllSourcePartitions(key.sources())
                  .addAllTargetPartitions(targets)
                  .build();
          workerNames
              .get()
              .forEach(
                  worker ->
                      context
                          .messenger()
                          .sendMessage(worker, Envelope.newBuilder().setStageRequest(request)));
        });
  }

  private List<Integer> listMissingSources(PartitionAttempt attempt, StageBuffers.Input input) {
    return stages
        .listPartitions(stages.getStageIndex(attempt.partition) - 1)
        .boxed()
        .filter(source -> !input.blocksBySource.containsKey(source))
        .toList();
  }

  private void sendRows(Subscriber subscriber, Subscription subscription) {
    for (Iterator<Integer> sources = subscription.unsentSources().iterator(); sources.hasNext(); ) {
      int source = sources.next();
      PartitionAttempt attempt = attempts.findAttempt(source);
      List<ByteSlice> blocks =
          attempt == null ? null : attempt.stageBuffers.findOutput(subscriber.plan());
      if (blocks == null
          || !context.messenger().hasCredit(subscriber.worker(), Priority.PUBLICATION)) {
        continue;
      }
      int firstTarget = stages.getFirstPartition(stages.getStageIndex(source) + 1);
      StageRows.Builder rows =
          StageRows.newBuilder()
              .setBatch(subscriber.plan().batch())
              .setPlanHash(subscriber.plan().planHash());
      for (int target : subscriber.targets()) {
        rows.addBlocks(
            StageRows.Block.newBuilder()
                .setSourcePartition(source)
                .setTargetPartition(target)
                .setRows(ByteStrings.wrapSlice(blocks.get(target - firstTarget))));
      }
      sources.remove();
      context
          .messenger()
          .sendMessage(subscriber.worker(), Envelope.newBuilder().setStageRows(rows));
    }
  }
}
