package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.job.BatchContext;
import io.tallystream.api.job.FieldExpiry;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Window;
import io.tallystream.engine.operator.CallMonitor;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.engine.operator.RowDigest;
import io.tallystream.engine.operator.WindowKeyMapper;
import io.tallystream.protocol.proto.LookupChange;
import io.tallystream.table.RowHashTable;
import io.tallystream.table.RowStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Tracks the rows that a batch touches, collects its output, and evicts the keys that are done. */
final class BatchChanges {
  private static final String STEP_NAME = "finalizeWhen";

  /**
   * A sweep is spread over batches, so that closing a period does not write a whole table at once.
   * Each batch visits this many rows at least, and more than it touched.
   */
  private static final int MIN_SWEEP_ROWS = 1024;

  private static final int SWEEP_SHARE_DIVISOR = 64;

  /** How often per time to live a sweep starts. Expiry is exact; a sweep only frees memory. */
  private static final int SWEEPS_PER_TIME_TO_LIVE = 4;

  private final Program program;
  private final Pipeline pipeline;
  private final StateLayout layout;
  private final RowSet touchedRows = new RowSet();
  private final RowSet evictedRows = new RowSet();
  private final RowSet reportedResets = new RowSet();
  private final RowSet clearedRows = new RowSet();
  private final ChangeRecorder recorder;
  private final Columns changedOutput;
  private final Columns finalOutput;
  private final StateRow stateRow;
  private final KeyTombstones tombstones;
  private final FieldResets fieldResets;
  private final WindowKeyMapper keyMapper;

  /** The index of the key field that {@link Pipeline#closeBy} names, or -1 without a bound. */
  private final int boundField;

  /** The output rows that expiry or a function overwrote in this batch. */
  private final Columns resetOutput;

  /** The rows that the batch both changed and evicted. */
  private final Columns changedFinalOutput;

  private int firstNewRow;

  /** The touched rows that are not in {@link #touchedRows}. */
  private int copiedRowCount;

  private long touchedBytes;
  private boolean keepsFinalOutput;
  private PlanRules rules = PlanRules.VERSION_3;
  private int[] resetRows = new int[0];
  private int[] selection = new int[0];
  private Expiry expiry = Expiry.NONE;

  BatchChanges(Program program, FieldResets fieldResets) {
    this.program = program;
    this.fieldResets = fieldResets;
    pipeline = program.pipeline;
    layout = program.layout;
    boundField =
        pipeline
            .keyBound()
            .map(bound -> layout.stateSchema.getFieldIndex(bound.keyField().name()))
            .orElse(-1);
    keyMapper = new WindowKeyMapper(pipeline);
    recorder = new ChangeRecorder(layout);
    tombstones = new KeyTombstones(pipeline.keyFields());
    changedOutput = new Columns(layout.outputSchema, 0);
    finalOutput = new Columns(layout.outputSchema, 0);
    changedFinalOutput = new Columns(layout.outputSchema, 0);
    resetOutput = new Columns(layout.outputSchema, 0);
    stateRow =
        new StateRow(program, new RowHashTable(layout.tableSchema, layout.keyFieldCount).getRows());
  }

  ChangeRecorder getRecorder() {
    return recorder;
  }

  RowSet getTouchedRows() {
    return touchedRows;
  }

  /** Returns the size of the cells of the rows that the latest finished batch touched. */
  long getTouchedBytes() {
    return touchedBytes;
  }

  Columns getChangedOutput() {
    return changedOutput;
  }

  Columns getFinalOutput() {
    return finalOutput;
  }

  /** Omits the rows of a sweep, whose progress depends on the partition count. */
  long getChangedFinalDigest() {
    return RowDigest.computeDigest(changedFinalOutput);
  }

  int getResetCount() {
    return resetOutput.getRowCount();
  }

  void truncateResets(int count) {
    resetOutput.truncateRows(count);
  }

  /** Saves the output of a row that is about to be reset. */
  void recordReset(RowStore rows, int rowIndex) {
    if (layout.hasOutput(rows, rowIndex)) {
      resetRows = RowBatch.ensureLength(resetRows, getResetCount() + 1);
      resetRows[getResetCount()] = rowIndex;
      rows.exportRows(rowIndex, 1, resetOutput);
    }
  }

  void startBatch(StateTables state, OperatorContext context, Expiry batchExpiry) {
    firstNewRow = state.table.getRowCount();
    expiry = batchExpiry;
    changedOutput.clear();
    copiedRowCount = 0;
    rules = context.getPlanRules();
    keepsFinalOutput =
        pipeline.finalPredicate().isPresent()
            && !pipeline.restartsFinalKeys()
            && rules != PlanRules.VERSION_1;
    setRows(state.table.getRows());
    stateRow.setContext(context);
  }

