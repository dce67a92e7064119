package io.tallystream.engine;

import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.PartialRejects;
import io.tallystream.api.job.BatchContext;
import io.tallystream.api.job.Window;
import io.tallystream.engine.operator.OperatorChain;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.engine.operator.Rejections;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.engine.operator.RowDigest;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.OutputChecksums;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.SplitRecords;
import io.tallystream.protocol.SplitRecords.PartOutcome;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.proto.StateImageHeader.FieldHorizon;
import io.tallystream.table.RowHashTable;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The reduce stage, with buffers that are reused by all partitions. Not thread-safe. */
final class ReduceTask {
  /** The most rows of one record, and the most records of a range with ranks. */
  static final int MAX_EQUAL_ROW_COUNT = 1 << 20;

  /** Shuffle blocks are decoded until a chunk has this many rows, whose state fits the L2 cache. */
  private static final int TARGET_CHUNK_ROWS = 1024;

  /** Sliding windows multiply rows, so a chunk is applied in slices that yield about this many. */
  private static final int TARGET_WINDOW_ROWS = 16_384;

  /** The rows of a slice if the chain adds strings, each of which can take 64 KiB. */
  private static final int TARGET_STRING_ROWS = 256;

  /** The most rows of a batch that is one chunk. They take about 10 MB of buffers. */
  private static final int MAX_SINGLE_CHUNK_ROWS = 1 << 16;

  private final Program program;
  private final BatchContexts contexts;
  private final OperatorChain chain;

  /** The decoded chunk. Unless it is applied in slices, it is the chain's input. */
  private final RowBatch input;

  private final int windowsPerRow;
  private final boolean addsStrings;
  private final boolean supportsSortedRows;
  private final FieldResets fieldResets;
  private final BatchChanges changes;
  private final StateUpdater updater;
  private final ReversalUpdater reversals;
  private final Rejections rejections = new Rejections();
  private int[] rangeIndexes = new int[0];
  private long[] recordIndexes = new long[0];
  private long[] siteIds = new long[0];
  private long[] correctionCodes = new long[0];
  private long[] splits = new long[0];

  /**
   * By range, its first row in the chunk; -1 unless {@link #recordIndexes} has its counts of
   * dropped records.
   */
  private int[] firstRankedRows = new int[0];

  ReduceTask(Program program) {
    this.program = program;
    contexts = new BatchContexts(program.pipeline.window());
    chain = program.createReduceChain();
    windowsPerRow = program.pipeline.window().map(Window::getMaxWindowsPerRow).orElse(1);
    addsStrings =
        chain.getOutput().getColumns().getSchema().fields().stream()
            .skip(program.shuffleSchema.getFieldCount())
            .anyMatch(field -> field.type() == FieldType.STRING);
    input =
        windowsPerRow == 1 && !addsStrings ? chain.getInput() : new RowBatch(program.shuffleSchema);
    supportsSortedRows =
        windowsPerRow == 1
            && !program.expandsRecords
            && program.stageIndex == 0
            && !program.layout.hasStatus
            && program.pipeline.finalPredicate().isEmpty()
            && chain.getOutput().getColumns().getSchema().fields().stream()
                .noneMatch(field -> field.type() == FieldType.STRING)
            && program.shuffleSchema.fields().stream()
                .noneMatch(field -> field.type() == FieldType.STRING);
    fieldResets = new FieldResets(program);
    changes = new BatchChanges(program, fieldResets);
    reversals = new ReversalUpdater(program, changes);
    updater = new StateUpdater(program, chain.getOutput(), changes, fieldResets);
  }

