package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tallystream.api.data.PartialRejects;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.HttpExchange;
import io.tallystream.simulation.model.SharedChargesModel;
import io.tallystream.simulation.workload.SentRecord;
import io.tallystream.simulation.workload.TrafficProfile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The audit of records whose rows several shards reject or filter, against the job's model. */
class SplitRecordsAuditTest extends ScenarioTestBase {
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "4, true"})
  void countsAndExportsEachRecordByAllOfItsParts(long seed, boolean windowed) throws IOException {
    shape.setShardCount(3).setPartitionCount(6);
    SharedChargesModel charges = new SharedChargesModel(windowed, shape.getPartitionCount());
    model = charges;
    traffic = new TrafficProfile(3, 30, 8, 100, 0, 0, 0, 0, false);
    startCluster(seed);
    run.waitUntil(
        "a rejected part",
        () ->
            run.getHistory().listRejectReasons().stream()
                    .filter(reason -> PartialRejects.isPart((String) reason))
                    .count()
                > 200);
    faults.killNodes(List.of(getLeader())).endFault();
    wipeNodes(cluster.listNodes(Role.LEDGER).subList(0, 1));
    run.waitForBatches(20);
    run.finishRun();

    Set<SentRecord.Id> billedIds = new HashSet<>(charges.getCountedIds());
    Set<SentRecord.Id> rejectedIds = new HashSet<>();
    for (JsonNode reject : readRows("/v1/rejects")) {
      SentRecord.Id id =
          new SentRecord.Id(
              reject.get("site_id").asLong(),
              reject.get("rejected_stream_id").asLong(),
              reject.get("rejected_sequence").asLong());
      long streamId = reject.get("stream_id").asLong();
      String reason = reject.get("reason").asText();
      int missedCount =
          PartialRejects.isPart(reason) ? 0 : PartialRejects.parseMissedWindowCount(reason);
      assertThat(CompletionIds.getWindowCount(streamId))
          .as("%s is completed in its missed windows", reject)
          .isEqualTo(missedCount);
      assertThat(streamId == id.streamId() || missedCount > 0)
          .as("%s keeps its id or is a completion", reject)
          .isEqualTo(charges.getCountedIds().contains(id));
      rejectedIds.add(id);
    }
    billedIds.removeAll(rejectedIds);
    JsonNode totals = readRows("/v1/audit/totals").get(0);
    assertThat(totals.get("rejected").asInt()).isPositive().isEqualTo(rejectedIds.size());
    assertThat(totals.get("billed").asInt()).isPositive().isEqualTo(billedIds.size());
  }

  private List<JsonNode> readRows(String path) throws IOException {
    List<HttpResponse> responses = new ArrayList<>();
    HttpExchange.getResource(cluster.listNodes(Role.LEDGER).get(0), path, responses::add);
    simulator.runUntil("a response", 10_000, () -> !responses.isEmpty());
    assertThat(responses.get(0).status()).isEqualTo(200);
    try (MappingIterator<JsonNode> rows =
        new ObjectMapper()
            .readerFor(JsonNode.class)
            .readValues(responses.get(0).body().toByteArray())) {
      return rows.readAll();
    }
  }
}
