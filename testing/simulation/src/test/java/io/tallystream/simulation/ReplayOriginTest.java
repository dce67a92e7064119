package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.archive.records.ParquetExporter;
import io.tallystream.archive.records.RecordFinder;
import io.tallystream.coordinator.config.ArchiveConfig;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.engine.BilledLayout;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobCompiler;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.simulation.cluster.SimulatedArchive;
import io.tallystream.worker.context.StorageSettings;
import java.io.IOException;
import java.util.List;

/** Neither backups nor retention take the records that a replay can yield. */
class ReplayOriginTest extends ScenarioTestBase {
  ReplayOriginTest() {
    shape.putSetting(CoordinatorSettings.BACKUP_INTERVAL, 2_000);
  }

  @SeededTest
  void keepsTheFirstBackupAfterEachGapUntilAnExport(long seed) throws IOException {
    shape.putSetting(StorageSettings.MAX_LOG_BYTES, 100_000);
    startCluster(seed);
    ArchivePhase phase = new ArchivePhase(run);
    run.waitUntil(
        "the archive's start",
        () ->
            phase
                .callLeader(archive -> archive.enableArchive(SimulatedArchive.URL).done())
                .orElse(false));
    waitForBackups(1);
    run.waitForBatches(5);
    List<IntervalSet.Interval> firstGap = listMissingBatches();
    waitForBackups(4);
    assertThat(listMissingBatches()).hasSize(1).isEqualTo(firstGap);

    phase.setPaused(true);
    long pausedBatch = run.getHistory().getIntentBatch();
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() > pausedBatch);
    phase.setPaused(false);
    waitForBackups(1);
    run.waitForBatches(5);
    List<IntervalSet.Interval> bothGaps = listMissingBatches();
    waitForBackups(4);
    assertThat(listMissingBatches()).hasSize(2).isEqualTo(bothGaps).containsAll(firstGap);

    exportRecords();
    waitForBackups(3);
    assertThat(listMissingBatches()).isEqualTo(bothGaps);
    // The latest backup's predecessors may not be deleted yet.
    assertThat(new BackupCatalog(getStore()).listDescriptorKeys()).hasSizeBetween(2, 3);
  }

  @SeededTest
  void holdsRetentionBackAfterAnExportWithoutRecords(long seed) throws IOException {
    shape.putSetting(ArchiveConfig.RETENTION_MILLIS, 3_000);
    createCluster(seed);
    cluster.getArchive().configureArchive();
    run.waitUntil("the claim", () -> !cluster.getArchive().listManifests().isEmpty());
    ParquetExporter exporter = new ParquetExporter(getStore(), compileJob(), Long.MAX_VALUE);
    exporter.exportManifests(0);
    exporter.flushFile();

    waitForBackups(10);
    assertThat(listMissingBatches()).isEmpty();

    exportRecords();
    waitForBackups(10);
    assertThat(new ArchiveReader(getStore()).findFirstIndex()).isPositive();
    assertThat(listMissingBatches()).isEmpty();
  }

  private void waitForBackups(int count) {
    for (int index = 0; index < count; index++) {
      long backupCount = getCount("backups_total");
      run.waitUntil("a backup", () -> getCount("backups_total") > backupCount);
    }
  }

  private void exportRecords() throws IOException {
    ParquetExporter exporter = new ParquetExporter(getStore(), compileJob(), Long.MAX_VALUE);
    exporter.exportManifests(Long.MAX_VALUE);
    exporter.flushFile();
  }

  private List<IntervalSet.Interval> listMissingBatches() throws IOException {
    ArchiveReader reader = new ArchiveReader(getStore());
    Pipeline pipeline = model.getJob().definePipeline(JobParameters.EMPTY);
    return new RecordFinder(getStore(), compileJob(), pipeline, new BilledLayout(pipeline))
        .findByKey(
            new Columns(Schema.of(), 0), reader.readManifest(reader.findLastIndex()).getBatch())
        .missingBatches();
  }

  private CompiledJob compileJob() {
    return JobCompiler.compileJob(model.getJob(), shape.getPartitionCount());
  }

  private ObjectStore getStore() {
    return cluster.getArchive().getStore();
  }
}
