package io.tallystream.archive.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The module's class path has no native Zstandard library, so these tests show that none is used.
 */
class ParquetRowReaderTest {
  private static final Schema SCHEMA =
      Schema.of(
          Field.ofDigits("subscriber_id"),
          Field.ofInteger("amount"),
          Field.ofDate("day"),
          Field.ofTimestamp("time"),
          Field.ofString("note"));
  private static final Columns NO_KEY = new Columns(Schema.of(), 0);

  @Test
  void readsOmittedFieldsOfEveryType() throws IOException {
    Columns rows = new Columns(SCHEMA, 0);
    rows.addRows(3);
    rows.setLong(0, 1, Digits.encodeDigits("0"));
    Columns omittedKey = new Columns(Schema.of(SCHEMA.getField(0)), 0);
    omittedKey.addRows(1);
    RangeInputFile file = writeFile(rows, Map.of());

    assertThat(readRows(file, NO_KEY)).isEqualTo(formatRows(rows));
    assertThat(readRows(file, omittedKey)).isEqualTo(formatRows(rows));
  }

  @Test
  void readsAFooterAboveTheDefaultLimit() throws IOException {
    Columns rows = new Columns(SCHEMA, 0);
    rows.setLong(0, rows.addRows(1), Digits.encodeDigits("7"));

    RangeInputFile file = writeFile(rows, Map.of("ids", "x".repeat(101 << 20)));

    assertThat(readRows(file, NO_KEY)).isEqualTo(formatRows(rows));
  }

  private static RangeInputFile writeFile(Columns rows, Map<String, String> metadata)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ParquetRowWriter writer =
        ParquetRowWriter.createSortedWriter(SCHEMA, "subscriber_id", metadata, output);
    writer.writeRows(rows);
    writer.finishFile();
    byte[] content = output.toByteArray();
    return new RangeInputFile(
        content.length,
        (offset, byteCount) -> Arrays.copyOfRange(content, (int) offset, (int) offset + byteCount));
  }

  private static List<String> readRows(RangeInputFile file, Columns key) throws IOException {
    List<String> lines = new ArrayList<>();
    ParquetRowReader.readRows(file, names -> SCHEMA, key, rows -> lines.addAll(formatRows(rows)));
    return lines;
  }

  private static List<String> formatRows(Columns rows) {
    return IntStream.range(0, rows.getRowCount())
        .mapToObj(
            row ->
                IntStream.range(0, 4).mapToObj(field -> rows.getLong(field, row)).toList()
                    + rows.getString(4, row))
        .toList();
  }
}
