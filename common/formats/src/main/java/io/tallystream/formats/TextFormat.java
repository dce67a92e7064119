package io.tallystream.formats;

import io.tallystream.api.data.Schema;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Optional;

/** A text encoding of rows. */
public enum TextFormat {
  CSV("text/csv"),
  JSON_LINES("application/x-ndjson");

  private final String mediaType;

  TextFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  /** Returns the format of a {@code Content-Type} header value, whose parameters are ignored. */
  public static Optional<TextFormat> findByContentType(String contentType) {
    String requested = contentType.split(";", 2)[0].strip();
    return Arrays.stream(values())
        .filter(format -> format.mediaType.equalsIgnoreCase(requested))
        .findFirst();
  }

  public String getMediaType() {
    return mediaType;
  }

  /** Returns a reader of {@code input}, which the caller closes. */
  public RowReader openReader(InputStream input, Schema schema) throws IOException {
    return openReader(input, new FieldNames(schema, schema.getFieldCount()));
  }

  RowReader openReader(InputStream input, FieldNames names) throws IOException {
    return this == CSV ? new CsvRowReader(input, names) : new JsonRowReader(input, names);
  }

  /** Returns a writer to {@code output}, which the caller closes. */
  public RowWriter openWriter(OutputStream output, Schema schema) throws IOException {
    return this == CSV
        ? new CsvRowWriter(output, schema, /* marksColumns= */ false)
        : new JsonRowWriter(output, schema);
  }

  /** As {@link #openWriter}, for output from which {@link #openReader} restores every value. */
  public RowWriter openRoundTripWriter(OutputStream output, Schema schema) throws IOException {
    return this == CSV
        ? new CsvRowWriter(output, schema, /* marksColumns= */ true)
        : openWriter(output, schema);
  }
}
