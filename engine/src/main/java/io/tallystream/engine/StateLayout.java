package io.tallystream.engine;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.protocol.changelog.StateContent;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.StateShape;
import io.tallystream.table.RowStore;
import java.util.List;

/**
 * The fields of a state row: key, output and private fields and, unless every row always has an
 * output and never expires, a status: the plan time of the last update between three low flag bits
 * and {@link #OUTPUT_FINAL}.
 */
final class StateLayout {
  static final long HAS_STATE = 1;
  static final long HAS_OUTPUT = StateContent.HAS_OUTPUT;

  /** Set only while a batch is being applied. */
  static final long OUTPUT_CHANGED = 4;

  static final int FLAG_BIT_COUNT = 3;

  /** Set by {@code clearState}: no record may continue from the output fields. */
  static final long OUTPUT_FINAL = 1L << 62;

  final Schema stateSchema;
  final Schema tableSchema;
  final Schema outputSchema;
  final int keyFieldCount;
  final boolean hasStatus;
  final int statusField;
  private final StateShape shape;

  StateLayout(Pipeline pipeline) {
    stateSchema = pipeline.getStateSchema();
    outputSchema = pipeline.getSchemas().outputSchema();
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
  void clearPrivateFields(RowStore rows, int rowIndex) {
    long status = rows.getLong(statusField, rowIndex);
    rows.clearFields(rowIndex, outputSchema.getFieldCount());
    rows.setLong(statusField, rowIndex, HAS_OUTPUT | (isOutputFinal(status) ? OUTPUT_FINAL : 0));
  }

  /** A negative status has a time before 1970, which only a test can use. */
  static boolean isOutputFinal(long status) {
    return status >= OUTPUT_FINAL;
  }

  static long getUpdateMillis(long status) {
    return (isOutputFinal(status) ? status - OUTPUT_FINAL : status) >> FLAG_BIT_COUNT;
  }

  static boolean needsStatusField(Pipeline pipeline) {
    return pipeline.timeToLive().isPresent()
        || pipeline.aggregates().stream().anyMatch(Aggregate.UserDefined.class::isInstance);
  }

  static String describeAggregate(Aggregate aggregate) {
    return aggregate instanceof Aggregate.BuiltIn builtIn ? builtIn.operation().name() : "FUNCTION";
  }
}
