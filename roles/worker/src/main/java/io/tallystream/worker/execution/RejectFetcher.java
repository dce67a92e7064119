package io.tallystream.worker.execution;

import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.RecordLookup;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.runtime.TaskExecutor;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Fetches the fields of records that a reducer rejected, which the shuffle does not carry. */
final class RejectFetcher {
  /** Doubles with each retry, because a retry adds to the load that delayed the answer. */
  private static final long TIMEOUT_MILLIS = Timeouts.RETRY_MILLIS;

  private static final int MAX_DOUBLING_COUNT = 3;

  private record RangeKey(long batch, int rangeIndex, SchemaVersion rankSchema) {
    RecordLookup.Builder createLookup() {
      RecordLookup.Builder lookup =
          RecordLookup.newBuilder().setBatch(batch).setRangeIndex(rangeIndex);
      return rankSchema.getNumber() == 0 ? lookup : lookup.setRankSchema(rankSchema);
    }
  }

  private final AttemptSet attempts;
  private final TaskExecutor executor;
  private final Runnable onOutput;

  RejectFetcher(AttemptSet attempts, TaskExecutor executor, Runnable onOutput) {
    this.executor = executor;
    this.onOutput = onOutput;
    this.attempts = attempts;
  }

  /** Returns the lookups that are new or overdue, one per range, and restarts their timeouts. */
  List<RecordLookup> takeDueLookups(long nowMillis) {
    Map<RangeKey, RecordLookup.Builder> lookups = new LinkedHashMap<>();
    LongSet nextBatches = new LongArraySet();
    attempts.getAttempts().forEach(attempt -> nextBatches.add(attempt.getAppliedBatch() + 1));
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      for (UncommittedOutput pending : attempt.outputs) {
        if (!pending.getMissingRecords().isEmpty()
            && isLookupDue(pending, nextBatches, nowMillis)) {
          pending.dueMillis =
              nowMillis + (TIMEOUT_MILLIS << Math.min(pending.lookupCount++, MAX_DOUBLING_COUNT));
          pending
              .getMissingRecords()
              .forEach(
                  (rangeIndex, recordIndexes) ->
                      lookups
                          .computeIfAbsent(
                              new RangeKey(pending.batch, rangeIndex, pending.getRankSchema()),
                              RangeKey::createLookup)
                          .addItems(createItem(attempt, recordIndexes)));
        }
      }
    }
    List<RecordLookup> result = new ArrayList<>();
    lookups.values().forEach(lookup -> result.add(lookup.build()));
    return result;
  }

  void handleResult(RecordLookup result) {
    List<UncommittedOutput> completed = new ArrayList<>();
    for (RecordLookup.Item item : result.getItemsList()) {
      PartitionAttempt attempt = attempts.findAttempt(item.getPartition(), item.getAttempt());
      for (UncommittedOutput pending :
          attempt == null ? List.<UncommittedOutput>of() : attempt.outputs) {
        if (pending.batch == result.getBatch()
            && pending.addRecords(result.getRangeIndex(), ByteStrings.toSlice(item.getRecords()))) {
          completed.add(pending);
        }
      }
    }
    if (!completed.isEmpty()) {
      executor.submitTask(
          () -> completed.stream().map(UncommittedOutput::buildOutput).toList(),
          outputs -> {
            for (int index = 0; index < outputs.size(); index++) {
              completed.get(index).setOutput(outputs.get(index));
            }
            onOutput.run();
          });
    }
  }

  private static RecordLookup.Item.Builder createItem(
      PartitionAttempt attempt, int[] recordIndexes) {
    RecordLookup.Item.Builder item =
        RecordLookup.Item.newBuilder()
            .setAttempt(attempt.spec.getAttempt())
            .setPartition(attempt.partition);
    int previousIndex = 0;
    for (int recordIndex : recordIndexes) {
      item.addRecordIndexDeltas(recordIndex - previousIndex);
      previousIndex = recordIndex;
    }
    return item;
  }

  /**
   * Each lookup decodes its range, so the first one waits, for at most the timeout, until this
   * worker's other partitions have reduced the batch too.
   */
  private boolean isLookupDue(UncommittedOutput pending, LongSet nextBatches, long nowMillis) {
    if (pending.lookupCount == 0) {
      if (!nextBatches.contains(pending.batch)) {
        return true;
      }
      if (pending.dueMillis == Long.MIN_VALUE) {
        pending.dueMillis = nowMillis + TIMEOUT_MILLIS;
      }
    }
    return pending.dueMillis <= nowMillis;
  }
}
