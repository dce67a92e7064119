package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.archive.parquet.ParquetRowWriter;
import io.tallystream.formats.RowWriter;
import io.tallystream.formats.TextFormat;
import io.tallystream.formats.TextTable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Prints pages of rows in one of the output formats, holding at most one page or row group in
 * memory.
 */
final class RowPrinter {
  /** {@code JSON} is one object with the rows in an array, and {@code JSONL} one object per row. */
  enum Format {
    TABLE,
    CSV,
    JSONL,
    JSON,
    PARQUET
  }

  private final Format format;
  private final Schema schema;
  private final OutputStream output;
  private final ByteArrayOutputStream page = new ByteArrayOutputStream();
  private final RowWriter pageWriter;
  private final @Nullable ParquetRowWriter parquetWriter;
  private long rowCount;

  /** Starts the output. Only {@code JSON} and {@code PARQUET} include {@code batch}. */
  RowPrinter(Format format, Schema schema, long batch, OutputStream output) throws IOException {
    this.format = format;
    this.schema = schema;
    this.output = output;
    pageWriter =
        (format == Format.CSV ? TextFormat.CSV : TextFormat.JSON_LINES).openWriter(page, schema);
    parquetWriter =
        format == Format.PARQUET
            ? new ParquetRowWriter(
                schema, Map.of("tallystream.batch", Long.toString(batch)), output)
            : null;
    if (format == Format.JSON) {
      writeText("{\"batch\":" + batch + ",\"rows\":[");
    }
    pageWriter.flush();
    page.writeTo(output);
  }

  long getRowCount() {
    return rowCount;
  }

  void printRows(Columns rows) throws IOException {
    if (rows.getRowCount() == 0) {
      return;
    }
    if (parquetWriter != null) {
      parquetWriter.writeRows(rows);
    } else if (format == Format.TABLE) {
      writeText((rowCount == 0 ? "" : "\n") + TextTable.fromColumns(rows).formatTable());
    } else {
      page.reset();
      pageWriter.writeRows(rows);
      pageWriter.flush();
      if (format == Format.JSON) {
        // A line feed within a string is escaped, so each one here ends a row.
        writeText(
            (rowCount == 0 ? "" : ",")
                + page.toString(StandardCharsets.UTF_8).stripTrailing().replace('\n', ','));
      } else {
        page.writeTo(output);
      }
    }
    rowCount += rows.getRowCount();
  }

  void finishOutput() throws IOException {
    if (parquetWriter != null) {
      parquetWriter.finishFile();
    } else if (format == Format.JSON) {
      writeText("]}\n");
    } else if (format == Format.TABLE && rowCount == 0) {
      writeText(TextTable.fromColumns(new Columns(schema, 0)).formatTable());
    }
  }

  private void writeText(String text) throws IOException {
    output.write(text.getBytes(StandardCharsets.UTF_8));
  }
}
