package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Transform;
import io.tallystream.engine.operator.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The columns of billed records in a replay and in a Parquet file. They are those of one job
 * version's {@link BilledLayout}. Before the last two, the batch and the sign, comes a copy of each
 * id or input field that an output field replaces by a value that may differ.
 */
public final class StoredColumns {
  private static final String COPY_SUFFIX = "__input";
  private static final int MAX_NAME_LENGTH = 63;
  private static final int ID_FIELD_COUNT = JobSchemas.RECORD_ID_FIELDS.size();

  /** The batch and the sign. An appended field can take their names, so only their index counts. */
  private static final int TRAILING_FIELD_COUNT = 2;

  private final BilledLayout layout;

  /** That of {@link #convertRecords}, which may have separate ids. */
  private final BilledLayout readerLayout;

  private final Pipeline pipeline;

  /** The id, and then the input fields. */
  private final List<Field> sourceFields;

  /** A reader's {@code layout} has version 0 of the job, and the latest input fields. */
  public StoredColumns(BilledLayout layout) {
    this.layout = layout.mergeIds();
    readerLayout = layout;
    pipeline = layout.getPipeline();
    sourceFields =
        Stream.concat(
                JobSchemas.RECORD_ID_FIELDS.stream(), layout.getInputSchema().fields().stream())
            .toList();
  }

  /** Returns {@code layout}, with separate ids if an output of the job may differ from the id. */
  public static BilledLayout selectReaderLayout(BilledLayout layout) {
    StoredColumns columns = new StoredColumns(layout);
    return IntStream.range(0, ID_FIELD_COUNT).filter(columns::isOutput).anyMatch(columns::mayDiffer)
        ? layout.separateIds()
        : layout;
  }

  /** Returns the copies of id fields without which {@link #checkIds} refuses stored rows. */
  public List<String> listRequiredCopies() {
    return IntStream.range(0, ID_FIELD_COUNT)
        .filter(this::requiresCopy)
        .mapToObj(field -> getCopyField(field).name())
        .toList();
  }

  private boolean requiresCopy(int idField) {
    return isOutput(idField) && !readsIds();
  }

  /** Returns the columns of stored {@code rows} that hold the site id, stream id and sequence. */
  public int[] findIdColumns(Columns rows) {
    return IntStream.range(0, ID_FIELD_COUNT)
        .map(field -> Math.max(field, findColumn(rows, getCopyField(field).name())))
        .toArray();
  }

  /**
   * Returns the indexes, among the id and the input fields, of those that have a copy.
   *
   * @param initialFieldCount the input fields of version 0. An appended field with an output's name
   *     always has a copy, which shows that the record was billed with that field.
   */
  int[] listCopiedFields(int initialFieldCount) {
    return IntStream.range(0, sourceFields.size())
        .filter(this::isOutput)
        .filter(index -> index >= ID_FIELD_COUNT + initialFieldCount || mayDiffer(index))
        .toArray();
  }

  Schema createSchema(int[] copiedFields) {
    List<Field> fields = new ArrayList<>(layout.getSchema().fields());
    fields.addAll(
        layout.getBatchFieldIndex(),
        IntStream.of(copiedFields).mapToObj(this::getCopyField).toList());
    return new Schema(fields);
  }

  /** Returns the fields of those columns of a file that the layout knows. */
  public Schema describeColumns(List<String> names) {
    List<Field> knownFields =
        Stream.concat(
                layout.getSchema().fields().stream().limit(layout.getBatchFieldIndex()),
                IntStream.range(0, sourceFields.size()).mapToObj(this::getCopyField))
            .toList();
    int trailingIndex = names.size() - TRAILING_FIELD_COUNT;
    return new Schema(
        Stream.concat(
                names.subList(0, trailingIndex).stream()
                    .flatMap(
                        name -> knownFields.stream().filter(field -> field.name().equals(name))),
                names.subList(trailingIndex, names.size()).stream().map(Field::ofInteger))
            .toList());
  }

