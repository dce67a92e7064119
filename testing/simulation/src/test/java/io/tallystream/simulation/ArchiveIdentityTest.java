package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tallystream.archive.restore.ArchiveRestorer;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.archive.BackupController;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveMoves;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.ArchiveVerifier;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ArchiveClaim;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchiveMove;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.simulation.cluster.SimulatedArchive;
import io.tallystream.simulation.fault.Faults;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** A cluster uses only its own store, and a restore only the cluster's current one. */
class ArchiveIdentityTest extends ScenarioTestBase {
  @SeededTest
  void refusesClaimOfAnotherLogWithTheSameClusterId(long seed) throws IOException {
    startCluster(seed);
    createFirstClaim(
        ArchiveClaim.newBuilder()
            .setLogMark(TimelineMark.newBuilder().setBranchId(7).setEntryCount(1)));

    assertThat(waitForRefusal()).contains("claimed by another cluster");
  }

  @SeededTest
  void refusesStoreWithABackup(long seed) throws IOException {
    startCluster(seed);
    createFirstClaim(ArchiveClaim.newBuilder());
    cluster.getArchive().getStore().createObject(ArchiveLayout.getBackupKey(0, 1), new byte[0]);

    assertThat(waitForRefusal()).contains("is a cluster's backup");
  }

