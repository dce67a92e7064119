package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.api.job.Row;
import io.tallystream.engine.operator.CallMonitor;
import io.tallystream.engine.operator.ColumnsRow;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.engine.operator.Rejections;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.engine.operator.RowDigest;
import io.tallystream.table.RowHashTable;
import io.tallystream.table.RowStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Folds chunks of rows into a partition's table. All rows of one origin apply, or none does.
 *
 * <p>Built-in aggregates run column by column: on {@link SortedRows} if the chunk is the whole
 * batch, and otherwise in place. A chunk that overflows, and any job with functions or expiry, runs
 * row by row with an undo log.
 */
final class StateUpdater {
  private static final String STEP_NAME = "the keyed function";

  private final StateLayout layout;
  private final Pipeline pipeline;
  private final RowBatch input;
  private final int[] keyFields;
  private final Columns keys;
  private final BuiltInAggregates builtIns;
  private final List<BiConsumer<Row, KeyedState>> functions;
  private final ColumnsRow inputRow;
  private final StateRow stateRow;
  private final StateRow probeState;
  private final @Nullable ForwardBuffer forwarded;
  private final LostFieldGuard lostFieldGuard;
  private final Columns probeRow;
  private final BatchChanges changes;
  private final FieldResets fieldResets;
  private final SortedRows sortedRows;
  private final int rowWidth;
  private final long[] cellsBeforeCall;
  private final boolean hasBuiltIns;
  private final RowSet finalRows = new RowSet();
  private final RowStore emptyRows;
  private int[] rowIndexes = new int[0];
  private long[] undoLog = new long[0];
  private RowStore rows;

  private PlanRules rules = PlanRules.VERSION_3;
  private IntFunction<Expiry> expiryByOrigin = origin -> Expiry.NONE;
  private boolean mayDeferExpiry;

  StateUpdater(Program program, RowBatch input, BatchChanges changes, FieldResets fieldResets) {
    layout = program.layout;
    pipeline = program.pipeline;
    this.input = input;
    this.changes = changes;
    sortedRows = new SortedRows(changes.getChangedOutput());
    this.fieldResets = fieldResets;
    keyFields = Program.getFieldIndexes(input.getColumns().getSchema(), pipeline.keyFields());
    keys = new Columns(new Schema(pipeline.keyFields()), 0);
    builtIns = new BuiltInAggregates(pipeline.aggregates(), layout, input.getColumns());
    functions =
        pipeline.aggregates().stream()
            .filter(Aggregate.UserDefined.class::isInstance)
            .map(aggregate -> ((Aggregate.UserDefined) aggregate).function())
            .toList();
    hasBuiltIns = functions.size() < pipeline.aggregates().size();
    inputRow = new ColumnsRow(input.getColumns());
    emptyRows = new RowHashTable(layout.tableSchema, layout.keyFieldCount).getRows();
    rows = emptyRows;
    stateRow = new StateRow(program, rows);
    lostFieldGuard = stateRow.getLostFieldGuard();
    forwarded = stateRow.getForwarded();
    probeState = new StateRow(program, rows);
    probeRow = new Columns(layout.tableSchema, 1);
    rowWidth = layout.tableSchema.getFieldCount();
    cellsBeforeCall = new long[rowWidth];
  }

  /**
   * Applies a chunk that is the whole batch. If a record must be rejected, it only adds the new
   * keys and returns false.
   */
  boolean tryUpdateBatch(StateTables state, OperatorContext context) {
    loadKeys(state.table);
    sortedRows.loadRows(state.table, keys, rowIndexes, builtIns);
    finalRows.clear();
    changes.findFinalRows(state, keys, rowIndexes, context, finalRows);
    Columns copy = changes.getChangedOutput();
    changes.getRecorder().saveCopy(copy);
    if (copy.getRowCount() == 0
        || finalRows.getSize() > 0
        || !builtIns.tryUpdateCopy(copy, sortedRows.getRanks())) {
      copy.clear();
      return false;
    }
    changes.storeCopy(state, sortedRows.getSortedRows());
    return true;
  }

