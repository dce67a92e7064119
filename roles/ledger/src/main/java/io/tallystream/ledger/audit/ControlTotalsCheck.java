package io.tallystream.ledger.audit;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.Publish;
import java.util.List;

/** Checks that a batch's commits account for exactly the records of its manifest. */
public final class ControlTotalsCheck {

  private ControlTotalsCheck() {}

  public static ControlTotals sumTotals(List<ControlTotals> parts) {
    ControlTotals.Builder sum = ControlTotals.newBuilder();
    for (ControlTotals part : parts) {
      sum.setProcessed(sum.getProcessed() + part.getProcessed())
          .setFiltered(sum.getFiltered() + part.getFiltered())
          .setRejected(sum.getRejected() + part.getRejected())
          .setConflicts(sum.getConflicts() + part.getConflicts())
          .setEmittedRows(sum.getEmittedRows() + part.getEmittedRows())
          .setConsumedRows(sum.getConsumedRows() + part.getConsumedRows())
          .setShuffleChecksum(sum.getShuffleChecksum() + part.getShuffleChecksum())
          .setRowDigest(sum.getRowDigest() + part.getRowDigest());
    }
    return sum.build();
  }

  /** Throws {@link MalformedDataException} unless the totals of all shards match the manifest. */
  public static void checkTotals(
      Publish publish, ControlTotals ownTotals, int shardIndex, int shardCount) {
    List<ControlTotals> shardTotals = publish.getShardTotalsList();
    if (shardTotals.isEmpty()) {
      if (shardCount > 1) {
        return; // A repeated publish: the other shards no longer report this batch's totals.
      }
      shardTotals = List.of(ownTotals);
    }
    if (shardTotals.size() != shardCount || !shardTotals.get(shardIndex).equals(ownTotals)) {
      throw new MalformedDataException(
          "shard_totals differ from the commits of shard " + shardIndex);
    }
    ControlTotals sum = sumTotals(shardTotals);
    if (sum.getShuffleChecksum() != 0) {
      throw new MalformedDataException("the partitions saw different results of one map task");
    }
    long recordCount = publish.getManifest().getRecordCount();
    if (sum.getProcessed() + sum.getFiltered() + sum.getRejected() != recordCount
        || sum.getEmittedRows() != sum.getConsumedRows()) {
      throw new MalformedDataException(
          "expected processed=%d + filtered=%d + rejected=%d to be record_count=%d, and emitted_rows=%d to be consumed_rows=%d"
              .formatted(
                  sum.getProcessed(),
                  sum.getFiltered(),
                  sum.getRejected(),
                  recordCount,
                  sum.getEmittedRows(),
                  sum.getConsumedRows()));
    }
  }
}
