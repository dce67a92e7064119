package io.tallystream.coordinator.metadata.ids;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Columns;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.BatchHeaderOrBuilder;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.Reversal;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The ids of the reversed records, so that no record is reversed twice. */
public final class ReversedIds {
  private RecordIdSet ids = new RecordIdSet();

  /** The encoding of {@link #ids}, or null after a change. */
  private @Nullable ByteString encodedIds = ByteString.EMPTY;

  private long lastReversalBatch;

  /** Returns {@code command} for {@code header}; in a reversal, it marks the repeated ids. */
  public ControlCommand planCommand(ControlCommand command, BatchHeaderOrBuilder header) {
    if (!ReversalCommands.isReversal(command)) {
      return command;
    }
    Reversal reversal = ReversalCommands.parseReversal(command);
    Columns records = ReversalCommands.decodeRecords(reversal);
    if (header.getPlanVersion() >= 5) {
      if (reversal.getUnreversedBatch() >= Math.max(1, lastReversalBatch)
          && reversal.getUnreversedBatch() < header.getBatch()) {
        // The workers skipped these ids, and no later reversal can have applied them.
        for (int row = 0; row < records.getRowCount(); row++) {
          ids.removeId(
              StreamKey.fromRow(records, row), records.getLong(RecordIdSet.SEQUENCE_FIELD, row));
        }
      }
      lastReversalBatch = header.getBatch();
    }
    BitSet repeatedRows = new BitSet();
    for (int row = 0; row < records.getRowCount(); row++) {
      StreamKey stream = StreamKey.fromRow(records, row);
      long sequence = records.getLong(RecordIdSet.SEQUENCE_FIELD, row);
      repeatedRows.set(row, ids.containsId(stream, sequence));
      ids.addIds(stream, sequence, 1);
    }
    encodedIds = null;
    Reversal planned =
        reversal.toBuilder()
            .setRepeatedRows(ByteString.copyFrom(repeatedRows.toByteArray()))
            .build();
    return command.toBuilder().setPayload(planned.toByteString()).build();
  }

  /** Returns the ids of every planned reversal. The caller must not change the set. */
  public RecordIdSet getIds() {
    return ids;
  }

  /** Returns the last batch of plan version 5 or later that has a reversal, or 0. */
  public long getLastReversalBatch() {
    return lastReversalBatch;
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    if (encodedIds == null) {
      encodedIds = ids.encodeRuns();
    }
    snapshot.setReversedRuns(encodedIds).setLastReversalBatch(lastReversalBatch);
  }

  public void readSnapshot(MetadataSnapshot snapshot) {
    lastReversalBatch = snapshot.getLastReversalBatch();
    encodedIds = snapshot.getReversedRuns();
    ids = RecordIdSet.decodeRuns(snapshot.getReversedRuns());
  }
}
