package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Schema;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StageRequest;
import io.tallystream.protocol.proto.StageRows;
import io.tallystream.simulation.cluster.HttpExchange;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.model.Rows;
import io.tallystream.simulation.model.SessionTotalsModel;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A job with three keyed stages, while nodes fail. */
class StagesTest extends ScenarioTestBase {
  @SeededTest
  void matchesModelUnderRandomFaults(long seed) {
    model = new SessionTotalsModel(shape.getPartitionCount());
    createCluster(seed);
    Set<Long> checkedBatches = new HashSet<>();
    scheduleAccountRead(checkedBatches);
    run.runWithRandomFaults();
    assertThat(checkedBatches).hasSizeGreaterThan(1);
  }

  @SeededTest
  void rebuildsLostPartitionsWithoutRestartingSurvivors(long seed) {
    shape.setWorkerCount(4).setPartitionCount(9);
    model = new SessionTotalsModel(shape.getPartitionCount());
    startCluster(seed);
    SimulatedNode lostWorker = getWorker((int) (seed % 4));
    Set<Long> survivingAttempts = listAttemptsExcept(lostWorker);
    assertThat(survivingAttempts).hasSizeBetween(1, 8);

    Faults.ActiveFault outage = faults.killNodes(List.of(lostWorker));
    run.waitForBatches(10);

    assertThat(listAttemptsExcept(lostWorker)).containsAll(survivingAttempts);
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void replaysAllStagesAfterLossOfLedgerAndWorker(long seed) {
    model = new SessionTotalsModel(shape.getPartitionCount());
    startCluster(seed);
    wipeNodes(cluster.listNodes(Role.LEDGER));
    faults.killNodes(List.of(getWorker(0))).endFault();
    run.finishRun();
  }

  /** A replaced plan's job version may have forwarded no rows, and its blocks may arrive first. */
  @SeededTest
  void ignoresForwardedRowsOfAnotherPlan(long seed) {
    model = new SessionTotalsModel(shape.getPartitionCount());
    startCluster(seed);
    cluster.getMessageFaults().addSendListener(this::answerWithRowsOfAnotherPlan);
    run.waitForBatches(10);
    run.finishRun();
    assertThat(simulator.getOccurrenceCounts()).containsKey("stage_rows_of_another_plan");
  }

  private void answerWithRowsOfAnotherPlan(Message message) {
    if (!message.envelope().hasStageRequest()) {
      return;
    }
    StageRequest request = message.envelope().getStageRequest();
    StageRows.Builder rows =
        StageRows.newBuilder().setBatch(request.getBatch()).setPlanHash(~request.getPlanHash());
    for (int source : request.getSourcePartitionsList()) {
      for (int target : request.getTargetPartitionsList()) {
        rows.addBlocks(
            StageRows.Block.newBuilder().setSourcePartition(source).setTargetPartition(target));
      }
    }
    simulator.countOccurrence("stage_rows_of_another_plan");
    cluster
        .getMessageFaults()
        .deliverMessage(
            new Message(
                message.recipient(),
                message.sender(),
                Envelope.newBuilder().setStageRows(rows).build()));
  }

  /** Compares the sums of the accounts that a reader gets with those of the batch's subscribers. */
  private void scheduleAccountRead(Set<Long> checkedBatches) {
    List<SimulatedNode> nodes = cluster.listNodes(Role.LEDGER);
    HttpExchange.getResource(
        nodes.get(simulator.getRandom().nextInt(nodes.size())),
        "/v1/totals?read.output_name=accounts",
        response -> {
          if (response.status() == 200) {
            long batch = Long.parseLong(response.headers().get("Tally-Batch"));
            Schema schema =
                cluster.getSchemas().findTableOutput("accounts").orElseThrow().outputSchema();
            assertThat(sumVolumes(Rows.parseJsonLines(schema, response.body())))
                .as("seed=%d, batch=%d", simulator.getSeed(), batch)
                .isEqualTo(sumVolumes(run.getHistory().getExpectedOutput(batch).listTotals()));
            checkedBatches.add(batch);
          }
        });
    simulator.schedule(300, () -> scheduleAccountRead(checkedBatches));
  }

  /** Sums the last three fields: uplink bytes, downlink bytes and record count. */
  private static List<Long> sumVolumes(List<List<Object>> rows) {
    return IntStream.of(3, 2, 1)
        .mapToObj(
            offset -> rows.stream().mapToLong(row -> (long) row.get(row.size() - offset)).sum())
        .toList();
  }

  private Set<Long> listAttemptsExcept(SimulatedNode excluded) {
    Set<Long> attemptIds = new HashSet<>();
    for (SimulatedNode worker : cluster.listNodes(Role.WORKER)) {
      if (!worker.equals(excluded)) {
        waitForMessage(
                message ->
                    message.sender().equals(worker.getSpec().name())
                        && message.envelope().getWorkerReport().getAttemptsCount() > 0)
            .envelope()
            .getWorkerReport()
            .getAttemptsList()
            .forEach(attempt -> attemptIds.add(attempt.getAttempt()));
      }
    }
    return attemptIds;
  }
}