  PendingOutput reduceBatch(
      StateTables state, BatchHeader header, List<ByteSlice> shuffleBlocks, OutputForm form) {
    ChangeRecorder recorder = changes.getRecorder();
    if (form.hasChanges()) {
      recorder.startBatch(state);
    }
    recorder.recordLookupChanges(state.updateLookups(program, header));
    Reduction reduction = new Reduction(state, header);
    changes.startBatch(state, reduction, reduction.getEvictionExpiry());
    updater.startBatch(reduction);
    RecordIdSet reversedIds = reversals.applyReversals(state, reduction);
    boolean hasReversals = !reversedIds.isEmpty();
    reduction.isSingleChunk =
        !hasReversals && supportsSortedRows && fitsSingleChunk(state, shuffleBlocks);
    if (program.stageIndex > 0) {
      reduction.readForwardedBlocks(shuffleBlocks);
    }
    for (int rangeIndex = 0;
        program.stageIndex == 0 && rangeIndex < shuffleBlocks.size();
        rangeIndex++) {
      ByteSlice shuffleBlock = shuffleBlocks.get(rangeIndex);
      if (shuffleBlock.length() > 0) {
        reduction.readShuffleBlock(rangeIndex, shuffleBlock);
      }
      if (!reduction.isSingleChunk && input.getRowCount() >= TARGET_CHUNK_ROWS) {
        reduction.reduceChunk();
      }
    }
    reduction.reduceChunk();
    changes.finishBatch(state, reduction);
    long changedRowDigest = RowDigest.computeDigest(changes.getChangedOutput());
    long hash =
        reduction.hasher.computeHash(
            state.outputHash,
            header.getBatch(),
            changedRowDigest,
            RowDigest.computeDigest(changes.getFinalOutput()),
            reduction.summary,
            reduction.splitRecords);
    hash = updater.getEvents().extendHash(hash);
    if (reduction.getPlanRules().isAtLeast(PlanRules.VERSION_4)) {
      reduction.summary.rowDigest = changedRowDigest + changes.getChangedFinalDigest();
    }
    PartitionOutput.Builder output =
        PartitionOutput.newBuilder()
            .setBatch(header.getBatch())
            .setPartition(state.partition)
            .setSchemaNumber(header.getJobVersion().getSchemaNumber())
            .setPreviousHash(state.outputHash)
            .setOutputHash(hash);
    int changedRowCount = changes.getChangedOutput().getRowCount();
    if (form.omitsRows(changedRowCount, state.table.getRowCount())) {
      output.setOmittedRowCount(changedRowCount);
    } else if (form.hasRows() && changedRowCount > 0) {
      output.setRows(RowCodec.encodeRows(changes.getChangedOutput()));
    }
    if (form.hasRows() && changes.getFinalOutput().getRowCount() > 0) {
      output.setFinalRows(RowCodec.encodeRows(changes.getFinalOutput()));
    }
    if (form.hasRows() && reduction.splitRecords.getRowCount() > 0) {
      output.setSplitRecords(RowCodec.encodeRows(reduction.splitRecords));
    }
    if (form.hasRows()) {
      output.addAllEvents(updater.getEvents().encodeChunks(state.partition));
    }
    if (form.hasRows() && hasReversals && reduction.getPlanRules().isAtLeast(PlanRules.VERSION_5)) {
      output.setReversedRuns(reversedIds.encodeRuns());
    }
    state.batch = header.getBatch();
    state.outputHash = hash;
    state.hasChangelog = reduction.getPlanRules() != PlanRules.VERSION_1;
    output.setStateChanges(recorder.finishBatch(state));
    if (reduction.getPlanRules().isAtLeast(PlanRules.VERSION_5)) {
      OutputChecksums.addChecksums(output);
    }
    updater.releaseState();
    return new PendingOutput(
        output.build(),
        reduction.summary,
        reduction.rejects,
        reduction.rejects.isEmpty()
            ? SchemaVersion.getDefaultInstance()
            : program.describeRankSchema(reduction.getPlanRules()),
        updater.encodeForwardedBlocks(reduction.summary),
        changes.getTouchedBytes());
  }

  /** Ranking reads one word per 64 rows of the table, which a smaller batch does not amortize. */
  private static boolean fitsSingleChunk(StateTables state, List<ByteSlice> shuffleBlocks) {
    long rowCount = 0;
    for (ByteSlice shuffleBlock : shuffleBlocks) {
      rowCount += shuffleBlock.length() == 0 ? 0 : new ByteReader(shuffleBlock).readVarLong();
    }
    return rowCount <= MAX_SINGLE_CHUNK_ROWS
        && 4 * rowCount > state.table.getRowCount() / Long.SIZE;
  }

  /** The progress of one call. */
  private final class Reduction implements OperatorContext {
    final StateTables state;
    final BatchHeader header;
    final BatchContext context;
    final Expiry expiry;
    final LateRecordIndex lateRecords;
    final Map<Long, Expiry> expiriesByWaitingSite = new HashMap<>();
    final boolean hasSiteIds;
    final boolean hasCorrectionCodes;
    final boolean adjustsClosedWindows;
    final boolean hasSplits;
    final boolean mayHaveRanks;
    final Columns splitRecords = new Columns(SplitRecords.SCHEMA, 0);
    final BatchSummary summary = new BatchSummary(program.rejectSchema);
    final ReducerRejects rejects = new ReducerRejects();
    final Map<String, ByteSlice> bytesByReason = new HashMap<>();

