package io.tallystream.api.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.NumericChars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class ColumnsTest {
  private static final Schema SCHEMA = Schema.of(Field.ofInteger("number"), Field.ofString("text"));

  @Property(tries = 2_000, seed = "1")
  void packsEveryWidthUpToTheEndOfTheArray(
      @ForAll long base,
      @ForAll @IntRange(min = 1, max = 64) int width,
      @ForAll @IntRange(max = 40) int count) {
    long[] values =
        new Random(base).longs(count).map(value -> base + (value >>> (64 - width))).toArray();
    ByteWriter output = new ByteWriter(0);
    BitPacking.writeColumn(values, 0, count, output);
    ByteReader input = new ByteReader(ByteSlice.wrap(output.asSlice().toByteArray()));
    long[] decoded = new long[count];
    BitPacking.readColumn(input, decoded, 0, count);

    assertThat(decoded).isEqualTo(values);
    assertThat(input.getRemaining()).isZero();
  }

  @Property(tries = 200, seed = "1")
  void storesRepeatedStringsOnce(@ForAll List<@StringLength(max = 20) String> texts) {
    Columns columns = new Columns(SCHEMA, 0);
    for (String text : texts) {
      int firstRow = columns.addRows(100);
      columns.setString(1, firstRow, text);
      Arrays.fill(columns.getColumn(1), firstRow, firstRow + 100, columns.getLong(1, firstRow));
    }
    ByteWriter output = new ByteWriter(0);
    columns.writeRowsWithRepetitions(output);

    Columns decoded = new Columns(SCHEMA, 0);
    decoded.readRows(new ByteReader(output.asSlice()), columns.getRowCount());

    for (int rowIndex = 0; rowIndex < columns.getRowCount(); rowIndex++) {
      assertThat(decoded.getString(1, rowIndex)).isEqualTo(texts.get(rowIndex / 100));
    }
    assertThat(output.getLength())
        .isLessThan(20 + columns.getStringByteCount() + columns.getRowCount());
    assertThat(
            Columns.isPlainLayout(SCHEMA, new ByteReader(output.asSlice()), columns.getRowCount()))
        .isFalse();
  }

  @Test
  void storesAlternatingStringsOnce() {
    List<String> texts = List.of("a".repeat(100), "b".repeat(100));
    Columns columns = new Columns(SCHEMA, 0);
    for (int rowIndex = 0; rowIndex < 1_000; rowIndex++) {
      columns.setString(1, columns.addRows(1), texts.get(rowIndex % 2));
    }
    ByteWriter output = new ByteWriter(0);
    columns.writeRowsWithRepetitions(output);

    Columns decoded = new Columns(SCHEMA, 0);
    decoded.readRows(new ByteReader(output.asSlice()), 1_000);

    for (int rowIndex = 0; rowIndex < 1_000; rowIndex++) {
      assertThat(decoded.getString(1, rowIndex)).isEqualTo(texts.get(rowIndex % 2));
    }
    assertThat(output.getLength()).isLessThan(400);
    assertThat(decoded.getStringByteCount()).isEqualTo(200);
  }

  @Property(tries = 200, seed = "1")
  void roundTripsStrings(@ForAll List<@StringLength(max = 20) String> texts) {
    Columns columns = new Columns(SCHEMA, 0);
    for (String text : texts) {
      int rowIndex = columns.addRows(1);
      columns.setLong(0, rowIndex, text.length());
      columns.setString(1, rowIndex, text);
    }
    ByteWriter output = new ByteWriter(0);
    columns.writeRows(0, texts.size(), output);
    Columns decoded = new Columns(SCHEMA, 0);
    decoded.readRows(new ByteReader(output.asSlice()), texts.size());

    for (int rowIndex = 0; rowIndex < texts.size(); rowIndex++) {
      assertThat(decoded.getString(1, rowIndex)).isEqualTo(texts.get(rowIndex));
      assertThat(decoded.getLong(0, rowIndex)).isEqualTo(texts.get(rowIndex).length());
    }
  }

  @Property(tries = 1_000, seed = "1")
  void readsOnlySelectedRows(
      @ForAll long seed,
      @ForAll @IntRange(max = 64) int width,
      @ForAll @IntRange(max = 40) int count) {
    Random random = new Random(seed);
    Schema schema = Schema.of(Field.ofString("text"), Field.ofInteger("number"));
    Columns columns = new Columns(schema, 0);
    for (int rowIndex = columns.addRows(count); rowIndex < count; rowIndex++) {
      columns.setString(0, rowIndex, "x".repeat(random.nextInt(3)) + rowIndex);
      columns.setLong(1, rowIndex, width == 0 ? seed : random.nextLong() >>> (64 - width));
    }
    ByteWriter output = new ByteWriter(0);
    columns.writeRows(0, count, output);
    ByteReader input = new ByteReader(ByteSlice.wrap(output.asSlice().toByteArray()));
    int[] rowIndexes = IntStream.range(0, count).filter(unused -> random.nextBoolean()).toArray();
    Columns selected = new Columns(schema, 0);
    selected.readSelectedRows(input, count, rowIndexes, rowIndexes.length);

    assertThat(input.getRemaining()).isZero();
    assertThat(selected.getRowCount()).isEqualTo(rowIndexes.length);
    for (int index = 0; index < rowIndexes.length; index++) {
      assertThat(selected.getString(0, index)).isEqualTo(columns.getString(0, rowIndexes[index]));
      assertThat(selected.getLong(1, index)).isEqualTo(columns.getLong(1, rowIndexes[index]));
    }
  }

  @Property(tries = 5_000, seed = "1")
  void decodesOrRefusesArbitraryBytes(
      @ForAll byte[] bytes, @ForAll @IntRange(max = 9) int rowCount) {
    Columns columns = new Columns(SCHEMA, 0);
    try {
      columns.readRows(
          new ByteReader(ByteSlice.wrap(Arrays.copyOf(bytes, bytes.length))), rowCount);
      assertThat(columns.getRowCount()).isEqualTo(rowCount);
    } catch (MalformedDataException refusal) {
      assertThat(refusal).hasMessageMatching("(expected|column width|varint).*");
    }
  }

  @Property(tries = 1_000, seed = "1")
  void keepsLeadingZerosOfDigits(
      @ForAll @NumericChars @StringLength(min = 1, max = 18) String text) {
    long encoded = Digits.encodeDigits(text);

    assertThat(Digits.isValid(encoded)).isTrue();
    assertThat(Digits.isValid(encoded * 2)).isFalse();
    assertThat(Digits.decodeDigits(encoded)).isEqualTo(text);
  }

  @Property(tries = 5_000, seed = "1")
  void decodesOrRefusesMutatedDictionary(
      @ForAll @IntRange(max = 99) int offset, @ForAll byte value) {
    Columns rows = new Columns(Schema.of(Field.ofString("reason")), 0);
    for (int index = 0; index < 20; index++) {
      rows.setString(0, rows.addRows(1), "r" + index % 3);
    }
    ByteWriter output = new ByteWriter(0);
    StringDictionary.writeColumn(rows, 0, output);
    byte[] bytes = output.asSlice().toByteArray();
    bytes[offset % bytes.length] = value;
    try {
      rows.readRows(new ByteReader(ByteSlice.wrap(bytes)), 20);
      for (int index = 20; index < 40; index++) {
        assertThat(rows.getUtf8(0, index).length()).isLessThan(bytes.length);
      }
    } catch (MalformedDataException refusal) {
      assertThat(refusal.getMessage()).isNotBlank();
    }
  }
}
