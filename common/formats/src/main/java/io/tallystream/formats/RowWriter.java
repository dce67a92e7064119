package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import java.io.Flushable;
import java.io.IOException;

/** Writes rows of one schema as UTF-8 text. Output is buffered until {@link #flush}. */
public interface RowWriter extends Flushable {
  /** Writes one row from the leading fields of {@code source}, which match the writer's schema. */
  void writeRow(Columns source, int rowIndex) throws IOException;

  default void writeRows(Columns source) throws IOException {
    for (int rowIndex = 0; rowIndex < source.getRowCount(); rowIndex++) {
      writeRow(source, rowIndex);
    }
  }
}
