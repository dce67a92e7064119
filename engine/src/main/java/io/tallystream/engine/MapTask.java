package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.BatchContext;
import io.tallystream.engine.operator.OperatorChain;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.Rejections;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.config.EventTimeLimits;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.Exclusion;
import io.tallystream.protocol.proto.Outcome;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.QuarantinedRecord;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The map stage, with buffers that are reused from range to range. Not thread-safe.
 *
 * <p>A range's control totals and rejects travel in the shuffle block of its home partition. Unless
 * that one is requested, records of other partitions are dropped as early as possible.
 */
final class MapTask implements OperatorContext {
  /** For a plan without a limit. It keeps a shuffle block below the size of an array. */
  private static final long DEFAULT_OUTPUT_LIMIT_BYTES = 512 << 20;

  /** The most records that one run of a chain with a flatMap starts with. */
  private static final int MAX_SLICE_RECORDS = 1024;

  private final Program program;
  private final BatchContexts contexts;
  private final OperatorChain chain;
  private final RowBatch input;
  private final RangeReader reader;
  private final Rejections rejections = new Rejections();
  private final ShuffleBlockWriter shuffleBlockWriter;
  private final int eventTimeField;

  /** Present if a record's partition is known before any function has run. */
  private final @Nullable RecordRanks ranks;

  private final int[] outputPartitionFields;
  private final byte[] requested;

  /** A copy of the current chunk, for the reject output; operators compact theirs in place. */
  private final RowBatch original;

  /** For a job with a flatMap, the chunk's records, which the chain takes in slices. */
  private final RowBatch unsliced;

  private long[] hashes = new long[0];
  private int[] partitions = new int[0];
  private BatchContext context = new BatchContext(0, 0, 0);
  private BatchHeader batchHeader = BatchHeader.getDefaultInstance();
  private int nextExclusion;
  private int nextQuarantine;
  private int rangeIndex;
  private int firstDeferredOrigin;
  private int rowAllowance;

  /** The limits on the current batch's event times, if it has any. */
  private @Nullable BatchTimes times;

  MapTask(Program program) {
    this.program = program;
    contexts = new BatchContexts(program.pipeline.window());
    chain = program.createMapChain();
    input = chain.getInput();
    reader = new RangeReader(program.storedSchemas.inputSchema());
    original = new RowBatch(program.schemas.inputSchema());
    unsliced = new RowBatch(program.schemas.inputSchema());
    shuffleBlockWriter = new ShuffleBlockWriter(program, chain.getOutput());
    eventTimeField = program.schemas.inputSchema().findEventTimeIndex();
    ranks =
        program.partitionsByInputFields
            ? new RecordRanks(program, program.schemas.inputSchema())
            : null;
    outputPartitionFields =
        Program.getFieldIndexes(
            chain.getOutput().getColumns().getSchema(), program.partitionFields);
    requested = new byte[program.partitionCount];
  }

  @Override
  public BatchHeader getHeader() {
    return batchHeader;
  }

  @Override
  public BatchContext getBatchContext() {
    return context;
  }

  @Override
  public void writeRecordId(int origin, Columns target, int firstField, int rowIndex) {
    reader.writeRecordId(origin, target, firstField, rowIndex);
  }

  @Override
  public long getRecordKey(int origin) {
    return (long) rangeIndex << 32 | (reader.getFirstRecordIndex() + origin);
  }

  @Override
  public boolean adjustsClosedWindows(int origin) {
    return program.adjustsClosedWindows(getPlanRules()) && reader.getCorrectionCode(origin) != 0;
  }

  @Override
  public boolean isRecomputation(int origin) {
    return program.nextStage != null
        && program.shufflesCorrectionCodes(getPlanRules())
        && program.completesLaterStage(reader.getCorrectionCode(origin));
  }

  @Override
  public boolean deferOrigins(int firstOrigin) {
    firstDeferredOrigin = Math.min(firstDeferredOrigin, firstOrigin);
    return true;
  }

  @Override
  public int getRowAllowance() {
    return rowAllowance;
  }

  ByteSlice[] mapRange(
      BatchHeader header,
      PlanRange range,
      List<ByteSlice> blocks,
      BitSet requestedPartitions,
      LongConsumer onRowCount) {
    batchHeader = header;
    context = contexts.createContext(header);
    times = header.hasTimes() && eventTimeField >= 0 ? header.getTimes() : null;
    int homePartition = getHomePartition(header, range);
    boolean complete = requestedPartitions.get(homePartition);
    for (int partition = 0; !complete && partition < requested.length; partition++) {
      requested[partition] = (byte) (requestedPartitions.get(partition) ? 1 : 0);
    }
    BatchSummary summary = new BatchSummary(program.rejectSchema);
    nextExclusion = 0;
    nextQuarantine = 0;
    rangeIndex = range.getRangeIndex();
    if (ranks != null) {
      ranks.startRange();
    }
    shuffleBlockWriter.startRange(this, range.getRecordCount(), ranks);
    reader.openRange(blocks);
    while (reader.readRecords(input.getColumns())) {
      input.resetOrigins();
      rejections.clear();
      if (ranks != null) {
        ranks.startChunk(input.getColumns());
      }
      if (complete) {
        mapWholeChunk(range, summary);
      } else {
        mapRequestedRecords(range, summary);
      }
    }
    if (range.getRejectsOnly()
        ? reader.getFirstRecordIndex() < range.getRecordCount()
        : reader.getFirstRecordIndex() != range.getRecordCount()) {
      throw new MalformedDataException(
          "range=%d of batch=%d has %d records, but its plan says record_count=%d"
              .formatted(
                  range.getRangeIndex(),
                  header.getBatch(),
                  reader.getFirstRecordIndex(),
                  range.getRecordCount()));
    }
    reader.openRange(List.of());
    ByteSlice[] shuffleBlocks =
        shuffleBlockWriter.writeShuffleBlocks(requestedPartitions, homePartition, summary);
    onRowCount.accept(summary.emittedRowCount);
    return shuffleBlocks;
  }

