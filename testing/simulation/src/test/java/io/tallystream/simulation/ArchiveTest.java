package io.tallystream.simulation;

import static io.tallystream.simulation.runtime.SimulatedObjectStores.DEFAULT_MAX_LATENCY_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tallystream.coordinator.log.MetadataLogSettings;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveVerifier;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.ArchiveClaim;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.simulation.cluster.SimulatedArchive;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.worker.context.StorageSettings;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** The archive on the publication path, under scripted faults. */
class ArchiveTest extends ScenarioTestBase {
  private ArchivePhase phase;
  private ObjectStore store;

  @SeededTest
  void archivesEveryBatchAcrossRestartsAndSnapshots(long seed) throws IOException {
    shape.putSetting(MetadataLogSettings.SNAPSHOT_INTERVAL_BYTES, 1024);
    startWithArchive(seed);
    phase.setStoreFaults(0.1, DEFAULT_MAX_LATENCY_MICROS);
    for (int index = 0; index < 4; index++) {
      faults.cutPower(cluster.listNodes()).endFault();
      run.waitForBatches(5);
    }
    phase.setStoreFaults(0, DEFAULT_MAX_LATENCY_MICROS);
    finishWithCompleteArchive();
  }

  @SeededTest
  void delaysOutputButNotInputDuringAnOutage(long seed) throws IOException {
    startWithArchive(seed);
    phase.setStoreFaults(1, DEFAULT_MAX_LATENCY_MICROS);
    assertThat(waitForAlarm("Publication waits for the archive")).contains("Injected failure");
    long publishedBatch = run.getPublishedBatch();
    int acknowledgedCount = getAcknowledgedCount();
    simulator.runFor(20_000);

    assertThat(run.getPublishedBatch()).isEqualTo(publishedBatch);
    assertThat(getAcknowledgedCount()).isGreaterThan(acknowledgedCount + 1_000);
    assertThat(cluster.findLeader().orElseThrow().status().waitingFor()).contains("the archive");
    phase.setStoreFaults(0, DEFAULT_MAX_LATENCY_MICROS);
    finishWithCompleteArchive();
  }

  @SeededTest
  void archivesTheBatchesOfAShortPause(long seed) throws IOException {
    startWithArchive(seed);
    phase.setStoreFaults(1, DEFAULT_MAX_LATENCY_MICROS);
    phase.setPaused(true);
    run.waitForBatches(20);
    faults.killNodes(List.of(getLeader())).endFault();
    run.waitForBatches(20);
    waitForAlarm("The archive is paused");
    phase.setStoreFaults(0, DEFAULT_MAX_LATENCY_MICROS);
    phase.setPaused(false);
    finishWithCompleteArchive();
  }

  @SeededTest
  void recordsTheGapOfAPauseThatFillsTheLogs(long seed) throws IOException {
    shape.putSetting(StorageSettings.MAX_LOG_BYTES, 100_000);
    startWithArchive(seed);
    phase.setPaused(true);
    long pausedBatch = run.getHistory().getIntentBatch();
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() > pausedBatch);
    phase.setPaused(false);
    run.finishRun();

