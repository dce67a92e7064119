package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.operator.RowBatch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The fields of a billed record: its id, its input fields, its key, its term in each sum and count,
 * its batch, and a sign that is -1 for a reversal. An output field replaces the input field of the
 * same name, which {@link StoredColumns} keeps. One with the name of an id field replaces that too,
 * unless the layout is from {@link #separateIds}.
 */
public final class BilledLayout {
  private static final String OUTPUT_SUFFIX = "__output";

  /** The columns of the output fields that have the name of an id field, by that name. */
  private final Map<String, String> separateNames = new LinkedHashMap<>();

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
    this(pipeline, inputSchema, /* separatesIds= */ false);
  }

  private BilledLayout(Pipeline pipeline, Schema inputSchema, boolean separatesIds) {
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
    for (Field idField : separatesIds ? JobSchemas.RECORD_ID_FIELDS : List.<Field>of()) {
      if (isOutput(idField.name())) {
        Field output = Objects.requireNonNull(fieldsByName.put(idField.name(), idField));
        String name = findUnusedName(idField.name() + OUTPUT_SUFFIX, fieldsByName);
        separateNames.put(idField.name(), name);
        fieldsByName.put(
            name,
            new Field(name, output.type(), output.minimum(), output.maximum(), output.optional()));
      }
    }
    for (String preferredName : List.of("batch", "sign")) {
      String name = findUnusedName(preferredName, fieldsByName);
      fieldsByName.put(name, Field.ofInteger(name));
    }
    schema = new Schema(List.copyOf(fieldsByName.values()));
  }

  public Schema getSchema() {
    return schema;
  }

  /** Returns the layout that keeps the id, and has a further column for each output of its name. */
  public BilledLayout separateIds() {
    return new BilledLayout(pipeline, inputSchema, /* separatesIds= */ true);
  }

  /** Returns the layout in which an output replaces the id field of its name. */
  BilledLayout mergeIds() {
    return new BilledLayout(pipeline, inputSchema);
  }

  /** Returns the column of the key, sum or count field {@code name}. */
  public int getOutputFieldIndex(String name) {
    return schema.getFieldIndex(separateNames.getOrDefault(name, name));
  }

  public int[] getKeyFieldIndexes() {
    return keyFields.stream().map(Field::name).mapToInt(this::getOutputFieldIndex).toArray();
  }

  /** Returns whether a separate output of {@code records} differs from the id field of its name. */
  public boolean hasDifferingOutputs(Columns records) {
    for (String name : separateNames.keySet()) {
      int idField = schema.getFieldIndex(name);
      int outputField = getOutputFieldIndex(name);
      for (int row = 0; row < records.getRowCount(); row++) {
        if (schema.getField(outputField).type() == FieldType.STRING
            || records.getLong(idField, row) != records.getLong(outputField, row)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Converts {@code records} from the layout of a version with other appended fields. A field that
   * they lack is 0 or empty.
   */
  public Columns convertRecords(Columns records) {
    if (records.getSchema().equals(schema)) {
      return records;
    }
    // An appended field can take the name of the batch or the sign, so only their index counts.
    int offset = records.getSchema().getFieldCount() - schema.getFieldCount();
    Columns converted = new Columns(schema, records.getRowCount());
    converted.addRows(records.getRowCount());
    for (int field = 0; field < schema.getFieldCount(); field++) {
      boolean isTrailing = field >= getBatchFieldIndex();
      int sourceField =
          isTrailing
              ? field + offset
              : records.getSchema().findFieldIndex(schema.getField(field).name());
      if (isTrailing || (sourceField >= 0 && sourceField < getBatchFieldIndex() + offset)) {
        RowBatch.copyColumn(records, sourceField, converted, field, 0, records.getRowCount());
      }
    }
    return converted;
  }

  /** Returns {@code records} without the separate outputs, unless one differs from the id. */
  public Columns dropEqualOutputs(Columns records) {
    if (separateNames.isEmpty() || hasDifferingOutputs(records)) {
      return records;
    }
    Columns merged = new Columns(mergeIds().getSchema(), 0);
    RowBatch.appendProjection(
        records,
        merged.getSchema().fields().stream()
            .map(Field::name)
            .mapToInt(this::getOutputFieldIndex)
            .toArray(),
        merged);
    return merged;
  }

  /** Returns the name of the output field in a separate column, or else {@code columnName}. */
  String findOutputName(String columnName) {
    return separateNames.keySet().stream()
        .filter(name -> columnName.equals(separateNames.get(name)))
        .findFirst()
        .orElse(columnName);
  }

  boolean hasSeparateIds() {
    return !separateNames.isEmpty();
  }

  /** Returns whether a key, sum or count has {@code name}. */
  boolean isOutput(String name) {
    return Stream.concat(keyFields.stream(), sums.stream().map(Aggregate.BuiltIn::outputField))
        .anyMatch(field -> field.name().equals(name));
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

  private static String findUnusedName(String preferredName, Map<String, Field> fieldsByName) {
    String name = preferredName;
    while (fieldsByName.containsKey(name)) {
      name += "_";
    }
    return name;
  }

  /** Returns whether {@code aggregate} is a sum or a count. */
  static boolean isSum(Aggregate aggregate) {
    return aggregate instanceof Aggregate.BuiltIn builtIn
        && (builtIn.operation() == Aggregate.Operation.SUM
            || builtIn.operation() == Aggregate.Operation.COUNT);
  }
}
