package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.ReduceResult;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.PartitionOutput;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A batch's output for one partition, from the reducer until the ledger has it. */
final class UncommittedOutput {
  final long batch;

  /** When the commit or the lookup of rejected records is next sent. */
  long dueMillis = Long.MIN_VALUE;

  int sendCount;
  int lookupCount;

  private final long planHash;
  private final long previousPlanHash;
  private final ReduceResult result;
  private final SortedMap<Integer, List<Integer>> missingRecords;
  private final Map<Integer, ByteSlice> recordsByRange = new TreeMap<>();
  private @Nullable PartitionOutput output;

  UncommittedOutput(BatchHeader header, ReduceResult result) {
    batch = header.getBatch();
    planHash = header.getPlanHash();
    previousPlanHash = header.getPreviousPlanHash();
    this.result = result;
    missingRecords = new TreeMap<>(result.getRejectedRecordIndexes());
    completeIfPossible();
  }

  /** Returns the output, or null while rejected records are missing. */
  @Nullable PartitionOutput getOutput() {
    return output;
  }

  /** Returns the record indexes that are still needed, by range index. */
  SortedMap<Integer, List<Integer>> getMissingRecords() {
    return missingRecords;
  }

  void addRecords(int rangeIndex, ByteSlice records) {
    if (missingRecords.remove(rangeIndex) != null) {
      recordsByRange.put(rangeIndex, records);
      completeIfPossible();
    }
  }

  private void completeIfPossible() {
    if (missingRecords.isEmpty()) {
      output =
          result.completeOutput(recordsByRange).toBuilder()
              .setPlanHash(planHash)
              .setPreviousPlanHash(previousPlanHash)
              .build();
      dueMillis = Long.MIN_VALUE;
    }
  }
}
