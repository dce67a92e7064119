package io.tallystream.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** A schema with every field type, and conversions between text and rows. */
final class Samples {
  static final Schema SCHEMA =
      Schema.of(
          Field.ofDigits("subscriber_id"),
          Field.ofTimestamp("event_time"),
          Field.ofInteger("volume", 0, Long.MAX_VALUE),
          Field.ofInteger("rating_group", 0, Integer.MAX_VALUE).asOptional(),
          Field.ofDate("day").asOptional(),
          Field.ofString("note").asOptional());

  private Samples() {}

  static Columns parseRows(TextFormat format, String text) throws IOException {
    return parseRows(format, text.getBytes(UTF_8));
  }

  static Columns parseRows(TextFormat format, byte[] bytes) throws IOException {
    Columns rows = new Columns(SCHEMA, 1);
    format.openReader(new ByteArrayInputStream(bytes), SCHEMA).readRows(rows, Integer.MAX_VALUE);
    return rows;
  }

  static String formatRows(TextFormat format, Columns rows) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RowWriter writer = format.openWriter(output, rows.getSchema());
    writer.writeRows(rows);
    writer.flush();
    return output.toString(UTF_8);
  }
}
