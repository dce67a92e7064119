package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.Field;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.MutableRow;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.RowView;
import io.tallystream.engine.operator.WindowKeyMapper;
import io.tallystream.table.RowStore;
import org.jspecify.annotations.Nullable;

/** A movable view of one key's state, which records what a function did to it. */
final class StateRow extends RowView implements KeyedState {
  private static final int KEY_FIELD = 1;
  private static final int OUTPUT_FIELD = 2;
  private static final int PRIVATE_FIELD = 4;

  private final StateLayout layout;
  private final int outputFieldCount;
  private final OverwriteGuard guard;
  private final LostFieldGuard lostFieldGuard;
  private final EventBuffer events;
  private final @Nullable ForwardBuffer forwarded;

  /** Null unless the job has both a window and {@code finalizeWhen}. */
  private final @Nullable WindowKeyMapper keyMapper;

  private RowStore rows;
  private int rowIndex;
  private boolean outputSet;
  private boolean cleared;
  private boolean restarted;

  /** Bits for the kinds of field that were read. */
  private int readKinds;

  private long readKeyMask;

  /** Whether {@link #guard} observes the current call. */
  private boolean guarded;

  /** Whether {@link #lostFieldGuard} observes the current call. */
  private boolean guardsLostFields;

  StateRow(Program program, RowStore rows) {
    super(program.layout.stateSchema);
    layout = program.layout;
    guard = new OverwriteGuard(layout, program.pipeline.overwritableFields());
    lostFieldGuard = new LostFieldGuard(program);
    events = new EventBuffer(program.pipeline.eventOutputs());
    forwarded = program.nextStage == null ? null : new ForwardBuffer(program.nextStage);
    keyMapper =
        program.pipeline.window().isPresent()
                && program.pipeline.finalPredicate().isPresent()
                && !program.pipeline.restartsFinalKeys()
            ? new WindowKeyMapper(program.pipeline)
            : null;
    this.rows = rows;
    outputFieldCount = layout.outputSchema.getFieldCount();
  }

  void setRows(RowStore rows) {
    this.rows = rows;
  }

  /** Does not cache the row's page, because storing a reference costs a GC write barrier. */
  StateRow moveTo(int rowIndex) {
    this.rowIndex = rowIndex;
    outputSet = false;
    cleared = false;
    restarted = false;
    readKinds = 0;
    readKeyMask = 0;
    guarded = false;
    guardsLostFields = false;
    return this;
  }

  /**
   * Returns a guard that observes the current row, which has {@code status}, until the next move.
   */
  OverwriteGuard startGuard(long status, boolean isProbe) {
    guarded = true;
    guard.startCall(status, isProbe);
    return guard;
  }

  void startBatch(OperatorContext context) {
    events.startBatch(context);
    if (forwarded != null) {
      forwarded.startBatch(context);
    }
  }

  /** Drops the events and the forwarded rows of the current record. */
  void discardPending() {
    events.discardPending();
    if (forwarded != null) {
      forwarded.discardPending();
    }
  }

  EventBuffer getEvents() {
    return events;
  }

  /** Returns null in the last stage. */
  @Nullable ForwardBuffer getForwarded() {
    return forwarded;
  }

  LostFieldGuard getLostFieldGuard() {
    return lostFieldGuard;
  }

  /** Makes {@link #getLostFieldGuard} observe the current row until the next move. */
  void startLostFieldGuard() {
    guardsLostFields = true;
    lostFieldGuard.startCall();
  }

  /** Returns a mask with bit {@code index % 64} for the index of each key field that was read. */
  long getReadKeyMask() {
    return readKeyMask;
  }

  boolean wasOutputSet() {
    return outputSet;
  }

  boolean wasCleared() {
    return cleared;
  }

  boolean wasRestarted() {
    return restarted;
  }

  boolean wasOutputRead() {
    return (readKinds & OUTPUT_FIELD) != 0;
  }

  boolean wasOnlyKeyRead() {
    return readKinds == KEY_FIELD;
  }

  @Override
  public boolean isNew() {
    boolean isNew = (rows.getLong(layout.statusField, rowIndex) & StateLayout.HAS_STATE) == 0;
    if (guarded && isNew) {
      guard.recordNewKeyRead();
    }
    if (guardsLostFields && isNew) {
      lostFieldGuard.recordNewKeyRead();
    }
    return isNew;
  }

  @Override
  public boolean hasLostFields() {
    return guardsLostFields && lostFieldGuard.hasLostFields();
  }

  @Override
  public void clearState() {
    cleared = true;
  }

  @Override
  public void restartState() {
    restarted = true;
  }

  @Override
  public MutableRow emitEvent(EventOutput output) {
    return events.addEvent(output);
  }

  @Override
  public MutableRow forwardRow() {
    if (forwarded == null) {
      throw new RecordRejectedException("job_error: forwardRow needs a stage that forwardTo adds");
    }
    return forwarded.addRow();
  }

  @Override
  public long addLong(Field field, long amount) {
    int fieldIndex = resolveLong(field);
    long sum = BuiltInAggregates.addOrReject(getCell(fieldIndex), amount);
    recordWrite(checkValue(fieldIndex, sum));
    rows.setLong(fieldIndex, rowIndex, sum);
    return sum;
  }

  @Override
  protected int getRowIndex() {
    return rowIndex;
  }

  @Override
  protected long getCell(int fieldIndex) {
    recordRead(fieldIndex);
    long value = rows.getLong(fieldIndex, rowIndex);
    return keyMapper == null ? value : keyMapper.mapCell(fieldIndex, value);
  }

  @Override
  protected void setCell(int fieldIndex, long value) {
    recordWrite(fieldIndex);
    if (guarded) {
      guard.recordLongWrite(fieldIndex, rows.getLong(fieldIndex, rowIndex), value);
    }
    rows.setLong(fieldIndex, rowIndex, value);
  }

  @Override
  protected ByteSlice getUtf8(int fieldIndex) {
    recordRead(fieldIndex);
    return rows.getUtf8(fieldIndex, rowIndex);
  }

  @Override
  protected void setUtf8(int fieldIndex, ByteSlice text) {
    recordWrite(fieldIndex);
    if (guarded) {
      guard.recordStringWrite(fieldIndex, rows.getUtf8(fieldIndex, rowIndex), text);
    }
    rows.setUtf8(fieldIndex, rowIndex, text);
  }

  private void recordRead(int fieldIndex) {
    if (guardsLostFields) {
      lostFieldGuard.recordRead(fieldIndex);
    }
    if (guarded) {
      guard.recordRead(fieldIndex);
    }
    if (fieldIndex < layout.keyFieldCount) {
      readKinds |= KEY_FIELD;
      readKeyMask |= 1L << fieldIndex;
    } else {
      readKinds |= fieldIndex < outputFieldCount ? OUTPUT_FIELD : PRIVATE_FIELD;
    }
  }

  private void recordWrite(int fieldIndex) {
    if (fieldIndex < layout.keyFieldCount) {
      throw new RecordRejectedException("job_error: a key field is read-only");
    }
    if (guardsLostFields) {
      lostFieldGuard.recordWrite(fieldIndex);
    }
    outputSet |= fieldIndex < outputFieldCount;
  }
}
