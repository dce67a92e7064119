package io.tallystream.api.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class AddedColumnsTest {
  private static final int ROW_COUNT = 12;
  private static final Schema SCHEMA =
      Schema.of(
          Field.ofInteger("number").asOptional().withAdded(true),
          Field.ofString("text").asOptional().withAdded(true),
          Field.ofInteger("skewed_number").asOptional().withAdded(true));

  @Test
  void skipsEveryAddedColumnAndReturnsItsType() {
    ByteReader input = new ByteReader(ByteSlice.wrap(encodeRows(true)));

    assertThat(AddedColumns.skipColumns(input, ROW_COUNT, 0))
        .extracting(Field::type)
        .isEqualTo(SCHEMA.fields().stream().map(Field::type).toList());
    assertThat(input.getRemaining()).isZero();
  }

  /** The returned fields must decode exactly the bytes that {@code skipColumns} has consumed. */
  @Property(tries = 5_000, seed = "1")
  void skipsOrRefusesMutatedColumns(
      @ForAll boolean compact,
      @ForAll @IntRange(max = 199) int offset,
      @ForAll byte value,
      @ForAll boolean truncated) {
    byte[] bytes = encodeRows(compact);
    int mutatedIndex = offset % bytes.length;
    bytes[mutatedIndex] = value;
    ByteSlice mutatedRows =
        ByteSlice.wrap(truncated ? Arrays.copyOf(bytes, mutatedIndex + 1) : bytes);
    ByteReader skippedInput = new ByteReader(mutatedRows);
    List<Field> fields;
    try {
      fields = AddedColumns.skipColumns(skippedInput, ROW_COUNT, 0);
    } catch (MalformedDataException exception) {
      assertThat(exception.getMessage()).isNotBlank();
      return;
    }

    ByteReader decodedInput = new ByteReader(mutatedRows);
    for (Field field : fields) {
      new Columns(Schema.of(field), 0).readRows(decodedInput, ROW_COUNT);
    }
    assertThat(decodedInput.getRemaining()).isEqualTo(skippedInput.getRemaining());
    assertThat(AddedColumns.hasMarker(decodedInput)).isFalse();
  }

  private static byte[] encodeRows(boolean compact) {
    Columns rows = new Columns(SCHEMA, ROW_COUNT);
    rows.addRows(ROW_COUNT);
    for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
      rows.setLong(0, rowIndex, rowIndex * 37L);
      rows.setString(1, rowIndex, "t" + rowIndex);
      rows.setLong(2, rowIndex, rowIndex == 0 ? Long.MAX_VALUE : rowIndex);
    }
    ByteWriter output = new ByteWriter(0);
    rows.writeRows(0, ROW_COUNT, compact, output);
    return output.asSlice().toByteArray();
  }
}
