package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.coordinator.config.ArchiveConfig;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.simulation.cluster.SimulatedArchive;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.model.FaultyJobModel;
import io.tallystream.simulation.model.PeriodTotalsModel;
import io.tallystream.simulation.model.SessionTotalsModel;
import io.tallystream.simulation.model.SharedChargesModel;
import io.tallystream.simulation.model.WindowedUsageModel;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.simulation.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Restores copies of the archive of a cluster under load. Random runs do so after faults. */
class RestoreTest extends ScenarioTestBase {
  @SeededTest
  void restoresTotalsRejectsAndIdsAtAnyInstant(long seed) throws IOException {
    int partitionCount = shape.getPartitionCount();
    model =
        List.of(
                new PeriodTotalsModel(partitionCount),
                new WindowedUsageModel(partitionCount),
                new SharedChargesModel(true, partitionCount),
                new FaultyJobModel())
            .get((int) (seed % 4));
    startWithBackup(seed);
    for (int index = 0; index < 4; index++) {
      simulator.runFor(simulator.drawLogUniform(100, 10_000));
      copyArchive(cluster).checkRestore(run);
    }
    run.waitUntil("five backups", () -> getCount("backups_total") >= 5);
    assertThat(cluster.getArchive().getStore().listObjects(ArchiveLayout.BACKUPS))
        .hasSizeBetween(2, 3);
  }

  @SeededTest
  void restoresReplannedBatchWithoutTheLaterBatchesOfItsReplan(long seed) throws IOException {
    model = new FaultyJobModel();
    startWithBackup(seed);
    for (int index = 0; index < 3; index++) {
      long previousBatch = run.getHistory().getPlannedBatch();
      waitForMessage(
          message -> {
            BatchHeader header = message.envelope().getPublish().getManifest().getHeader();
            return header.hasFirstPlanHash()
                && header.getBatch() > previousBatch
                && header.getBatch() < run.getHistory().getPlannedBatch();
          });
      copyArchive(cluster).checkRestore(run);
    }
  }

  @SeededTest
  void restoresIdleClusterWhoseArchiveWasEnabledAfterItsLastBatch(long seed) throws IOException {
    startCluster(seed);
    run.finishRun();
    getLeader()
        .runOnCoordinator(
            role -> role.findArchive().orElseThrow().enableArchive(SimulatedArchive.URL));
    run.waitUntil("a backup", () -> getCount("backups_total") > 0);

    checkRepeatedRestores();
  }

  @SeededTest
  void restoresRestoredClusterFromTheBackupOfAnEarlierTimeline(long seed) throws IOException {
    startWithBackup(seed);

    checkRepeatedRestores();
  }

  @SeededTest
  void restoresAfterRetentionHasDeletedOldBatches(long seed) throws IOException {
    shape.putSetting(ArchiveConfig.RETENTION_MILLIS, 10_000);
    startWithBackup(seed);
    simulator.runFor(30_000);

    assertThat(new ArchiveReader(cluster.getArchive().getStore()).findFirstIndex()).isPositive();
    copyArchive(cluster).checkRestore(run);
  }

  @SeededTest
  void keepsUnexpiredBatchesWhenTheLeadersClockJumps(long seed) throws IOException {
    shape.putSetting(ArchiveConfig.RETENTION_MILLIS, 40_000);
    traffic = new TrafficProfile(1, 10, 8, 500, 0, 0, 0, 0, false);
    startWithBackup(seed);
    getLeader().getHost().shiftWallClock(Duration.ofDays(40).toMillis());
    ArchiveReader reader = new ArchiveReader(cluster.getArchive().getStore());
    while (reader.findFirstIndex() < 2) {
      assertThat(simulator.getNowMillis()).as("the time of the first deletion").isLessThan(130_000);
      simulator.runFor(500);
    }

    long nowMillis = SimulatedHost.START_WALL_CLOCK_MILLIS + simulator.getNowMillis();
    long lastDeletedBatch = reader.readManifest(reader.findFirstIndex()).getBatch() - 1;
    assertThat(
            run.getHistory().getPlan(lastDeletedBatch).getManifest().getHeader().getCutTimeMillis())
        .isLessThan(nowMillis - 40_000);
  }

  @Test
  void namesEachDamagedObjectWithoutAClaim() throws IOException {
    startWithBackup(1);
    run.waitUntil("three backups", () -> getCount("backups_total") >= 3);
    ObjectStore original = cluster.getArchive().getStore();
    BackupCatalog catalog = new BackupCatalog(original);
    ObjectKey descriptorKey = catalog.findLatestKey().orElseThrow();
    ArchiveReader reader = new ArchiveReader(original);
    ArchiveManifest last = reader.readManifest(reader.findLastIndex());
    List<ObjectKey> keys =
        new ArrayList<>(
            List.of(
                descriptorKey,
                ArchiveLayout.getManifestKey(0),
                ArchiveLayout.getManifestKey(last.getIndex())));
    Stream.concat(
            BackupCatalog.listFiles(catalog.readDescriptor(descriptorKey)).stream(),
            last.getArchivedBatch().getBlockFilesList().stream())
        .forEach(file -> keys.add(new ObjectKey(file.getKey())));
    assertThat(keys).hasSizeGreaterThan(5);

    for (ObjectKey key : keys) {
      RestoredCluster restored = copyArchive(cluster);
      ObjectStore copy = restored.getCluster().getArchive().getStore();
      byte[] content = copy.findObject(key).orElseThrow();
      copy.deleteObject(key);
      copy.createObject(key, Arrays.copyOf(content, content.length - 1));

      assertThatThrownBy(restored::restoreDisks)
          .isInstanceOf(InvalidArchiveException.class)
          .hasMessageContaining(key.path());
      assertThat(new ArchiveReader(copy).findLastIndex()).isEqualTo(last.getIndex());
    }
  }

