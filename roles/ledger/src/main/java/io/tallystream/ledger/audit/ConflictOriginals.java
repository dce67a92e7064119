package io.tallystream.ledger.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.FieldValues;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.AcceptedRecords;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.PartitionRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The accepted records whose ids were reused, as far as their values are known. */
final class ConflictOriginals {
  private static final int ID_FIELD_COUNT = JobSchemas.RECORD_ID_FIELDS.size();

  /** The reject schema without the reason. */
  private final Columns records;

  private final Map<RecordId, Integer> rowsById = new HashMap<>();

  private ConflictOriginals(JobSchemas schemas) {
    List<Field> fields = schemas.getRejectSchema().fields();
    records = new Columns(new Schema(fields.subList(0, fields.size() - 1)), 0);
  }

  static ConflictOriginals readManifest(Manifest manifest, JobSchemas schemas) {
    ConflictOriginals originals = new ConflictOriginals(schemas);
    Columns records = originals.records;
    for (AcceptedRecords run : manifest.getConflictOriginalsList()) {
      Columns values = EncodedRowsCodec.decodeRows(run.getRows(), schemas.inputSchema());
      for (int row = 0; row < values.getRowCount(); row++) {
        EncodedRowsCodec.appendValues(
            records, run.getSiteId(), run.getStreamId(), run.getFirstSequence() + row);
        for (int field = 0; field < values.getSchema().getFieldCount(); field++) {
          records.copyCell(ID_FIELD_COUNT + field, records.getRowCount() - 1, values, field, row);
        }
      }
    }
    originals.indexRecords();
    return originals;
  }

  static ConflictOriginals readEntry(PartitionRows entry, JobSchemas schemas) {
    ConflictOriginals originals = new ConflictOriginals(schemas);
    if (entry.hasAcceptedRecords()) {
      RowCodec.appendRows(entry.getAcceptedRecords(), originals.records);
    }
    originals.indexRecords();
    return originals;
  }

  /** Sets the accepted records of {@code entry} to those with an id of {@code rejects}. */
  PartitionRows attachRecords(PartitionRows.Builder entry, Columns rejects) {
    Columns selected = new Columns(records.getSchema(), 0);
    for (int row = 0; !rowsById.isEmpty() && row < rejects.getRowCount(); row++) {
      Integer recordRow = rowsById.get(RecordId.readRow(rejects, row));
      if (recordRow != null) {
        selected.appendRow(records, recordRow);
      }
    }
    return selected.getRowCount() == 0
        ? entry.clearAcceptedRecords().build()
        : entry.setAcceptedRecords(RowCodec.encodeRows(selected)).build();
  }

  /** Returns {@code name=value} for each input field, or nothing if the record is unknown. */
  String formatRecord(RecordId id) {
    Integer row = rowsById.get(id);
    if (row == null) {
      return "";
    }
    Schema schema = records.getSchema();
    return IntStream.range(ID_FIELD_COUNT, schema.getFieldCount())
        .mapToObj(
            field ->
                schema.getField(field).name() + "=" + FieldValues.formatCell(records, field, row))
        .collect(Collectors.joining(" "));
  }

  private void indexRecords() {
    for (int row = 0; row < records.getRowCount(); row++) {
      rowsById.put(RecordId.readRow(records, row), row);
    }
  }
}