  /**
   * Returns stored rows of any job version as rows of the layout, after {@link #checkIds}. A field
   * that they lack is 0.
   */
  public Columns convertRecords(Columns rows) {
    checkIds(rows);
    Schema schema = readerLayout.getSchema();
    int[] idColumns = findIdColumns(rows);
    if (rows.getSchema().equals(schema)) {
      return rows;
    }
    Columns converted = new Columns(schema, rows.getRowCount());
    converted.addRows(rows.getRowCount());
    for (int field = 0; field < schema.getFieldCount(); field++) {
      int sourceField;
      if (field < ID_FIELD_COUNT) {
        sourceField = idColumns[field];
      } else if (field < readerLayout.getBatchFieldIndex()) {
        sourceField = findColumn(rows, readerLayout.findOutputName(schema.getField(field).name()));
      } else {
        sourceField = rows.getSchema().getFieldCount() - schema.getFieldCount() + field;
      }
      if (sourceField >= 0) {
        RowBatch.copyColumn(rows, sourceField, converted, field, 0, rows.getRowCount());
      }
    }
    return converted;
  }

  /**
   * Returns the originals among stored rows, as their ids and the input fields that they were
   * billed with. A file of release 0.4.0 has no copies, and yields the replacing values instead.
   */
  public Columns selectInputs(Columns rows) {
    List<Integer> columns = new ArrayList<>();
    for (int index = 0; index < sourceFields.size(); index++) {
      int column = findColumn(rows, getCopyField(index).name());
      boolean isAppended =
          index >= ID_FIELD_COUNT + pipeline.source().getInputSchema().getFieldCount();
      if (column < 0 && !(isAppended && isOutput(index))) {
        column = findColumn(rows, sourceFields.get(index).name());
      }
      if (column < 0) {
        break;
      }
      columns.add(column);
    }
    Columns inputs = new Columns(new Schema(sourceFields.subList(0, columns.size())), 0);
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (rows.getLong(rows.getSchema().getFieldCount() - 1, row) > 0) {
        int targetRow = inputs.addRows(1);
        for (int field = 0; field < columns.size(); field++) {
          inputs.copyCell(field, targetRow, rows, columns.get(field), row);
        }
      }
    }
    return inputs;
  }

  /**
   * Throws {@link MalformedDataException} if an output field has replaced a part of a record's id,
   * and either the rows or the reader's layout have only one column for both values.
   */
  public void checkIds(Columns rows) {
    for (int index = 0; index < ID_FIELD_COUNT && rows.getRowCount() > 0; index++) {
      int field = index;
      int copyField = findColumn(rows, getCopyField(field).name());
      boolean isReplaced =
          copyField < 0
              ? requiresCopy(field)
              : !readerLayout.hasSeparateIds()
                  && IntStream.range(0, rows.getRowCount())
                      .anyMatch(row -> rows.getLong(field, row) != rows.getLong(copyField, row));
      if (isReplaced) {
        throw new MalformedDataException(
            "the job's output field %s replaces that part of the record id, and the Parquet file or the first job version has no column for both, so its records cannot be listed or reversed"
                .formatted(sourceFields.get(field).name()));
      }
    }
  }

  private Field getCopyField(int index) {
    Field source = sourceFields.get(index);
    String name = source.name() + COPY_SUFFIX;
    if (name.length() > MAX_NAME_LENGTH || layout.getSchema().findFieldIndex(name) >= 0) {
      name = "field_" + index + COPY_SUFFIX;
    }
    return new Field(name, source.type(), source.minimum(), source.maximum(), source.optional());
  }

  private boolean isOutput(int index) {
    return layout.isOutput(sourceFields.get(index).name());
  }

  /** Returns whether the output field with the name of a source field may have another value. */
  private boolean mayDiffer(int index) {
    String name = sourceFields.get(index).name();
    boolean isOriginal = index >= ID_FIELD_COUNT;
    for (Transform transform : pipeline.source().getTransforms()) {
      if (transform instanceof Transform.MapRow || transform instanceof Transform.FlatMap) {
        isOriginal = false;
      } else if (transform instanceof Transform.WithRecordId && index < ID_FIELD_COUNT) {
        isOriginal = true;
      }
    }
    return !isOriginal
        || findSum(name)
            .filter(sum -> sum.inputFields().stream().noneMatch(term -> term.name().equals(name)))
            .isPresent();
  }

  private boolean readsIds() {
    return pipeline.source().getTransforms().stream()
        .anyMatch(Transform.WithRecordId.class::isInstance);
  }

  private Optional<Aggregate.BuiltIn> findSum(String name) {
    return layout.getSums().stream()
        .filter(sum -> sum.outputField().name().equals(name))
        .findFirst();
  }

  private static int findColumn(Columns rows, String name) {
    int column = rows.getSchema().findFieldIndex(name);
    return column < rows.getSchema().getFieldCount() - TRAILING_FIELD_COUNT ? column : -1;
  }
}