  /** Drops the events and the forwarded rows of the previous batch. */
  void startBatch(OperatorContext context) {
    stateRow.startBatch(context);
  }

  /** Drops the references to the state, which would keep it in the heap after it is spilled. */
  void releaseState() {
    rows = emptyRows;
    stateRow.setRows(emptyRows);
    probeState.setRows(emptyRows);
    changes.setRows(emptyRows);
    expiryByOrigin = origin -> Expiry.NONE;
  }

  /** Returns one block per partition of the next stage, and adds them to {@code summary}. */
  List<ByteSlice> encodeForwardedBlocks(BatchSummary summary) {
    return forwarded == null ? List.of() : forwarded.encodeBlocks(summary);
  }

  EventBuffer getEvents() {
    return stateRow.getEvents();
  }

  private void loadKeys(RowHashTable table) {
    rows = table.getRows();
    keys.clear();
    RowBatch.appendProjection(input.getColumns(), keyFields, keys);
    rowIndexes = RowBatch.ensureLength(rowIndexes, input.getRowCount());
  }

  void updateState(
      StateTables state,
      OperatorContext context,
      Expiry expiry,
      IntFunction<Expiry> expiryByOrigin,
      Rejections rejections) {
    RowHashTable table = state.table;
    int rowCount = input.getRowCount();
    int firstNewRow = table.getRowCount();
    loadKeys(table);
    table.findOrAddRows(keys, rowIndexes);
    changes.getRecorder().saveRows(rows, rowIndexes, rowCount);
    builtIns.initializeRows(rows, firstNewRow);
    RowSet touchedRows = changes.getTouchedRows();
    touchedRows.reserveRows(table.getRowCount(), rowCount);
    finalRows.clear();
    changes.findFinalRows(state, keys, rowIndexes, context, finalRows);
    if (!layout.hasStatus
        && finalRows.getSize() == 0
        && !changes.finalizesWithinBatch()
        && builtIns.tryUpdateAll(rows, rowIndexes)) {
      touchedRows.addRows(rowIndexes, rowCount);
    } else if (rowCount > 0) {
      CallMonitor monitor = CallMonitor.getCurrent();
      monitor.startStep(STEP_NAME, inputRow, input, context);
      try {
        updateRowByRow(context, expiry, expiryByOrigin, rejections);
      } finally {
        monitor.finishStep();
      }
    }
  }

  private void updateRowByRow(
      OperatorContext context,
      Expiry expiry,
      IntFunction<Expiry> expiryByOrigin,
      Rejections rejections) {
    inputRow.setContext(context);
    stateRow.setContext(context);
    stateRow.setRows(rows);
    probeState.setContext(context);
    probeState.setRows(rows);
    probeState.startBatch(context);
    rules = context.getPlanRules();
    this.expiryByOrigin = expiryByOrigin;
    mayDeferExpiry = expiry.isActive() && lostFieldGuard.isEnabled(rules);
    if (expiry.isActive()) {
      resetExpiredRows();
    }
    int rowCount = input.getRowCount();
    int[] origins = input.getOrigins();
    int end = 0;
    if (!functions.isEmpty()
        && !CallMonitor.getCurrent().isIsolated()
        && !hasNewlyFinalRow(0, 1)
        && !isFirstRowReproducible()) {
      rejections.rejectNondeterministic(origins[0], STEP_NAME);
      end = input.findOriginEnd(0);
    }
    for (int start = end; start < rowCount; start = end) {
      end = input.findOriginEnd(start);
      boolean isRecomputation = context.isRecomputation(origins[start]);
      if (!isRecomputation && hasNewlyFinalRow(start, end)) {
        rejections.rejectOrigin(origins[start], Rejections.KEY_FINALIZED);
        continue;
      }
      int resetCount = changes.getResetCount();
      saveRows(start, end);
      long completionStreamId = context.getCompletionStreamId(origins[start]);
      try {
        if (forwarded != null && isRecomputation) {
          recomputeForwardedRows(start, end, forwarded);
          forwarded.acceptPending(context.getRecordKey(origins[start]), completionStreamId);
          restoreRows(start, end, resetCount);
          rows.compactStrings();
          continue;
        }
        for (int index = start; index < end; index++) {
          updateRow(index);
        }
        if (forwarded != null) {
          forwarded.checkPending();
        }
        getEvents().acceptPending();
        if (forwarded != null) {
          forwarded.acceptPending(context.getRecordKey(origins[start]), completionStreamId);
        }
        for (int index = start; index < end; index++) {
          changes.getTouchedRows().addRow(rowIndexes[index]);
        }
      } catch (Throwable exception) {
        restoreRows(start, end, resetCount);
        rejections.rejectOrigin(origins[start], STEP_NAME, exception);
      }
      rows.compactStrings();
    }
  }