    final OutputHasher hasher;
    boolean isSingleChunk;

    /** The input of a later stage. */
    @Nullable ForwardedRows forwarded;

    Reduction(StateTables state, BatchHeader header) {
      this.state = state;
      this.header = header;
      context = contexts.createContext(header);
      hasher = new OutputHasher(getPlanRules());
      lateRecords = new LateRecordIndex(header, state.partition);
      List<FieldHorizon> fieldHorizons =
          state.expiry == null ? List.of() : state.expiry.getFieldHorizonsList();
      expiry = Expiry.advanceExpiry(state, program, this);
      fieldResets.advanceHorizons(state, fieldHorizons, this);
      if (Expiry.dependsOnSite(program, header)) {
        header
            .getTimes()
            .getWaitingSitesList()
            .forEach(
                site ->
                    expiriesByWaitingSite.put(
                        site.getSiteId(), expiry.rewindTime(site.getSinceMillis(), state)));
      }
      hasSiteIds = program.shufflesSiteIds(getPlanRules()) || !expiriesByWaitingSite.isEmpty();
      hasCorrectionCodes = program.shufflesCorrectionCodes(getPlanRules());
      adjustsClosedWindows = program.adjustsClosedWindows(getPlanRules());
      hasSplits = program.shufflesSplits(getPlanRules());
      mayHaveRanks = program.shufflesRanks(getPlanRules());
    }

    @Override
    public BatchHeader getHeader() {
      return header;
    }

    @Override
    public BatchContext getBatchContext() {
      return context;
    }

    @Override
    public RowHashTable getLookupTable(String name) {
      return state.getLookupTable(name);
    }

    @Override
    public boolean hasWindowLeft(long startMillis) {
      return state.closedWindows.containsWindow(startMillis);
    }

    @Override
    public boolean adjustsClosedWindows(int origin) {
      return adjustsClosedWindows && correctionCodes[origin] != 0;
    }

    @Override
    public long getCompletionStreamId(int origin) {
      long code = hasCorrectionCodes ? correctionCodes[origin] : 0;
      return CompletionIds.isCompletionStream(code) ? code : 0;
    }

    @Override
    public boolean isRecomputation(int origin) {
      return program.completesLaterStage(getCompletionStreamId(origin));
    }

    @Override
    public int getMissedWindowCount(int origin) {
      return header.getLateRecordsCount() == 0
          ? 0
          : lateRecords.getMissedWindowCount(getRecordKey(origin));
    }

    /** Returns the expiry under which a key has expired for the records of every site. */
    Expiry getEvictionExpiry() {
      return expiriesByWaitingSite.values().stream()
          .min(Comparator.comparingLong(Expiry::nowMillis))
          .orElse(expiry);
    }

    private Expiry getRecordExpiry(int origin) {
      return expiriesByWaitingSite.isEmpty()
          ? expiry
          : expiriesByWaitingSite.getOrDefault(siteIds[origin], expiry);
    }

    /** Reduces the previous stage's rows in chunks of whole records. */
    void readForwardedBlocks(List<ByteSlice> blocks) {
      blocks.forEach(
          block ->
              summary.shuffleChecksum -=
                  ShuffleBlockWriter.computeChecksum(state.partition, block));
      firstRankedRows = RowBatch.ensureLength(firstRankedRows, header.getRangeCount());
      Arrays.fill(firstRankedRows, -1);
      ForwardedRows forwarded = new ForwardedRows(program, blocks, header.getRangeCount());
      this.forwarded = forwarded;
      while (forwarded.hasRows()) {
        int start = input.getRowCount();
        long[] recordKeys = forwarded.readRows(input.getColumns(), TARGET_CHUNK_ROWS);
        rangeIndexes = RowBatch.ensureLength(rangeIndexes, input.getRowCount());
        recordIndexes = RowBatch.ensureLength(recordIndexes, input.getRowCount());
        correctionCodes = RowBatch.ensureLength(correctionCodes, input.getRowCount());
        for (int index = 0; index < recordKeys.length; index++) {
          correctionCodes[start + index] = forwarded.getCompletionStreamId(recordKeys[index]);
          rangeIndexes[start + index] = (int) (recordKeys[index] >>> 32);
          recordIndexes[start + index] = recordKeys[index] & 0xFFFF_FFFFL;
        }
        summary.consumedRowCount += recordKeys.length;
        reduceChunk();
      }
    }

