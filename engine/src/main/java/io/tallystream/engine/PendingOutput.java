package io.tallystream.engine;

import io.tallystream.engine.operator.PlanRules;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.PartitionOutput;
import java.util.Map;
import java.util.SortedMap;

/**
 * A partition's output before the records that its reducer rejected have been fetched.
 *
 * @param rows the output without the parts that {@code summary} holds
 */
record PendingOutput(PartitionOutput rows, BatchSummary summary, ReducerRejects reducerRejects)
    implements ReduceResult {
  @Override
  public SortedMap<Integer, int[]> getRejectedRecordIndexes() {
    return reducerRejects.listRecordIndexes();
  }

  @Override
  public PartitionOutput completeOutput(Map<Integer, ByteSlice> recordsByRange) {
    PartitionOutput.Builder output = summary.toBuilder(PlanRules.VERSION_3).mergeFrom(rows);
    if (reducerRejects.isEmpty()) {
      return output.build();
    }
    Columns rejects = new Columns(summary.getRejectSchema(), 0);
    RowCodec.appendRows(output.getRejects(), rejects);
    reducerRejects.appendRejects(recordsByRange, rejects);
    return output
        .setRejects(RowCodec.encodeRows(rejects, rejects::writeRowsWithRepetitions))
        .build();
  }
}
