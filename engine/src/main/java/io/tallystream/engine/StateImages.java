package io.tallystream.engine;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.StateImageHeader;
import io.tallystream.protocol.proto.TableLayout;
import io.tallystream.protocol.table.KeyedTable;
import io.tallystream.runtime.Checksums;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes and reads checkpoint images. Rows keep their order, so equal states give equal images.
 *
 * <p>A chunk is the format version (1 byte), the chunk's index (varint), items, and a checksum of
 * all that. The first item is the length (varint) and bytes of a {@link StateImageHeader}; each
 * other one is a row count (varint) and that many rows of the current table as packed columns.
 */
final class StateImages {
  private static final int FORMAT_VERSION = 1;
  private static final int TARGET_CHUNK_BYTES = 4 << 20;
  private static final int MAX_GROUP_ROWS = 512;

  /** Small enough that a group of the longest strings stays near the chunk size. */
  private static final int MAX_STRING_GROUP_ROWS = 32;

  private StateImages() {}

  static List<ByteSlice> writeImage(StateTables state, int partitionCount) {
    StateImageHeader.Builder header =
        StateImageHeader.newBuilder()
            .setPartition(state.partition)
            .setPartitionCount(partitionCount)
            .setBatch(state.batch)
            .setOutputHash(state.outputHash)
            .setSweepTrigger(state.sweepTrigger)
            .setSweepRemainingRows(state.sweepRemainingRows)
            .setState(describeTable(state.table));
    List<KeyedTable> tables = new ArrayList<>(List.of(state.table));
    state.lookups.forEach(
        (name, lookup) -> {
          header.addLookups(
              StateImageHeader.Lookup.newBuilder()
                  .setTableName(name)
                  .setCurrent(describeTable(lookup.current()))
                  .setStaged(describeTable(lookup.staged())));
          tables.add(lookup.current());
          tables.add(lookup.staged());
        });
    ImageWriter writer = new ImageWriter(state.table.getRetainedBytes() * 3 / 8);
    writer.writeHeader(header.build());
    tables.forEach(writer::writeTable);
    writer.finishChunk();
    return writer.chunks;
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
    state = new StateTables(header.getPartition(), state.table);
    state.batch = header.getBatch();
    state.outputHash = header.getOutputHash();
    state.sweepTrigger = header.getSweepTrigger();
    state.sweepRemainingRows = header.getSweepRemainingRows();
    reader.readTable(state.table, header.getState());
    for (StateImageHeader.Lookup lookup : header.getLookupsList()) {
      KeyedTable current = reader.readTable(createTable(lookup.getCurrent()), lookup.getCurrent());
      KeyedTable staged = reader.readTable(createTable(lookup.getStaged()), lookup.getStaged());
      state.lookups.put(lookup.getTableName(), new StateTables.Lookup(current, staged));
    }
    reader.checkEnd();
    return state;
  }

  private static TableLayout describeTable(KeyedTable table) {
    return TableLayout.newBuilder()
        .addAllStringFields(
            table.getSchema().fields().stream()
                .map(field -> field.type() == FieldType.STRING)
                .toList())
        .setKeyFieldCount(table.getKeyFieldCount())
        .setRowCount(table.getRowCount())
        .build();
  }

  /** A lookup table may belong to a later version of the job, so its fields get generic names. */
  private static KeyedTable createTable(TableLayout layout) {
    List<Field> fields = new ArrayList<>();
    for (boolean isString : layout.getStringFieldsList()) {
      String name = "field_" + fields.size();
      fields.add(isString ? Field.ofString(name) : Field.ofInteger(name));
    }
    return new KeyedTable(new Schema(fields), layout.getKeyFieldCount());
  }

  private static final class ImageWriter {
    final List<ByteSlice> chunks = new ArrayList<>();
    private final int initialCapacity;
    private ByteWriter output;

    ImageWriter(long estimatedBytes) {
      initialCapacity = (int) Math.min(estimatedBytes, TARGET_CHUNK_BYTES * 17L / 16) + 256;
      output = startChunk();
    }

    void writeHeader(StateImageHeader header) {
      output.writeVarLong(header.getSerializedSize());
      output.writeBytes(ByteSlice.wrap(header.toByteArray()));
    }

    void writeTable(KeyedTable table) {
      boolean hasStrings = describeTable(table).getStringFieldsList().contains(true);
      int groupSize = hasStrings ? MAX_STRING_GROUP_ROWS : MAX_GROUP_ROWS;
      Columns group = new Columns(table.getSchema(), 0);
      for (int start = 0; start < table.getRowCount(); start += groupSize) {
        if (output.getLength() >= TARGET_CHUNK_BYTES) {
          finishChunk();
          output = startChunk();
        }
        int count = Math.min(groupSize, table.getRowCount() - start);
        group.clear();
        table.getRows().exportRows(start, count, group);
        output.writeVarLong(count);
        group.writeRows(0, count, output);
      }
    }

    void finishChunk() {
      output.writeInt(Checksums.computeNestedChecksum(output.asSlice()));
      chunks.add(output.asSlice());
    }

    private ByteWriter startChunk() {
      ByteWriter chunk = new ByteWriter(initialCapacity);
      chunk.writeByte(FORMAT_VERSION);
      chunk.writeVarLong(chunks.size());
      return chunk;
    }
  }

  private static final class ImageReader {
    private final List<ByteSlice> chunks;
    private ByteReader input = new ByteReader(ByteSlice.EMPTY);
    private int nextChunk;

    ImageReader(List<ByteSlice> chunks) {
      this.chunks = chunks;
    }

    StateImageHeader readHeader() {
      openNextChunk();
      return ByteStrings.parseMessage(
          StateImageHeader.parser(), input.readSlice(input.readCount(Integer.MAX_VALUE)));
    }

    KeyedTable readTable(KeyedTable table, TableLayout layout) {
      int rowCount = layout.getRowCount();
      table.reserveRows(rowCount);
      Columns group = new Columns(table.getSchema(), 0);
      while (table.getRowCount() < rowCount) {
        if (input.getRemaining() == 0) {
          openNextChunk();
        }
        group.clear();
        group.readRows(
            input, input.readCount(Math.min(MAX_GROUP_ROWS, rowCount - table.getRowCount())));
        table.appendNewRows(group);
      }
      return table;
    }

    void checkEnd() {
      if (input.getRemaining() > 0 || nextChunk < chunks.size()) {
        throw new MalformedDataException("checkpoint has data after its last table");
      }
    }

    private void openNextChunk() {
      if (nextChunk == chunks.size()) {
        throw new MalformedDataException("checkpoint lacks chunk index=" + nextChunk);
      }
      ByteReader chunk = new ByteReader(chunks.get(nextChunk));
      ByteSlice content = chunk.readSlice(chunk.getRemaining() - Integer.BYTES);
      if (chunk.readInt() != Checksums.computeNestedChecksum(content)) {
        throw new MalformedDataException(
            "checkpoint chunk=%d has a wrong checksum".formatted(nextChunk));
      }
      input = new ByteReader(content);
      int version = input.readByte();
      long chunkIndex = input.readVarLong();
      if (version != FORMAT_VERSION || chunkIndex != nextChunk) {
        throw new MalformedDataException(
            "checkpoint chunk has version=%d and index=%d, expected %d and %d"
                .formatted(version, chunkIndex, FORMAT_VERSION, nextChunk));
      }
      nextChunk++;
    }
  }
}
