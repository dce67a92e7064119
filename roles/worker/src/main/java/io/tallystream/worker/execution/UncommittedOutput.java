package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.ReduceResult;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.ReduceSizes;
import io.tallystream.protocol.proto.SchemaVersion;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A batch's output for one partition, from the reducer until the ledger has it. */
final class UncommittedOutput {
  final long batch;
  final long retainedBytes;
  final ReduceSizes sizes;

  /** When the commit or the lookup of rejected records is next sent. */
  long dueMillis = Long.MIN_VALUE;

  int sendCount;
  int lookupCount;

  private final long planHash;
  private final long previousPlanHash;
  private final ReduceResult result;
  private final SortedMap<Integer, int[]> missingRecords;
  private final Map<Integer, ByteSlice> recordsByRange = new TreeMap<>();
  private @Nullable PartitionOutput output;

  UncommittedOutput(
      BatchHeader header, ReduceResult result, long stateGrowthBytes, long indexReserveBytes) {
    batch = header.getBatch();
    planHash = header.getPlanHash();
    previousPlanHash = header.getPreviousPlanHash();
    this.result = result;
    retainedBytes = result.getRetainedBytes();
    sizes =
        ReduceSizes.newBuilder()
            .setBatch(batch)
            .setEmittedBytes(result.estimateEmittedBytes())
            .setStateGrowthBytes(Math.max(0, stateGrowthBytes))
            .setIndexReserveBytes(indexReserveBytes)
            .setTouchedBytes(result.getTouchedBytes())
            .build();
    missingRecords = new TreeMap<>(result.getRejectedRecordIndexes());
    if (missingRecords.isEmpty()) {
      setOutput(buildOutput());
    }
  }

  /** Returns the output, or null while rejected records are missing. */
  @Nullable PartitionOutput getOutput() {
    return output;
  }

  /** Returns the record indexes that are still needed, by range index. */
  SortedMap<Integer, int[]> getMissingRecords() {
    return missingRecords;
  }

  SchemaVersion getRankSchema() {
    return result.getRankSchema();
  }

  /** Returns whether these were the last missing records, so that {@link #buildOutput} is due. */
  boolean addRecords(int rangeIndex, ByteSlice records) {
    if (missingRecords.remove(rangeIndex) == null) {
      return false;
    }
    recordsByRange.put(rangeIndex, records);
    return missingRecords.isEmpty();
  }

  /** Any thread may call this once no record is missing. */
  PartitionOutput buildOutput() {
    return result.completeOutput(recordsByRange).toBuilder()
        .setPlanHash(planHash)
        .setPreviousPlanHash(previousPlanHash)
        .build();
  }

  void setOutput(PartitionOutput completed) {
    output = completed;
    dueMillis = Long.MIN_VALUE;
    recordsByRange.clear();
  }
}