  private int getHomePartition(BatchHeader header, PlanRange range) {
    return Math.floorMod(
        KeyHash.combineHash(header.getBatch() << 32, range.getRangeIndex()),
        program.partitionCount);
  }

  private void mapWholeChunk(PlanRange range, BatchSummary summary) {
    original.copyFrom(input, input.getRowCount());
    removeExcludedRecords(range, summary);
    summary.processedCount += input.getRowCount();
    removePlaceholders(summary);
    rejectInvalidTimes();
    rejectQuarantinedRecords(range);
    runChain(range, origin -> summary.countFiltered(reader.getSiteId(origin)));
    summary.countRejected(rejections.getCount());
    rejections.visitRejections(
        (origin, reason) ->
            summary.getRejects().addRecord(reader, original.getColumns(), origin, reason));
  }

  private void mapRequestedRecords(PlanRange range, BatchSummary unusedSummary) {
    removeExcludedRecords(range, unusedSummary);
    removePlaceholders(unusedSummary);
    rejectInvalidTimes();
    rejectQuarantinedRecords(range);
    if (ranks != null) {
      int[] inputPartitions = ranks.getPartitions();
      int[] origins = input.getOrigins();
      int[] selection = input.getSelection();
      int selectedCount = 0;
      for (int rowIndex = 0; rowIndex < input.getRowCount(); rowIndex++) {
        selection[selectedCount] = rowIndex;
        selectedCount += requested[inputPartitions[origins[rowIndex]]];
      }
      input.retainSelection(selectedCount);
    }
    runChain(range, origin -> {});
  }

  /** Runs the chain on the input, and passes its rows to the shuffle block writer. */
  private void runChain(PlanRange range, IntConsumer filteredOrigins) {
    if (!program.expandsRecords) {
      chain.run(this, rejections, filteredOrigins);
      appendOutput();
      return;
    }
    long limitBytes =
        range.getOutputLimitBytes() > 0 ? range.getOutputLimitBytes() : DEFAULT_OUTPUT_LIMIT_BYTES;
    int recordCount = input.getRowCount();
    unsliced.copyFrom(input, recordCount);
    int[] origins = unsliced.getOrigins();
    int sliceRecordCount = MAX_SLICE_RECORDS;
    for (int start = 0; start < recordCount; ) {
      int end = Math.min(recordCount, start + sliceRecordCount);
      input.copySlice(unsliced, start, end);
      // A step before the flatMap may have rejected a record that was then deferred.
      input.retainRows(rowIndex -> !rejections.isRejected(input.getOrigins()[rowIndex]));
      firstDeferredOrigin = Integer.MAX_VALUE;
      rowAllowance = shuffleBlockWriter.computeRowAllowance(limitBytes, range.getRecordCount());
      chain.run(
          this,
          rejections,
          origin -> {
            if (origin < firstDeferredOrigin) {
              filteredOrigins.accept(origin);
            }
          });
      appendOutput();
      int sliceStart = start;
      while (start < end && origins[start] < firstDeferredOrigin) {
        start++;
      }
      sliceRecordCount = Math.min(MAX_SLICE_RECORDS, 2 * (start - sliceStart));
    }
  }

  private void appendOutput() {
    computeOutputPartitions();
    shuffleBlockWriter.appendRows(partitions, reader);
  }

  private void removeExcludedRecords(PlanRange range, BatchSummary summary) {
    int chunkStart = reader.getFirstRecordIndex();
    int rowCount = input.getRowCount();
    int[] selection = input.getSelection();
    int selectedCount = 0;
    int position = 0;
    for (; nextExclusion < range.getExclusionsCount(); nextExclusion++) {
      Exclusion exclusion = range.getExclusions(nextExclusion);
      int start = exclusion.getFirstRecordIndex() - chunkStart;
      int end = start + exclusion.getRecordCount();
      if (start >= rowCount) {
        break;
      }
      while (position < start) {
        selection[selectedCount++] = position++;
      }
      for (; position < Math.min(end, rowCount); position++) {
        rejectIfReused(exclusion, position, summary);
      }
      if (end > rowCount) {
        break;
      }
    }
    if (range.getRejectsOnly()) {
      input.retainSelection(0);
    } else if (position > 0) {
      while (position < rowCount) {
        selection[selectedCount++] = position++;
      }
      input.retainSelection(selectedCount);
    }
  }

