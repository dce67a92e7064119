package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.archive.BackupController;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.workload.TrafficProfile;
import java.io.IOException;
import java.util.List;

/** The store loses an object that a restore needs, other than the last manifest. */
class ArchiveObjectLossTest extends ScenarioTestBase {
  private static final String CONFIRMATIONS = "publication_confirmed";
  private static final String ALARM = "A restore would fail";

  private ObjectStore store;
  private Faults.ActiveFault backupDelay;

  @SeededTest
  void confirmsNothingWithoutABlockFileUntilTheNextBackup(long seed) throws IOException {
    startWithBackup(seed);
    deleteObject(findBlockFileKey());
    checkRestoreAfterNextBackup();
  }

  @SeededTest
  void confirmsNothingWithoutAnEarlierManifestUntilTheNextBackup(long seed) throws IOException {
    startWithBackup(seed);
    deleteObject(ArchiveLayout.getManifestKey(cluster.getArchive().listManifests().size() - 6));
    checkRestoreAfterNextBackup();
  }

  @SeededTest
  void confirmsNothingWithoutABackupFileUntilTheNextBackup(long seed) throws IOException {
    startWithBackup(seed);
    BackupDescriptor backup = new BackupCatalog(store).verifyLatestBackup().orElseThrow();
    deleteObject(new ObjectKey(backup.getLogFiles(0).getKey()));
    checkRestoreAfterNextBackup();
  }

  @SeededTest
  void confirmsAgainOnceTheObjectIsPutBack(long seed) throws IOException {
    startWithBackup(seed);
    ObjectKey key = findBlockFileKey();
    byte[] content = store.findObject(key).orElseThrow();
    deleteObject(key);

    store.createObject(key, content);
    checkRestoreAtNextConfirmation();
  }

  @SeededTest
  void confirmsNothingBeforeANewLeadersFirstCheck(long seed) throws IOException {
    startWithBackup(seed);
    deleteObject(findBlockFileKey());
    long confirmationCount = getCount(CONFIRMATIONS);

    faults.killNodes(List.of(getLeader()));
    simulator.runFor(15_000);

    assertThat(getCount(CONFIRMATIONS)).isEqualTo(confirmationCount);
  }

  @SeededTest
  void reportsNoValidBackupWithoutTheFirstManifest(long seed) throws IOException {
    startWithBackup(seed);
    deleteObject(ArchiveLayout.getManifestKey(0));
    backupDelay.endFault();

    run.waitUntil(
        "a refusal",
        () -> requestBackup().restoreProblem().contains(ArchiveLayout.getManifestKey(0).path()));

    assertThat(requestBackup().backup()).isEmpty();
  }

  @SeededTest
  void takesNoExtraBackupsWithoutTheFirstManifest(long seed) throws IOException {
    startWithBackups(seed, 3_600_000, 1);
    deleteObject(ArchiveLayout.getManifestKey(0));
    long releasedBatch = run.getHistory().getReleasedBatch();
    long backupCount = getCount("backups_total");

    backupDelay.endFault();
    simulator.runFor(20_000);

    assertThat(run.getHistory().getReleasedBatch()).isGreaterThan(releasedBatch);
    assertThat(getCount("backups_total")).isEqualTo(backupCount);
  }

  private BackupController.Result requestBackup() {
    return getLeader()
        .callCoordinator(role -> role.findBackups().map(backups -> backups.requestBackup(1)))
        .orElseThrow();
  }

  private void startWithBackup(long seed) {
    startWithBackups(seed, 2_000, 2);
  }

  private void startWithBackups(long seed, long intervalMillis, int backupCount) {
    traffic = new TrafficProfile(2, 10, 8, 400, 0, 0, 0, 0, false);
    shape.putSetting(CoordinatorSettings.BACKUP_INTERVAL, intervalMillis);
    createCluster(seed);
    cluster.getArchive().configureArchive();
    run.getWorkload().enableAllSpools();
    run.waitUntil(
        "the backups and a release",
        () -> getCount("backups_total") >= backupCount && run.getHistory().getReleasedBatch() > 0);
    backupDelay =
        faults.withholdMessages(message -> message.envelope().getArchiveFetch().hasCheckpoint());
    simulator.runFor(10_000);
    store = cluster.getArchive().getStore();
  }

  private ObjectKey findBlockFileKey() {
    List<ArchiveManifest> manifests = cluster.getArchive().listManifests();
    // The invariants may not have read the last batches yet.
    return manifests.subList(0, manifests.size() - 5).stream()
        .flatMap(manifest -> manifest.getArchivedBatch().getBlockFilesList().stream())
        .map(file -> new ObjectKey(file.getKey()))
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }

  /** Deletes the object {@code key}, and checks that the alarm names it and confirmations stop. */
  private void deleteObject(ObjectKey key) throws IOException {
    store.deleteObject(key);
    simulator.countOccurrence("archive_object_loss");

    assertThat(waitForAlarm(ALARM)).contains(key.path());
    simulator.runFor(1_000);
    long confirmationCount = getCount(CONFIRMATIONS);
    simulator.runFor(12_000);
    assertThat(getCount(CONFIRMATIONS)).isEqualTo(confirmationCount);
  }

  private void checkRestoreAfterNextBackup() throws IOException {
    backupDelay.endFault();
    checkRestoreAtNextConfirmation();
  }

  private void checkRestoreAtNextConfirmation() throws IOException {
    waitForMessage(message -> message.envelope().getWorkerPoll().getConfirmation().getComplete());
    new RestoredCluster(cluster).checkRestore(run);
    // The leader updates its alarms at its next tick.
    simulator.runFor(1_000);
    assertThat(listAlarms(ALARM)).isEmpty();
  }
}
