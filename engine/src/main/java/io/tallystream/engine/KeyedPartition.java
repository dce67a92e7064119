package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import io.tallystream.api.data.StageLayout;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.changelog.LookupTables;
import io.tallystream.protocol.changelog.StateImage;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.ImageHeader;
import io.tallystream.table.RowHashTable;
import io.tallystream.table.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** One partition's tables, driven by whichever version of the job each batch names. */
final class KeyedPartition implements PartitionState {
  private static final int MAX_EXPORT_CHUNK_BYTES = 4 << 20;

  private final VersionedJob job;
  private final StateTables state;

  KeyedPartition(VersionedJob job, StateTables state) {
    this.job = job;
    this.state = state;
  }

  @Override
  public long getBatch() {
    return state.batch;
  }

  @Override
  public long getOutputHash() {
    return state.outputHash;
  }

  @Override
  public List<long[]> listForwardedRecordKeys(BatchHeader header, List<ByteSlice> shuffleBlocks) {
    Program stage = job.getInitialProgram().selectStage(state.partition);
    return stage.stageIndex == 0
        ? List.of()
        : shuffleBlocks.stream()
            .map(
                block ->
                    new ForwardedRows(stage, List.of(block), header.getRangeCount())
                        .getRecordKeys())
            .toList();
  }

  @Override
  public long getKeyCount() {
    return state.table.getRowCount();
  }

  @Override
  public long getRetainedBytes() {
    long byteCount = state.table.getRetainedBytes();
    for (RowHashTable version : state.lookups.listVersions()) {
      byteCount += version.getRetainedBytes();
    }
    return byteCount;
  }

  @Override
  public long getIndexReserveBytes() {
    return state.table.getIndexReserveBytes();
  }

  @Override
  public ReduceResult applyBatch(BatchHeader header, List<ByteSlice> shuffleBlocks) {
    return reduceBatch(header, shuffleBlocks, OutputForm.ROWS);
  }

  @Override
  public ReduceResult applyBatchWithChanges(
      BatchHeader header, List<ByteSlice> shuffleBlocks, int minOmittedRowCount) {
    return PlanRules.forHeader(header) == PlanRules.VERSION_1
        ? applyBatch(header, shuffleBlocks)
        : reduceBatch(header, shuffleBlocks, OutputForm.withChanges(minOmittedRowCount));
  }

  @Override
  public List<ByteSlice> replayBatch(BatchHeader header, List<ByteSlice> shuffleBlocks) {
    return reduceBatch(header, shuffleBlocks, OutputForm.NONE).getForwardedBlocks();
  }

  @Override
  public void writeImage(Consumer<ByteSlice> onChunk) {
    Program program = job.getInitialProgram().selectStage(state.partition);
    ImageHeader header =
        ImageHeader.newBuilder()
            .setPartition(state.partition)
            .setPartitionCount(program.jobPartitionCount)
            .setBatch(state.batch)
            .setOutputHash(state.outputHash)
            .setHasChangelog(state.hasChangelog)
            .build();
    new StateImage(header, state.getContent(program.layout)).writeImage(onChunk);
  }

  @Override
  public List<ByteSlice> exportChangelogImage() {
    return state.hasChangelog
        ? state
            .getContent(job.getInitialProgram().selectStage(state.partition).layout)
            .encodeImageSteps()
        : List.of();
  }

  @Override
  public List<EncodedRows> exportRows() {
    StateLayout layout = job.getInitialProgram().selectStage(state.partition).layout;
    RowStore rows = state.table.getRows();
    return encodeChunks(rows, layout.outputSchema, rowIndex -> layout.hasOutput(rows, rowIndex));
  }

  @Override
  public Map<String, Integer> getLookupRowCounts() {
    Map<String, Integer> rowCounts = new TreeMap<>();
    state
        .lookups
        .getTables()
        .forEach((name, lookup) -> rowCounts.put(name, lookup.current().getRowCount()));
    return rowCounts;
  }

  @Override
  public List<EncodedRows> exportLookupRows(String tableName) {
    LookupTables.Lookup lookup = state.lookups.getTables().get(tableName);
    return lookup == null
        ? List.of()
        : encodeChunks(lookup.current().getRows(), lookup.current().getSchema(), rowIndex -> true);
  }

  private static List<EncodedRows> encodeChunks(
      RowStore rows, Schema schema, IntPredicate includesRow) {
    List<EncodedRows> chunks = new ArrayList<>();
    Columns chunk = new Columns(schema, 0);
    long chunkBytes = 0;
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      if (chunkBytes >= MAX_EXPORT_CHUNK_BYTES) {
        chunks.add(RowCodec.encodeRows(chunk));
        chunk.clear();
        chunkBytes = 0;
      }
      if (includesRow.test(rowIndex)) {
        rows.exportRows(rowIndex, 1, chunk);
        chunkBytes += rows.getRowBytes(rowIndex);
      }
    }
    chunks.add(RowCodec.encodeRows(chunk));
    return chunks;
  }

  StateTables getTables() {
    return state;
  }

  PendingOutput reduceBatch(BatchHeader header, List<ByteSlice> shuffleBlocks, OutputForm form) {
    StageLayout stages = job.getStageLayout();
    int stageIndex = stages.getStageIndex(state.partition);
    long blockCount =
        stageIndex == 0 ? header.getRangeCount() : stages.listPartitions(stageIndex - 1).count();
    if (header.getBatch() != state.batch + 1 || shuffleBlocks.size() != blockCount) {
      throw new IllegalArgumentException(
          "partition=%d expected batch=%d with %d sections, got batch=%d with %d"
              .formatted(
                  state.partition,
                  state.batch + 1,
                  blockCount,
                  header.getBatch(),
                  shuffleBlocks.size()));
    }
    PendingOutput output =
        job.callWithProgram(
            header,
            program ->
                program
                    .selectStage(state.partition)
                    .reduceTasks
                    .callWithInstance(
                        task -> task.reduceBatch(state, header, shuffleBlocks, form)));
    return header.hasFirstPlanHash() ? coverPlanHash(output, header) : output;
  }

  /**
   * Makes the hash of a replanned batch's output cover its plan. The ledger then refuses to
   * continue from the commits or the state of a replaced plan, even where only private fields
   * differ.
   */
  private PendingOutput coverPlanHash(PendingOutput output, BatchHeader header) {
    state.outputHash = KeyHash.combineHash(state.outputHash, header.getPlanHash());
    return new PendingOutput(
        output.rows().toBuilder().setOutputHash(state.outputHash).build(),
        output.summary(),
        output.reducerRejects(),
        output.rankSchema(),
        output.forwardedBlocks(),
        output.touchedBytes());
  }
}
