package io.tallystream.simulation.invariant;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.data.StageOutput;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.EventChunk;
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
import java.util.stream.Stream;

/**
 * Invariant 4: every attempt at a (plan, partition) yields the same output, and a batch has an
 * intent only when the outputs of its plan together are what the model expects. The state that
 * their changelog builds equals the reducers'.
 */
final class AttemptsAgree implements Invariant {
  private final BatchHistory history;
  private final JobSchemas schemas;
  private final int partitionCount;
  private final ChangelogModel changelog;
  private final EvictedKeysNeverRestart evictions;
  private final Map<Long, Map<Integer, PartitionOutput>> outputsByPlanHash = new HashMap<>();

  AttemptsAgree(BatchHistory history, JobSchemas schemas, int partitionCount) {
    this.history = history;
    this.schemas = schemas;
    changelog = new ChangelogModel();
    evictions = new EvictedKeysNeverRestart(schemas.keyFieldCount());
    this.partitionCount = partitionCount;
  }

  @Override
  public void checkSentMessage(Message message) {
    for (PartitionCommit commit : message.envelope().getCommitRequest().getCommitsList()) {
      PartitionOutput output = commit.getOutput();
      Map<Integer, PartitionOutput> outputs =
          outputsByPlanHash.computeIfAbsent(output.getPlanHash(), planHash -> new HashMap<>());
      PartitionOutput first = outputs.putIfAbsent(output.getPartition(), output);
      if (first != null && first.getOmittedRowCount() > 0) {
        outputs.put(output.getPartition(), output);
      }
      if (first != null && !haveSameContent(first, output)) {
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
    List<List<Object>> evictedRows = new ArrayList<>();
    List<List<Object>> rejects = new ArrayList<>();
    List<List<Object>> namedRows = new ArrayList<>();
    List<List<Object>> events = new ArrayList<>();
    for (PartitionOutput output : outputs.values()) {
      int stageIndex = schemas.selectPartition(output.getPartition(), partitionCount).stageIndex();
      if (stageIndex == schemas.stageIndex()) {
        rows.addAll(listChangedRows(output));
        evictedRows.addAll(Rows.decodeRows(schemas.outputSchema(), output.getFinalRows()));
      } else {
        StageOutput stage = schemas.stages().get(stageIndex);
        Stream.of(listChangedRows(output), Rows.decodeRows(stage.schema(), output.getFinalRows()))
            .flatMap(List::stream)
            .forEach(row -> namedRows.add(List.of(stage.name(), row)));
      }
      output.getEventsList().stream()
          .filter(chunk -> chunk.getOutputName().equals(schemas.eventOutputs().get(0).name()))
          .forEach(chunk -> events.addAll(decodeEvents(chunk)));
      rejects.addAll(Rows.decodeRows(schemas.getRejectSchema(), output.getRejects()));
    }
    rows.addAll(evictedRows);
    evictions.checkOutput(batch, rows, evictedRows);
    ExpectedOutput expected = history.getExpectedOutput(batch);
    Rows.findDifference(rows, expected.listChangedRows())
        .or(() -> Rows.findDifference(namedRows, expected.listNamedRows()))
        .or(() -> Rows.findDifference(events, expected.getEvents()))
        .or(() -> Rows.findDifference(rejects, expected.getRejects()))
        .ifPresent(
            difference -> {
              throw createViolation("the outputs of batch=%d have %s".formatted(batch, difference));
            });
  }

  private List<List<Object>> decodeEvents(EventChunk chunk) {
    return Rows.decodeRows(
        schemas.eventOutputs().get(0).schema(),
        EncodedRows.newBuilder()
            .setRowCount(chunk.getRowCount())
            .setColumns(chunk.getColumns())
            .build());
  }

  private List<List<Object>> listChangedRows(PartitionOutput output) {
    Schema outputSchema =
        schemas.selectPartition(output.getPartition(), partitionCount).outputSchema();
    List<List<Object>> rows = Rows.decodeRows(outputSchema, output.getRows());

    String subject = "batch=%d, partition=%d".formatted(output.getBatch(), output.getPartition());
    List<List<Object>> derivedRows;
    try {
      derivedRows = changelog.applyOutput(output, outputSchema);
    } catch (MalformedDataException mismatch) {
      throw createViolation(
          "the changelog of %s is wrong: %s".formatted(subject, mismatch.getMessage()));
    }
    if (output.getStateChanges().isEmpty()) {
      return rows;
    }
    if (output.getOmittedRowCount() > 0
        ? derivedRows.size() != output.getOmittedRowCount()
        : Rows.findDifference(derivedRows, rows).isPresent()) {
      throw createViolation("the changelog of %s yields other rows".formatted(subject));
    }
    return derivedRows;
  }

  /** Each attempt decides for itself whether it omits the rows that its changes determine. */
  private static boolean haveSameContent(PartitionOutput first, PartitionOutput second) {
    return (first.getOmittedRowCount() > 0) == (second.getOmittedRowCount() > 0)
        ? first.equals(second)
        : omitRows(first).equals(omitRows(second));
  }

  private static PartitionOutput omitRows(PartitionOutput output) {
    return output.toBuilder()
        .clearRows()
        .clearRowsChecksum()
        .setOmittedRowCount(output.getOmittedRowCount() + output.getRows().getRowCount())
        .build();
  }
}
