package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.simulation.model.ClosingCountsModel;

/** Upgrades finalize, reopen and close keys while nodes fail. */
class KeyEvictionTest extends ScenarioTestBase {
  private long evictedRowCount;

  @SeededTest
  void restartsNoEvictedKeyUnderRandomFaults(long seed) {
    model = new ClosingCountsModel(shape.getPartitionCount());
    createCluster(seed);
    cluster
        .getMessageFaults()
        .addSendListener(
            message ->
                message
                    .envelope()
                    .getCommitRequest()
                    .getCommitsList()
                    .forEach(
                        commit ->
                            evictedRowCount += commit.getOutput().getFinalRows().getRowCount()));

    run.runWithRandomFaults();

    assertThat(evictedRowCount).isPositive();
  }
}
