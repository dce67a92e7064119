package io.tallystream.simulation.model;

import io.tallystream.api.data.AddedColumns;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.ReplicateBlock;
import io.tallystream.protocol.site.Placeholder;
import io.tallystream.simulation.workload.RecordHistory;
import io.tallystream.simulation.workload.SentRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The records of every block that was seen, identified by their ids and values. */
public final class BlockContents {
  /** A record at {@code recordIndex} of one block. Equal resends are distinct copies. */
  record StoredCopy(SegmentId segment, long blockIndex, int recordIndex, SentRecord record) {}

  private record BlockKey(SegmentId segment, long index) {}

  private final RecordHistory records;
  private final Consumer<BlockContents> diskLoader;
  private final Map<BlockKey, ByteSlice> blocksByKey = new HashMap<>();

  /** {@code diskLoader} adds the blocks on the workers' disks, for one that no message carried. */
  public BlockContents(RecordHistory records, Consumer<BlockContents> diskLoader) {
    this.records = records;
    this.diskLoader = diskLoader;
  }

  public void handleMessage(Envelope envelope) {
    if (envelope.getStorage().hasReplicateBlock()) {
      ReplicateBlock block = envelope.getStorage().getReplicateBlock();
      addBlock(
          SegmentId.fromProto(block.getSegment()),
          block.getIndex(),
          ByteStrings.toSlice(block.getBlock()));
    }
  }

  public void addBlock(SegmentId segment, long index, ByteSlice block) {
    blocksByKey.putIfAbsent(new BlockKey(segment, index), block);
  }

  /** Returns the number of frames in the {@code blockCount} blocks that have the most. */
  public long countMaxFrames(long blockCount) {
    return blocksByKey.values().stream()
        .map(encoded -> decodeRuns(Block.decodeBlock(encoded)).getRunCount())
        .sorted(Comparator.reverseOrder())
        .limit(blockCount)
        .mapToLong(Integer::longValue)
        .sum();
  }

  private static RunList decodeRuns(Block block) {
    return RunList.decodeRuns(ByteStrings.wrapSlice(block.encodedRuns()));
  }

  /** Returns the records of {@code blocks} in order. */
  List<StoredCopy> listCopies(BlockInterval blocks) {
    SegmentId segment = SegmentId.fromProto(blocks.getSegment());
    List<StoredCopy> result = new ArrayList<>();
    for (long index = blocks.getStart(); index < blocks.getEnd(); index++) {
      BlockKey key = new BlockKey(segment, index);
      if (!blocksByKey.containsKey(key)) {
        diskLoader.accept(this);
      }
      ByteSlice encoded = blocksByKey.get(key);
      if (encoded == null) {
        throw new AssertionError(
            "a plan names block=%d of segment=%s, which no worker has".formatted(index, segment));
      }
      Block block = Block.decodeBlock(encoded);
      RunList runs = decodeRuns(block);
      ByteReader bodies = new ByteReader(block.frameBodies());
      List<SentRecord> blockRecords = new ArrayList<>();
      for (int run = 0; run < runs.getRunCount(); run++) {
        addFrame(runs, run, block.frameBodies(), bodies, blockRecords);
      }
      for (int recordIndex = 0; recordIndex < blockRecords.size(); recordIndex++) {
        result.add(new StoredCopy(segment, index, recordIndex, blockRecords.get(recordIndex)));
      }
    }
    return result;
  }

  private void addFrame(
      RunList runs, int run, ByteSlice allBodies, ByteReader bodies, List<SentRecord> result) {
    int count = (int) runs.getCount(run);
    Placeholder placeholder = Placeholder.readIfPresent(bodies);
    Columns rows = new Columns(UsageRecord.SCHEMA, count);
    if (placeholder == null) {
      ByteSlice body =
          allBodies.slice(allBodies.length() - bodies.getRemaining(), bodies.getRemaining());
      rows.readRows(bodies, count);
      List<Field> addedFields = AddedColumns.skipColumns(bodies, count, 0);
      rows = new Columns(UsageRecord.SCHEMA.appendFields(addedFields), count);
      rows.readRows(new ByteReader(body), count);
    }
    for (int row = 0; row < count; row++) {
      SentRecord.Id id =
          new SentRecord.Id(
              runs.getSiteId(run), runs.getStreamId(run), runs.getFirstSequence(run) + row);
      SentRecord.Usage usage =
          placeholder == null ? SentRecord.Usage.readRow(rows, row) : SentRecord.PLACEHOLDER_USAGE;
      SentRecord record = records.findRecord(id, usage, placeholder);
      if (record == null || !record.isSent()) {
        throw new AssertionError("a block has %s %s, which no site sent".formatted(id, usage));
      }
      checkAppendedValues(rows, row, record);
      result.add(record);
    }
  }

  private static void checkAppendedValues(Columns rows, int row, SentRecord record) {
    int firstField = UsageRecord.SCHEMA.getFieldCount();
    int addedCount = rows.getSchema().getFieldCount() - firstField;
    if ((addedCount > 0 && rows.getLong(firstField, row) != record.getRatType())
        || (addedCount > 1 && !rows.getString(firstField + 1, row).equals(record.getApn()))) {
      throw new AssertionError("a block has other appended values than were sent for " + record);
    }
  }
}
