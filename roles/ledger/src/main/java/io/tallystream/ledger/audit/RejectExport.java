package io.tallystream.ledger.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.formats.FormulaEscape;
import io.tallystream.formats.PlaceholderValues;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.SessionRejects;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.protocol.sources.kafka.UndecodableReasons;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns stored rejects into rows that can be corrected and sent again. A record that may already be
 * in a total keeps its own id, under which it is never billed, unless the query asks otherwise.
 */
public final class RejectExport {
  /** The fields that follow those of the reject output. */
  public enum AddedField {
    BATCH(Field.ofInteger(FormulaEscape.REJECT_EXPORT_FIELD)),
    STREAM_ID(Field.ofInteger("rejected_stream_id")),
    SEQUENCE(Field.ofInteger("rejected_sequence")),
    BATCH_TIME(Field.ofTimestamp("rejected_batch_time")),
    RESOLUTION(Field.ofString("reject_resolution")),
    ACCEPTED_RECORD(Field.ofString("accepted_record"));

    private final String fieldName;
    private final FieldType type;

    AddedField(Field field) {
      fieldName = field.name();
      type = field.type();
    }

    /** Returns the field's index in the rows of an export. */
    public int getIndex(Columns exported) {
      return exported.getSchema().getFieldCount()
          - ADDED_FIELDS.size()
          + ADDED_FIELDS.indexOf(this);
    }
  }

  private static final List<AddedField> ADDED_FIELDS = List.of(AddedField.values());

  private final JobSchemas schemas;
  private final Schema rejectSchema;
  private final Schema exportSchema;

  private final ShardQuery query;

  RejectExport(JobSchemas schemas, ShardQuery query) {
    this.schemas = schemas;

    this.query = query;
    rejectSchema = schemas.getRejectSchema();
    exportSchema = createSchema(schemas);
  }

  /** Returns the reject schema, followed by fields that describe the reject. */
  public static Schema createSchema(JobSchemas schemas) {
    List<Field> fields = new ArrayList<>(schemas.getRejectSchema().fields());
    for (AddedField added : ADDED_FIELDS) {
      String name = added.fieldName;
      while (schemas.inputSchema().findFieldIndex(name) >= 0) {
        name += "_";
      }
      fields.add(new Field(name, added.type, Long.MIN_VALUE, Long.MAX_VALUE, false));
    }
    return new Schema(fields);
  }

  /**
   * Gives the exported rejects from {@code firstBatch} on their own ids again. If a restore lost
   * such a reject, its record could be resent and billed beside the correction.
   */
  public static PackedRows removeCorrectionIds(Schema schema, PackedRows chunk, long firstBatch) {
    Columns rows = new Columns(schema, 0);
    chunk.appendTo(rows);
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (rows.getLong(AddedField.BATCH.getIndex(rows), row) >= firstBatch) {
        rows.setLong(1, row, rows.getLong(AddedField.STREAM_ID.getIndex(rows), row));
        rows.setLong(2, row, rows.getLong(AddedField.SEQUENCE.getIndex(rows), row));
      }
    }
    return PackedRows.encodeRows(rows);
  }

  void readPage(RejectPager pager, ShardResult.Builder result) throws IOException {
    pager.readPage(exportSchema, this::createConverter, result);
  }

  private RejectPager.RowConverter createConverter(RejectRows rejects) {
    ConflictOriginals originals = ConflictOriginals.readEntry(rejects.entry, schemas);
    return (row, exported) -> {
      if (!RejectFilters.matchesRow(query.getRejectFilter(), rejects.rows, row)) {
        return;
      }
      RejectRows.Resolution resolution = rejects.getResolution(row);
      if (resolution != RejectRows.Resolution.OPEN && !query.getIncludeClosed()) {
        return;
      }
      int target = exported.addRows(1);
      int field = 0;
      for (; field < rejectSchema.getFieldCount(); field++) {
        exported.copyCell(field, target, rejects.rows, field, row);
      }
      RecordId id = RecordId.readRow(rejects.rows, row);
      String reason = rejects.getReason(row);
      if (query.getCorrectReusedIds() || !mayBeCounted(rejects, row)) {
        CorrectionIds.CorrectionId correctionId = rejects.deriveCorrectionId(row);
        exported.setLong(1, target, correctionId.streamId());
        exported.setLong(2, target, correctionId.sequence());
      }
      exported.setLong(field++, target, rejects.entry.getBatch());
      exported.setLong(field++, target, id.streamId());
      exported.setLong(field++, target, id.sequence());
      exported.setLong(field++, target, rejects.entry.getCutTimeMillis());
      exported.setString(field++, target, resolution.label);
      if (PlaceholderValues.isSourceError(reason)) {
        int reasonField = rejectSchema.getFieldCount() - 1;
        int firstInputField = reasonField - schemas.inputSchema().getFieldCount();
        exported.setString(
            field,
            target,
            PlaceholderValues.formatList(exported, target, firstInputField, reasonField));
      } else {
        exported.setString(
            field, target, CorrectionIds.isReusedId(reason) ? originals.formatRecord(id) : "");
      }
    };
  }

  private boolean mayBeCounted(RejectRows rejects, int row) {
    String reason = rejects.getReason(row);
    return (rejects.isPartlyCounted(row) && !rejects.isCompletable(row))
        || CorrectionIds.isReusedId(reason)
        || CorrectionIds.isPossibleCopy(reason)
        || UndecodableReasons.isPossibleCopy(reason)
        || SessionRejects.mayBeCounted(reason, schemas.inputSchema());
  }
}