  void setRows(RowStore rows) {
    stateRow.setRows(rows);
  }

  /** Adds those rows of {@code keys}, at {@code rowIndexes}, that were final before the batch. */
  void findFinalRows(
      StateTables state,
      Columns keys,
      int[] rowIndexes,
      OperatorContext context,
      RowSet finalRows) {
    RowStore rows = state.table.getRows();
    int count = keys.getRowCount();
    if (rows.getRowCount() > firstNewRow) {
      tombstones.findCoveredKeys(
          state.lookups,
          keys,
          index -> {
            if (rowIndexes[index] >= firstNewRow) {
              finalRows.reserveRows(rows.getRowCount(), 1);
              finalRows.addRow(rowIndexes[index]);
            }
          });
    }
    if (!keepsFinalOutput) {
      return;
    }
    finalRows.reserveRows(rows.getRowCount(), count);
    CallMonitor monitor = CallMonitor.getCurrent();
    monitor.startStep(STEP_NAME, stateRow, null, context);
    try {
      for (int index = 0; index < count; index++) {
        int rowIndex = rowIndexes[index];
        if (rowIndex < firstNewRow
            && !touchedRows.containsRow(rowIndex)
            && !hasNoState(rows, rowIndex)
            && matchesPredicate(rowIndex)) {
          finalRows.addRow(rowIndex);
        }
      }
    } finally {
      monitor.finishStep();
    }
  }

  /** Returns whether a record can make its key final for the later records of the batch. */
  boolean finalizesWithinBatch() {
    return keepsFinalOutput && rules.isAtLeast(PlanRules.VERSION_5);
  }

  /** Returns whether an earlier record of the batch has left a row final. */
  boolean hasBecomeFinal(RowStore rows, int rowIndex) {
    return touchedRows.containsRow(rowIndex)
        && !hasNoState(rows, rowIndex)
        && matchesPredicate(rowIndex);
  }

  /** Returns whether a row is final, and so keeps the private fields that may show this. */
  boolean keepsPrivateFields(int rowIndex) {
    return keepsFinalOutput && rules.isAtLeast(PlanRules.VERSION_3) && matchesPredicate(rowIndex);
  }

  /**
   * Stores the changed output, a copy of all rows that the batch touches, at {@code sortedRows}.
   */
  void storeCopy(StateTables state, int[] sortedRows) {
    RowStore rows = state.table.getRows();
    rows.scatterCells(changedOutput, layout.keyFieldCount, sortedRows);
    recorder.recordCopy(rows, firstNewRow, sortedRows, changedOutput);
    copiedRowCount = changedOutput.getRowCount();
    firstNewRow = rows.getRowCount();
  }

  /** Fills the outputs and evicts rows. */
  void finishBatch(StateTables state, OperatorContext operatorContext) {
    BatchContext context = operatorContext.getBatchContext();
    RowHashTable table = state.table;
    RowStore rows = table.getRows();

    finalOutput.clear();
    changedFinalOutput.clear();
    touchedBytes =
        ((long) touchedRows.getSize() + copiedRowCount)
            * layout.tableSchema.getFieldCount()
            * Long.BYTES;

    collectResetRows(rows);
    // A new row is untouched if every record for it was rejected.
    for (int rowIndex = firstNewRow; rowIndex < rows.getRowCount(); rowIndex++) {
      if (!touchedRows.containsRow(rowIndex)) {
        markEvicted(rows, rowIndex);
      }
    }
    CallMonitor monitor = CallMonitor.getCurrent();
    monitor.startStep(STEP_NAME, stateRow, null, operatorContext);
    try {
      collectTouchedRows(state, context);
      removeEvictedRows(state);
      sweepRows(state, context);
    } finally {
      monitor.finishStep();
    }
    List<LookupChange> addedTombstones = tombstones.takeChanges(state.lookups);
    if (!addedTombstones.isEmpty()) {
      applyLookupChanges(state, addedTombstones);
      applyLookupChanges(state, KeyTombstones.createEvictions(state.lookups));
    }
    applyLookupChanges(state, EvictedKeys.createChanges(program, state.lookups, finalOutput));
    rows.compactStrings();
    touchedRows.clear();
  }

  private void applyLookupChanges(StateTables state, List<LookupChange> changes) {
    changes.forEach(state.lookups::applyChange);
    recorder.recordLookupChanges(changes);
  }

