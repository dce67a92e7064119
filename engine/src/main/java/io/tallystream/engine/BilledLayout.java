package io.tallystream.engine;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The fields of a billed record: its id, its input fields, its key, its term in each sum and count,
 * its batch, and a sign that is -1 for a reversal. An output field replaces the input field of the
 * same name, which {@link StoredColumns} keeps.
 */
public final class BilledLayout {
  private final Pipeline pipeline;
  private final Schema inputSchema;
  private final Schema schema;
  private final List<Field> keyFields;
  private final List<Aggregate.BuiltIn> sums;

  public BilledLayout(Pipeline pipeline) {
    this(pipeline, pipeline.source().getInputSchema());
  }

  /** Creates the layout of a later version of {@code pipeline}, which has {@code inputSchema}. */
  public BilledLayout(Pipeline pipeline, Schema inputSchema) {
    this.pipeline = pipeline;
    this.inputSchema = inputSchema;
    keyFields = pipeline.keyFields();
    sums =
        pipeline.aggregates().stream()
            .filter(BilledLayout::isSum)
            .map(Aggregate.BuiltIn.class::cast)
            .toList();
    Map<String, Field> fieldsByName = new LinkedHashMap<>();
    Stream.of(
            JobSchemas.RECORD_ID_FIELDS,
            inputSchema.fields(),
            keyFields,
            sums.stream().map(Aggregate.BuiltIn::outputField).toList())
        .flatMap(List::stream)
        // An added field has another encoding, which a reversal's columns do not declare.
        .forEach(field -> fieldsByName.put(field.name(), field.withAdded(false)));
    for (String preferredName : List.of("batch", "sign")) {
      String name = preferredName;
      while (fieldsByName.containsKey(name)) {
        name += "_";
      }
      fieldsByName.put(name, Field.ofInteger(name));
    }
    schema = new Schema(List.copyOf(fieldsByName.values()));
  }

  public Schema getSchema() {
    return schema;
  }

  public int[] getKeyFieldIndexes() {
    return Program.getFieldIndexes(schema, keyFields);
  }

  public int getBatchFieldIndex() {
    return schema.getFieldCount() - 2;
  }

  public int getSignFieldIndex() {
    return schema.getFieldCount() - 1;
  }

  Pipeline getPipeline() {
    return pipeline;
  }

  Schema getInputSchema() {
    return inputSchema;
  }

  List<Aggregate.BuiltIn> getSums() {
    return sums;
  }

  /** Returns whether {@code aggregate} is a sum or a count. */
  static boolean isSum(Aggregate aggregate) {
    return aggregate instanceof Aggregate.BuiltIn builtIn
        && (builtIn.operation() == Aggregate.Operation.SUM
            || builtIn.operation() == Aggregate.Operation.COUNT);
  }
}