    /** Appends a shuffle block, in the layout of {@link ShuffleBlockWriter}, to the chunk. */
    void readShuffleBlock(int rangeIndex, ByteSlice shuffleBlock) {
      ByteReader reader = new ByteReader(shuffleBlock);
      while (readPiece(rangeIndex, reader) > 0 && hasSplits && reader.getRemaining() > 0) {
        if (input.getRowCount() >= TARGET_CHUNK_ROWS) {
          reduceChunk();
        }
      }
      ByteSlice encodedRows = shuffleBlock.slice(0, shuffleBlock.length() - reader.getRemaining());
      summary.shuffleChecksum -= ShuffleBlockWriter.computeChecksum(state.partition, encodedRows);
      if (reader.getRemaining() > 0) {
        ByteSlice encodedSummary = reader.readSlice(reader.getRemaining());
        PartitionOutput rangeSummary =
            ByteStrings.parseMessage(PartitionOutput.parser(), encodedSummary);
        summary.addSummary(rangeSummary);
        hasher.addRangeSummary(encodedSummary, rangeSummary.getOutputHash());
      }
    }

    /** Appends the rows up to the next piece or the summary, and returns their count. */
    private int readPiece(int rangeIndex, ByteReader reader) {
      // Equal rows with ranks, and one record's rows, can take no bits. Others take at least one.
      long maxCount = Math.max(MAX_EQUAL_ROW_COUNT, 8L * reader.getRemaining());
      int count = reader.readCount((int) Math.min(Integer.MAX_VALUE, maxCount));
      if (count > 0) {
        int firstRow = input.getRowCount();
        input.getColumns().readRows(reader, count);
        rangeIndexes = RowBatch.ensureLength(rangeIndexes, firstRow + count);
        recordIndexes = RowBatch.ensureLength(recordIndexes, firstRow + count);
        Arrays.fill(rangeIndexes, firstRow, firstRow + count, rangeIndex);
        boolean ranked = mayHaveRanks && reader.readByte() != 0;
        BitPacking.readColumn(reader, recordIndexes, firstRow, count);
        firstRankedRows = RowBatch.ensureLength(firstRankedRows, rangeIndex + 1);
        firstRankedRows[rangeIndex] = ranked ? firstRow : -1;
        if (hasSiteIds) {
          siteIds = RowBatch.ensureLength(siteIds, firstRow + count);
          BitPacking.readColumn(reader, siteIds, firstRow, count);
        }
        if (hasCorrectionCodes) {
          correctionCodes = RowBatch.ensureLength(correctionCodes, firstRow + count);
          BitPacking.readColumn(reader, correctionCodes, firstRow, count);
        }
        if (hasSplits) {
          splits = RowBatch.ensureLength(splits, firstRow + count);
          BitPacking.readColumn(reader, splits, firstRow, count);
        }
      }
      summary.consumedRowCount += count;
      return count;
    }

    void reduceChunk() {
      if (input.getRowCount() == 0) {
        return;
      }
      hasher.startChunk(input.getRowCount());
      if (program.layout.hasStatus) {
        hasher.addInputRows(input.getColumns());
      }
      assignOrigins();
      if (windowsPerRow == 1 && !addsStrings) {
        reduceChainInput();
      } else {
        int rowCount = input.getRowCount();
        int sliceRowCount = windowsPerRow == 1 ? rowCount : TARGET_WINDOW_ROWS / windowsPerRow;
        // In plan version 2, an expired final key rejects only the records of its first slice.
        if (addsStrings && (!expiry.isActive() || getPlanRules().isAtLeast(PlanRules.VERSION_3))) {
          sliceRowCount = TARGET_STRING_ROWS / windowsPerRow;
        }
        for (int start = 0, end; start < rowCount; start = end) {
          end = input.findOriginEnd(Math.min(start + sliceRowCount, rowCount - 1));
          chain.getInput().copySlice(input, start, end);
          reduceChainInput();
        }
      }
      input.getColumns().clear();
    }

    private void reduceChainInput() {
      rejections.clear();
      if (forwarded != null && forwarded.hasCompletions()) {
        rejectDifferingCompletions(forwarded);
      }
      chain.run(this, rejections, this::countFiltered);
      if (!isSingleChunk || !updater.tryUpdateBatch(state, this)) {
        updater.updateState(state, this, expiry, this::getRecordExpiry, rejections);
      }
      if (state.billedRecords != null) {
        state.billedRecords.addRows(chain.getOutput(), rejections, this);
      }
      rejections.addPartialReasons();
      rejections.visitRejections(this::rejectRecord);
    }

