package io.tallystream.simulation.invariant;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.changelog.StateReplica;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.simulation.model.Rows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Rebuilds every partition from the changelog that the reducers send. Their changes carry digests
 * of their own states, so a rebuilt state that differs throws {@link MalformedDataException}.
 */
final class ChangelogModel {
  private record StateKey(long planHash, int partition) {}

  private final Map<StateKey, List<ByteSlice>> images = new HashMap<>();

  /** Applies an output whose predecessor was applied, and returns the rows that it reports. */
  List<List<Object>> applyOutput(PartitionOutput output, Schema outputSchema) {
    StateReplica replica =
        StateReplica.applyChunks(
            images.getOrDefault(
                new StateKey(output.getPreviousPlanHash(), output.getPartition()), List.of()));
    Columns changedRows = new Columns(outputSchema, 0);
    replica.applyChanges(ByteStrings.toSlice(output.getStateChanges()), changedRows);
    if (replica.hasContent()) {
      images.put(
          new StateKey(output.getPlanHash(), output.getPartition()),
          replica.getContent().encodeImageSteps());
    }
    return Rows.listRows(changedRows);
  }
}