  @SeededTest
  void refusesArchiveThatEndsBeforeTheLastBatchOfItsBackup(long seed) throws IOException {
    startWithBackup(seed);
    run.waitUntil("three backups", () -> getCount("backups_total") >= 3);
    RestoredCluster restored = copyArchive(cluster);
    ObjectStore copy = restored.getCluster().getArchive().getStore();
    long requiredBatch =
        BackupCatalog.getRequiredBatch(new BackupCatalog(copy).verifyLatestBackup().orElseThrow());
    ArchiveReader reader = new ArchiveReader(copy);
    long lastIndex = reader.findLastIndex();
    while (reader.readManifest(lastIndex).getBatch() >= requiredBatch) {
      copy.deleteObject(ArchiveLayout.getManifestKey(lastIndex--));
    }

    assertThatThrownBy(restored::restoreDisks)
        .isInstanceOf(InvalidArchiveException.class)
        .hasMessageContaining(ArchiveLayout.getManifestKey(lastIndex + 1).path());
    assertThat(reader.findLastIndex()).isEqualTo(lastIndex);
  }

  @Test
  void verifiesEachFileOfTheLatestBackup() throws IOException {
    startWithBackup(1);
    run.waitUntil("three backups", () -> getCount("backups_total") >= 3);
    ObjectStore store = cluster.getArchive().getStore();
    BackupCatalog catalog = new BackupCatalog(store);

    for (var file : BackupCatalog.listFiles(catalog.verifyLatestBackup().orElseThrow())) {
      ObjectKey key = new ObjectKey(file.getKey());
      byte[] content = store.findObject(key).orElseThrow();
      store.deleteObject(key);

      assertThatThrownBy(catalog::verifyLatestBackup).hasMessageContaining(key.path());
      store.createObject(key, content);
    }
  }

  /** The first claim is that of a restore whose disks never start. */
  private void checkRepeatedRestores() throws IOException {
    RestoredCluster first = copyArchive(cluster);
    first.restoreDisks();
    ObjectStore firstStore = first.getCluster().getArchive().getStore();
    List<ObjectKey> backupKeys = firstStore.listObjects(ArchiveLayout.BACKUPS);
    new Faults(first.getCluster(), List.of())
        .withholdMessages(message -> message.envelope().getArchiveFetch().hasCheckpoint());
    first.checkRestore(run);
    long restoredCount = countBilledRecords(first);
    Workload workload =
        new Workload(first.getCluster(), new TrafficProfile(1, 30, 8, 100, 0, 0, 0, 0, false));
    workload.startStream(1_000_000);
    first.getCluster().getSimulator().runFor(5_000);
    workload.setProducing(false);
    first.getCluster().getSimulator().runFor(20_000);
    long billedCount = countBilledRecords(first);
    assertThat(billedCount).isGreaterThan(restoredCount);
    assertThat(first.getCluster().isFullyReplicated()).isTrue();
    assertThat(first.getCluster().findLeader().orElseThrow().status().alarms())
        .anyMatch(alarm -> alarm.contains("restored from its archive"));
    assertThat(firstStore.listObjects(ArchiveLayout.BACKUPS)).isEqualTo(backupKeys);
    assertThat(getContinuousBatch(first.getCluster())).isEqualTo(getContinuousBatch(cluster));

    RestoredCluster second = copyArchive(first.getCluster());
    second.restoreDisks();
    second.getCluster().startNodes();

    assertThat(countBilledRecords(second)).isEqualTo(billedCount);
  }

  private static long getContinuousBatch(SimulatedCluster cluster) {
    return cluster
        .findLeader()
        .orElseThrow()
        .node()
        .callCoordinator(role -> role.findArchive().orElseThrow().getStatus().firstBatch());
  }

  private static long countBilledRecords(RestoredCluster restored) {
    return restored.readLedger(0, batch -> false, 0).get(0).rows().stream()
        .mapToLong(row -> (Long) row.get(row.size() - 1))
        .sum();
  }

  private void startWithBackup(long seed) {
    shape.putSetting(CoordinatorSettings.BACKUP_INTERVAL, 2_000);
    createCluster(seed);
    cluster.getArchive().configureArchive();
    run.waitForBatches(10);
    run.waitUntil("a backup", () -> getCount("backups_total") > 0);
  }

  private static RestoredCluster copyArchive(SimulatedCluster former) throws IOException {
    return new RestoredCluster(former);
  }

  @SeededTest
  void restoresJobWithSeveralStages(long seed) throws IOException {
    model = new SessionTotalsModel(shape.getPartitionCount());
    startWithBackup(seed);
    simulator.runFor(simulator.drawLogUniform(100, 10_000));
    copyArchive(cluster).checkRestore(run);
  }
}
