package io.tallystream.engine;

import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.changelog.LookupTables;
import io.tallystream.protocol.changelog.StateImage;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.StateImageHeader;
import io.tallystream.protocol.proto.TableLayout;
import io.tallystream.table.RowHashTable;
import java.util.List;

/**
 * Reads the checkpoints of formats 1 to 3, which precede {@link StateImage}.
 *
 * <p>A chunk is the format version (1 byte), the chunk's index (varint), items, and a checksum of
 * all that. The first item is the length (varint) and bytes of a {@link StateImageHeader}; each
 * other one is a row count (varint) and that many rows of the current table as packed columns.
 *
 * <p>An increment is an image whose first items update the rows of the image before it: a row count
 * (varint), then as packed columns each row's distance from the previous one and the fields after
 * the key. The appended rows follow.
 */
final class EarlierCheckpoints {
  /**
   * Version 1 has no expiry in the header, and no lookup table that the job does not join. Version
   * 2 has no tombstones, closed windows, restart horizon or {@link StateLayout#PRIVATE_LOSS}.
   */
  private static final int FORMAT_VERSION = 3;

  private static final int MAX_GROUP_ROWS = 512;

  private EarlierCheckpoints() {}

  /** Returns whether {@code chunks} start with a version byte. No protobuf tag is that low. */
  static boolean hasEarlierFormat(List<ByteSlice> chunks) {
    return !chunks.isEmpty() && new ByteReader(chunks.get(0)).readByte() <= FORMAT_VERSION;
  }

  static StateTables readImage(Program program, List<ByteSlice> chunks) {
    ImageReader reader = new ImageReader(chunks);
    StateImageHeader header = reader.readHeader();
    StateTables state = StateTables.createEmpty(program, 0);
    if (header.getPartitionCount() != program.partitionCount
        || !header.getState().toBuilder()
            .clearRowCount()
            .build()
            .equals(describeTable(state.table))) {
      throw new MalformedDataException(
          "checkpoint of partitionCount=%d does not match the job's state fields and partitionCount=%d"
              .formatted(header.getPartitionCount(), program.partitionCount));
    }
    state = new StateTables(header.getPartition(), state.table, state.lookups);
    if (header.hasIncrement()) {
      throw new MalformedDataException(
          "checkpoint starts with the increment of batch=" + header.getBatch());
    }
    applyHeader(header, state);
    reader.readTable(state.table, header.getState());
    for (StateImageHeader.Lookup lookup : header.getLookupsList()) {
      RowHashTable current =
          reader.readTable(TableLayouts.createTable(lookup.getCurrent()), lookup.getCurrent());
      RowHashTable staged =
          reader.readTable(TableLayouts.createTable(lookup.getStaged()), lookup.getStaged());
      state
          .lookups
          .getTables()
          .put(lookup.getTableName(), new LookupTables.Lookup(current, staged));
    }
    while (reader.finishImage()) {
      readIncrement(reader, state);
    }
    return state;
  }

  private static void readIncrement(ImageReader reader, StateTables state) {
    StateImageHeader header = reader.readHeader();
    if (!header.hasIncrement()
        || header.getPartition() != state.partition
        || header.getIncrement().getParentOutputHash() != state.outputHash) {
      throw new MalformedDataException(
          "checkpoint image of partition=%d at batch=%d does not extend that of partition=%d at batch=%d"
              .formatted(header.getPartition(), header.getBatch(), state.partition, state.batch));
    }
    applyHeader(header, state);
    reader.readChangedRows(state.table, header.getIncrement().getChangedRowCount());
    reader.readTable(state.table, header.getState());
  }

  private static void applyHeader(StateImageHeader header, StateTables state) {
    state.batch = header.getBatch();
    state.outputHash = header.getOutputHash();
    state.expiry = header.hasExpiry() ? header.getExpiry() : null;
    state.hasChangelog = header.getHasChangelog();
    state.closedWindows.setBounds(header.getClosedWindowBoundsList());
    state.sweepTrigger = header.getSweepTrigger();
    state.sweepRemainingRows = header.getSweepRemainingRows();
  }