  /**
   * Applies a record that this stage has already counted to empty state, which the caller undoes.
   * The stage that refused its rows verifies the result.
   */
  private void recomputeForwardedRows(int start, int end, ForwardBuffer buffer) {
    for (int index = start; index < end; index++) {
      resetRow(rowIndexes[index]);
    }
    for (int index = start; index < end; index++) {
      applyRow(index);
    }
    buffer.checkPending();
    if (!buffer.hasPendingRows()) {
      throw new RecordRejectedException(Rejections.FORWARDED_ROWS_DIFFER);
    }
  }

  /** Tests the keys of one record before any of its rows is applied, as at a batch's start. */
  private boolean hasNewlyFinalRow(int start, int end) {
    if (!changes.finalizesWithinBatch()) {
      return false;
    }
    for (int index = start; index < end; index++) {
      inputRow.moveTo(index);
      if (changes.hasBecomeFinal(rows, rowIndexes[index])) {
        return true;
      }
    }
    return false;
  }

  private void updateRow(int index) {
    if (isFinalRow(rowIndexes[index])) {
      throw new RecordRejectedException(Rejections.KEY_FINALIZED);
    }
    applyRow(index);
  }

  /** Like {@link #updateRow}, but also for a key that was final before the batch. */
  private void applyRow(int index) {
    int rowIndex = rowIndexes[index];
    long[] page = rows.getPage(rowIndex);
    int offset = rows.getOffset(rowIndex);
    boolean outputFinal =
        layout.hasStatus && StateLayout.isOutputFinal(page[offset + layout.statusField]);
    if (outputFinal && hasBuiltIns) {
      throw new RecordRejectedException(Rejections.KEY_FINALIZED);
    }
    builtIns.updateRow(page, offset, index);
    if (!layout.hasStatus) {
      return;
    }
    long previousStatus = page[offset + layout.statusField];
    if (mayDeferExpiry
        && expiryByOrigin.apply(input.getOrigins()[index]).isExpired(previousStatus)) {
      previousStatus = lostFieldGuard.applyDeferredExpiry(rows, rowIndex, rules);
    }
    inputRow.moveTo(index);
    boolean wasOutputReset = fieldResets.resetExpiredFields(rows, rowIndex, inputRow);
    long resetFlags = callFunctions(index, previousStatus);
    long outputFlags = StateLayout.HAS_OUTPUT | StateLayout.OUTPUT_CHANGED;
    if (!pipeline.explicitOutput() || stateRow.wasOutputSet() || wasOutputReset) {
      stateRow.checkRequiredFields(layout.keyFieldCount, layout.outputSchema.getFieldCount());
    } else {
      outputFlags &= page[offset + layout.statusField];
    }
    long updateMillis = fieldResets.computeUpdateMillis(previousStatus, inputRow);
    long status =
        updateMillis << StateLayout.FLAG_BIT_COUNT
            | StateLayout.HAS_STATE
            | outputFlags
            | resetFlags;
    page[offset + layout.statusField] = status;
    if (stateRow.wasRestarted()) {
      resetRow(rowIndex);
    } else if (stateRow.wasCleared() && (rules == PlanRules.VERSION_1 || outputFlags == 0)) {
      boolean losesFields = lostFieldGuard.preventsEviction(rows, rowIndex, rules);
      resetRow(rowIndex);
      if (losesFields) {
        page[offset + layout.statusField] =
            updateMillis << StateLayout.FLAG_BIT_COUNT | StateLayout.PRIVATE_LOSS;
      }
    } else if (stateRow.wasCleared()) {
      if (!changes.keepsPrivateFields(rowIndex)) {
        layout.clearPrivateFields(rows, rowIndex);
      }
      page[offset + layout.statusField] =
          (status & ~StateLayout.HAS_STATE) | StateLayout.OUTPUT_FINAL;
    }
  }

