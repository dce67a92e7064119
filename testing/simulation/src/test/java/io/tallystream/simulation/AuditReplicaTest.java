package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.runtime.MessageFaults.Interceptor;

/**
 * The coordinators' audit replicas keep the manifests and rejects that lineage no longer covers.
 */
class AuditReplicaTest extends ScenarioTestBase {
  @SeededTest
  void releasesNothingThatOnlyTheLedgerNodeHolds(long seed) {
    shape.setShardCount(1);
    startCluster(seed);
    Interceptor pageLoss =
        message -> message.envelope().getLedger().getAuditReplicaRequest().hasPage();
    cluster.getMessageFaults().addInterceptor(pageLoss);
    long publishedBatch = run.getPublishedBatch();
    simulator.runFor(6 * CHECKPOINT_INTERVAL_MILLIS);
    assertThat(run.getPublishedBatch()).isGreaterThan(publishedBatch + 10);
    assertThat(run.getHistory().getReleasedBatch()).isLessThanOrEqualTo(publishedBatch);
    wipeNodes(cluster.listNodes(Role.LEDGER));
    cluster.getMessageFaults().removeInterceptor(pageLoss);
    run.finishRun();
  }
}
