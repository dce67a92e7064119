package io.tallystream.api.data;

import java.util.ArrayList;
import java.util.List;

/**
 * The encoding of a field that is {@link Field#added}: a marker with its type precedes its column.
 * A reader therefore decodes rows of any schema version. It skips a column that its schema lacks,
 * and reads an absent one as 0 or the empty string.
 */
public final class AddedColumns {
  private static final int NUMBER_MARKER = 0xA0;
  private static final int STRING_MARKER = 0xA1;

  private AddedColumns() {}

  public static void writeMarker(Field field, ByteWriter output) {
    output.writeByte(getMarker(field));
  }

  /** Consumes the marker of {@code field}, or returns false if that is not the next byte. */
  public static boolean readMarker(Field field, ByteReader input) {
    boolean isPresent = input.getRemaining() > 0 && input.peekByte() == getMarker(field);
    input.skip(isPresent ? 1 : 0);
    return isPresent;
  }

  /**
   * Skips the added columns at the position of {@code input}, and returns a field for each. Their
   * names are numbered from {@code firstFieldIndex}.
   */
  public static List<Field> skipColumns(ByteReader input, int rowCount, int firstFieldIndex) {
    if (!hasMarker(input)) {
      return List.of();
    }
    List<Field> fields = new ArrayList<>();
    while (hasMarker(input)) {
      String name = "tallystream_added_" + (firstFieldIndex + fields.size());
      Field field =
          input.readByte() == STRING_MARKER ? Field.ofString(name) : Field.ofInteger(name);
      new Columns(Schema.of(field), rowCount).readRows(input, rowCount);
      fields.add(field.asOptional().withAdded(true));
    }
    return List.copyOf(fields);
  }

  private static int getMarker(Field field) {
    return field.type() == FieldType.STRING ? STRING_MARKER : NUMBER_MARKER;
  }

  static boolean hasMarker(ByteReader input) {
    return input.getRemaining() > 0
        && (input.peekByte() == NUMBER_MARKER || input.peekByte() == STRING_MARKER);
  }

  /** Advances to the column of {@code field}, or returns false if the rows lack it. */
  static boolean seekColumn(Field field, ByteReader input, int rowCount) {
    if (field.added()) {
      return readMarker(field, input);
    }
    skipColumns(input, rowCount, 0);
    return true;
  }
}
