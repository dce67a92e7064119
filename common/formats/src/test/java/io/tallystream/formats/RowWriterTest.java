package io.tallystream.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import de.siegmar.fastcsv.reader.CsvReader;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowWriterTest {
  private static final Schema INPUT = Schema.of(Field.ofString("key"), Field.ofInteger("amount"));
  private static final Schema EXPORT =
      Schema.of(
          INPUT.getField(0), INPUT.getField(1), Field.ofInteger(FormulaEscape.REJECT_EXPORT_FIELD));

  @Property
  void anExportOfRejectsReadsBackExactly(
      @ForAll TextFormat format,
      @ForAll @Chars({'\'', '+', '=', '-', '@', '\t', '"', '9'}) @StringLength(max = 5) String key,
      @ForAll long amount)
      throws IOException {
    byte[] text = formatRow(format, EXPORT, key, amount).getBytes(UTF_8);
    Columns rows = new Columns(INPUT, 1);
    format.openReader(new ByteArrayInputStream(text), INPUT).readRow(rows);
    assertThat(rows.getString(0, 0)).isEqualTo(key);
    assertThat(rows.getLong(1, 0)).isEqualTo(amount);
  }

  @Property
  void roundTripExportReadsBackExactlyAndHasNoFormula(
      @ForAll
          @Chars({'\'', '+', '=', '-', '@', '\t', '\r', '\n', ';', ' ', ',', '"', '9', '\ufffd'})
          @StringLength(max = 5)
          String key)
      throws IOException {
    Schema schema = Schema.of(Field.ofString("key"));
    Columns rows = new Columns(schema, 1);
    rows.setString(0, rows.addRows(1), key);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RowWriter writer =
        FormulaEscape.needsMarkedColumns(rows)
            ? TextFormat.CSV.openRoundTripWriter(output, schema)
            : TextFormat.CSV.openWriter(output, schema);
    writer.writeRows(rows);
    writer.flush();

    assertThat(CsvReader.builder().ofCsvRecord(output.toString(UTF_8)).stream())
        .noneMatch(row -> row.getField(0).matches("(?s)(.*[;\r\n])?[=+\\-@\t\r].*"));
    RowReader reader =
        TextFormat.CSV.openReader(new ByteArrayInputStream(output.toByteArray()), schema);
    assertThat(reader.readRows(rows, 2)).isEqualTo(1);
    assertThat(rows.getString(0, 1)).isEqualTo(key);
  }

  @Test
  void onlyAnExportOfRejectsQuotesValuesThatADoubleWouldRound() throws IOException {
    assertThat(formatRow(TextFormat.JSON_LINES, EXPORT, "", (1L << 53) - 1))
        .contains(":9007199254740991,");
    assertThat(formatRow(TextFormat.JSON_LINES, EXPORT, "", (1L << 53) + 1))
        .contains(":\"9007199254740993\",");
    assertThat(formatRow(TextFormat.JSON_LINES, INPUT, "", (1L << 53) + 1))
        .contains(":9007199254740993}");
  }

  @Test
  void quotesThePartsOfARecordIdThatADoubleWouldRound() throws IOException {
    Schema schema =
        new Schema(JobSchemas.RECORD_ID_FIELDS).appendFields(List.of(Field.ofInteger("amount")));
    Columns rows = new Columns(schema, 0);
    rows.addRows(1);
    rows.setLong(0, 0, 17);
    for (int field = 1; field < schema.getFieldCount(); field++) {
      rows.setLong(field, 0, (1L << 53) + 1);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RowWriter writer = new JsonRowWriter(output, schema);
    writer.writeRow(rows, 0);
    writer.flush();

    assertThat(output.toString(StandardCharsets.UTF_8))
        .isEqualTo(
            "{\"site_id\":17,\"stream_id\":\"9007199254740993\",\"sequence\":\"9007199254740993\",\"amount\":9007199254740993}\n");
  }

  @ParameterizedTest
  @CsvSource({
    "00101, 101",
    "9104006810714638827, 9104006810714630000",
    "9104006810714638827, 9104006810714640000",
    "262010000000001, 2.6201E+14",
    "1.10, 1.1"
  })
  void refusesAnExportOfRejectsThatASpreadsheetHasChanged(String exported, String saved)
      throws IOException {
    String text = formatRow(TextFormat.CSV, EXPORT, exported, 5);
    assertThatThrownBy(() -> readKey(text.replace(exported + ",", saved + ",")))
        .hasMessageContaining("line 2: key=" + saved + " was exported as " + exported);
    assertThat(readKey(text.replace(exported + ",", "00102,"))).isEqualTo("00102");
    assertThat(readKey(text.replace("key=" + exported, "").replace(exported, saved)))
        .isEqualTo(saved);
  }

  @Test
  void refusesARoundedIntegerInAnExportOfRejects() throws IOException {
    String text = formatRow(TextFormat.CSV, EXPORT, "a", 9104006810714638827L);
    assertThatThrownBy(() -> readKey(text.replace("8827,", "0000,")))
        .hasMessageContaining("amount=9104006810714630000 was exported as 9104006810714638827");
  }

  private static String readKey(String csv) throws IOException {
    Columns rows = new Columns(INPUT, 1);
    TextFormat.CSV.openReader(new ByteArrayInputStream(csv.getBytes(UTF_8)), INPUT).readRow(rows);
    return rows.getString(0, 0);
  }

  private static String formatRow(TextFormat format, Schema schema, String key, long amount)
      throws IOException {
    Columns rows = new Columns(schema, 1);
    rows.setString(0, rows.addRows(1), key);
    rows.setLong(1, 0, amount);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RowWriter writer = format.openWriter(output, schema);
    writer.writeRows(rows);
    writer.flush();
    return output.toString(UTF_8);
  }
}