  /** Calls the functions on a row with {@code status}, and returns its next two high flags. */
  private long callFunctions(int index, long status) {
    stateRow.moveTo(rowIndexes[index]);
    boolean hasLostFields = lostFieldGuard.isRequired(status, rules);
    if (hasLostFields) {
      stateRow.startLostFieldGuard();
    }
    OverwriteGuard guard = null;
    if (OverwriteGuard.isRequired(status)
        && rules.isAtLeast(PlanRules.VERSION_3)
        && (StateLayout.isOutputFinal(status) || !fieldResets.namesAllPrivateFields())) {
      guard = stateRow.startGuard(status, false);
      if (StateLayout.hasOnlyOutput(status)) {
        // A key that was final at its clearState has kept them for the predicate.
        layout.clearPrivateFields(rows, rowIndexes[index]);
      }
      System.arraycopy(
          rows.getPage(rowIndexes[index]),
          rows.getOffset(rowIndexes[index]),
          cellsBeforeCall,
          0,
          rowWidth);
    }
    for (int functionIndex = 0; functionIndex < functions.size(); functionIndex++) {
      functions.get(functionIndex).accept(inputRow, stateRow);
    }
    long finalFlag = StateLayout.isOutputFinal(status) ? StateLayout.OUTPUT_FINAL : 0;
    if (finalFlag != 0 && stateRow.wasOutputRead()) {
      throw new RecordRejectedException(Rejections.KEY_FINALIZED);
    }
    if (guard != null && !guard.getOverwrittenFields().isEmpty()) {
      checkOverwrites(index, status, guard.getOverwrittenFields());
    }
    if (hasLostFields) {
      lostFieldGuard.checkCall();
    }
    boolean keepsLoss =
        lostFieldGuard.isEnabled(rules)
            ? stateRow.hasLostFields()
            : guard != null && guard.keepsPrivateLoss();
    return finalFlag | (keepsLoss ? StateLayout.PRIVATE_LOSS : 0);
  }

  /** Rejects the record unless {@code fields} have the values that they would without the reset. */
  private void checkOverwrites(int index, long status, BitSet fields) {
    int rowIndex = rowIndexes[index];
    long[] page = rows.getPage(rowIndex);
    int offset = rows.getOffset(rowIndex);
    long[] cellsAfterCall = Arrays.copyOfRange(page, offset, offset + rowWidth);
    Columns outputs = new Columns(layout.outputSchema, 2);
    rows.exportRows(rowIndex, 1, outputs);
    System.arraycopy(cellsBeforeCall, 0, page, offset, rowWidth);
    page[offset + layout.statusField] |= StateLayout.HAS_STATE;
    boolean isConclusive = probeWithoutReset(index, status);
    rows.exportRows(rowIndex, 1, outputs);
    System.arraycopy(cellsAfterCall, 0, page, offset, rowWidth);
    for (int field : fields.stream().toArray()) {
      if (!isConclusive || CellOrder.compareCells(outputs, field, 0, outputs, field, 1) != 0) {
        throw new RecordRejectedException(
            JobSchemas.RESTART_REASON + ": " + layout.outputSchema.getField(field).name());
      }
    }
  }

