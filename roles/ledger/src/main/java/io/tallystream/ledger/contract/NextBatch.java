package io.tallystream.ledger.contract;

import io.tallystream.api.data.Columns;
import io.tallystream.ledger.audit.AuditSchemas;
import io.tallystream.ledger.audit.ControlTotalsCheck;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.EncodedRows;
import java.util.List;

/** What a shard's commits of its first unpublished batch add up to. */
record NextBatch(
    ControlTotals totals, long digest, EncodedRows winners, List<EncodedRows> splitRecords) {
  /** Each of {@code chains} must have a commit after its base. */
  static NextBatch summarizeChains(List<PartitionChain> chains) {
    Columns winners = new Columns(AuditSchemas.WINNERS, chains.size());
    chains.forEach(chain -> chain.appendNextWinner(winners));
    return new NextBatch(
        ControlTotalsCheck.sumTotals(chains.stream().map(PartitionChain::getNextTotals).toList()),
        DurableShardState.computeDigest(chains.stream().map(PartitionChain::getNextHash).toList()),
        RowCodec.encodeRows(winners),
        chains.stream()
            .map(PartitionChain::getNextSplitRecords)
            .filter(parts -> parts.getRowCount() > 0)
            .toList());
  }
}
