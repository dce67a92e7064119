package io.tallystream.api.job;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A stateless step of a pipeline, as the engine reads it. {@link RecordStream} creates these. */
public sealed interface Transform {
  default Schema getOutputSchema(Schema inputSchema) {
    return inputSchema;
  }

  /** See {@link RecordStream#filter}. */
  record Filter(Predicate<Row> predicate) implements Transform {}

  /** See {@link RecordStream#rejectIf}. */
  record RejectIf(Predicate<Row> predicate, String reason) implements Transform {}

  /** See {@link RecordStream#withRecordId}. */
  record WithRecordId() implements Transform {
    @Override
    public Schema getOutputSchema(Schema inputSchema) {
      return inputSchema.appendFields(JobSchemas.RECORD_ID_FIELDS);
    }
  }

  /** See {@link RecordStream#withLong}. */
  record WithLong(Field field, ToLongFunction<Row> function) implements Transform {
    @Override
    public Schema getOutputSchema(Schema inputSchema) {
      return inputSchema.appendFields(List.of(field));
    }
  }

  /** See {@link RecordStream#withString}. */
  record WithString(Field field, Function<Row, String> function) implements Transform {
    @Override
    public Schema getOutputSchema(Schema inputSchema) {
      return inputSchema.appendFields(List.of(field));
    }
  }

  /** See {@link RecordStream#map}. */
  record MapRow(Schema schema, BiConsumer<Row, MutableRow> function) implements Transform {
    @Override
    public Schema getOutputSchema(Schema inputSchema) {
      return schema;
    }
  }

  /** See {@link RecordStream#flatMap}. */
  record FlatMap(Schema schema, BiConsumer<Row, RowEmitter> function) implements Transform {
    @Override
    public Schema getOutputSchema(Schema inputSchema) {
      return schema;
    }
  }

  /** See {@link RecordStream#join}. */
  record Join(LookupTable table) implements Transform {
    @Override
    public Schema getOutputSchema(Schema inputSchema) {
      return inputSchema.appendFields(table.valueFields());
    }
  }
}
