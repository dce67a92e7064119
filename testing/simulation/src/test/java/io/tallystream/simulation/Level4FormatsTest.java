package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.archive.records.ParquetExporter;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.engine.JobCompiler;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveObjects;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.RecordFile;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.simulation.cluster.SimulatedArchive;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.worker.context.TimelineStore;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At feature level 4, a cluster sends and stores no field that release 0.4.0 lacks. */
class Level4FormatsTest extends ScenarioTestBase {
  private ReleasedDescriptors descriptors;
  private int restoredGeneration;

  @BeforeEach
  void readDescriptors() throws IOException {
    descriptors = new ReleasedDescriptors();
  }

  /** A seed that is a multiple of 7 starts at level 4, and one of 28 also has an archive. */
  @ParameterizedTest
  @ValueSource(longs = {7, 28})
  void writesNoUnknownFieldUnderRandomFaults(long seed) throws IOException {
    run = SimulationRun.drawRun(new Simulator(seed));
    cluster = run.getCluster();
    AtomicBoolean finalized = new AtomicBoolean();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              // One of the faults is an upgrade, which a leader applies before any other node.
              Coordinator sender = cluster.getNode(message.sender()).findCoordinator();
              if (sender != null
                  && sender.getMetadata().getFormatVersion() > FeatureLevel.BASE_LEVEL) {
                finalized.set(true);
              }
              if (!finalized.get()) {
                descriptors.scanMessage(message.envelope());
              }
            });
    run.runWithRandomFaults();

    assertThat(descriptors.getUnknownFields()).isEmpty();
  }

  @Test
  void writesNoAdditionDuringArchiveOperations() throws IOException {
    runArchiveOperations(OptionalLong.empty());

    assertThat(descriptors.getUnknownFields()).isEmpty();
    assertThat(cluster.getArchive().getStore().listObjects(ArchiveLayout.MOVES)).isEmpty();
    assertThat(restoredGeneration).isZero();
  }

  @Test
  void writesTheAdditionsAtLevel5() throws IOException {
    runArchiveOperations(OptionalLong.of(0));

    assertThat(descriptors.getUnknownFields())
        .contains(
            "ArchiveClaim.4",
            "ArchiveClaim.5",
            "ArchiveSnapshot.8",
            "ArchiveSnapshot.9",
            "AuditReplicaRequest.540",
            "AuditReplicaResponse.540",
            "Fence.540",
            "PartitionOutput.541",
            "RaftMessage.19",
            "RaftMessage.20",
            "RecordFile.6",
            "ShardStatus.540",
            "TimelineUpdate.240");
    assertThat(cluster.getArchive().getStore().listObjects(ArchiveLayout.MOVES)).hasSize(1);
    assertThat(restoredGeneration).isOne();
  }

  /** Enables, exports, restores, fences and moves an archive, and scrubs the cluster. */
  private void runArchiveOperations(OptionalLong finalizationDelayMillis) throws IOException {
    shape.putSetting(CoordinatorSettings.BACKUP_INTERVAL, 2_000);
    simulator = new Simulator(1);
    run = new SimulationRun(simulator, shape, traffic, model, finalizationDelayMillis);
    cluster = run.getCluster();
    scanMessages(cluster);
    run.waitForBatches(3);
    getLeader().runOnCoordinator(role -> role.requestScrub(1));
    ArchivePhase phase = new ArchivePhase(run);
    enableArchive(phase, SimulatedArchive.URL);
    run.waitUntil("a backup", () -> getCount("backups_total") > 0);
    run.waitForBatches(10);
    exportRecords();

    RestoredCluster restored = new RestoredCluster(cluster);
    scanMessages(restored.getCluster());
    restored.checkRestore(run);
    scanStoredData(restored.getCluster());
    restoredGeneration =
        restored
            .getCluster()
            .findLeader()
            .orElseThrow()
            .node()
            .callCoordinator(
                role -> Members.getGeneration(role.getMetadata().getMembership().getVersion()));

    run.finishRun();
    phase.setPaused(true);
    enableArchive(phase, "/next");
    simulator.runFor(1_000);
    scanStoredData(cluster);
    restored.getCluster().getArchive().claimArchive();
    restored.getCluster().getSimulator().runFor(15_000);
    scanStoredData(restored.getCluster());
  }

  private void enableArchive(ArchivePhase phase, String url) {
    run.waitUntil(
        "the archive " + url,
        () -> phase.callLeader(archive -> archive.enableArchive(url).done()).orElse(false));
  }

  private void exportRecords() throws IOException {
    ObjectStore store = cluster.getArchive().getStore();
    ParquetExporter exporter =
        new ParquetExporter(
            store,
            JobCompiler.compileJob(model.getJob(), shape.getPartitionCount()),
            Long.MAX_VALUE);
    exporter.exportManifests(Long.MAX_VALUE);
    exporter.flushFile();
    assertThat(exporter.getExportedRowCount()).isPositive();
    for (ObjectKey key : store.listObjects(new ObjectKey("record-descriptors"))) {
      descriptors.scanMessage(
          ArchiveObjects.findMessage(store, key, RecordFile.parser()).orElseThrow());
    }
  }

  /** The messages include every metadata entry, commit and page of an audit trail. */
  private void scanMessages(SimulatedCluster scanned) {
    scanned
        .getMessageFaults()
        .addSendListener(message -> descriptors.scanMessage(message.envelope()));
  }

  private void scanStoredData(SimulatedCluster scanned) throws IOException {
    scanned.getSimulator().runUntil("a leader", 60_000, () -> scanned.findLeader().isPresent());
    descriptors.scanMessage(
        ByteStrings.parseMessage(
            MetadataSnapshot.parser(),
            scanned
                .findLeader()
                .orElseThrow()
                .node()
                .callCoordinator(role -> role.getMetadata().captureSnapshot().get().get(0))));
    for (SimulatedNode worker : scanned.listNodes(Role.WORKER)) {
      if (worker.getHost().isRunning()) {
        descriptors.scanMessage(
            TimelineStore.readStoredUpdate(worker.getHost().getEnvironment().getDisk()));
      }
    }
    scanned.getArchive().listManifests().forEach(descriptors::scanMessage);
    BackupCatalog catalog = new BackupCatalog(scanned.getArchive().getStore());
    for (ObjectKey key : catalog.listDescriptorKeys()) {
      descriptors.scanMessage(catalog.readDescriptor(key));
    }
  }
}
