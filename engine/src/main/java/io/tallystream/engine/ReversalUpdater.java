package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.operator.ColumnsRow;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.Reversal;
import io.tallystream.table.RowHashTable;
import io.tallystream.table.RowStore;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Subtracts a batch's reversed records from a partition, before the batch's own records apply. A
 * reversal whose key is final and has no adjustment row, or that would overflow a total, changes
 * nothing. Not thread-safe.
 */
final class ReversalUpdater {
  /** The reversals of a batch, as billed records and as output rows with the original amounts. */
  private record DecodedReversals(
      BatchHeader header, Columns records, Columns ids, Columns outputs, int[] partitions) {}

  private final Program program;
  private final Pipeline pipeline;
  private final BatchChanges changes;
  private final BilledLayout billedLayout;
  private final Schema outputSchema;
  private final int[] rowIndexes = new int[1];

  /** Shared by the partitions that this task reduces. */
  private @Nullable DecodedReversals decoded;

  ReversalUpdater(Program program, BatchChanges changes) {
    this.program = program;
    this.changes = changes;
    pipeline = program.pipeline;
    billedLayout = new BilledLayout(pipeline);
    outputSchema = program.layout.outputSchema;
  }

  /** Returns the ids of the records that it has subtracted. */
  RecordIdSet applyReversals(StateTables state, OperatorContext context) {
    RecordIdSet reversedIds = new RecordIdSet();
    BatchHeader header = context.getHeader();
    if (header.getCommandsList().stream().noneMatch(ReversalCommands::isReversal)
        || ReversalRules.findRefusalReason(pipeline).isPresent()) {
      decoded = null;
      return reversedIds;
    }
    DecodedReversals reversals =
        decoded != null && decoded.header().equals(header) ? decoded : decodeReversals(context);
    decoded = reversals;
    for (int row = 0; row < reversals.partitions().length; row++) {
      if (reversals.partitions()[row] == state.partition
          && subtractRow(state, reversals.outputs(), row, context)) {
        reversedIds.addIds(
            StreamKey.fromRow(reversals.records(), row),
            reversals.records().getLong(RecordIdSet.SEQUENCE_FIELD, row),
            1);
        if (state.billedRecords != null) {
          state.billedRecords.addReversal(reversals.records(), reversals.ids(), row);
        }
      }
    }
    return reversedIds;
  }

  private DecodedReversals decodeReversals(OperatorContext context) {
    Columns records = new Columns(billedLayout.getSchema(), 0);
    Columns ids = new Columns(new Schema(JobSchemas.RECORD_ID_FIELDS), 0);
    ReversalCommands.listReversals(context.getHeader())
        .forEach(reversal -> appendOriginals(reversal, records, ids));
    int[] outputFields = Program.getFieldIndexes(records.getSchema(), outputSchema.fields());
    Columns outputs = new Columns(outputSchema, 0);
    RowBatch.appendProjection(records, outputFields, outputs);
    long batch = context.getHeader().getBatch();
    int adjustmentField = outputSchema.findFieldIndex(ReversalRules.ADJUSTMENT_BATCH);
    int[] partitions = new int[records.getRowCount()];
    for (int row = 0; row < partitions.length; row++) {
      if (isAdjustment(outputs, row, context)) {
        outputs.setLong(adjustmentField, row, batch);
        records.setLong(outputFields[adjustmentField], row, batch);
      }
      for (int field = program.layout.keyFieldCount; field < outputFields.length; field++) {
        records.setLong(outputFields[field], row, -outputs.getLong(field, row));
      }
      records.setLong(billedLayout.getBatchFieldIndex(), row, batch);
      records.setLong(billedLayout.getSignFieldIndex(), row, -1);
      partitions[row] = program.schemas.getPartition(outputs, row, program.partitionCount);
    }
    return new DecodedReversals(context.getHeader(), records, ids, outputs, partitions);
  }

  /**
   * Matches columns by name. A field that {@code reversal} lacks stays 0 or empty. A separate
   * output replaces the id field of its name.
   */
  private void appendOriginals(Reversal reversal, Columns target, Columns ids) {
    Columns source = ReversalCommands.decodeRecords(reversal);
    BilledLayout separateLayout = billedLayout.separateIds();
    int[] targetFields =
        source.getSchema().fields().stream()
            .map(field -> separateLayout.findOutputName(field.name()))
            .mapToInt(target.getSchema()::getFieldIndex)
            .toArray();
    boolean[] isReplaced = new boolean[targetFields.length];
    for (int field = ids.getSchema().getFieldCount(); field < targetFields.length; field++) {
      if (targetFields[field] < ids.getSchema().getFieldCount()) {
        isReplaced[targetFields[field]] = true;
      }
    }
    BitSet repeatedRows = ReversalCommands.getRepeatedRows(reversal);
    for (int row = repeatedRows.nextClearBit(0);
        row < source.getRowCount();
        row = repeatedRows.nextClearBit(row + 1)) {
      int targetRow = target.addRows(1);
      for (int field = 0; field < targetFields.length; field++) {
        if (!isReplaced[field]) {
          target.copyCell(targetFields[field], targetRow, source, field, row);
        }
      }
      ids.addRows(1);
      for (int field = 0; field < ids.getSchema().getFieldCount(); field++) {
        ids.setLong(field, targetRow, source.getLong(field, row));
      }
    }
  }

  private boolean isAdjustment(Columns outputs, int row, OperatorContext context) {
    if (pipeline.finalPredicate().isEmpty()) {
      return false;
    }
    ColumnsRow key = new ColumnsRow(outputs).moveTo(row);
    key.setContext(context);
    try {
      return pipeline.finalPredicate().get().test(key);
    } catch (Exception | AssertionError exception) {
      // Such a key is not evicted either.
      return false;
    }
  }

  private boolean subtractRow(
      StateTables state, Columns outputs, int row, OperatorContext context) {
    // A new row for an evicted key would replace its total in the ledger.
    if (isBelowBound(outputs, row)
        || (state.table.findRow(outputs, row) == RowHashTable.ABSENT
            && !isAdjustment(outputs, row, context))) {
      return false;
    }
    Columns result = new Columns(outputSchema, 1);
    result.appendRow(outputs, row);
    state.table.findOrAddRows(result, rowIndexes);
    RowStore rows = state.table.getRows();
    changes.getRecorder().saveRows(rows, rowIndexes, 1);
    try {
      for (int field = program.layout.keyFieldCount;
          field < outputSchema.getFieldCount();
          field++) {
        result.setLong(
            field,
            0,
            Math.subtractExact(rows.getLong(field, rowIndexes[0]), outputs.getLong(field, row)));
      }
    } catch (ArithmeticException overflow) {
      return false;
    }
    for (int field = program.layout.keyFieldCount; field < outputSchema.getFieldCount(); field++) {
      rows.setLong(field, rowIndexes[0], result.getLong(field, 0));
    }
    changes.getTouchedRows().reserveRows(rows.getRowCount(), 1);
    changes.getTouchedRows().addRow(rowIndexes[0]);
    return true;
  }

  private boolean isBelowBound(Columns outputs, int row) {
    return pipeline
        .keyBound()
        .filter(
            bound ->
                outputs.getLong(outputSchema.getFieldIndex(bound.keyField().name()), row)
                    <= bound.lastClosedValue())
        .isPresent();
  }
}
