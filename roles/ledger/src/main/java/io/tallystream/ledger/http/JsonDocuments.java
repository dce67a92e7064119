package io.tallystream.ledger.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.http.HttpResponse;
import io.tallystream.ledger.read.BatchDetails;
import io.tallystream.ledger.read.LedgerStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;

/** The responses that are one JSON object. */
final class JsonDocuments {
  private static final JsonFactory FACTORY = new JsonFactory();

  interface FieldWriter {
    void writeFields(JsonGenerator json) throws IOException;
  }

  private JsonDocuments() {}

  static HttpResponse createStatus(LedgerStatus status) {
    return createObject(
        json -> {
          json.writeNumberField("visible_batch", status.visibleBatch());
          json.writeNumberField("epoch", status.epoch());
          json.writeObjectFieldStart("rejected_writes");
          json.writeNumberField("duplicate", status.duplicateWrites());
          json.writeNumberField("stale_epoch", status.staleEpochWrites());
          json.writeNumberField("checksum_conflict", status.checksumConflictWrites());
          json.writeEndObject();
        });
  }

  static HttpResponse createBatch(BatchDetails details) {
    return createObject(
        json -> {
          json.writeNumberField("batch", details.batch());
          json.writeStringField(
              "cut_time", Instant.ofEpochMilli(details.cutTimeMillis()).toString());
          json.writeNumberField("record_count", details.recordCount());
          json.writeNumberField("duplicate_count", details.duplicateCount());
          json.writeNumberField("rejected_count", details.totals().getRejected());
          json.writeNumberField("filtered_count", details.totals().getFiltered());
          json.writeNumberField("conflict_count", details.totals().getConflicts());
          writeIntegerTable(json, "runs", details.runs());
          writeIntegerTable(json, "partitions", details.partitions());
        });
  }

  static HttpResponse createObject(FieldWriter writer) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      json.writeStartObject();
      writer.writeFields(json);
      json.writeEndObject();
      json.writeRaw('\n');
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return HttpResponse.createBytes(200, HttpResponse.JSON, ByteSlice.wrap(output.toByteArray()));
  }

  private static void writeIntegerTable(JsonGenerator json, String name, Columns table)
      throws IOException {
    List<SerializedString> names =
        table.getSchema().fields().stream()
            .map(field -> new SerializedString(field.name()))
            .toList();
    json.writeArrayFieldStart(name);
    for (int row = 0; row < table.getRowCount(); row++) {
      json.writeStartObject();
      for (int fieldIndex = 0; fieldIndex < names.size(); fieldIndex++) {
        json.writeFieldName(names.get(fieldIndex));
        json.writeNumber(table.getLong(fieldIndex, row));
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
