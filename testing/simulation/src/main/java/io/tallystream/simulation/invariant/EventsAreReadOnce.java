package io.tallystream.simulation.invariant;

import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.events.EventCursor;
import io.tallystream.simulation.cluster.HttpExchange;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.model.CountEventsModel;
import io.tallystream.simulation.model.Rows;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A consumer that follows its cursor gets each of the model's events once, with consecutive ids.
 */
public final class EventsAreReadOnce {
  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final BatchHistory history;
  private final NavigableMap<Long, List<List<Object>>> rowsByBatch = new TreeMap<>();
  private String positionParameter;
  private long completedBatch;

  public EventsAreReadOnce(SimulatedCluster cluster, BatchHistory history, long afterBatch) {
    this.cluster = cluster;
    this.history = history;
    simulator = cluster.getSimulator();
    completedBatch = afterBatch;
    positionParameter = "after_batch=" + afterBatch;
  }

  public long getCompletedBatch() {
    return completedBatch;
  }

  /** Returns the events after {@code afterBatch} up to {@code lastBatch}, with their ids. */
  public List<List<Object>> listRows(long afterBatch, long lastBatch) {
    return rowsByBatch.subMap(afterBatch, false, lastBatch, true).values().stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Reads pages of random sizes through random nodes, up to {@code lastBatch} or a failure. */
  public void readPages(long lastBatch) {
    if (completedBatch >= lastBatch) {
      return;
    }
    List<SimulatedNode> nodes = cluster.listNodes(Role.LEDGER);
    String position = positionParameter;
    HttpExchange.getResource(
        nodes.get(simulator.getRandom().nextInt(nodes.size())),
        "/v1/events?output_name=counts&limit=%d&batch=%d&%s"
            .formatted(simulator.drawLogUniform(1, 10_000), lastBatch, position),
        response -> {
          // A later cursor may have released the events of an outdated request.
          if (position.equals(positionParameter)
              && response.status() != 503
              && response.status() != 404) {
            checkPage(response);
            readPages(lastBatch);
          }
        });
  }

  private void checkPage(HttpResponse response) {
    if (response.status() != 200) {
      reportViolation("status=" + response.status());
      return;
    }
    for (List<Object> row :
        Rows.parseJsonLines(CountEventsModel.COUNTS.getReadSchema(), response.body())) {
      List<List<Object>> rows =
          rowsByBatch.computeIfAbsent((Long) row.get(0), batch -> new ArrayList<>());
      List<Object> previous = rows.isEmpty() ? List.of(0L, -1L, 0L) : rows.get(rows.size() - 1);
      long expectedIndex = previous.get(1).equals(row.get(1)) ? (long) previous.get(2) + 1 : 0;
      if ((long) row.get(0) <= completedBatch
          || (long) row.get(1) < (long) previous.get(1)
          || (long) row.get(2) != expectedIndex) {
        reportViolation("event=%s after %s".formatted(row, previous));
      }
      rows.add(row);
    }
    String cursor = Objects.requireNonNull(response.headers().get("Tally-Cursor"));
    while (completedBatch
        < EventCursor.getCompletedBatch(EventCursor.parseText(cursor).position())) {
      completedBatch++;
      Rows.findDifference(
              listRows(completedBatch - 1, completedBatch).stream()
                  .map(row -> row.subList(3, row.size()))
                  .toList(),
              history.getExpectedOutput(completedBatch).getEvents())
          .ifPresent(
              difference ->
                  reportViolation("in batch=%d %s".formatted(completedBatch, difference)));
    }
    positionParameter = "cursor=" + cursor;
  }

  private void reportViolation(String detail) {
    simulator.reportFailure(
        new AssertionError(
            "EventsAreReadOnce: the read with %s got %s".formatted(positionParameter, detail)));
  }
}
