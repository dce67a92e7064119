package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.RecordLookup;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.worker.storage.WorkerStorage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends reducers the records that they rejected. The lookups of a range that arrive while it waits
 * or runs share its next task, so that it is not decoded once for each of them.
 */
final class LookupServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LookupServer.class);
  private static final int MAX_QUEUED_RANGE_COUNT = 16_384;

  private record RangeKey(
      long batch, int rangeIndex, BlockInterval blocks, SchemaVersion rankSchema) {}

  private record ItemKey(String requester, long attempt, int partition) {}

  private final ExecutorContext context;
  private final Map<RangeKey, Map<ItemKey, RecordLookup.Item>> queuedItems = new LinkedHashMap<>();
  private final Set<RangeKey> runningRanges = new HashSet<>();

  LookupServer(ExecutorContext context) {
    this.context = context;
  }

  void answerLookup(RecordLookup lookup) {
    if (queuedItems.size() >= MAX_QUEUED_RANGE_COUNT) {
      return;
    }
    Map<ItemKey, RecordLookup.Item> items =
        queuedItems.computeIfAbsent(
            new RangeKey(
                lookup.getBatch(),
                lookup.getRangeIndex(),
                lookup.getBlocks(),
                lookup.getRankSchema()),
            range -> new LinkedHashMap<>());
    for (RecordLookup.Item item : lookup.getItemsList()) {
      items.put(new ItemKey(lookup.getRequester(), item.getAttempt(), item.getPartition()), item);
    }
    startTasks();
  }

  private void startTasks() {
    TaskExecutor executor = context.environment().getComputeExecutor();
    for (RangeKey range :
        queuedItems.keySet().stream()
            .filter(queued -> !runningRanges.contains(queued))
            .limit(executor.getParallelism() - runningRanges.size())
            .toList()) {
      Map<ItemKey, RecordLookup.Item> items = Objects.requireNonNull(queuedItems.remove(range));
      WorkerStorage.Reader reader = context.storage().createBlockReader(range.blocks());
      runningRanges.add(range);
      executor.submitTask(
          () -> extractRecords(range, items, reader.readAll()),
          answers -> {
            answers.forEach(
                (requester, answer) ->
                    context
                        .messenger()
                        .sendMessage(
                            requester, Envelope.newBuilder().setRecordLookupResult(answer)));
            finishTask(range);
          },
          failure -> {
            context.jobErrors().recordFailure(range.batch(), failure);
            LOGGER.warn(
                "A lookup of batch={} failed: {}",
                range.batch(),
                JobErrorTracker.describeFailure(failure));
            finishTask(range);
          });
    }
  }

  private void finishTask(RangeKey range) {
    runningRanges.remove(range);
    startTasks();
  }

  private Map<String, RecordLookup.Builder> extractRecords(
      RangeKey range, Map<ItemKey, RecordLookup.Item> items, List<ByteSlice> blocks) {
    List<int[]> groups = new ArrayList<>();
    for (RecordLookup.Item item : items.values()) {
      int[] recordIndexes = new int[item.getRecordIndexDeltasCount()];
      for (int index = 0, recordIndex = 0; index < recordIndexes.length; index++) {
        recordIndex += item.getRecordIndexDeltas(index);
        recordIndexes[index] = recordIndex;
      }
      groups.add(recordIndexes);
    }
    List<ByteSlice> records =
        JobErrorTracker.callEngine(
            () -> context.job().extractRecordGroups(range.rankSchema(), blocks, groups));
    Map<String, RecordLookup.Builder> answers = new LinkedHashMap<>();
    int groupIndex = 0;
    for (ItemKey item : items.keySet()) {
      answers
          .computeIfAbsent(
              item.requester(),
              requester ->
                  RecordLookup.newBuilder()
                      .setBatch(range.batch())
                      .setRangeIndex(range.rangeIndex()))
          .addItems(
              RecordLookup.Item.newBuilder()
                  .setAttempt(item.attempt())
                  .setPartition(item.partition())
                  .setRecords(ByteStrings.wrapSlice(records.get(groupIndex++))));
    }
    return answers;
  }
}
