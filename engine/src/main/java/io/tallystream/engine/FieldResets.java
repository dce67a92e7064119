package io.tallystream.engine;

import io.tallystream.api.data.Field;
import io.tallystream.api.job.FieldExpiry;
import io.tallystream.api.job.Row;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.protocol.proto.StateImageHeader;
import io.tallystream.protocol.proto.StateImageHeader.FieldHorizon;
import io.tallystream.table.RowStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link FieldExpiry} to state rows. Not thread-safe.
 *
 * <p>A key is reset when its next row arrives. A sweep only frees memory, and changes no result.
 * Each field has its own horizon, which never decreases, so an upgrade neither revives an expired
 * value nor resets a field that no version has named.
 */
final class FieldResets {
  /**
   * Added to an event time in a row's status. The sum exceeds every plan time, so after an upgrade
   * to the other clock a key cannot expire before its next row.
   */
  private static final long EVENT_TIME_OFFSET = 1L << 56;

  private final StateLayout layout;
  private final int firstPrivateField;
  private final BitSet namedFields = new BitSet();
  private final long timeToLiveMillis;
  private final @Nullable Field eventTimeField;

  /** By state field: the latest plan time of an update after which the field has expired. */
  private final long[] horizonsMillis;

  private long maxHorizonMillis = Long.MIN_VALUE;
  private long nowMillis;

  FieldResets(Program program) {
    layout = program.layout;
    firstPrivateField = layout.outputSchema.getFieldCount();
    horizonsMillis = new long[layout.statusField];
    FieldExpiry expiry = program.pipeline.fieldExpiry().orElse(null);
    timeToLiveMillis = expiry == null ? 0 : expiry.timeToLive().toMillis();
    eventTimeField = expiry == null ? null : expiry.eventTimeField().orElse(null);
    if (expiry != null) {
      Arrays.stream(Program.getFieldIndexes(layout.stateSchema, expiry.fields()))
          .forEach(namedFields::set);
    }
  }

  /**
   * Advances the {@code previous} batch's horizons, and adds them to the expiry of {@code state}.
   */
  void advanceHorizons(StateTables state, List<FieldHorizon> previous, OperatorContext context) {
    nowMillis = context.getBatchContext().expiryTimeMillis();
    long plannedUntilMillis = Expiry.getPlannedUntilMillis(context);
    Arrays.fill(horizonsMillis, Long.MIN_VALUE);
    for (FieldHorizon horizon : previous) {
      // A horizon in the future is left from a clock that an operator has reset.
      if (horizon.getHorizonMillis() < nowMillis) {
        horizonsMillis[horizon.getFieldIndex()] =
            Math.max(
                horizon.getHorizonMillis(),
                Expiry.computeHorizon(plannedUntilMillis, horizon.getTimeToLiveMillis()));
      }
    }
    maxHorizonMillis = Long.MIN_VALUE;
    for (int field = layout.keyFieldCount; field < layout.statusField; field++) {
      long durationMillis = namedFields.get(field) && eventTimeField == null ? timeToLiveMillis : 0;
      horizonsMillis[field] =
          Math.max(
              horizonsMillis[field], Expiry.computeHorizon(plannedUntilMillis, durationMillis));
      if (horizonsMillis[field] != Long.MIN_VALUE) {
        maxHorizonMillis = Math.max(maxHorizonMillis, horizonsMillis[field]);
        storeHorizon(
            state,
            FieldHorizon.newBuilder()
                .setFieldIndex(field)
                .setHorizonMillis(horizonsMillis[field])
                .setTimeToLiveMillis(durationMillis));
      }
    }
  }

  /** Returns whether the job names every private field, and so expects any of them to be reset. */
  boolean namesAllPrivateFields() {
    return !namedFields.isEmpty()
        && namedFields.nextClearBit(firstPrivateField) >= layout.statusField;
  }

  /** Returns the update time of a key with {@code status} once it has received {@code input}. */
  long computeUpdateMillis(long status, Row input) {
    return eventTimeField == null
        ? nowMillis
        : Math.max(
            StateLayout.getUpdateMillis(status), EVENT_TIME_OFFSET + input.getLong(eventTimeField));
  }

  /**
   * Resets the fields that have expired before {@code input}, and returns whether that changed the
   * key's output.
   */
  boolean resetExpiredFields(RowStore rows, int rowIndex, Row input) {
    long status = rows.getLong(layout.statusField, rowIndex);
    boolean hasGap = hasEventTimeGap(status, input);
    if (!hasGap && !isExpired(status)) {
      return false;
    }
    boolean changedOutput = false;
    // After clearState, the key's output is final.
    int firstField = StateLayout.isOutputFinal(status) ? firstPrivateField : layout.keyFieldCount;
    for (int field = firstField; field < layout.statusField; field++) {
      if (isFieldExpired(status, field) || (hasGap && namedFields.get(field))) {
        changedOutput |= layout.clearField(rows, rowIndex, field) && field < firstPrivateField;
      }
    }
    rows.setLong(layout.statusField, rowIndex, status & ~StateLayout.HAS_STATE);
    return changedOutput;
  }

  /** Returns whether a key with {@code status} has a field that has expired by plan time. */
  boolean isExpired(long status) {
    return StateLayout.getUpdateMillis(status) <= maxHorizonMillis && canExpire(status);
  }

  /** Returns whether expiry has made a row equal to that of a key that was never seen. */
  boolean isEmptyAfterExpiry(RowStore rows, int rowIndex) {
    long status = rows.getLong(layout.statusField, rowIndex);
    if (!isExpired(status) || layout.hasOutput(rows, rowIndex)) {
      return false;
    }
    for (int field = firstPrivateField; field < layout.statusField; field++) {
      if (!isFieldExpired(status, field) && layout.hasValue(rows, rowIndex, field)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Frees the expired private values of an {@link #isExpired} row, and returns whether it had any.
   */
  boolean clearExpiredPrivateFields(RowStore rows, int rowIndex) {
    long status = rows.getLong(layout.statusField, rowIndex);
    boolean changed = false;
    for (int field = firstPrivateField; field < layout.statusField; field++) {
      changed |= isFieldExpired(status, field) && layout.clearField(rows, rowIndex, field);
    }
    return changed;
  }

  private boolean isFieldExpired(long status, int field) {
    return StateLayout.getUpdateMillis(status) <= horizonsMillis[field];
  }

  private boolean hasEventTimeGap(long status, Row input) {
    long updateMillis = StateLayout.getUpdateMillis(status);
    return eventTimeField != null
        && canExpire(status)
        && updateMillis > EVENT_TIME_OFFSET / 2
        && EVENT_TIME_OFFSET + input.getLong(eventTimeField) - updateMillis >= timeToLiveMillis;
  }

  /** A new row has nothing to reset. */
  private static boolean canExpire(long status) {
    return status != 0 && !StateLayout.lacksUpdateTime(status);
  }

  private static void storeHorizon(StateTables state, FieldHorizon.Builder horizon) {
    StateImageHeader.Expiry.Builder expiry =
        state.expiry == null
            ? StateImageHeader.Expiry.newBuilder().setHorizonMillis(Long.MIN_VALUE)
            : state.expiry.toBuilder();
    state.expiry = expiry.addFieldHorizons(horizon).build();
  }
}
