package io.tallystream.engine;

import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.job.BatchContext;
import io.tallystream.engine.operator.OperatorChain;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.Rejections;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.engine.operator.RowDigest;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.table.KeyedTable;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The reduce stage, with buffers that are reused by all partitions. Not thread-safe. */
final class ReduceTask {
  private static final int MAX_ROWS_PER_RECORD = 1 << 20;

  /** Sections are decoded until a chunk has this many rows, whose state fits the L2 cache. */
  private static final int TARGET_CHUNK_ROWS = 1024;

  private final Program program;
  private final OperatorChain chain;
  private final RowBatch input;
  private final BatchChanges changes;
  private final StateUpdater updater;
  private final Rejections rejections = new Rejections();
  private int[] rangeIndexes = new int[0];
  private long[] recordIndexes = new long[0];
  private long[] siteIds = new long[0];

  ReduceTask(Program program) {
    this.program = program;
    chain = program.createReduceChain();
    input = chain.getInput();
    changes = new BatchChanges(program);
    updater = new StateUpdater(program, chain.getOutput(), changes);
  }

  /** Applies a batch. Unless {@code encodeRows} is set, the result lacks the output rows. */
  PendingOutput reduceBatch(
      StateTables state, BatchHeader header, List<ByteSlice> sections, boolean encodeRows) {
    Reduction reduction = new Reduction(state, Program.createBatchContext(header));
    int firstNewRow = state.table.getRowCount();
    for (int rangeIndex = 0; rangeIndex < sections.size(); rangeIndex++) {
      ByteSlice section = sections.get(rangeIndex);
      if (section.length() > 0) {
        reduction.readSection(rangeIndex, section);
      }
      if (input.getRowCount() >= TARGET_CHUNK_ROWS) {
        reduction.reduceChunk();
      }
    }
    reduction.reduceChunk();
    changes.finishBatch(state, firstNewRow, reduction.context);
    long hash = KeyHash.combineHash(state.outputHash, header.getBatch());
    hash = KeyHash.combineHash(hash, RowDigest.computeDigest(changes.getChangedOutput()));
    hash = KeyHash.combineHash(hash, RowDigest.computeDigest(changes.getFinalOutput()));
    hash = KeyHash.combineHash(hash, reduction.inputHash);
    hash = KeyHash.combineHash(hash, reduction.summary.processedCount);
    hash = KeyHash.combineHash(hash, reduction.summary.shuffleChecksum);
    PartitionOutput.Builder output =
        PartitionOutput.newBuilder()
            .setBatch(header.getBatch())
            .setPartition(state.partition)
            .setPreviousHash(state.outputHash)
            .setOutputHash(hash);
    if (encodeRows && changes.getChangedOutput().getRowCount() > 0) {
      output.setRows(RowCodec.encodeRows(changes.getChangedOutput()));
    }
    if (encodeRows && changes.getFinalOutput().getRowCount() > 0) {
      output.setFinalRows(RowCodec.encodeRows(changes.getFinalOutput()));
    }
    state.batch = header.getBatch();
    state.outputHash = hash;
    return new PendingOutput(output.build(), reduction.summary, reduction.reasonsByRange);
  }

  /** The progress of one call. */
  private final class Reduction implements OperatorContext {
    final StateTables state;
    final BatchContext context;
    final BatchSummary summary = new BatchSummary(program.rejectSchema);
    final SortedMap<Integer, SortedMap<Integer, String>> reasonsByRange = new TreeMap<>();

    /** Covers the summaries of ranges and the records that this reducer rejects. */
    long inputHash;

    Reduction(StateTables state, BatchContext context) {
      this.state = state;
      this.context = context;
    }

    @Override
    public BatchContext getBatchContext() {
      return context;
    }

    @Override
    public KeyedTable getLookupTable(String name) {
      return state.getLookupTable(name);
    }

    /** Appends a section, in the layout of {@link SectionWriter}, to the chunk. */
    void readSection(int rangeIndex, ByteSlice section) {
      ByteReader reader = new ByteReader(section);
      // Rows of different records take at least a bit each; only one record's rows can take none.
      long maxCount = Math.max(MAX_ROWS_PER_RECORD, 8L * section.length());
      int count = reader.readCount((int) Math.min(Integer.MAX_VALUE, maxCount));
      if (count > 0) {
        int firstRow = input.getRowCount();
        input.getColumns().readRows(reader, count);
        if (rangeIndexes.length < firstRow + count) {
          rangeIndexes = RowBatch.ensureLength(rangeIndexes, firstRow + count);
          recordIndexes = Arrays.copyOf(recordIndexes, rangeIndexes.length);
          siteIds = Arrays.copyOf(siteIds, program.shufflesSiteIds ? rangeIndexes.length : 0);
        }
        Arrays.fill(rangeIndexes, firstRow, firstRow + count, rangeIndex);
        BitPacking.readColumn(reader, recordIndexes, firstRow, count);
        if (program.shufflesSiteIds) {
          BitPacking.readColumn(reader, siteIds, firstRow, count);
        }
      }
      ByteSlice encodedRows = section.slice(0, section.length() - reader.getRemaining());
      summary.consumedRowCount += count;
      summary.shuffleChecksum -= SectionWriter.computeChecksum(state.partition, encodedRows);
      if (reader.getRemaining() > 0) {
        ByteSlice encodedSummary = reader.readSlice(reader.getRemaining());
        summary.addSummary(ByteStrings.parseMessage(PartitionOutput.parser(), encodedSummary));
        inputHash = KeyHash.combineBytes(inputHash, encodedSummary);
      }
    }

    void reduceChunk() {
      if (input.getRowCount() == 0) {
        return;
      }
      assignOrigins();
      rejections.clear();
      chain.run(this, rejections, this::countFiltered);
      updater.updateState(state.table, context, rejections);
      rejections.getReasons().forEach(this::rejectRecord);
      input.getColumns().clear();
    }

    /** Gives the rows of one record, which are adjacent, the index of the first one. */
    private void assignOrigins() {
      input.resetOrigins();
      int[] origins = input.getOrigins();
      for (int index = 1; program.expandsRecords && index < input.getRowCount(); index++) {
        if (recordIndexes[index] == recordIndexes[index - 1]
            && rangeIndexes[index] == rangeIndexes[index - 1]) {
          origins[index] = origins[index - 1];
        }
      }
    }

    private void countFiltered(int origin) {
      if (program.shufflesSiteIds) {
        summary.countFiltered(siteIds[origin]);
      }
    }

    private void rejectRecord(int origin, String reason) {
      summary.countRejected(1);
      reasonsByRange
          .computeIfAbsent(rangeIndexes[origin], key -> new TreeMap<>())
          .put((int) recordIndexes[origin], reason);
      inputHash =
          KeyHash.combineBytes(
              KeyHash.combineHash(
                  inputHash, (long) rangeIndexes[origin] << 32 | recordIndexes[origin]),
              ByteSlice.wrap(reason.getBytes(StandardCharsets.UTF_8)));
    }
  }
}
