package io.tallystream.coordinator.metadata.ids;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.PackedIdSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.BatchHeaderOrBuilder;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.Reversal;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ids of the reversed records, so that no record is reversed twice. They change only while an
 * allocation is applied, so a snapshot may read them on another thread.
 */
public final class ReversedIds {
  public static final int PACKED_FORMAT_VERSION = 5;

  /** The heap per interval that the encoding of all ids as one {@link RunList} takes. */
  private static final int RUN_LIST_BYTES = 128;

  private static final int IMPORT_RUN_COUNT = 1 << 16;

  private final PackedIdSet ids = new PackedIdSet();

  /** The {@link RunList} of {@link #ids}, or null if it is outdated or not needed. */
  private @Nullable ByteString encodedIds;

  private long lastReversalBatch;

  /** Returns {@code command} for {@code header}; in a reversal, it marks the repeated ids. */
  public ControlCommand planCommand(ControlCommand command, BatchHeaderOrBuilder header) {
    if (!ReversalCommands.isReversal(command)) {
      return command;
    }
    Reversal reversal = ReversalCommands.parseReversal(command);
    Columns records = ReversalCommands.decodeRecords(reversal);
    boolean wereSkipped = false;
    if (header.getPlanVersion() >= 5) {
      // The workers skipped these ids, and no later reversal can have applied them.
      wereSkipped =
          reversal.getUnreversedBatch() >= Math.max(1, lastReversalBatch)
              && reversal.getUnreversedBatch() < header.getBatch();
      lastReversalBatch = header.getBatch();
    }
    BitSet repeatedRows = new BitSet();
    RecordIdSet commandIds = new RecordIdSet();
    RunList newRuns = new RunList();
    for (int row = 0; row < records.getRowCount(); row++) {
      StreamKey stream = StreamKey.fromRow(records, row);
      long sequence = records.getLong(RecordIdSet.SEQUENCE_FIELD, row);
      if (commandIds.containsId(stream, sequence)) {
        repeatedRows.set(row);
      } else if (ids.countIds(stream.siteId(), stream.streamId(), sequence, sequence) > 0) {
        repeatedRows.set(row, !wereSkipped);
      } else {
        newRuns.addRun(stream.siteId(), stream.streamId(), sequence, 1, 0);
      }
      commandIds.addIds(stream, sequence, 1);
    }
    ids.addRuns(newRuns);
    encodedIds = null;
    Reversal planned =
        reversal.toBuilder()
            .setRepeatedRows(ByteString.copyFrom(repeatedRows.toByteArray()))
            .build();
    return command.toBuilder().setPayload(planned.toByteString()).build();
  }

  /** Returns a copy of the ids of every planned reversal. */
  public RecordIdSet getIds() {
    RecordIdSet copy = new RecordIdSet();
    for (int index = 0; index < ids.getSegmentCount(); index++) {
      copy.addRuns(ids.listRuns(index).encodeRuns());
    }
    return copy;
  }

  /** Returns the last batch of plan version 5 or later that has a reversal, or 0. */
  public long getLastReversalBatch() {
    return lastReversalBatch;
  }

  /** Returns the heap that the ids and a snapshot of {@code formatVersion} take. */
  public long estimateHeapBytes(int formatVersion) {
    return ids.getByteCount()
        + (formatVersion < PACKED_FORMAT_VERSION ? RUN_LIST_BYTES * ids.getIntervalCount() : 0);
  }

  /** Appends the packed layers to {@code chunks}, if the format of {@code snapshot} has them. */
  public void writeSnapshot(MetadataSnapshot.Builder snapshot, List<ByteSlice> chunks) {
    snapshot.setLastReversalBatch(lastReversalBatch);
    if (snapshot.getFormatVersion() >= PACKED_FORMAT_VERSION) {
      encodedIds = null;
      snapshot.addAllReversedLayerCounts(ids.exportLayers(chunks));
      return;
    }
    if (encodedIds == null) {
      RunList runs = new RunList();
      for (int index = 0; index < ids.getSegmentCount(); index++) {
        RunList segment = ids.listRuns(index);
        copyRuns(segment, 0, segment.getRunCount(), runs);
      }
      encodedIds = runs.getRunCount() == 0 ? ByteString.EMPTY : runs.encodeRuns();
    }
    snapshot.setReversedRuns(encodedIds);
  }

  /** Reads the layers from the end of {@code chunks}, and returns the chunks before them. */
  public List<ByteSlice> readSnapshot(MetadataSnapshot snapshot, List<ByteSlice> chunks) {
    lastReversalBatch = snapshot.getLastReversalBatch();
    long layerCount =
        snapshot.getReversedLayerCountsList().stream().mapToLong(Integer::toUnsignedLong).sum();
    if (layerCount > chunks.size()) {
      throw new MalformedDataException(
          "reversed ids have layerCount=%d but chunkCount=%d".formatted(layerCount, chunks.size()));
    }
    int firstLayerIndex = chunks.size() - (int) layerCount;
    ids.importLayers(snapshot.getReversedLayerCountsList(), chunks.listIterator(firstLayerIndex));
    RunList runs = RunList.decodeRuns(snapshot.getReversedRuns());
    for (int start = 0; start < runs.getRunCount(); start += IMPORT_RUN_COUNT) {
      RunList page = new RunList();
      copyRuns(runs, start, Math.min(runs.getRunCount(), start + IMPORT_RUN_COUNT), page);
      ids.addRuns(page);
    }
    return chunks.subList(0, firstLayerIndex);
  }

  private static void copyRuns(RunList source, int startIndex, int endIndex, RunList target) {
    for (int index = startIndex; index < endIndex; index++) {
      target.addRun(
          source.getSiteId(index),
          source.getStreamId(index),
          source.getFirstSequence(index),
          source.getCount(index),
          0);
    }
  }
}
