package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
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

  private void startWithBackup(long seed) {
    traffic = new TrafficProfile(2, 10, 8, 400, 0, 0, 0, 0, false);
    shape.putSetting(CoordinatorSettings.BACKUP_INTERVAL, 2_000);
    createCluster(seed);
    cluster.getArchive().configureArchive();
    run.getWorkload().enableAllSpools();
    run.waitUntil(
        "two backups and a release",
        () -> getCount("backups_total") > 1 && run.getHistory().getReleasedBatch() > 0);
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
