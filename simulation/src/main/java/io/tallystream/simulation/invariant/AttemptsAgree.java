package io.tallystream.simulation.invariant;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.protocol.proto.PartitionCommit;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.model.ExpectedOutput;
import io.tallystream.simulation.model.Rows;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Invariant 4: every attempt at a (plan, partition) yields the same output, and a batch has an
 * intent only when the outputs of its plan together are what the model expects.
 */
final class AttemptsAgree implements Invariant {
  private final BatchHistory history;
  private final JobSchemas schemas;
  private final int partitionCount;
  private final Map<Long, Map<Integer, PartitionOutput>> outputsByPlanHash = new HashMap<>();

  AttemptsAgree(BatchHistory history, JobSchemas schemas, int partitionCount) {
    this.history = history;
    this.schemas = schemas;
    this.partitionCount = partitionCount;
  }

  @Override
  public void checkSentMessage(Message message) {
    for (PartitionCommit commit : message.envelope().getCommitRequest().getCommitsList()) {
      PartitionOutput output = commit.getOutput();
      Map<Integer, PartitionOutput> outputs =
          outputsByPlanHash.computeIfAbsent(output.getPlanHash(), planHash -> new HashMap<>());
      PartitionOutput first = outputs.putIfAbsent(output.getPartition(), output);
      if (first != null && !first.equals(output)) {
        throw createViolation(
            "attempt=%d on %s differs from an earlier attempt at batch=%d, partition=%d"
                .formatted(
                    commit.getAttempt(),
                    message.sender(),
                    output.getBatch(),
                    output.getPartition()));
      }
    }
  }

  @Override
  public void checkIntent(long batch) {
    Map<Integer, PartitionOutput> outputs =
        outputsByPlanHash.getOrDefault(
            history.getPlan(batch).getManifest().getHeader().getPlanHash(), Map.of());
    if (outputs.size() < partitionCount) {
      throw createViolation(
          "batch=%d has an intent, but its plan ran on only %d partitions"
              .formatted(batch, outputs.size()));
    }
    List<List<Object>> rows = new ArrayList<>();
    List<List<Object>> rejects = new ArrayList<>();
    for (PartitionOutput output : outputs.values()) {
      rows.addAll(Rows.decodeRows(schemas.outputSchema(), output.getRows()));
      rows.addAll(Rows.decodeRows(schemas.outputSchema(), output.getFinalRows()));
      rejects.addAll(Rows.decodeRows(schemas.getRejectSchema(), output.getRejects()));
    }
    ExpectedOutput expected = history.getExpectedOutput(batch);
    Rows.findDifference(rows, expected.listChangedRows())
        .or(() -> Rows.findDifference(rejects, expected.getRejects()))
        .ifPresent(
            difference -> {
              throw createViolation("the outputs of batch=%d have %s".formatted(batch, difference));
            });
  }
}
