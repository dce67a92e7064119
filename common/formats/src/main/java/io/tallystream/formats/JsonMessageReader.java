package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Reads many small, independent messages of JSON Lines. Not thread-safe. */
public final class JsonMessageReader {
  private final FieldNames names;
  private final JsonRowReader reader;

  public JsonMessageReader(Schema inputSchema) throws IOException {
    names = new FieldNames(RecordReader.appendIdFields(inputSchema), inputSchema.getFieldCount());
    reader = new JsonRowReader(InputStream.nullInputStream(), names);
  }

  /** Returns how many fields that the schema lacks all messages so far have had. */
  public long getUnknownFieldCount() {
    return names.getUnknownNameCount();
  }

  /**
   * Appends the records of {@code message} to {@code rows}, whose schema is {@link
   * RecordReader#appendIdFields} of the input schema. An absent id field is {@link
   * RecordReader#NO_ID}.
   *
   * @throws MalformedDataException if any record is invalid; no row is then appended
   */
  public void readMessage(byte[] message, Columns rows) {
    int firstRow = rows.getRowCount();
    names.clearUnknownNames();
    try {
      reader.replaceInput(message);
      reader.readRows(rows, Integer.MAX_VALUE);
    } catch (MalformedDataException invalid) {
      rows.truncateRows(firstRow);
      throw invalid;
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }
}
