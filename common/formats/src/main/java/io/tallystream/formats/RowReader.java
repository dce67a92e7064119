package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import java.io.IOException;

/**
 * Reads rows of one schema in bounded memory. Invalid input throws a {@link
 * io.tallystream.api.data.MalformedDataException} whose message starts with {@code line N} and
 * names the field and the value. The reader and its target are unusable afterwards.
 */
public interface RowReader {
  /** The limit on one text value, in characters. */
  int MAX_VALUE_LENGTH = 1 << 20;

  /** Appends the next row to {@code target}, or returns false at the end of the input. */
  boolean readRow(Columns target) throws IOException;

  /** Returns the physical line, from 1, on which the latest row started. */
  long getLineNumber();

  /** Appends up to {@code maxRowCount} rows and returns their count, which is 0 only at the end. */
  default int readRows(Columns target, int maxRowCount) throws IOException {
    int rowCount = 0;
    while (rowCount < maxRowCount && readRow(target)) {
      rowCount++;
    }
    return rowCount;
  }
}
