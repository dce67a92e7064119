package io.tallystream.formats;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Reads values as earlier releases did for their record ids: a quote after padding is text. */
final class UntrimmedCsvReader {
  private final InputStream input;
  private final Iterator<CsvRecord> rows;
  private @Nullable CsvRecord row;
  private boolean stopped;

  UntrimmedCsvReader(InputStream input, CsvHeader header) {
    this.input = input;
    CsvReader<CsvRecord> parser =
        CsvHeader.createParserBuilder(header.delimiter())
            .trimWhitespacesAroundQuotes(false)
            .skipEmptyLines(false)
            .ofCsvRecord(input);
    rows = header.skipTitleRows(parser);
  }

  /** Advances to the first row that starts at or after {@code lineNumber}. */
  void advanceToLine(long lineNumber) throws IOException {
    try {
      while (!stopped
          && (row == null || row.getStartingLineNumber() < lineNumber)
          && rows.hasNext()) {
        row = rows.next();
      }
    } catch (CsvParseException invalid) {
      // The parser also wraps the unchecked exceptions of input, such as for damaged gzip data.
      if (invalid.getCause() != null && !(invalid.getCause() instanceof CsvParseException)) {
        throw invalid;
      }
      // Earlier releases refused this row, so no id depends on it or on a later one.
      stopReading();
    }
  }

  /** Returns null unless the current row starts at {@code lineNumber} and has that column. */
  @Nullable String findValue(long lineNumber, int columnIndex) {
    return row != null
            && row.getStartingLineNumber() == lineNumber
            && columnIndex < row.getFieldCount()
        ? row.getField(columnIndex)
        : null;
  }

  void stopReading() throws IOException {
    stopped = true;
    input.close();
  }
}