  /**
   * Calls the functions again, and returns false if they throw or need a value that was dropped.
   */
  private boolean probeWithoutReset(int index, long status) {
    OverwriteGuard guard = probeState.moveTo(rowIndexes[index]).startGuard(status, true);
    try {
      functions.forEach(function -> function.accept(inputRow, probeState));
      return !guard.hasReadResetState();
    } catch (Exception | AssertionError exception) {
      return false;
    } finally {
      probeState.discardPending();
    }
  }

  /** From plan version 3 on, only a restart touches a final row, which is then open again. */
  private boolean isFinalRow(int rowIndex) {
    return finalRows.getSize() > 0
        && finalRows.containsRow(rowIndex)
        && !(rules.isAtLeast(PlanRules.VERSION_3)
            && changes.getTouchedRows().containsRow(rowIndex));
  }

  private boolean isFirstRowReproducible() {
    long firstDigest = probeFirstRow();
    return firstDigest == probeFirstRow();
  }

  /** Applies the first row, undoes it, and returns a digest of what it did. */
  private long probeFirstRow() {
    int resetCount = changes.getResetCount();
    saveRows(0, 1);
    try {
      updateRow(0);
      probeRow.clear();
      rows.gatherRows(rowIndexes, 1, probeRow);
      return RowDigest.computeDigest(probeRow) + getEvents().computePendingDigest();
    } catch (Exception | AssertionError exception) {
      return exception.getClass().getName().hashCode();
    } finally {
      restoreRows(0, 1, resetCount);
    }
  }

  private void resetExpiredRows() {
    for (int index = 0; index < input.getRowCount(); index++) {
      Expiry expiry = expiryByOrigin.apply(input.getOrigins()[index]);
      long status = rows.getLong(layout.statusField, rowIndexes[index]);
      if (expiry.isExpired(status)
          && !lostFieldGuard.defersExpiry(expiry, rows, rowIndexes[index], rules)
          && !(expiry.keepsRow(status)
              && isFinalRow(rowIndexes[index])
              && rules.isAtLeast(PlanRules.VERSION_3))) {
        if (expiry.keepsRow(status)) {
          layout.expirePrivateFields(rows, rowIndexes[index], rules);
        } else {
          resetRow(rowIndexes[index]);
        }
        changes.getTouchedRows().addRow(rowIndexes[index]);
      }
    }
  }

  private void resetRow(int rowIndex) {
    changes.recordReset(rows, rowIndex);
    rows.clearFields(rowIndex, layout.keyFieldCount);
    builtIns.initializeRow(rows, rowIndex);
  }

  /** String cells can be saved like any other, because the heap is compacted between origins. */
  private void saveRows(int start, int end) {
    if (undoLog.length < (end - start) * rowWidth) {
      undoLog = new long[(end - start) * rowWidth];
    }
    for (int index = start; index < end; index++) {
      int rowIndex = rowIndexes[index];
      System.arraycopy(
          rows.getPage(rowIndex),
          rows.getOffset(rowIndex),
          undoLog,
          (index - start) * rowWidth,
          rowWidth);
    }
  }

  private void restoreRows(int start, int end, int resetCount) {
    changes.truncateResets(resetCount);
    stateRow.discardPending();
    for (int index = start; index < end; index++) {
      int rowIndex = rowIndexes[index];
      System.arraycopy(
          undoLog,
          (index - start) * rowWidth,
          rows.getPage(rowIndex),
          rows.getOffset(rowIndex),
          rowWidth);
    }
  }
}