  /** A changed row that is final is reported only as final, so that each key appears once. */
  private void collectTouchedRows(StateTables state, BatchContext context) {
    RowStore rows = state.table.getRows();
    if (!layout.hasStatus && pipeline.finalPredicate().isEmpty()) {
      recorder.gatherAndRecordRows(rows, firstNewRow, touchedRows, changedOutput);
      return;
    }
    selection = RowBatch.ensureLength(selection, touchedRows.getSize());
    int count = 0;
    for (int index = 0; index < touchedRows.getSize(); index++) {
      if (index % RowStore.PREFETCH_ROW_COUNT == 0) {
        rows.prefetchCells(
            touchedRows.getMembers(),
            index,
            Math.min(touchedRows.getSize(), index + RowStore.PREFETCH_ROW_COUNT));
      }
      int rowIndex = touchedRows.getMembers()[index];
      boolean evicted = evictIfFinal(state, rowIndex, context);
      if (evicted && isOutputChanged(rows, rowIndex)) {
        rows.exportRows(rowIndex, 1, changedFinalOutput);
      } else if (!evicted && takeChangedFlag(rows, rowIndex)) {
        selection[count++] = rowIndex;
      }
    }
    rows.gatherRows(selection, count, changedOutput);
    recorder.recordBatchRows(rows, firstNewRow, selection, count);
  }

  private boolean isOutputChanged(RowStore rows, int rowIndex) {
    return !layout.hasStatus
        || (rows.getLong(layout.statusField, rowIndex) & StateLayout.OUTPUT_CHANGED) != 0;
  }

  private boolean takeChangedFlag(RowStore rows, int rowIndex) {
    boolean changed = isOutputChanged(rows, rowIndex);
    if (layout.hasStatus) {
      rows.getPage(rowIndex)[rows.getOffset(rowIndex) + layout.statusField] &=
          ~StateLayout.OUTPUT_CHANGED;
    }
    return changed;
  }

  /** Reports each key's last overwritten output as final, unless the key has a newer output. */
  private void collectResetRows(RowStore rows) {
    if (getResetCount() == 0) {
      return;
    }
    reportedResets.reserveRows(rows.getRowCount(), getResetCount());
    for (int index = getResetCount() - 1; index >= 0; index--) {
      int rowIndex = resetRows[index];
      if (!layout.hasOutput(rows, rowIndex) && !reportedResets.containsRow(rowIndex)) {
        reportedResets.addRow(rowIndex);
        finalOutput.appendRow(resetOutput, index);
      }
    }
    reportedResets.clear();
    resetOutput.clear();
  }

  /** Continues a pass over the table from its last row down, or starts one if a trigger changed. */
  private void sweepRows(StateTables state, BatchContext context) {
    RowStore rows = state.table.getRows();
    long trigger = computeSweepTrigger(context);
    if (state.sweepRemainingRows == 0 && trigger != state.sweepTrigger) {
      state.sweepTrigger = trigger;
      state.sweepRemainingRows = rows.getRowCount();
    }
    int end = Math.min(state.sweepRemainingRows, rows.getRowCount());
    int budget =
        Math.max(
            MIN_SWEEP_ROWS,
            rows.getRowCount() / SWEEP_SHARE_DIVISOR + touchedRows.getSize() + copiedRowCount);
    state.sweepRemainingRows = Math.max(0, end - budget);
    for (int rowIndex = state.sweepRemainingRows; rowIndex < end; rowIndex++) {
      if (!evictIfFinal(state, rowIndex, context)
          && layout.hasStatus
          && freeExpiredFields(rows, rowIndex)) {
        clearedRows.reserveRows(rows.getRowCount(), 1);
        clearedRows.addRow(rowIndex);
      }
    }
    recorder.recordSweptRows(rows, clearedRows);
    clearedRows.clear();
    removeEvictedRows(state);
  }

  /** Returns whether the row has changed. */
  private boolean freeExpiredFields(RowStore rows, int rowIndex) {
    long status = rows.getLong(layout.statusField, rowIndex);
    if (expiry.isActive()
        && expiry.isExpired(status)
        && !defersExpiry(rows, rowIndex)
        && !keepsPrivateFields(rowIndex)) {
      layout.expirePrivateFields(rows, rowIndex, rules);
      return true;
    }
    // A predicate may read the fields, and its result must not depend on the progress of a sweep.
    return fieldResets.isExpired(status)
        && pipeline.finalPredicate().isEmpty()
        && fieldResets.clearExpiredPrivateFields(rows, rowIndex);
  }

