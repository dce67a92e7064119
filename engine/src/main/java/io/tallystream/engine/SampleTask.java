package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.BatchContext;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Window;
import io.tallystream.engine.operator.OperatorChain;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.engine.operator.Rejections;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.engine.operator.RowDigest;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.table.RowHashTable;
import java.util.List;

/**
 * Runs every step of a job on a few records and an empty state, so that two JVMs can compare their
 * results. No worker has all of a lookup table, so each key joins the valid values nearest to 1.
 */
final class SampleTask implements OperatorContext {
  private static final int MAX_RECORD_COUNT = 256;

  /** A sample of a job with sliding windows ends with the record that reaches this many rows. */
  private static final int TARGET_WINDOW_ROW_COUNT = 16_384;

  private final Program program;
  private final BatchHeader header;
  private final BatchContext context;
  private final OperatorChain mapChain;
  private final OperatorChain reduceChain;

  SampleTask(Program program, BatchHeader header) {
    this.program = program;
    this.header = header;
    context = new BatchContexts(program.pipeline.window()).createContext(header);
    mapChain = program.createMapChain();
    reduceChain = program.createReduceChain();
  }

  /** Returns the first records of {@code blocks}. */
  EncodedRows selectRecords(List<ByteSlice> blocks) {
    RangeReader reader = new RangeReader(program.storedSchemas.inputSchema());
    RowBatch records = new RowBatch(program.schemas.inputSchema());
    reader.openRange(blocks);
    reader.readRecords(records.getColumns());
    records.retainRows(
        rowIndex -> rowIndex < MAX_RECORD_COUNT && !reader.getPlaceholderRows().get(rowIndex));
    if (program.pipeline.window().map(Window::getMaxWindowsPerRow).orElse(1) > 1) {
      int recordCount = countFittingRecords(records);
      records.retainRows(rowIndex -> rowIndex < recordCount);
    }
    return RowCodec.encodeRows(records.getColumns());
  }

  private int countFittingRecords(RowBatch records) {
    int recordCount = 0;
    int rowCount = 0;
    while (recordCount < records.getRowCount() && rowCount < TARGET_WINDOW_ROW_COUNT) {
      mapChain.getInput().copySlice(records, recordCount, recordCount + 1);
      rowCount += computeKeyedRows().getRowCount();
      recordCount++;
    }
    return recordCount;
  }

  /** Returns a hash of the shuffled rows, the state, the final rows and the rejects. */
  long computeDigest(EncodedRows records) {
    if (Integer.compareUnsigned(records.getRowCount(), MAX_RECORD_COUNT) > 0) {
      throw new MalformedDataException(
          "a sample has row_count=%d, expected at most %d"
              .formatted(records.getRowCount(), MAX_RECORD_COUNT));
    }
    Rejections rejections = new Rejections();
    RowCodec.appendRows(records, mapChain.getInput().getColumns());
    long digest = RowDigest.computeDigest(mapRecords(rejections));

    reduceChain.run(this, rejections, origin -> {});

    StateTables state = StateTables.createEmpty(program, 0);
    Expiry expiry = Expiry.advanceExpiry(state, program, this);
    FieldResets fieldResets = new FieldResets(program);
    fieldResets.advanceHorizons(state, List.of(), this);
    BatchChanges changes = new BatchChanges(program, fieldResets);
    changes.startBatch(state, this, expiry);
    new StateUpdater(program, reduceChain.getOutput(), changes, fieldResets)
        .updateState(state, this, expiry, origin -> expiry, rejections);
    changes.finishBatch(state, this);
    Columns stateRows = new Columns(program.layout.tableSchema, 0);
    state.table.getRows().exportRows(0, state.table.getRowCount(), stateRows);
    digest = KeyHash.combineHash(digest, RowDigest.computeDigest(stateRows));
    digest = KeyHash.combineHash(digest, RowDigest.computeDigest(changes.getFinalOutput()));
    return KeyHash.combineHash(digest, rejections.computeDigest());
  }

  /** Returns the buffer for the records of the next {@link #computeKeyedRows}. */
  Columns getInput() {
    return mapChain.getInput().getColumns();
  }

  /** Consumes {@link #getInput}, and returns the rows that reach the keyed stage. */
  Columns computeKeyedRows() {
    Rejections rejections = new Rejections();
    mapRecords(rejections);
    reduceChain.run(this, rejections, origin -> {});
    getInput().clear();
    return reduceChain.getOutput().getColumns();
  }

  /** Consumes {@link #getInput}, and runs the steps whose results depend on no lookup table. */
  Rejections computeRejections() {
    Rejections rejections = new Rejections();
    mapRecords(rejections);
    if (program.lookupTables.isEmpty()) {
      reduceChain.run(this, rejections, origin -> {});
    }
    getInput().clear();
    return rejections;
  }

  /** Returns the shuffled rows, which are the input of the reduce chain. */
  private Columns mapRecords(Rejections rejections) {
    mapChain.getInput().resetOrigins();
    mapChain.run(this, rejections, origin -> {});

    Columns mapped = mapChain.getOutput().getColumns();
    RowBatch shuffled = reduceChain.getInput();
    shuffled.getColumns().clear();
    RowBatch.appendProjection(
        mapped,
        Program.getFieldIndexes(mapped.getSchema(), program.shuffleSchema.fields()),
        shuffled.getColumns());
    System.arraycopy(
        mapChain.getOutput().getOrigins(), 0, shuffled.getOrigins(), 0, mapped.getRowCount());
    return shuffled.getColumns();
  }

  @Override
  public BatchHeader getHeader() {
    return header;
  }

  @Override
  public BatchContext getBatchContext() {
    return context;
  }

  /** The deferred records are left out. Workers of earlier releases must get the same digest. */
  @Override
  public boolean deferOrigins(int firstOrigin) {
    return getPlanRules().isAtLeast(PlanRules.VERSION_3);
  }

  @Override
  public long getRecordKey(int origin) {
    return origin;
  }

  @Override
  public void writeRecordId(int origin, Columns target, int firstField, int rowIndex) {
    target.setLong(firstField, rowIndex, 1);
    target.setLong(firstField + 1, rowIndex, 1);
    target.setLong(firstField + 2, rowIndex, origin);
  }

  @Override
  public RowHashTable getLookupTable(String name) {
    LookupTable definition =
        program.lookupTables.stream()
            .filter(table -> table.name().equals(name))
            .findFirst()
            .orElseThrow();
    RowHashTable table = new RowHashTable(definition.getSchema(), definition.keyFields().size());
    Columns keys = reduceChain.getInput().getColumns();
    table.findOrAddRows(keys, new int[keys.getRowCount()]);
    for (int fieldIndex = table.getKeyFieldCount();
        fieldIndex < table.getSchema().getFieldCount();
        fieldIndex++) {
      Field field = table.getSchema().getField(fieldIndex);
      long value =
          switch (field.type()) {
            case STRING -> 0;
            case DIGITS -> Digits.encodeDigits("1");
            case INTEGER, TIMESTAMP, DATE ->
                Math.max(field.minimum(), Math.min(field.maximum(), 1));
          };
      for (int rowIndex = 0; rowIndex < table.getRowCount(); rowIndex++) {
        table.getRows().setLong(fieldIndex, rowIndex, value);
      }
    }
    return table;
  }
}
