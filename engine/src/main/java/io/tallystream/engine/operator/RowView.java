package io.tallystream.engine.operator;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.data.Utf8;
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
  private PlanRules rules = PlanRules.VERSION_2;

  protected RowView(Schema schema) {
    fields = schema.fields().toArray(new Field[0]);
    longFields = new FieldIndex(schema, false);
    stringFields = new FieldIndex(schema, true);
    requiredFields =
        IntStream.range(0, fields.length).filter(index -> !fields[index].isInRange(0)).toArray();
  }

  /** Returns the current row. Another thread may see an outdated value. */
  protected abstract int getRowIndex();

  protected abstract long getCell(int fieldIndex);

  protected abstract void setCell(int fieldIndex, long value);

  protected abstract ByteSlice getUtf8(int fieldIndex);

  protected abstract void setUtf8(int fieldIndex, ByteSlice text);

  public final void setContext(OperatorContext operatorContext) {
    context = operatorContext.getBatchContext();
    rules = operatorContext.getPlanRules();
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
    if (rules != PlanRules.VERSION_1 && Utf8.findUnpairedSurrogate(value) >= 0) {
      throw createInvalidValue(fieldIndex);
    }
    byte[] text = value.getBytes(StandardCharsets.UTF_8);
    checkValue(fieldIndex, text.length);
    try {
      setUtf8(fieldIndex, ByteSlice.wrap(text));
    } catch (RecordRejectedException rejection) {
      throw rejection;
    } catch (RuntimeException failure) {
      throw new EngineError(failure);
    }
    return this;
  }

  /** Rejects the record if a field in the given index range that cannot be 0 was left unset. */
  public final void checkRequiredFields(int firstField, int endField) {
    for (int fieldIndex : requiredFields) {
      if (fieldIndex >= firstField && fieldIndex < endField) {
        // Version 1 took a string's whole cell, with its heap offset, for the length.
        boolean checksLength =
            fields[fieldIndex].type() == FieldType.STRING && rules != PlanRules.VERSION_1;
        checkValue(fieldIndex, checksLength ? getUtf8(fieldIndex).length() : getCell(fieldIndex));
      }
    }
  }

  protected final int resolveLong(Field field) {
    return longFields.resolveField(field);
  }

  /** Returns {@code fieldIndex} if that field accepts {@code value}, else rejects the record. */
  protected final int checkValue(int fieldIndex, long value) {
    Field field = fields[fieldIndex];
    if (!field.isInRange(value)
        && !(rules.isAtLeast(PlanRules.VERSION_3) && field.accepts(value))) {
      throw createInvalidValue(fieldIndex);
    }
    return fieldIndex;
  }

  private RecordRejectedException createInvalidValue(int fieldIndex) {
    return new RecordRejectedException("invalid_value: " + fields[fieldIndex].name());
  }
}
