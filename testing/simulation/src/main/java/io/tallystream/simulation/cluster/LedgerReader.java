package io.tallystream.simulation.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.TextFormat;
import io.tallystream.http.HttpResponse;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.LedgerRead.Kind;
import io.tallystream.simulation.model.Rows;
import io.tallystream.simulation.runtime.Simulator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** An outside reader, which queries the HTTP API of random shards throughout a run. */
public final class LedgerReader {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long MAX_READ_INTERVAL_MILLIS = 600;
  private static final int FINAL_READS_PER_ROUND = 4;
  private static final List<Kind> BATCH_KINDS = List.of(Kind.MANIFEST, Kind.ROWS, Kind.REJECTS);

  /** For totals, {@code batch} is the least batch that makes a final read count. */
  private record Query(Kind kind, SimulatedNode shard, long batch) {}

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final LongSupplier maxDismissedBytes;
  private final Consumer<LedgerRead> listener;
  private final Set<Query> pendingFinalQueries = new LinkedHashSet<>();
  private final Map<Query, BooleanSupplier> openFinalQueries = new LinkedHashMap<>();
  private final Map<String, JsonNode> winnersByPlan = new HashMap<>();
  private long visibleBatch;

  /** The latest batch whose rejects answered 410 because of the reject budget. */
  private long deletedRejectBatch;

  public LedgerReader(
      SimulatedCluster cluster, LongSupplier maxDismissedBytes, Consumer<LedgerRead> listener) {
    this.maxDismissedBytes = maxDismissedBytes;
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.listener = listener;
    sendRandomQuery();
  }

  /** Repeats until they succeed: the totals through every shard, and the rejects of each batch. */
  public void startFinalReads(long finalBatch, LongPredicate hasRejects) {
    cluster
        .listNodes(Role.LEDGER)
        .forEach(shard -> pendingFinalQueries.add(new Query(Kind.TOTALS, shard, finalBatch)));
    LongStream.rangeClosed(1, finalBatch)
        .filter(hasRejects)
        .forEach(batch -> pendingFinalQueries.add(new Query(Kind.REJECTS, drawShard(), batch)));
    sendFinalQueries();
  }

  public boolean hasFinishedFinalReads() {
    return pendingFinalQueries.isEmpty();
  }

  private void sendFinalQueries() {
    openFinalQueries.values().removeIf(isOpen -> !isOpen.getAsBoolean());
    for (Query query : pendingFinalQueries.stream().limit(FINAL_READS_PER_ROUND).toList()) {
      openFinalQueries.computeIfAbsent(query, this::sendQuery);
    }
    if (!hasFinishedFinalReads()) {
      simulator.schedule(50, this::sendFinalQueries);
    }
  }

  private void sendRandomQuery() {
    if (visibleBatch == 0 || simulator.drawChance(0.6)) {
      sendQuery(new Query(Kind.TOTALS, drawShard(), 0));
    } else {
      long batch = visibleBatch + 1 - simulator.drawLogUniform(1, visibleBatch);
      Kind kind = BATCH_KINDS.get(simulator.getRandom().nextInt(BATCH_KINDS.size()));
      sendQuery(new Query(kind, drawShard(), batch));
    }
    simulator.schedule(
        simulator.getRandom().nextLong(MAX_READ_INTERVAL_MILLIS), this::sendRandomQuery);
  }

  private BooleanSupplier sendQuery(Query query) {
    String path =
        switch (query.kind) {
          case TOTALS -> "/v1/totals";
          case MANIFEST -> "/v1/batches/" + query.batch;
          case ROWS -> "/v1/batches/" + query.batch + "/rows";
          case REJECTS -> "/v1/batches/" + query.batch + "/rejects";
        };
    long previouslyVisibleBatch = visibleBatch;
    long previouslyDeletedBatch = deletedRejectBatch;
    return HttpExchange.getResource(
        query.shard,
        path,
        response ->
            handleResponse(query, previouslyVisibleBatch, previouslyDeletedBatch, response));
  }