    private void rejectDifferingCompletions(ForwardedRows forwarded) {
      RowBatch rows = chain.getInput();
      int[] origins = rows.getOrigins();
      for (int start = 0; start < rows.getRowCount(); start = rows.findOriginEnd(start)) {
        if (isDifferingCompletion(forwarded, origins[start])) {
          rejections.rejectOrigin(origins[start], Rejections.FORWARDED_ROWS_DIFFER);
        }
      }
      rows.retainRows(rowIndex -> !rejections.isRejected(origins[rowIndex]));
    }

    /** Returns whether a completion has other rows than those that this stage refused. */
    private boolean isDifferingCompletion(ForwardedRows forwarded, int origin) {
      long streamId = getCompletionStreamId(origin);
      return CompletionIds.getStageIndex(streamId) == program.stageIndex
          && CompletionIds.getArgument(streamId) != forwarded.computeDigest(getRecordKey(origin));
    }

    /** Gives the rows of one record, which are adjacent, the index of the first one. */
    private void assignOrigins() {
      input.resetOrigins();
      int[] origins = input.getOrigins();
      boolean mayRepeatRecords = program.expandsRecords || program.stageIndex > 0;
      for (int index = 1; mayRepeatRecords && index < input.getRowCount(); index++) {
        if (recordIndexes[index] == recordIndexes[index - 1]
            && rangeIndexes[index] == rangeIndexes[index - 1]) {
          origins[index] = origins[index - 1];
        }
      }
    }

    private void countFiltered(int origin) {
      if (isSplit(origin)) {
        appendSplitRecord(origin, PartOutcome.FILTERED);
      } else if (hasSiteIds) {
        summary.countFiltered(siteIds[origin]);
      }
    }

    private boolean isSplit(int origin) {
      return hasSplits && splits[origin] != 0;
    }

    private int getPartCount(int origin) {
      return (int) splits[origin];
    }

    @Override
    public long getRecordKey(int origin) {
      return (long) rangeIndexes[origin] << 32 | Integer.toUnsignedLong(getRecordIndex(origin));
    }

    /** Returns a record index, or a reference of {@link RecordRanks}. */
    private int getRecordIndex(int origin) {
      int firstRow = firstRankedRows[rangeIndexes[origin]];
      return firstRow < 0
          ? (int) recordIndexes[origin]
          : RecordRanks.createReference(
              recordIndexes[origin] + origin - firstRow, state.partition, program.partitionCount);
    }

    private void appendSplitRecord(int origin, PartOutcome outcome) {
      SplitRecords.appendPart(
          splitRecords, getRecordKey(origin), siteIds[origin], getPartCount(origin), outcome);
    }

    private String formatLaterStageReason(ForwardedRows forwarded, int origin, String cause) {
      if (!getPlanRules().isAtLeast(PlanRules.VERSION_5)) {
        return PartialRejects.formatStageReason(program.stageIndex, cause);
      }
      // Such a completion has changed no stage, and its rows are not those of the missing part.
      if (CompletionIds.getStageIndex(getCompletionStreamId(origin)) > program.stageIndex
          || isDifferingCompletion(forwarded, origin)) {
        return cause;
      }
      int digest = forwarded.computeDigest(getRecordKey(origin));
      return new PartialRejects.StageRefusal(program.stageIndex, digest).formatReason(cause);
    }

    private void rejectRecord(int origin, String cause) {
      String reason = forwarded == null ? cause : formatLaterStageReason(forwarded, origin, cause);
      if (isSplit(origin)) {
        appendSplitRecord(
            origin,
            PartialRejects.isPartial(cause) ? PartOutcome.PARTLY_COUNTED : PartOutcome.REJECTED);
        reason = PartialRejects.formatPartReason(getPartCount(origin), cause);
      } else {
        summary.countRejected(1);
      }
      ByteSlice reasonBytes =
          bytesByReason.computeIfAbsent(
              reason, text -> ByteSlice.wrap(text.getBytes(StandardCharsets.UTF_8)));
      rejects.addRecord(rangeIndexes[origin], getRecordIndex(origin), reason);
      hasher.addReducerReject(getRecordKey(origin), origin, reasonBytes);
    }
  }
}
