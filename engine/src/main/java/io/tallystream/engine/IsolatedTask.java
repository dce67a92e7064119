package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.operator.CallMonitor;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.IsolatedRunRequest;
import io.tallystream.protocol.proto.IsolatedRunResult;
import io.tallystream.protocol.proto.PoisonRecords;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Runs one task only to list its poison records: those on which a function throws an {@link Error}.
 * The task continues without each of them, as it will once they are quarantined.
 *
 * <p>A later stage's input was computed with the poison records applied, so a row that follows one
 * from the same partition may fail only because of it. Such a row waits for the next search.
 */
public final class IsolatedTask {
  private static final String REASON_PREFIX = "poison_record: ";

  private final IsolatedRunRequest request;
  private final Function<Error, String> describeError;
  private final SortedMap<Long, String> reasonsByRecordKey = new TreeMap<>();

  /** The record keys of each forwarded block, and the blocks that have a poison record. */
  private List<long[]> forwardedRecordKeys = List.of();

  private final BitSet poisonedBlocks = new BitSet();
  private int deferredCount;

  /**
   * Prepares an isolated run. {@code describeError} returns what the function did, or throws the
   * error if the record is not at fault.
   */
  public IsolatedTask(IsolatedRunRequest request, Function<Error, String> describeError) {
    this.request = request;
    this.describeError = describeError;
  }

  public static String describeThrown(Error error) {
    return "threw " + error.getClass().getName();
  }

  public IsolatedRunResult runTask(
      CompiledJob job, List<ByteSlice> stateChunks, List<ByteSlice> inputs) {
    CallMonitor monitor = CallMonitor.getCurrent();
    monitor.setErrorHandler(this::addRecord);
    try {
      if (!request.getJar().isEmpty()) {
        job.addJar(ByteStrings.toSlice(request.getJar()));
      }
      if (request.hasRange()) {
        BitSet partitions = new BitSet();
        partitions.set(0, job.getPartitionCount());
        job.mapRange(request.getHeader(), request.getRange(), inputs, partitions);
      } else {
        PartitionState state = job.readCheckpoint(stateChunks);
        setForwardedRecordKeys(state.listForwardedRecordKeys(request.getHeader(), inputs));
        state.replayBatch(request.getHeader(), inputs);
      }
      return getResult(true);
    } catch (RuntimeException | Error failure) {
      return getResult(false);
    } finally {
      monitor.setErrorHandler(null);
    }
  }

  /**
   * Returns the records found so far; {@code finished} says whether the task has run to its end.
   */
  public synchronized IsolatedRunResult getResult(boolean finished) {
    IsolatedRunResult.Builder result = IsolatedRunResult.newBuilder();
    if (reasonsByRecordKey.size() > request.getMaxPoisonCount()) {
      return result.setOverLimit(true).build();
    }
    Map<PoisonRecords, PoisonRecords.Builder> groups = new LinkedHashMap<>();
    reasonsByRecordKey.forEach(
        (recordKey, reason) ->
            groups
                .computeIfAbsent(
                    PoisonRecords.newBuilder()
                        .setRangeIndex((int) (recordKey >>> 32))
                        .setReason(reason)
                        .build(),
                    PoisonRecords::toBuilder)
                .addRecordIndexes(recordKey.intValue()));
    groups.values().forEach(result::addRecords);
    return result.setInconclusive(!finished && groups.isEmpty()).build();
  }

  private synchronized void addRecord(String stepName, long recordKey, Error error) {
    // Only the engine's own steps see a record without its index.
    if (RecordRanks.isReference((int) recordKey)) {
      throw error;
    }
    String reason = REASON_PREFIX + stepName + " " + describeError.apply(error);
    if (markForwardedBlock(recordKey)) {
      reasonsByRecordKey.putIfAbsent(recordKey, reason);
    } else {
      deferredCount++;
    }
    if (reasonsByRecordKey.size() + deferredCount > request.getMaxPoisonCount()) {
      throw error;
    }
  }

  private synchronized void setForwardedRecordKeys(List<long[]> recordKeys) {
    forwardedRecordKeys = recordKeys;
  }

  /** Returns false if the record's forwarded block has an earlier poison record. */
  private boolean markForwardedBlock(long recordKey) {
    for (int index = 0; index < forwardedRecordKeys.size(); index++) {
      if (Arrays.binarySearch(forwardedRecordKeys.get(index), recordKey) >= 0) {
        boolean isFirst = !poisonedBlocks.get(index);
        poisonedBlocks.set(index);
        return isFirst;
      }
    }
    return true;
  }
}
