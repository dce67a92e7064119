package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.Pipeline;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.JobVersion;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Replays batches outside a cluster, and yields the records that they billed. Not thread-safe. */
public final class BatchItemizer {
  private final VersionedJob job;
  private @Nullable BilledRecordCollector collector;
  private JobVersion collectorVersion = JobVersion.getDefaultInstance();
  private boolean copiesFields = true;

  /** {@code job} must come from {@link JobCompiler}. */
  public BatchItemizer(CompiledJob job) {
    this.job = (VersionedJob) job;
  }

  public Pipeline getInitialPipeline() {
    return job.getInitialProgram().pipeline;
  }

  /**
   * Sets whether the rows have the copies of {@link StoredColumns}, as they do by default. Without
   * them, a replay refuses a record whose id an output field changes, unless lookups replay the
   * batches of such rows.
   */
  public void setCopiesFields(boolean copiesFields) {
    this.copiesFields = copiesFields;
    collector = null;
  }

  /**
   * Applies a batch to {@code states}, and returns the sum of their row digests.
   *
   * @param consumer receives each partition's rows of {@link StoredColumns}, valid during the call
   */
  public long replayBatch(
      BatchPlan plan,
      List<List<ByteSlice>> blocksByRange,
      List<PartitionState> states,
      Consumer<Columns> consumer) {
    BatchHeader header = plan.getManifest().getHeader();
    BilledRecordCollector billedRecords = getCollector(header);
    billedRecords.startBatch(blocksByRange);
    BitSet partitions = new BitSet();
    states.forEach(state -> partitions.set(((KeyedPartition) state).getTables().partition));
    List<ByteSlice[]> mapOutputs =
        plan.getRangesList().stream()
            .map(
                range ->
                    job.mapRange(
                        header, range, blocksByRange.get(range.getRangeIndex()), partitions))
            .toList();
    long rowDigest = 0;
    for (PartitionState state : states) {
      KeyedPartition partition = (KeyedPartition) state;
      StateTables tables = partition.getTables();
      List<ByteSlice> shuffleBlocks =
          mapOutputs.stream().map(output -> output[tables.partition]).toList();
      billedRecords.getRecords().clear();
      tables.billedRecords = billedRecords;
      rowDigest +=
          partition.reduceBatch(header, shuffleBlocks, OutputForm.NONE).summary().rowDigest;
      tables.billedRecords = null;
      if (billedRecords.hasLostIds() && !lookupsReplayLostIds()) {
        throw new MalformedDataException(
            "an output field replaces a part of a record id in batch=%d, and Parquet files have a column for both only from feature_level=5; run 'tally cluster finalize-upgrade', and repeat the export after the next batch"
                .formatted(header.getBatch()));
      }
      consumer.accept(billedRecords.getRecords());
    }
    return rowDigest;
  }

  /** For any other job, a lookup would take the output field for the id. */
  private boolean lookupsReplayLostIds() {
    return !new StoredColumns(new BilledLayout(getInitialPipeline()))
        .listRequiredCopies()
        .isEmpty();
  }

  private BilledRecordCollector getCollector(BatchHeader header) {
    if (collector == null || !collectorVersion.equals(header.getJobVersion())) {
      collectorVersion = header.getJobVersion();
      int initialFieldCount = getInitialPipeline().source().getInputSchema().getFieldCount();
      collector =
          job.callWithProgram(
              header,
              program -> new BilledRecordCollector(program, initialFieldCount, copiesFields));
    }
    return collector;
  }
}
