package io.tallystream.engine.operator;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.BatchContext;
import io.tallystream.api.job.MutableRow;
import io.tallystream.api.job.RecordRejectedException;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;

/** Resolves the fields that a job's function names, and validates the values that it writes. */
public abstract class RowView implements MutableRow {
  private final Field[] fields;
  private final FieldIndex longFields;
  private final FieldIndex stringFields;
  private final int[] requiredFields;
  private BatchContext context = new BatchContext(0, 0, Long.MIN_VALUE);

  protected RowView(Schema schema) {
    fields = schema.fields().toArray(new Field[0]);
    longFields = new FieldIndex(schema, false);
    stringFields = new FieldIndex(schema, true);
    requiredFields =
        IntStream.range(0, fields.length).filter(index -> !fields[index].accepts(0)).toArray();
  }

  protected abstract long getCell(int fieldIndex);

  protected abstract void setCell(int fieldIndex, long value);

  protected abstract ByteSlice getUtf8(int fieldIndex);

  protected abstract void setUtf8(int fieldIndex, ByteSlice text);

  public final void setBatchContext(BatchContext context) {
    this.context = context;
  }

  @Override
  public final long getLong(Field field) {
    return getCell(resolveLong(field));
  }

  @Override
  public final MutableRow setLong(Field field, long value) {
    setCell(checkValue(resolveLong(field), value), value);
    return this;
  }

  @Override
  public final BatchContext getBatchContext() {
    return context;
  }

  @Override
  public final String getString(Field field) {
    if (field.type() == FieldType.DIGITS) {
      return Digits.decodeDigits(getLong(field));
    }
    ByteSlice text = getUtf8(stringFields.resolveField(field));
    return new String(text.array(), text.offset(), text.length(), StandardCharsets.UTF_8);
  }

  @Override
  public final MutableRow setString(Field field, String value) {
    if (field.type() == FieldType.DIGITS) {
      return setLong(field, Digits.encodeDigits(value));
    }
    int fieldIndex = stringFields.resolveField(field);
    byte[] text = value.getBytes(StandardCharsets.UTF_8);
    setUtf8(checkValue(fieldIndex, text.length), ByteSlice.wrap(text));
    return this;
  }

  /** Rejects the record if a field in the given index range that cannot be 0 was left unset. */
  public final void checkRequiredFields(int firstField, int endField) {
    for (int fieldIndex : requiredFields) {
      if (fieldIndex >= firstField && fieldIndex < endField) {
        checkValue(fieldIndex, getCell(fieldIndex));
      }
    }
  }

  protected final int resolveLong(Field field) {
    return longFields.resolveField(field);
  }

  /** Returns {@code fieldIndex} if that field accepts {@code value}, else rejects the record. */
  protected final int checkValue(int fieldIndex, long value) {
    if (!fields[fieldIndex].accepts(value)) {
      throw new RecordRejectedException("invalid_value: " + fields[fieldIndex].name());
    }
    return fieldIndex;
  }
}
