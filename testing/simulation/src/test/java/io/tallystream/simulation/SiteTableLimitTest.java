package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.HttpExchange;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteTableLimitTest extends ScenarioTestBase {
  @Test
  void limitsOpeningsWhileTheSitesExceedTheirShareOfTheLedgersHeap() {
    shape.setShardCount(1);
    startCluster(1);
    SimulatedHost ledger = cluster.listNodes(Role.LEDGER).get(0).getHost();

    ledger.setMaxHeapBytes(4_000);
    assertThat(waitForAlarm("site ids may take")).contains("ledger-0");
    waitForMessage(message -> message.envelope().getWorkerPoll().getNewIntervalsPerHour() == 1);

    run.waitForBatches(10);
  }

  @Test
  void refusesNewSitesButNotKnownOnesAfterTheWorkersRestart() {
    shape.setShardCount(1);
    startCluster(1);
    run.waitForBatches(10);
    cluster.listNodes(Role.LEDGER).get(0).getHost().setMaxHeapBytes(2_000);
    waitForAlarm("site ids may take");
    faults.killNodes(cluster.listNodes(Role.WORKER)).endFault();
    int acknowledgedCount = getAcknowledgedCount();
    run.waitUntil(
        "input of the known sites", () -> getAcknowledgedCount() > acknowledgedCount + 100);

    List<Integer> statuses = new ArrayList<>();
    for (int attempt = 0; attempt < 3; attempt++) {
      HttpExchange.postCsv(
          getWorker(0),
          "/v1/records",
          "site_id,stream_id,sequence,subscriber_id,event_time,rating_group,uplink_bytes,downlink_bytes\n4711,1,0,26201,0,0,1,1",
          response -> statuses.add(response.status()));
      cluster.getSimulator().runFor(1_000);
    }
    assertThat(statuses).containsExactly(503, 503, 503);
    run.getWorkload().setProducing(false);
    run.waitUntil(
        "all acknowledgements", () -> run.getWorkload().getHistory().getUnacknowledgedCount() == 0);
  }

  @Test
  void defersABurstOfNewSitesBeforeTheLedgerHasCountedThem() {
    shape.setShardCount(1);
    startCluster(1);
    run.waitForBatches(10);
    int maxSiteCount = 10_000;
    cluster.listNodes(Role.LEDGER).get(0).getHost().setMaxHeapBytes(2L * 384 * maxSiteCount);

    // The first request exceeds any quota without an answer, so the worker asks the ledger.
    assertThat(postNewSites(70_000)).isEqualTo(503);
    assertThat(postNewSites(maxSiteCount)).isEqualTo(503);
    run.finishRun();
  }

  private int postNewSites(int siteCount) {
    List<Integer> statuses = new ArrayList<>();
    HttpExchange.postCsv(
        getWorker(0),
        "/v1/records",
        "site_id,stream_id,sequence,subscriber_id,event_time,rating_group,uplink_bytes,downlink_bytes\n"
            + IntStream.range(0, siteCount)
                .mapToObj(index -> (1_000_000 + index) + ",1,0,26201,0,0,1,1\n")
                .collect(Collectors.joining()),
        response -> statuses.add(response.status()));
    run.waitUntil("the response", () -> !statuses.isEmpty());
    cluster.getSimulator().runFor(1_000);
    return statuses.get(0);
  }
}
