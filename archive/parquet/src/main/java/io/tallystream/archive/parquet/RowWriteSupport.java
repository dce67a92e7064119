package io.tallystream.archive.parquet;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.conf.ParquetConfiguration;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** Maps a schema and its rows to Parquet's types and values. */
final class RowWriteSupport extends WriteSupport<RowWriteSupport.Row> {
  record Row(Columns columns, int index) {}

  private final Schema schema;
  private final WriteContext context;
  private @Nullable RecordConsumer preparedConsumer;
  private long latestDigits;
  private Binary latestText = Binary.EMPTY;

  RowWriteSupport(Schema schema, Map<String, String> metadata) {
    this.schema = schema;
    context =
        new WriteContext(
            new MessageType(
                "row", schema.fields().stream().map(RowWriteSupport::convertField).toList()),
            metadata);
  }

  private static Type convertField(Field field) {
    return (switch (field.type()) {
          case INTEGER -> Types.required(PrimitiveTypeName.INT64);
          case TIMESTAMP ->
              Types.required(PrimitiveTypeName.INT64)
                  .as(
                      LogicalTypeAnnotation.timestampType(
                          /* isAdjustedToUTC= */ true, TimeUnit.MILLIS));
          case DATE -> Types.required(PrimitiveTypeName.INT32).as(LogicalTypeAnnotation.dateType());
          case DIGITS, STRING ->
              Types.required(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
        })
        .named(field.name());
  }

  @Override
  @SuppressWarnings("deprecation") // The superclass requires it.
  public WriteContext init(Configuration configuration) {
    return context;
  }

  @Override
  public WriteContext init(ParquetConfiguration configuration) {
    return context;
  }

  @Override
  public void prepareForWrite(RecordConsumer consumer) {
    preparedConsumer = consumer;
  }

  @Override
  public void write(Row row) {
    RecordConsumer consumer = Objects.requireNonNull(preparedConsumer);
    consumer.startMessage();
    for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
      Field field = schema.getField(fieldIndex);
      long value = row.columns().getLong(fieldIndex, row.index());
      consumer.startField(field.name(), fieldIndex);
      switch (field.type()) {
        case INTEGER, TIMESTAMP -> consumer.addLong(value);
        case DATE -> consumer.addInteger(Math.toIntExact(value));
        case DIGITS -> consumer.addBinary(convertDigits(value));
        case STRING -> {
          ByteSlice text = row.columns().getUtf8(fieldIndex, row.index());
          consumer.addBinary(
              Binary.fromReusedByteArray(text.array(), text.offset(), text.length()));
        }
      }
      consumer.endField(field.name(), fieldIndex);
    }
    consumer.endMessage();
  }

  /** Sorted rows repeat a key, and Parquet compares arrays faster than the buffers of strings. */
  private Binary convertDigits(long digits) {
    if (digits != latestDigits) {
      latestText =
          Binary.fromConstantByteArray(
              Digits.decodeDigits(digits).getBytes(StandardCharsets.US_ASCII));
      latestDigits = digits;
    }
    return latestText;
  }
}