  private void handleResponse(
      Query query,
      long previouslyVisibleBatch,
      long previouslyDeletedBatch,
      HttpResponse response) {
    int status = response.status();
    simulator.countOccurrence("ledger_read_status_" + status);
    simulator.writeTrace(() -> query + " status=" + status + " " + response.headers());
    if (status == 200) {
      long batch =
          query.kind == Kind.TOTALS
              ? Long.parseLong(response.headers().get("Tally-Batch"))
              : query.batch;
      visibleBatch = Math.max(visibleBatch, batch);
      if (query.kind == Kind.MANIFEST) {
        checkWinners(query, response.body());
      }
      List<List<Object>> rows = parseRows(query.kind, response.body());
      if (query.kind == Kind.REJECTS && !rows.isEmpty()) {
        checkDeletionOrder(query, previouslyDeletedBatch);
      }
      listener.accept(
          new LedgerRead(query.kind, query.shard.toString(), batch, previouslyVisibleBatch, rows));
      if (batch >= query.batch) {
        pendingFinalQueries.remove(query);
      }
    } else if (status == 410 && mayExpire(query.kind)) {
      pendingFinalQueries.remove(query);
    } else if (status == 410 && query.kind == Kind.REJECTS && mayExceedClosedRejectLimit()) {
      deletedRejectBatch = Math.max(deletedRejectBatch, query.batch);
      pendingFinalQueries.remove(query);
    } else if (status != 503 && !(status == 404 && query.batch > previouslyVisibleBatch)) {
      simulator.reportFailure(
          new AssertionError(
              "LedgerReader: %s got status=%d after batch=%d was visible: %s"
                  .formatted(
                      query,
                      status,
                      previouslyVisibleBatch,
                      new String(response.body().toByteArray(), StandardCharsets.UTF_8).strip())));
    }
  }

  /** A batch that is committed again must still name the attempts that readers have seen. */
  private void checkWinners(Query query, ByteSlice body) {
    JsonNode details;
    try {
      details = JSON.readTree(body.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    JsonNode winners = details.required("partitions");
    // After a fork, a batch number may belong to another plan.
    JsonNode first =
        winnersByPlan.computeIfAbsent(
            query.batch + " " + details.required("cut_time"), plan -> winners);
    if (!first.equals(winners)) {
      simulator.reportFailure(
          new AssertionError(
              "LedgerReader: %s got partitions=%s, but an earlier read got %s"
                  .formatted(query, winners, first)));
    }
  }

  /** Shards delete independently, so the order shows only with one shard. */
  private void checkDeletionOrder(Query query, long previouslyDeletedBatch) {
    if (query.batch < previouslyDeletedBatch && cluster.getSpec().getShardCount() == 1) {
      simulator.reportFailure(
          new AssertionError(
              "LedgerReader: %s got rejects after those of the later batch=%d were deleted"
                  .formatted(query, previouslyDeletedBatch)));
    }
  }

  private boolean mayExceedClosedRejectLimit() {
    return maxDismissedBytes.getAsLong()
        > cluster.getSpec().getSettingPerShard(LedgerSettings.REJECT_BYTES) / 2;
  }

  /** A shard may lose the rows of past batches, but manifests and rejects only expire. */
  private boolean mayExpire(Kind kind) {
    boolean hasShortRetention =
        cluster.getSpec().settings().containsKey(LedgerSettings.AUDIT_BYTES.name());
    return kind == Kind.ROWS || (kind != Kind.TOTALS && hasShortRetention);
  }

  private static List<List<Object>> parseManifest(ByteSlice body) throws IOException {
    List<List<Object>> ids = new ArrayList<>();
    for (JsonNode run : JSON.readTree(body.toByteArray()).required("runs")) {
      for (long offset = 0; offset < run.get("count").asLong(); offset++) {
        ids.add(
            List.of(
                run.get("site_id").asLong(),
                run.get("stream_id").asLong(),
                run.get("first_sequence").asLong() + offset));
      }
    }
    return ids;
  }

  private List<List<Object>> parseRows(Kind kind, ByteSlice body) {
    Schema schema =
        kind == Kind.REJECTS
            ? cluster.getSchemas().getRejectSchema()
            : cluster.getSchemas().outputSchema();
    Columns columns = new Columns(schema, 16);
    try {
      if (kind == Kind.MANIFEST) {
        return parseManifest(body);
      }
      TextFormat.JSON_LINES
          .openReader(new ByteArrayInputStream(body.array(), body.offset(), body.length()), schema)
          .readRows(columns, Integer.MAX_VALUE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Rows.listRows(columns);
  }

  private SimulatedNode drawShard() {
    List<SimulatedNode> shards = cluster.listNodes(Role.LEDGER);
    return shards.get(simulator.getRandom().nextInt(shards.size()));
  }
}