  private static Schema getValueSchema(RowHashTable table) {
    return TableLayouts.getValueSchema(table.getSchema(), table.getKeyFieldCount());
  }

  private static TableLayout describeTable(RowHashTable table) {
    return TableLayouts.describeSchema(table.getSchema(), table.getKeyFieldCount()).toBuilder()
        .setRowCount(table.getRowCount())
        .build();
  }

  private static final class ImageReader {
    private final List<ByteSlice> chunks;
    private ByteReader input = new ByteReader(ByteSlice.EMPTY);
    private int nextChunk;
    private int imageFirstChunk;

    ImageReader(List<ByteSlice> chunks) {
      this.chunks = chunks;
    }

    StateImageHeader readHeader() {
      openNextChunk();
      return ByteStrings.parseMessage(
          StateImageHeader.parser(), input.readSlice(input.readCount(Integer.MAX_VALUE)));
    }

    RowHashTable readTable(RowHashTable table, TableLayout layout) {
      int rowCount = layout.getRowCount();
      table.reserveRows(rowCount);
      Columns group = new Columns(table.getSchema(), 0);
      while (table.getRowCount() < rowCount) {
        int count = readGroupSize(rowCount - table.getRowCount());
        group.clear();
        group.readRows(input, count);
        table.appendNewRows(group);
      }
      return table;
    }

    void readChangedRows(RowHashTable table, int changedRowCount) {
      int[] rowIndexes = new int[MAX_GROUP_ROWS];
      long[] distances = new long[MAX_GROUP_ROWS];
      Columns values = new Columns(getValueSchema(table), 0);
      int rowIndex = -1;
      for (int remainingCount = changedRowCount; remainingCount > 0; ) {
        int count = readGroupSize(remainingCount);
        BitPacking.readColumn(input, distances, 0, count);
        for (int index = 0; index < count; index++) {
          if (distances[index] < 1 || distances[index] >= table.getRowCount() - rowIndex) {
            throw new MalformedDataException(
                "checkpoint changes the row at distance=%d from rowIndex=%d, but rowCount=%d"
                    .formatted(distances[index], rowIndex, table.getRowCount()));
          }
          rowIndex += (int) distances[index];
          rowIndexes[index] = rowIndex;
        }
        values.clear();
        values.readRows(input, count);
        table.getRows().scatterTrailingFields(values, rowIndexes);
        remainingCount -= count;
      }
      table.getRows().compactStrings();
    }

    /** Returns whether another image follows. */
    boolean finishImage() {
      if (input.getRemaining() > 0) {
        throw new MalformedDataException("checkpoint has data after its last table");
      }
      imageFirstChunk = nextChunk;
      return nextChunk < chunks.size();
    }

    private int readGroupSize(int remainingRowCount) {
      if (input.getRemaining() == 0) {
        openNextChunk();
      }
      return input.readCount(Math.min(MAX_GROUP_ROWS, remainingRowCount));
    }

    private void openNextChunk() {
      if (nextChunk == chunks.size()) {
        throw new MalformedDataException("checkpoint lacks chunk index=" + nextChunk);
      }
      input = new ByteReader(StateImage.verifyChecksum(chunks.get(nextChunk)));
      int version = input.readByte();
      long chunkIndex = input.readVarLong();
      if (version < 1 || version > FORMAT_VERSION || chunkIndex != nextChunk - imageFirstChunk) {
        throw new MalformedDataException(
            "checkpoint chunk has version=%d and index=%d, expected 1 to %d and %d"
                .formatted(version, chunkIndex, FORMAT_VERSION, nextChunk - imageFirstChunk));
      }
      nextChunk++;
    }
  }
}
