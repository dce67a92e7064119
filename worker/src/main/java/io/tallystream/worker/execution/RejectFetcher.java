package io.tallystream.worker.execution;

import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.RecordLookup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Fetches the fields of records that a reducer rejected, which the shuffle does not carry. */
final class RejectFetcher {
  /** Doubles with each retry, because a retry adds to the load that delayed the answer. */
  private static final long TIMEOUT_MILLIS = 500;

  private static final int MAX_DOUBLING_COUNT = 3;

  private record RangeKey(long batch, int rangeIndex) {}

  private final AttemptSet attempts;

  RejectFetcher(AttemptSet attempts) {
    this.attempts = attempts;
  }

  /** Returns the lookups that are new or overdue, one per range, and restarts their timeouts. */
  List<RecordLookup> takeDueLookups(long nowMillis) {
    Map<RangeKey, RecordLookup.Builder> lookups = new LinkedHashMap<>();
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      for (UncommittedOutput pending : attempt.outputs) {
        if (pending.getOutput() == null && pending.dueMillis <= nowMillis) {
          pending.dueMillis =
              nowMillis + (TIMEOUT_MILLIS << Math.min(pending.lookupCount++, MAX_DOUBLING_COUNT));
          pending
              .getMissingRecords()
              .forEach(
                  (rangeIndex, recordIndexes) ->
                      lookups
                          .computeIfAbsent(
                              new RangeKey(pending.batch, rangeIndex),
                              key ->
                                  RecordLookup.newBuilder()
                                      .setBatch(key.batch())
                                      .setRangeIndex(key.rangeIndex()))
                          .addItems(
                              RecordLookup.Item.newBuilder()
                                  .setAttempt(attempt.spec.getAttempt())
                                  .setPartition(attempt.partition)
                                  .addAllRecordIndexes(recordIndexes)));
        }
      }
    }
    List<RecordLookup> result = new ArrayList<>();
    lookups.values().forEach(lookup -> result.add(lookup.build()));
    return result;
  }

  void handleResult(RecordLookup result) {
    for (RecordLookup.Item item : result.getItemsList()) {
      PartitionAttempt attempt = attempts.findAttempt(item.getPartition(), item.getAttempt());
      if (attempt != null) {
        attempt.outputs.stream()
            .filter(pending -> pending.batch == result.getBatch())
            .forEach(
                pending ->
                    pending.addRecords(
                        result.getRangeIndex(), ByteStrings.toSlice(item.getRecords())));
      }
    }
  }
}
