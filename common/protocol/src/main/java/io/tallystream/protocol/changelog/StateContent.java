package io.tallystream.protocol.changelog;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.LookupChange;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StateImageHeader;
import io.tallystream.protocol.proto.StateShape;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.protocol.proto.SweepState;
import io.tallystream.protocol.proto.TableLayout;
import io.tallystream.table.RowHashTable;
import io.tallystream.table.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** A view of everything that a partition carries from one batch to the next. */
public record StateContent(
    StateShape shape, RowStore rows, SweepState sweep, LookupTables lookups) {
  /** The bit of a row's status that is set if the row has an output. */
  public static final long HAS_OUTPUT = 2;

  /** A lookup in the ledger decodes one chunk. */
  private static final int MAX_CHUNK_ROWS = 2048;

  private static final int MAX_CHUNK_BYTES = 1 << 20;
  private static final long DIGEST_MULTIPLIER = 0xA0761D6478BD642FL;

  /** Returns whether a row of a table with this {@code shape} is one of the totals. */
  public static boolean hasOutput(StateShape shape, RowStore rows, int rowIndex) {
    return !shape.getHasStatus()
        || (rows.getLong(shape.getLayout().getStringFieldsCount() - 1, rowIndex) & HAS_OUTPUT) != 0;
  }

  /** Returns the steps that build this state. Only the first is a reset, and it has no rows. */
  public List<StateStep> listImageSteps() {
    List<StateStep> steps = new ArrayList<>();
    visitImageSteps(steps::add);
    return steps;
  }

  /** Returns {@link #encodeStep} of each of {@link #listImageSteps}. */
  public List<ByteSlice> encodeImageSteps() {
    List<ByteSlice> records = new ArrayList<>();
    visitImageSteps(step -> records.add(encodeStep(step)));
    return records;
  }

  /** Returns a {@link StateChanges} of only {@code step}, as the ledger stores an image's steps. */
  public static ByteSlice encodeStep(StateStep step) {
    return ByteSlice.wrap(StateChanges.newBuilder().addSteps(step).build().toByteArray());
  }

  /** Passes each of {@link #listImageSteps} to {@code onStep}, and retains none. */
  public void visitImageSteps(Consumer<StateStep> onStep) {
    onStep.accept(StateStep.newBuilder().setReset(shape).setSweep(sweep).build());
    lookups
        .getTables()
        .forEach(
            (name, lookup) -> {
              addLookupSteps(name, lookup.current(), true, onStep);
              addLookupSteps(name, lookup.staged(), false, onStep);
            });
    visitRowSteps(0, onStep);
  }

  /** Passes on the steps that append {@link #rows} to a state of {@code firstSlot} rows. */
  public void visitRowSteps(int firstSlot, Consumer<StateStep> onStep) {
    encodeChunks(
        rows,
        shape.getLayout(),
        (chunk, firstRow) ->
            onStep.accept(
                StateStep.newBuilder()
                    .setRowCount(firstSlot + firstRow)
                    .setAppendedRows(chunk)
                    .build()));
  }

  /** Returns the number of rows that {@link #computeDigest} reads. */
  public long countRows() {
    return rows.getRowCount()
        + lookups.listVersions().stream().mapToLong(RowHashTable::getRowCount).sum();
  }

  /** Returns a hash of the content, which depends on the order of the rows. */
  public long computeDigest() {
    long digest = KeyHash.combineHash(sweep.getTrigger(), sweep.getRemainingRows());
    digest = KeyHash.combineHash(digest, sweep.getExpiry().getHorizonMillis());
    digest = KeyHash.combineHash(digest, sweep.getExpiry().getTimeToLiveMillis());
    if (sweep.getExpiry().hasRestart()) {
      digest = KeyHash.combineHash(digest, sweep.getExpiry().getRestart().getHorizonMillis());
      digest = KeyHash.combineHash(digest, sweep.getExpiry().getRestart().getSinceMillis());
    }
    for (StateImageHeader.ExpirySnapshot snapshot : sweep.getExpiry().getSnapshotsList()) {
      digest = KeyHash.combineBytes(digest, ByteSlice.wrap(snapshot.toByteArray()));
    }
    for (long boundMillis : sweep.getClosedWindowBoundsList()) {
      digest = KeyHash.combineHash(digest, boundMillis);
    }
    digest = KeyHash.combineHash(digest, lookups.getTables().keySet().hashCode());
    for (RowHashTable table : lookups.listVersions()) {
      digest = addRows(digest, table.getRows(), describeTable(table));
    }
    return addRows(digest, rows, shape.getLayout());
  }

  private static long addRows(long previousDigest, RowStore table, TableLayout layout) {
    long digest = KeyHash.combineHash(previousDigest, table.getRowCount());
    for (int rowIndex = 0; rowIndex < table.getRowCount(); rowIndex++) {
      long hash = 0;
      for (int fieldIndex = 0; fieldIndex < layout.getStringFieldsCount(); fieldIndex++) {
        hash =
            layout.getStringFields(fieldIndex)
                ? KeyHash.combineBytes(hash, table.getUtf8(fieldIndex, rowIndex))
                : hash * DIGEST_MULTIPLIER + table.getLong(fieldIndex, rowIndex);
      }
      digest = KeyHash.combineHash(digest, hash);
    }
    return digest;
  }

  private static void addLookupSteps(
      String name, RowHashTable table, boolean current, Consumer<StateStep> onStep) {
    TableLayout layout = describeTable(table);
    List<EncodedRows> chunks = new ArrayList<>();
    encodeChunks(table.getRows(), layout, (chunk, firstRow) -> chunks.add(chunk));
    for (int index = 0; index == 0 || index < chunks.size(); index++) {
      LookupChange.Builder change =
          LookupChange.newBuilder()
              .setTableName(name)
              .setLayout(layout)
              .setFirst(index == 0)
              .addAllRows(chunks.subList(index, Math.min(chunks.size(), index + 1)))
              .setLast(current && index >= chunks.size() - 1);
      onStep.accept(StateStep.newBuilder().addLookups(change).build());
    }
  }

  private static TableLayout describeTable(RowHashTable table) {
    return TableLayouts.describeSchema(table.getSchema(), table.getKeyFieldCount());
  }

  private static void encodeChunks(
      RowStore table, TableLayout layout, ObjIntConsumer<EncodedRows> onChunk) {
    Columns chunk = new Columns(TableLayouts.createSchema(layout), 0);
    boolean hasStrings = layout.getStringFieldsList().contains(true);
    for (int start = 0; start < table.getRowCount(); start += chunk.getRowCount()) {
      int maxCount = Math.min(MAX_CHUNK_ROWS, table.getRowCount() - start);
      int count = hasStrings ? 0 : maxCount;
      for (int byteCount = 0; count < maxCount && byteCount < MAX_CHUNK_BYTES; count++) {
        byteCount += table.getRowBytes(start + count);
      }
      chunk.clear();
      table.exportRows(start, count, chunk);
      onChunk.accept(RowCodec.encodeRows(chunk), start);
    }
  }
}
