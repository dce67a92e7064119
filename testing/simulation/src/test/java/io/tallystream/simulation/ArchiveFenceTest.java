package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.status.ArchiveStatus;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.ArchiveClaim;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.workload.TrafficProfile;
import java.io.IOException;
import java.util.List;

/** A cluster whose archive a restore has claimed refuses input and reads. */
class ArchiveFenceTest extends ScenarioTestBase {
  private static final String SUCCESSFUL_READS = "ledger_read_status_200";

  private ArchivePhase phase;

  @SeededTest
  void refusesInputAfterARestartWithoutALeader(long seed) {
    startWithArchive(seed);
    phase.fenceCluster();
    int acknowledgedCount = getAcknowledgedCount();
    faults.withholdMessages(message -> message.envelope().hasWorkerPoll());
    faults.cutPower(cluster.listNodes()).endFault();
    simulator.runFor(20_000);

    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
  }

  @SeededTest
  void refusesInputAtWorkersThatMissedTheFence(long seed) {
    startWithArchive(seed);
    Faults.ActiveFault outage = faults.killNodes(List.of(getWorker(0), getWorker(1)));
    phase.fenceCluster();
    int acknowledgedCount = getAcknowledgedCount();
    faults.withholdMessages(message -> message.envelope().hasWorkerPoll());
    outage.endFault();
    simulator.runFor(20_000);

    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
  }

  @SeededTest
  void findsTheClaimWithoutALedger(long seed) {
    startWithArchive(seed);
    faults.killNodes(cluster.listNodes(Role.LEDGER));
    faults.killNodes(List.of(getLeader()));
    getLeader();
    phase.fenceCluster();
    int acknowledgedCount = getAcknowledgedCount();
    simulator.runFor(5_000);

    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
  }

  @SeededTest
  void refusesReadsUntilTheOperatorPausesTheArchive(long seed) {
    startWithArchive(seed);
    phase.fenceCluster();
    long readCount = getCount(SUCCESSFUL_READS);
    simulator.runFor(5_000);
    faults.cutPower(cluster.listNodes()).endFault();
    simulator.runFor(10_000);
    assertThat(getCount(SUCCESSFUL_READS)).isEqualTo(readCount);

    phase.setPaused(true);
    run.waitForBatches(3);
    run.finishRun();
  }

  @SeededTest
  void findsAClaimBeforeTheManifestsThatTheStoreHasLost(long seed) throws IOException {
    startWithArchive(seed);
    claimLaggingStore();

    phase.waitForState(ArchiveStatus.State.FENCED);
    assertThat(waitForAlarm("refuses input")).contains("restore");
  }

  @SeededTest
  void findsAClaimBeforeLostManifestsWithoutALedger(long seed) throws IOException {
    startWithArchive(seed);
    faults.killNodes(cluster.listNodes(Role.LEDGER));
    faults.killNodes(List.of(getLeader()));
    getLeader();
    claimLaggingStore();

    phase.waitForState(ArchiveStatus.State.FENCED);
    assertThat(waitForAlarm("refuses input")).contains("restore");
  }

  /** Deletes the last four manifests, and claims the first of their indexes. */
  private void claimLaggingStore() throws IOException {
    ObjectStore store = cluster.getArchive().getStore();
    List<ArchiveManifest> manifests = cluster.getArchive().listManifests();
    ArchiveManifest last = manifests.get(manifests.size() - 5);
    for (long index = last.getIndex() + 1; index < manifests.size(); index++) {
      store.deleteObject(ArchiveLayout.getManifestKey(index));
      store.deleteObject(ArchiveLayout.getReceiptKey(index));
    }
    ManifestChain.createManifest(
        store,
        ManifestChain.startManifest(ManifestChain.getPosition(last), last.getClusterId(), 0)
            .setTimeline(last.getTimeline() + 1)
            .setClaim(ArchiveClaim.getDefaultInstance())
            .build());
    simulator.countOccurrence("archive_fault");
    simulator.countOccurrence("archive_claim");
  }

  private void startWithArchive(long seed) {
    traffic = new TrafficProfile(2, 10, 8, 400, 0, 0, 0, 0, false);
    createCluster(seed);
    cluster.getArchive().configureArchive();
    phase = new ArchivePhase(run);
    run.waitForBatches(5);
  }
}