    List<ArchiveVerifier.BatchRange> ranges = ArchiveVerifier.verifyArchive(store, 0).batchRanges();
    assertThat(ranges).hasSize(2);
    assertThat(ranges.get(1).lastBatch()).isEqualTo(run.getPublishedBatch());
    assertThat(phase.callLeader(archive -> archive.getStatus().firstBatch()))
        .contains(ranges.get(1).firstBatch());
  }

  @SeededTest
  void refusesInputAfterAClaimAlsoAfterARestart(long seed) {
    startWithArchive(seed);
    phase.fenceCluster();
    phase.setStoreFaults(1, DEFAULT_MAX_LATENCY_MICROS);
    long publishedBatch = run.getPublishedBatch();
    int acknowledgedCount = getAcknowledgedCount();
    faults.cutPower(cluster.listNodes()).endFault();
    simulator.runFor(20_000);

    assertThat(waitForAlarm("is the claim of a restore")).contains("manifests/");
    assertThat(run.getPublishedBatch()).isEqualTo(publishedBatch);
    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
  }

  @SeededTest
  void findsAClaimWhileIdle(long seed) {
    startWithArchive(seed);
    run.finishRun();
    phase.fenceCluster();
  }

  @SeededTest
  void archivesNoBatchWhoseIntentIsNotCopied(long seed) throws IOException {
    startWithArchive(seed);
    Faults.ActiveFault delay =
        faults.withholdMessages(message -> message.envelope().hasLogCopyRequest());
    long intentBatch = run.getHistory().getIntentBatch();
    simulator.runFor(5_000);

    assertThat(cluster.getArchive().listManifests())
        .allMatch(manifest -> manifest.getBatch() <= intentBatch);
    delay.endFault();
    new ForkPhase(run).waitForLogCopy();
    wipeNodes(cluster.listNodes(Role.COORDINATOR));
    new ForkPhase(run).resolveFork();
    finishWithCompleteArchive();
  }

  @SeededTest
  void namesEachDamagedTruncatedOrMissingObject(long seed) throws IOException {
    startWithArchive(seed);
    List<ArchiveManifest> manifests = cluster.getArchive().listManifests();
    long lastIndex = manifests.size() - 1L;
    List<ObjectKey> keys =
        List.of(
            ArchiveLayout.getManifestKey(0),
            ArchiveLayout.getManifestKey(3),
            ArchiveLayout.getManifestKey(lastIndex),
            new ObjectKey(manifests.get(0).getClaim().getJobFiles(0).getKey()),
            new ObjectKey(manifests.get(1).getArchivedBatch().getBlockFiles(0).getKey()));
    for (ObjectKey key : keys) {
      byte[] content = store.findObject(key).orElseThrow();
      byte[] damaged = content.clone();
      damaged[simulator.getRandom().nextInt(content.length)] ^= 4;
      for (byte[] replacement :
          Arrays.asList(damaged, Arrays.copyOf(content, content.length / 2), new byte[0], null)) {
        store.deleteObject(key);
        if (replacement != null) {
          store.createObject(key, replacement);
        }
        assertThatIOException()
            .isThrownBy(() -> ArchiveVerifier.verifyArchive(store, lastIndex))
            .withMessageContaining(key.path());
      }
      store.createObject(key, content);
    }
    store.deleteObject(keys.get(1));
    ManifestChain.createManifest(store, manifests.get(3).toBuilder().setClusterId("other").build());
    assertThatIOException()
        .isThrownBy(() -> ArchiveVerifier.verifyArchive(store, 0))
        .withMessageContainingAll(keys.get(1).path(), "cluster other");
  }

  @SeededTest
  void refusesTheArchiveOfAnotherCluster(long seed) throws IOException {
    startCluster(seed);
    ManifestChain.createManifest(
        cluster.getArchive().getStore(),
        ArchiveManifest.newBuilder()
            .setClusterId("other")
            .setClaim(ArchiveClaim.getDefaultInstance())
            .build());
    phase = new ArchivePhase(run);
    run.waitUntil(
        "the refusal",
        () ->
            phase
                .callLeader(archive -> archive.enableArchive(SimulatedArchive.URL).refusal())
                .orElse("")
                .contains("belongs to cluster other"));
    run.finishRun();

    assertThat(cluster.getArchive().listManifests()).hasSize(1);
  }

  private void startWithArchive(long seed) {
    createCluster(seed);
    cluster.getArchive().configureArchive();
    store = cluster.getArchive().getStore();
    phase = new ArchivePhase(run);
    run.waitForBatches(10);
    simulator.runFor(simulator.getRandom().nextInt(2_000));
  }

  private void finishWithCompleteArchive() throws IOException {
    run.finishRun();
    assertThat(ArchiveVerifier.verifyArchive(store, 0).batchRanges())
        .containsExactly(new ArchiveVerifier.BatchRange(1, run.getPublishedBatch()));
    assertThat(listAlarms("Publication waits for the archive")).isEmpty();
  }
}