  /** Counts each id without a record as filtered or rejected, and keeps it from the job. */
  private void removePlaceholders(BatchSummary summary) {
    BitSet placeholderRows = reader.getPlaceholderRows();
    if (placeholderRows.isEmpty()) {
      return;
    }
    int[] origins = input.getOrigins();
    for (int rowIndex = 0; rowIndex < input.getRowCount(); rowIndex++) {
      int origin = origins[rowIndex];
      if (placeholderRows.get(origin)) {
        String reason = reader.findPlaceholderReason(origin);
        if (reason == null) {
          summary.countFiltered(reader.getSiteId(origin));
        } else {
          rejections.rejectOrigin(origin, reason);
        }
      }
    }
    input.retainRows(rowIndex -> !placeholderRows.get(origins[rowIndex]));
  }

  private void rejectQuarantinedRecords(PlanRange range) {
    int chunkStart = reader.getFirstRecordIndex();
    int chunkEnd = reader.getEndRecordIndex();
    boolean hasQuarantine = false;
    for (; nextQuarantine < range.getQuarantinedRecordsCount(); nextQuarantine++) {
      QuarantinedRecord record = range.getQuarantinedRecords(nextQuarantine);
      int end = record.getRecordIndex() + 1 + record.getFollowingRecordCount();
      for (int origin = Math.max(0, record.getRecordIndex() - chunkStart);
          origin < Math.min(end, chunkEnd) - chunkStart;
          origin++) {
        if (!reader.getPlaceholderRows().get(origin) && !rejections.isRejected(origin)) {
          rejections.rejectOrigin(origin, record.getReason());
          hasQuarantine = true;
        } else if (rejections.isRejected(origin)
            && CorrectionIds.isPossibleCopy(record.getReason())) {
          // A reject for an invalid time would be exported with a new id, and could be billed.
          rejections.replaceReason(origin, record.getReason());
        }
      }
      if (end > chunkEnd) {
        break;
      }
    }
    if (hasQuarantine) {
      int[] origins = input.getOrigins();
      input.retainRows(rowIndex -> !rejections.isRejected(origins[rowIndex]));
    }
  }

  /** An optional event time that the sender omitted is 0, and is valid. */
  private void rejectInvalidTimes() {
    BatchTimes limits = times;
    if (limits == null) {
      return;
    }
    long[] eventTimes = input.getColumns().getColumn(eventTimeField);
    if (EventTimeLimits.areValid(eventTimes, input.getRowCount(), limits)) {
      return;
    }
    boolean optional = program.schemas.inputSchema().getField(eventTimeField).optional();
    int[] selection = input.getSelection();
    int selectedCount = 0;
    for (int rowIndex = 0; rowIndex < input.getRowCount(); rowIndex++) {
      long timeMillis = eventTimes[rowIndex];
      if (EventTimeLimits.isValid(timeMillis, limits) || (optional && timeMillis == 0)) {
        selection[selectedCount++] = rowIndex;
      } else {
        rejections.rejectOrigin(
            input.getOrigins()[rowIndex], EventTimeLimits.getRejectReason(timeMillis, limits));
      }
    }
    input.retainSelection(selectedCount);
  }

  private void rejectIfReused(Exclusion exclusion, int chunkIndex, BatchSummary summary) {
    Columns records = input.getColumns();
    boolean unverified = exclusion.getOutcome() == Outcome.UNVERIFIED_DUPLICATE;
    if (unverified
        || exclusion.getOutcome() == Outcome.SEQUENCE_CONFLICT
        || isVersion1Conflict(exclusion, chunkIndex)) {
      summary.conflictCount++;
      String reason = unverified ? JobSchemas.UNVERIFIED_REASON : JobSchemas.CONFLICT_REASON;
      summary.getRejects().addRecord(reader, records, chunkIndex, reason);
    }
  }

  private boolean isVersion1Conflict(Exclusion exclusion, int chunkIndex) {
    return exclusion.hasConflictAfterMillis()
        && eventTimeField >= 0
        && !reader.getPlaceholderRows().get(chunkIndex)
        && input.getColumns().getLong(eventTimeField, chunkIndex)
            > exclusion.getConflictAfterMillis();
  }

  private void computeOutputPartitions() {
    RowBatch output = chain.getOutput();
    int rowCount = output.getRowCount();
    partitions = RowBatch.ensureLength(partitions, rowCount);
    if (ranks != null) {
      int[] inputPartitions = ranks.getPartitions();
      int[] origins = output.getOrigins();
      for (int index = 0; index < rowCount; index++) {
        partitions[index] = inputPartitions[origins[index]];
      }
      return;
    }
    hashes = RowBatch.ensureLength(hashes, rowCount);
    KeyHash.computePartitions(
        output.getColumns(),
        outputPartitionFields,
        0,
        rowCount,
        program.partitionCount,
        hashes,
        partitions);
  }
}