  @SeededTest
  void publishesNoBatchWhoseBlocksWentToAnotherStore(long seed) throws IOException {
    createCluster(seed);
    cluster.getArchive().configureArchive();
    run.waitForBatches(3);
    AtomicBoolean misdirected = new AtomicBoolean(true);
    simulator.countOccurrence("archive_fault");
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              if (misdirected.get()) {
                message
                    .envelope()
                    .getArchiveUploadResult()
                    .getFilesList()
                    .forEach(this::deleteFile);
              }
            });

    assertThat(waitForAlarm("Publication waits for the archive")).contains("another store");
    misdirected.set(false);
    run.finishRun();
    assertThat(ArchiveVerifier.verifyArchive(cluster.getArchive().getStore(), 0).batchRanges())
        .containsExactly(new ArchiveVerifier.BatchRange(1, run.getPublishedBatch()));
  }

  @SeededTest
  void refusesRestoreFromAStoreThatTheClusterHasLeft(long seed) throws IOException {
    ObjectStore former = createArchive(seed);
    moveArchive();

    assertRestoreIsRefused(former);
    // A restore that ignores the move makes the store current again.
    ArchiveRestorer restorer =
        new ArchiveRestorer(former, SimulatedArchive.URL, simulator.getRandom());
    restorer.ignoreMoves();
    restorer.claimArchive(0);
    ArchiveRestorer.checkRestorable(former, SimulatedArchive.URL);
  }

  @SeededTest
  void refusesRestoreFromAStoreThatTheClusterHasLeftAfterAClaim(long seed) throws IOException {
    ObjectStore former = createArchive(seed);
    new ArchiveRestorer(former, SimulatedArchive.URL, simulator.getRandom()).claimArchive(0);
    moveArchive();

    assertRestoreIsRefused(former);
  }

  @SeededTest
  void refusesClaimAfterAMoveDuringTheRestore(long seed) throws IOException {
    ArchiveRestorer restorer =
        new ArchiveRestorer(createArchive(seed), SimulatedArchive.URL, simulator.getRandom());
    restorer.checkCurrentStore();
    moveArchive();

    assertThatIOException()
        .isThrownBy(() -> restorer.claimArchive(0))
        .withMessageContaining("moved to the archive /next");
  }

  @SeededTest
  void endsTheFormerChainWithAClaim(long seed) throws IOException {
    ArchiveReader reader = new ArchiveReader(createArchive(seed));
    moveArchive();

    ArchiveManifest last = reader.readChain(0, reader.findLastIndex(), manifest -> {});
    assertThat(last.getClaim().getNextUrl()).isEqualTo("/next");
  }

  @SeededTest
  void marksAFormerStoreThatLacksItsLastManifest(long seed) throws IOException {
    ObjectStore former = createArchive(seed);
    ObjectKey lastKey = ArchiveLayout.getManifestKey(new ArchiveReader(former).findLastIndex());
    former.deleteObject(lastKey);
    simulator.countOccurrence("archive_fault");
    moveArchive();

    assertThat(new ArchiveMoves(former).listMoves())
        .extracting(ArchiveMove::getNextUrl)
        .containsExactly("/next");
  }

  @SeededTest
  void writesNoBackupThatNeedsAMissingManifest(long seed) throws IOException {
    ObjectStore store = createArchive(seed);
    List<ObjectKey> backupKeys = new BackupCatalog(store).listDescriptorKeys();
    store.deleteObject(ArchiveLayout.getManifestKey(new ArchiveReader(store).findLastIndex()));
    simulator.countOccurrence("archive_fault");

    cluster
        .findLeader()
        .orElseThrow()
        .node()
        .callCoordinator(role -> role.findBackups().map(backups -> backups.requestBackup(1)));
    simulator.runFor(Timeouts.SETTLE_MILLIS);

    assertThat(new BackupCatalog(store).listDescriptorKeys()).isEqualTo(backupKeys);
  }

  @SeededTest
  void writesNoManifestAfterOneThatTheStoreHasLost(long seed) throws IOException {
    ObjectStore store = createArchive(seed);
    ArchiveReader reader = new ArchiveReader(store);
    long lostIndex = reader.findLastIndex();
    ObjectKey lostKey = ArchiveLayout.getManifestKey(lostIndex);
    byte[] content = store.findObject(lostKey).orElseThrow();
    store.deleteObject(lostKey);
    simulator.countOccurrence("archive_fault");
    run.getWorkload().setProducing(true);

    assertThat(waitForAlarm("Publication waits for the archive")).contains(lostKey.path());
    assertThat(reader.findLastIndex()).isLessThan(lostIndex);

    store.createObject(lostKey, content);
    run.finishRun();
    ArchiveRestorer.checkRestorable(store, SimulatedArchive.URL);
  }

  @SeededTest
  void replacesABackupThatNeedsAMissingManifest(long seed) throws IOException {
    shape.putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 10_000);
    createCluster(seed);
    cluster.getArchive().configureArchive();
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() > 0);
    run.waitForBatches(3);
    ObjectStore store = cluster.getArchive().getStore();
    store.deleteObject(
        ArchiveLayout.getManifestKey(cluster.getArchive().listManifests().size() - 2));
    simulator.countOccurrence("archive_fault");
    simulator.countOccurrence("archive_object_loss");

    run.waitUntil("a failed backup", () -> requestBackup().blockingReason().contains("is missing"));
    run.waitUntil("a valid backup", () -> requestBackup().backup().isPresent());

    ArchiveRestorer.checkRestorable(store, SimulatedArchive.URL);
  }

  @SeededTest
  void neitherConfirmsNorMarksAMoveThatNoLogCopyHas(long seed) throws IOException {
    ObjectStore former = createArchive(seed);
    ArchivePhase phase = new ArchivePhase(run);
    phase.setPaused(true);
    Faults.ActiveFault outage = faults.killNodes(cluster.listNodes(Role.LEDGER));
    for (int attempt = 0; attempt < 20; attempt++) {
      assertThat(phase.callLeader(archive -> archive.enableArchive("/next").done()))
          .hasValue(false);
      simulator.runFor(100);
    }
    assertThat(phase.callLeader(archive -> archive.getStatus().url())).hasValue("/next");
    assertThat(new ArchiveMoves(former).listMoves()).isEmpty();

    outage.endFault();
    run.waitUntil(
        "the move",
        () -> phase.callLeader(archive -> archive.enableArchive("/next").done()).orElse(false));
    simulator.runFor(1_000);
    assertRestoreIsRefused(former);
  }

  private BackupController.Result requestBackup() {
    return getLeader()
        .callCoordinator(role -> role.findBackups().map(backups -> backups.requestBackup(1)))
        .orElseThrow();
  }

  private ObjectStore createArchive(long seed) throws IOException {
    createCluster(seed);
    cluster.getArchive().configureArchive();
    run.waitForBatches(3);
    run.finishRun();
    ObjectStore store = cluster.getArchive().getStore();
    ArchiveRestorer.checkRestorable(store, SimulatedArchive.URL);
    return store;
  }

  private void moveArchive() {
    ArchivePhase phase = new ArchivePhase(run);
    phase.setPaused(true);
    run.waitUntil(
        "the move",
        () -> phase.callLeader(archive -> archive.enableArchive("/next").done()).orElse(false));
    simulator.runFor(1_000);
  }

  private static void assertRestoreIsRefused(ObjectStore former) {
    assertThatIOException()
        .isThrownBy(() -> ArchiveRestorer.checkRestorable(former, SimulatedArchive.URL))
        .withMessageContaining("moved to the archive /next");
  }

  private void createFirstClaim(ArchiveClaim.Builder claim) throws IOException {
    ManifestChain.createManifest(
        cluster.getArchive().getStore(),
        ArchiveManifest.newBuilder()
            .setClusterId(cluster.getSpec().clusterId())
            .setClaim(claim)
            .build());
  }

  private String waitForRefusal() {
    List<String> refusals = new ArrayList<>();
    run.waitUntil(
        "the refusal",
        () ->
            new ArchivePhase(run)
                .callLeader(archive -> archive.enableArchive(SimulatedArchive.URL).refusal())
                .filter(refusal -> !refusal.isEmpty())
                .map(refusals::add)
                .isPresent());
    return refusals.get(0);
  }

  private void deleteFile(ArchivedFile file) {
    try {
      cluster.getArchive().getStore().deleteObject(new ObjectKey(file.getKey()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
