package io.tallystream.simulation.model;

import io.tallystream.simulation.workload.SentRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the ledger must show for one batch. A row is a list of stored values. */
public final class ExpectedOutput {
  private final Map<List<Object>, List<Object>> totalsByKey;
  private final Map<List<Object>, List<Object>> changedRowsByKey = new HashMap<>();
  private final List<List<Object>> rejects = new ArrayList<>();
  private final List<List<Object>> events = new ArrayList<>();
  private final Map<List<Object>, List<Object>> namedRowsByKey = new HashMap<>();
  private boolean hasUnfinishedSweep;

  ExpectedOutput(@Nullable ExpectedOutput previous) {
    totalsByKey = previous == null ? new HashMap<>() : new HashMap<>(previous.totalsByKey);
  }

  /** Returns the latest row of every key as of this batch. */
  public List<List<Object>> listTotals() {
    return List.copyOf(totalsByKey.values());
  }

  public List<List<Object>> listChangedRows() {
    return List.copyOf(changedRowsByKey.values());
  }

  /** Returns the rejected records as id, usage fields and reason. */
  public List<List<Object>> getRejects() {
    return rejects;
  }

  /** Returns the batch's events of the job's first event output, without their ids. */
  public List<List<Object>> getEvents() {
    return events;
  }

  /** Returns whether some partition leaves a part of its sweep for final keys to the next batch. */
  boolean hasUnfinishedSweep() {
    return hasUnfinishedSweep;
  }

  void markUnfinishedSweep() {
    hasUnfinishedSweep = true;
  }

  void putRow(List<Object> key, List<?> values) {
    List<Object> row = Stream.concat(key.stream(), values.stream()).toList();
    totalsByKey.put(key, row);
    changedRowsByKey.put(key, row);
  }

  /** Returns the changed rows of the named outputs, each as the output's name and the row. */
  public List<List<Object>> listNamedRows() {
    return List.copyOf(namedRowsByKey.values());
  }

  void putNamedRow(String outputName, List<Object> key, List<?> values) {
    namedRowsByKey.put(
        List.of(outputName, key),
        List.of(outputName, Stream.concat(key.stream(), values.stream()).toList()));
  }

  void addReject(SentRecord record, String reason) {
    SentRecord.Id id = record.getId();
    List<Object> row = new ArrayList<>(List.of(id.siteId(), id.streamId(), id.sequence()));
    row.addAll(record.getUsage().listValues());
    row.add(reason);
    rejects.add(row);
  }
}
