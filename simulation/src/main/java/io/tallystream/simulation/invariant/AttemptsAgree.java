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
 * Invariant 4: every attempt at a (batch, partition) yields the same output, and a batch's outputs
 * together are what the model expects.
 */
final class AttemptsAgree implements Invariant {
  private final BatchHistory history;
  private final JobSchemas schemas;
  private final int partitionCount;
  private final Map<Long, Map<Integer, PartitionOutput>> outputsByBatch = new HashMap<>();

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
          outputsByBatch.computeIfAbsent(output.getBatch(), batch -> new HashMap<>());
      PartitionOutput first = outputs.putIfAbsent(output.getPartition(), output);
      if (first == null && outputs.size() == partitionCount) {
        compareWithModel(output.getBatch(), outputs);
      } else if (first != null && !first.equals(output)) {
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

  private void compareWithModel(long batch, Map<Integer, PartitionOutput> outputs) {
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
