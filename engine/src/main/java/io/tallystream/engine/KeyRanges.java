package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * The minimum and the maximum of each field in a set of keys.
 *
 * @param boundaries row {@code 2 * field} is a key with that field's minimum, and the next row a
 *     key with its maximum
 */
record KeyRanges(Columns boundaries) {
  private static final int SAMPLE_COUNT = 512;

  /** Returns the ranges of {@code keys}, which must not be empty. */
  static KeyRanges computeRanges(Columns keys) {
    Columns boundaries = new Columns(keys.getSchema(), 0);
    for (int field = 0; field < keys.getSchema().getFieldCount(); field++) {
      int minRow = 0;
      int maxRow = 0;
      for (int row = 1; row < keys.getRowCount(); row++) {
        if (CellOrder.compareCells(keys, field, row, keys, field, minRow) < 0) {
          minRow = row;
        } else if (CellOrder.compareCells(keys, field, row, keys, field, maxRow) > 0) {
          maxRow = row;
        }
      }
      boundaries.appendRow(keys, minRow);
      boundaries.appendRow(keys, maxRow);
    }
    return new KeyRanges(boundaries);
  }

  boolean containsKey(Columns keys, int row) {
    return IntStream.range(0, keys.getSchema().getFieldCount())
        .allMatch(field -> containsCell(keys, field, row));
  }

  /**
   * Returns keys within the ranges, the same ones in every replay. Each cell is that of one of
   * {@code keys}, or a valid value between theirs.
   */
  Columns createSample(Columns keys) {
    Random random = new Random(keys.getRowCount());
    Columns sample = new Columns(keys.getSchema(), SAMPLE_COUNT);
    sample.addRows(SAMPLE_COUNT);
    for (int row = 0; row < SAMPLE_COUNT; row++) {
      for (int field = 0; field < keys.getSchema().getFieldCount(); field++) {
        if (random.nextBoolean()
            || !setRandomCell(sample, field, row, keys, random)
            || !containsCell(sample, field, row)) {
          sample.copyCell(field, row, keys, field, random.nextInt(keys.getRowCount()));
        }
      }
    }
    return sample;
  }

  private boolean containsCell(Columns keys, int field, int row) {
    return CellOrder.compareCells(keys, field, row, boundaries, field, 2 * field) >= 0
        && CellOrder.compareCells(keys, field, row, boundaries, field, 2 * field + 1) <= 0;
  }

  /** Returns false if the field does not accept the chosen value. */
  private boolean setRandomCell(
      Columns sample, int fieldIndex, int row, Columns keys, Random random) {
    Field field = keys.getSchema().getField(fieldIndex);
    if (field.type() != FieldType.STRING) {
      long minimum = boundaries.getLong(fieldIndex, 2 * fieldIndex);
      long span = boundaries.getLong(fieldIndex, 2 * fieldIndex + 1) - minimum;
      long value = minimum + (span == 0 ? 0 : Long.remainderUnsigned(random.nextLong(), span));
      sample.setLong(fieldIndex, row, value);
      return field.accepts(value);
    }
    int[] prefix =
        keys.getString(fieldIndex, random.nextInt(keys.getRowCount())).codePoints().toArray();
    int[] codePoints =
        keys.getString(fieldIndex, random.nextInt(keys.getRowCount())).codePoints().toArray();
    int prefixLength = random.nextInt(Math.min(prefix.length, codePoints.length) + 1);
    System.arraycopy(prefix, 0, codePoints, 0, prefixLength);
    byte[] text = new String(codePoints, 0, codePoints.length).getBytes(StandardCharsets.UTF_8);
    if (!field.accepts(text.length)) {
      return false;
    }
    sample.setUtf8(fieldIndex, row, ByteSlice.wrap(text));
    return true;
  }
}
