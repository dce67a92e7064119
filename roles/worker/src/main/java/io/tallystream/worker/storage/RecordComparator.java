package io.tallystream.worker.storage;

import io.tallystream.api.data.AddedColumns;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.proto.ComparisonResult;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.Outcome;
import io.tallystream.protocol.site.Placeholder;
import io.tallystream.protocol.sources.kafka.UndecodableReasons;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides the outcome of excluded records from their values. Not thread-safe. */
final class RecordComparator {
  private final Schema initialSchema;
  private Columns resentRows;
  private Columns acceptedRows;

  RecordComparator(Schema schema) {
    initialSchema = schema;
    resentRows = new Columns(schema, 0);
    acceptedRows = new Columns(schema, 0);
  }

  /**
   * Returns comparison results that cover {@code records} in order. Both bodies hold exactly their
   * ids, and {@code acceptedBody} is null if the original is not retained.
   */
  List<ComparisonResult> compareRecords(
      FrameRange records, ByteSlice resentBody, @Nullable ByteSlice acceptedBody) {
    if (acceptedBody != null && resentBody.asByteBuffer().equals(acceptedBody.asByteBuffer())) {
      return List.of(createComparisonResult(records, Outcome.DUPLICATE).build());
    }
    Placeholder resent = Placeholder.readIfPresent(new ByteReader(resentBody));
    if (resent != null && resent.reason().isEmpty()) {
      return List.of(createComparisonResult(records, Outcome.NO_RECORD).build());
    }
    if (acceptedBody == null) {
      return List.of(createComparisonResult(records, Outcome.UNVERIFIED_DUPLICATE).build());
    }
    Placeholder accepted = Placeholder.readIfPresent(new ByteReader(acceptedBody));
    if (accepted != null) {
      // The source failed to read this id both times, and may have worded the reason differently.
      boolean rejectedBefore =
          resent != null
              && !accepted.reason().isEmpty()
              && !UndecodableReasons.haveDifferentChecksums(resent.reason(), accepted.reason());
      return List.of(
          createComparisonResult(
                  records, rejectedBefore ? Outcome.DUPLICATE : Outcome.SEQUENCE_CONFLICT)
              .build());
    }
    acceptedRows = decodeBody(acceptedBody, records.count());
    if (resent != null) {
      return List.of(createConflict(records, 0, records.count()));
    }
    resentRows = decodeBody(resentBody, records.count());
    return compareRows(records);
  }

  private List<ComparisonResult> compareRows(FrameRange records) {
    // Equality on shared fields is not transitive, so such a copy must not serve as an original.
    Outcome equalOutcome =
        resentRows.getSchema().getFieldCount() == acceptedRows.getSchema().getFieldCount()
            ? Outcome.DUPLICATE
            : Outcome.NO_RECORD;
    List<ComparisonResult> comparisonResults = new ArrayList<>(1);
    int start = 0;
    while (start < records.count()) {
      boolean equal = isRowEqual(start);
      int end = start + 1;
      while (end < records.count() && isRowEqual(end) == equal) {
        end++;
      }
      comparisonResults.add(
          equal
              ? createComparisonResult(records.sliceRecords(start, end - start), equalOutcome)
                  .build()
              : createConflict(records, start, end - start));
      start = end;
    }
    return comparisonResults;
  }

  private Columns decodeBody(ByteSlice body, int recordCount) {
    ByteReader input = new ByteReader(body);
    Columns rows = new Columns(initialSchema, recordCount);
    rows.readRows(input, recordCount);
    List<Field> addedFields =
        AddedColumns.skipColumns(input, recordCount, initialSchema.getFieldCount());
    if (!addedFields.isEmpty()) {
      rows = new Columns(initialSchema.appendFields(addedFields), recordCount);
      rows.readRows(new ByteReader(body), recordCount);
    }
    return rows;
  }

  /** Compares the fields that both have: before its upgrade, a receiver drops an added field. */
  private boolean isRowEqual(int rowIndex) {
    Schema schema = resentRows.getSchema();
    int fieldCount = Math.min(schema.getFieldCount(), acceptedRows.getSchema().getFieldCount());
    for (int field = 0; field < fieldCount; field++) {
      boolean equal =
          schema.getField(field).type() == FieldType.STRING
              ? isTextEqual(
                  resentRows.getUtf8(field, rowIndex), acceptedRows.getUtf8(field, rowIndex))
              : resentRows.getLong(field, rowIndex) == acceptedRows.getLong(field, rowIndex);
      if (!equal) {
        return false;
      }
    }
    return true;
  }

  private static boolean isTextEqual(ByteSlice text, ByteSlice other) {
    return text.asByteBuffer().equals(other.asByteBuffer());
  }

  private ComparisonResult createConflict(FrameRange records, int firstRow, int count) {
    ByteWriter output = new ByteWriter(64);
    acceptedRows.writeRows(firstRow, count, output);
    return createComparisonResult(records.sliceRecords(firstRow, count), Outcome.SEQUENCE_CONFLICT)
        .setAcceptedRows(
            EncodedRows.newBuilder()
                .setRowCount(count)
                .setColumns(ByteStrings.wrapSlice(output.asSlice())))
        .build();
  }

  private static ComparisonResult.Builder createComparisonResult(
      FrameRange records, Outcome outcome) {
    return ComparisonResult.newBuilder().setRecords(records.toProto()).setOutcome(outcome);
  }
}
