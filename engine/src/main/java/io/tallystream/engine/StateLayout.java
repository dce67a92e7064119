package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.protocol.changelog.StateContent;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.StateShape;
import io.tallystream.table.RowStore;
import java.util.List;

/**
 * The fields of a state row: key, output and private fields and, unless every row always has an
 * output and never expires, a status: the plan time of the last update between three low flag bits
 * and two high ones.
 */
final class StateLayout {
  static final long HAS_STATE = 1;
  static final long HAS_OUTPUT = StateContent.HAS_OUTPUT;

  /** Set only while a batch is being applied. */
  static final long OUTPUT_CHANGED = 4;

  static final int FLAG_BIT_COUNT = 3;

  /** Set by {@code clearState}: no record may continue from the output fields. */
  static final long OUTPUT_FINAL = 1L << 62;

  /** Set while the private fields may lack values that expiry or clearState has dropped. */
  static final long PRIVATE_LOSS = 1L << 61;

  final Schema stateSchema;
  final Schema tableSchema;
  final Schema outputSchema;
  final int keyFieldCount;
  final boolean hasStatus;
  final int statusField;
  private final StateShape shape;

  StateLayout(Pipeline pipeline) {
    stateSchema = pipeline.getStateSchema();
    outputSchema = pipeline.getOutputSchema();
    keyFieldCount = pipeline.keyFields().size();
    hasStatus = needsStatusField(pipeline);
    statusField = stateSchema.getFieldCount();
    tableSchema =
        hasStatus
            ? stateSchema.appendFields(List.of(Field.ofInteger("tallystream_row_status")))
            : stateSchema;
    shape =
        StateShape.newBuilder()
            .setLayout(TableLayouts.describeSchema(tableSchema, keyFieldCount))
            .setHasStatus(hasStatus)
            .build();
  }

  StateShape getShape() {
    return shape;
  }

  boolean hasOutput(RowStore rows, int rowIndex) {
    return !hasStatus || (rows.getLong(statusField, rowIndex) & HAS_OUTPUT) != 0;
  }

  /** Leaves a row with its output and without state. */
  void expirePrivateFields(RowStore rows, int rowIndex, PlanRules rules) {
    long status = rows.getLong(statusField, rowIndex);
    rows.setLong(
        statusField,
        rowIndex,
        rules.isAtLeast(PlanRules.VERSION_3)
            ? (status & ~HAS_STATE) | (hasPrivateValues(rows, rowIndex) ? PRIVATE_LOSS : 0)
            : HAS_OUTPUT | (isOutputFinal(status) ? OUTPUT_FINAL : 0));
    clearPrivateFields(rows, rowIndex);
  }

  void clearPrivateFields(RowStore rows, int rowIndex) {
    long status = rows.getLong(statusField, rowIndex);
    rows.clearFields(rowIndex, outputSchema.getFieldCount());
    rows.setLong(statusField, rowIndex, status);
  }

  /** Sets a field to 0 or the empty string, and returns whether it had another value. */
  boolean clearField(RowStore rows, int rowIndex, int field) {
    if (!hasValue(rows, rowIndex, field)) {
      return false;
    }
    if (stateSchema.getField(field).type() == FieldType.STRING) {
      rows.setUtf8(field, rowIndex, ByteSlice.EMPTY);
    } else {
      rows.setLong(field, rowIndex, 0);
    }
    return true;
  }

  /** Returns whether a field is neither 0 nor the empty string. */
  boolean hasValue(RowStore rows, int rowIndex, int field) {
    return stateSchema.getField(field).type() == FieldType.STRING
        ? rows.getUtf8(field, rowIndex).length() > 0
        : rows.getLong(field, rowIndex) != 0;
  }

  private boolean hasPrivateValues(RowStore rows, int rowIndex) {
    for (int field = outputSchema.getFieldCount(); field < statusField; field++) {
      if (hasValue(rows, rowIndex, field)) {
        return true;
      }
    }
    return false;
  }

  static boolean hasOnlyOutput(long status) {
    return (status & (HAS_STATE | HAS_OUTPUT)) == HAS_OUTPUT;
  }

  /** Returns whether the row expired under plan version 2, which erased the time of its update. */
  static boolean lacksUpdateTime(long status) {
    return (status & ~OUTPUT_FINAL) == HAS_OUTPUT;
  }

  /** Returns whether the private fields may lack values that expiry or clearState has dropped. */
  static boolean hasPrivateLoss(long status) {
    return status >= PRIVATE_LOSS || lacksUpdateTime(status);
  }

  /** Returns whether private fields were dropped, and no call has set them since. */
  static boolean hasLostFields(long status) {
    return status > 0
        && ((status & PRIVATE_LOSS) != 0
            || (isOutputFinal(status) && hasOnlyOutput(status))
            || lacksUpdateTime(status));
  }

  /** Returns whether a row has no state and no output, and only records that it has lost fields. */
  static boolean isLossMarker(long status) {
    return status > 0 && (status & (PRIVATE_LOSS | HAS_STATE | HAS_OUTPUT)) == PRIVATE_LOSS;
  }

  /** A negative status has a time before 1970, which only a test can use. */
  static boolean isOutputFinal(long status) {
    return status >= OUTPUT_FINAL;
  }

  static long getUpdateMillis(long status) {
    return (status < 0 ? status : status & ~(OUTPUT_FINAL | PRIVATE_LOSS)) >> FLAG_BIT_COUNT;
  }

  static boolean needsStatusField(Pipeline pipeline) {
    return pipeline.timeToLive().isPresent()
        || pipeline.aggregates().stream().anyMatch(Aggregate.UserDefined.class::isInstance);
  }

  static String describeAggregate(Aggregate aggregate) {
    return aggregate instanceof Aggregate.BuiltIn builtIn ? builtIn.operation().name() : "FUNCTION";
  }
}