  /** Returns a value that changes whenever untouched rows may have become final. */
  private long computeSweepTrigger(BatchContext context) {
    long trigger =
        pipeline.finalPredicate().isPresent() || boundField >= 0 || mayHaveLossMarkers()
            ? program.versionNumber
            : 0;
    Optional<Duration> timeToLive =
        pipeline
            .timeToLive()
            .or(
                () ->
                    pipeline
                        .fieldExpiry()
                        .filter(named -> named.eventTimeField().isEmpty())
                        .map(FieldExpiry::timeToLive));
    if (timeToLive.isPresent()) {
      long periodMillis = 1 + timeToLive.get().toMillis() / SWEEPS_PER_TIME_TO_LIVE;
      trigger = KeyHash.combineHash(trigger << 32, expiry.nowMillis() / periodMillis);
    }
    if (pipeline.window().isPresent() && context.watermarkMillis() != Long.MIN_VALUE) {
      Window window = pipeline.window().get();
      long lastClosedStart =
          context.watermarkMillis() - window.sizeMillis() - window.latenessMillis();
      trigger =
          KeyHash.combineHash(~trigger << 32, Math.floorDiv(lastClosedStart, window.slideMillis()));
    }
    return trigger;
  }

  /** An upgrade that allows all resets makes the markers of lost fields obsolete. */
  private boolean mayHaveLossMarkers() {
    return rules.isAtLeast(PlanRules.VERSION_4)
        && layout.statusField > layout.outputSchema.getFieldCount();
  }

  private boolean evictIfFinal(StateTables state, int rowIndex, BatchContext context) {
    RowStore rows = state.table.getRows();
    boolean hasOutput = layout.hasOutput(rows, rowIndex);
    boolean needsTombstone = hasOutput && rules.isAtLeast(PlanRules.VERSION_3);
    if (pipeline.window().isPresent()) {
      Window window = pipeline.window().get();
      long startMillis = rows.getLong(layout.keyFieldCount - 1, rowIndex);
      // An adjustment row stays, because a later correction must add to it.
      if (window.isClosed(startMillis, context.watermarkMillis())
          && !window.isAdjustmentStart(startMillis)) {
        evictRow(rows, rowIndex);
        if (needsTombstone) {
          state.closedWindows.addWindow(startMillis, window, context.watermarkMillis());
        }
        return true;
      }
    }
    if (isClosed(rows, rowIndex) || hasNoState(rows, rowIndex)) {
      evictRow(rows, rowIndex);
      return true;
    }
    // A later predicate may reopen the key, whose output and private fields must then continue.
    if (keepsFinalOutput && rules.isAtLeast(PlanRules.VERSION_4)) {
      return false;
    }
    // Earlier plan versions evict a final key that its key fields identify.
    if (!matchesPredicate(rowIndex)
        || (keepsFinalOutput && hasOutput && !stateRow.wasOnlyKeyRead())) {
      return false;
    }
    evictRow(rows, rowIndex);
    if (keepsFinalOutput && needsTombstone) {
      tombstones.addKey(stateRow.getReadKeyMask(), finalOutput, finalOutput.getRowCount() - 1);
    }
    return true;
  }

  private boolean isClosed(RowStore rows, int rowIndex) {
    return boundField >= 0
        && keyMapper.mapCell(boundField, rows.getLong(boundField, rowIndex))
            <= pipeline.keyBound().orElseThrow().lastClosedValue();
  }

  private void evictRow(RowStore rows, int rowIndex) {
    if (layout.hasOutput(rows, rowIndex)) {
      rows.exportRows(rowIndex, 1, finalOutput);
    }
    markEvicted(rows, rowIndex);
  }

  private boolean hasNoState(RowStore rows, int rowIndex) {
    if (!layout.hasStatus) {
      return false;
    }
    long status = rows.getLong(layout.statusField, rowIndex);
    return status == 0
        || (expiry.isExpired(status) && !expiry.keepsRow(status) && !defersExpiry(rows, rowIndex))
        || ((StateLayout.isLossMarker(status) || fieldResets.isEmptyAfterExpiry(rows, rowIndex))
            && !stateRow.getLostFieldGuard().isRequired(status, rules));
  }

  private boolean defersExpiry(RowStore rows, int rowIndex) {
    return stateRow.getLostFieldGuard().defersExpiry(expiry, rows, rowIndex, rules);
  }

  private boolean matchesPredicate(int rowIndex) {
    try {
      return pipeline.finalPredicate().isPresent()
          && pipeline.finalPredicate().get().test(stateRow.moveTo(rowIndex));
    } catch (Exception | AssertionError exception) {
      // No record is at fault, and keeping the key loses nothing.
      return false;
    }
  }

  private void markEvicted(RowStore rows, int rowIndex) {
    evictedRows.reserveRows(rows.getRowCount(), 1);
    evictedRows.addRow(rowIndex);
  }

  /** Removes from the highest index down, so that the rows that move are ones that stay. */
  private void removeEvictedRows(StateTables state) {
    int[] members = evictedRows.getMembers();
    Arrays.sort(members, 0, evictedRows.getSize());
    recorder.recordRemovals(state.table.getRows(), members, evictedRows.getSize());
    for (int index = evictedRows.getSize() - 1; index >= 0; index--) {
      state.table.removeRow(members[index]);
    }
    evictedRows.clear();
  }
}
