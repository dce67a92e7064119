package io.tallystream.engine;

import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Utf8;
import io.tallystream.api.job.MutableRow;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.engine.operator.ColumnsRow;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.RowDigest;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.EventChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The events of one batch and partition. Those of the current record are pending. */
final class EventBuffer {
  private static final int MAX_RECORD_EVENT_COUNT = 1 << 16;

  /** Bounds what a reader decodes for one page. */
  private static final int CHUNK_BYTES = 256 << 10;

  private static final class OutputRows {
    final String name;
    final Columns rows;
    final ColumnsRow view;
    int acceptedCount;

    OutputRows(EventOutput output) {
      name = output.name();
      rows = new Columns(output.schema(), 0);
      view = new ColumnsRow(rows);
    }
  }

  private final SortedMap<String, OutputRows> outputsByName = new TreeMap<>();
  private int pendingCount;

  EventBuffer(List<EventOutput> outputs) {
    outputs.forEach(output -> outputsByName.put(output.name(), new OutputRows(output)));
  }

  void startBatch(OperatorContext context) {
    pendingCount = 0;
    for (OutputRows output : outputsByName.values()) {
      output.rows.clear();
      output.acceptedCount = 0;
      output.view.setContext(context);
    }
  }

  MutableRow addEvent(EventOutput declared) {
    OutputRows output = outputsByName.get(declared.name());
    if (output == null) {
      throw new RecordRejectedException(
          "job_error: emitTo does not declare output " + declared.name());
    }
    if (pendingCount == MAX_RECORD_EVENT_COUNT) {
      throw new RecordRejectedException("too_many_rows: emitEvent");
    }
    pendingCount++;
    return output.view.appendEmptyRow();
  }

  /** Keeps the pending events, or rejects their record if one lacks a required field. */
  void acceptPending() {
    if (pendingCount == 0) {
      return;
    }
    for (OutputRows output : outputsByName.values()) {
      for (int row = output.acceptedCount; row < output.rows.getRowCount(); row++) {
        output.view.moveTo(row).checkRequiredFields(0, output.rows.getSchema().getFieldCount());
      }
    }
    outputsByName.values().forEach(output -> output.acceptedCount = output.rows.getRowCount());
    pendingCount = 0;
  }

  void discardPending() {
    if (pendingCount > 0) {
      outputsByName.values().forEach(output -> output.rows.truncateRows(output.acceptedCount));
      pendingCount = 0;
    }
  }

  long computePendingDigest() {
    long digest = 0;
    for (OutputRows output : outputsByName.values()) {
      Columns pending = new Columns(output.rows.getSchema(), 0);
      for (int row = output.acceptedCount; row < output.rows.getRowCount(); row++) {
        pending.appendRow(output.rows, row);
      }
      digest = KeyHash.combineHash(digest, RowDigest.computeOrderedDigest(pending, 0));
    }
    return digest;
  }

  /** Returns {@code outputHash} combined with the events, or unchanged if there are none. */
  long extendHash(long outputHash) {
    long hash = outputHash;
    for (OutputRows output : outputsByName.values()) {
      if (output.rows.getRowCount() > 0) {
        hash = KeyHash.combineBytes(hash, Utf8.encodeText(output.name));
        hash = KeyHash.combineHash(hash, RowDigest.computeOrderedDigest(output.rows, 0));
      }
    }
    return hash;
  }

  List<EventChunk> encodeChunks(int partition) {
    List<EventChunk> chunks = new ArrayList<>();
    for (OutputRows output : outputsByName.values()) {
      for (int start = 0, end; start < output.rows.getRowCount(); start = end) {
        end = findChunkEnd(output.rows, start);
        ByteWriter columns = new ByteWriter(0);
        output.rows.writeRows(start, end - start, /* compact= */ true, columns);
        chunks.add(
            EventChunk.newBuilder()
                .setOutputName(output.name)
                .setPartition(partition)
                .setFirstIndex(start)
                .setRowCount(end - start)
                .setColumns(ByteStrings.wrapSlice(columns.asSlice()))
                .build());
      }
    }
    return chunks;
  }

  private static int findChunkEnd(Columns rows, int start) {
    int end = start;
    for (long byteCount = 0; end < rows.getRowCount() && byteCount < CHUNK_BYTES; end++) {
      for (int field = 0; field < rows.getSchema().getFieldCount(); field++) {
        boolean isString = rows.getSchema().getField(field).type() == FieldType.STRING;
        byteCount += Long.BYTES + (isString ? rows.getUtf8(field, end).length() : 0);
      }
    }
    return end;
  }
}
