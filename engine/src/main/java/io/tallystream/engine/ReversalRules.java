package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Transform;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.proto.ControlCommand;
import java.util.List;
import java.util.Optional;

/** Decides which jobs and commands allow a reversal. */
public final class ReversalRules {
  /** The key field that receives the batch of a reversal whose original key is closed. */
  static final String ADJUSTMENT_BATCH = "adjustment_batch";

  private ReversalRules() {}

  /** Throws {@link MalformedDataException} unless the job's records can be reversed. */
  public static void checkReversible(Pipeline pipeline) {
    Optional<String> reason = findRefusalReason(pipeline);
    if (reason.isPresent()) {
      throw new MalformedDataException("the job's records cannot be reversed: " + reason.get());
    }
  }

  /** Throws {@link MalformedDataException} unless every worker can apply {@code command}. */
  public static void checkCommand(ControlCommand command, Pipeline pipeline) {
    checkReversible(pipeline);
    Columns records = ReversalCommands.decodeRecords(ReversalCommands.parseReversal(command));
    BilledLayout layout = new BilledLayout(pipeline);
    if (records.getSchema().getFieldCount() > layout.getSchema().getFieldCount()) {
      layout = layout.separateIds();
    }
    Schema schema = layout.getSchema();
    if (!describeColumns(records.getSchema()).equals(describeColumns(schema))) {
      throw new MalformedDataException(
          "a reversal must have the columns " + describeColumns(schema));
    }
    for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
      Field field = schema.getField(fieldIndex);
      for (int row = 0; row < records.getRowCount(); row++) {
        long value =
            field.type() == FieldType.STRING
                ? records.getUtf8(fieldIndex, row).length()
                : records.getLong(fieldIndex, row);
        if (!field.accepts(value) || (fieldIndex == layout.getSignFieldIndex() && value != 1)) {
          throw new MalformedDataException(
              "row=%d of the reversal has the invalid %s=%d".formatted(row, field.name(), value));
        }
      }
    }
  }

  static Optional<String> findRefusalReason(Pipeline pipeline) {
    if (pipeline.nextStage().isPresent()) {
      return Optional.of("it has several keyed stages, and the later ones would keep the amounts");
    }
    if (!pipeline.aggregates().stream().allMatch(BilledLayout::isSum)) {
      return Optional.of("it has an aggregate other than sum and count, which has no inverse");
    }
    if (pipeline.window().isPresent()
        || pipeline.source().getTransforms().stream()
            .anyMatch(Transform.FlatMap.class::isInstance)) {
      return Optional.of("a window or a flatMap can bill one record to several keys");
    }
    if (StateLayout.needsStatusField(pipeline)) {
      return Optional.of("its totals expire");
    }
    if (pipeline.finalPredicate().isPresent()
        && !(pipeline.restartsFinalKeys()
            && new Schema(pipeline.keyFields()).findFieldIndex(ADJUSTMENT_BATCH)
                >= pipeline.partitionFieldCount())) {
      return Optional.of(
          "it uses finalizeWhen, or restartWhen without the key field " + ADJUSTMENT_BATCH);
    }
    return Optional.empty();
  }

  private static List<String> describeColumns(Schema schema) {
    return schema.fields().stream()
        .map(field -> field.name() + (field.type() == FieldType.STRING ? " (string)" : ""))
        .toList();
  }
}
