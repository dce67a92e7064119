package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.archive.records.AbandonedExports;
import io.tallystream.archive.records.ExportVerifier;
import io.tallystream.archive.records.ParquetExporter;
import io.tallystream.archive.records.RecordFinder;
import io.tallystream.engine.BilledLayout;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobCompiler;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveObjects;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.ArchiveRetention;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.proto.ArchiveClaim;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.protocol.proto.RecordFile;
import io.tallystream.protocol.proto.ReplayCheckpoint;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An export of one Parquet file, which is then damaged or lost. */
class RecordFileDamageTest extends ScenarioTestBase {
  private static final ObjectKey FILE = new ObjectKey("records/000000000001-records.parquet");
  private static final ObjectKey DESCRIPTOR = new ObjectKey("record-descriptors/000000000001");

  private ObjectStore store;
  private RecordFile descriptor;
  private byte[] content;

  @BeforeEach
  void exportOneFile() throws IOException {
    shape.setPartitionCount(2);
    createCluster(1);
    cluster.getArchive().configureArchive();
    run.waitForBatches(10);
    store = cluster.getArchive().getStore();
    exportRecords();
    content = store.findObject(FILE).orElseThrow();
    descriptor = readDescriptor();
    assertThat(countRecords()).isPositive().isEqualTo(descriptor.getRowCount());
  }

  @Test
  void refusesAFlippedBitAnywhere() throws IOException {
    for (int index = 0; index < content.length; index += 7) {
      byte[] damaged = content.clone();
      damaged[index] ^= 8;
      store.deleteObject(FILE);
      store.createObject(FILE, damaged);

      assertThatIOException().isThrownBy(this::countRecords).withMessageContaining(FILE.path());
    }
  }

  @Test
  void comparesTheRowCountOfAFileWithoutChecksums() throws IOException {
    replaceDescriptor(
        descriptor.toBuilder().clearRangeChecksums().setRowCount(descriptor.getRowCount() + 1));

    assertThatIOException().isThrownBy(this::countRecords).withMessageContaining("rows, expected");
    assertThatIOException().isThrownBy(this::exportRecords).withMessageContaining("rows, expected");
  }

  @Test
  void addsMissingChecksumsAndDescriptors() throws IOException {
    replaceDescriptor(descriptor.toBuilder().clearRangeChecksums());
    assertThat(countRecords()).isEqualTo(descriptor.getRowCount());
    exportRecords();
    assertThat(readDescriptor()).isEqualTo(descriptor);

    store.deleteObject(DESCRIPTOR);
    exportRecords();
    assertThat(readDescriptor()).isEqualTo(descriptor);
  }

  @Test
  void exportsALostFileAgainOnlyWithoutItsDescriptor() throws IOException {
    store.deleteObject(FILE);
    run.waitForBatches(5);

    assertThat(countRecords()).isEqualTo(descriptor.getRowCount());
    assertThatIOException()
        .isThrownBy(this::exportRecords)
        .withMessageContaining(DESCRIPTOR.path());
    store.deleteObject(DESCRIPTOR);
    exportRecords();
    assertThat(readDescriptor().getRowCount()).isGreaterThan(descriptor.getRowCount());
    assertThat(countRecords()).isEqualTo(descriptor.getRowCount());
  }

  @Test
  void verificationNamesEachDamagedOrMissingObject() throws IOException {
    ReplayCheckpoint checkpoint =
        ArchiveObjects.findMessage(
                store,
                ArchiveLayout.RECORD_CHECKPOINTS.resolveChild(
                    ArchiveLayout.formatNumber(descriptor.getEnd().getIndex())),
                ReplayCheckpoint.parser())
            .orElseThrow();
    for (ObjectKey key :
        List.of(FILE, new ObjectKey(checkpoint.getPartitions(1).getFiles(0).getKey()))) {
      byte[] intact = store.findObject(key).orElseThrow();
      byte[] damaged = intact.clone();
      damaged[0] ^= 8;
      store.deleteObject(key);
      assertThatIOException()
          .isThrownBy(() -> ExportVerifier.verifyExport(store))
          .withMessageContaining(key.path());
      store.createObject(key, damaged);
      assertThatIOException()
          .isThrownBy(() -> ExportVerifier.verifyExport(store))
          .withMessageContaining(key.path());
      store.deleteObject(key);
      store.createObject(key, intact);
      ExportVerifier.verifyExport(store);
    }
  }

  @Test
  void movesAFileOfLostBatchesOnlyAfterARestore() throws IOException {
    ArchiveReader reader = new ArchiveReader(store);
    long lostIndex = descriptor.getEnd().getIndex();
    ArchiveManifest previous = reader.readManifest(lostIndex - 1);
    store.deleteObject(ArchiveLayout.getManifestKey(lostIndex));
    assertThatIOException().isThrownBy(this::exportRecords).withMessageContaining(FILE.path());

    createClaimAfter(previous);
    assertThatIOException().isThrownBy(this::countRecords).withMessageContaining(FILE.path());
    assertThatIOException()
        .isThrownBy(() -> ExportVerifier.verifyExport(store))
        .withMessageContaining(FILE.path());
    exportRecords();

    ExportVerifier.verifyExport(store);
    assertThat(readDescriptor().getEnd()).isEqualTo(ManifestChain.getPosition(previous));
    List<ObjectKey> movedKeys = store.listObjects(new ObjectKey("abandoned-records"));
    assertThat(movedKeys).hasSize(1);
    assertThat(store.findObject(movedKeys.get(0))).hasValue(content);
  }

  @Test
  void retainsTheBatchesOfMovedFilesWithoutACheckpoint() throws IOException {
    run.waitForBatches(5);
    exportRecords();
    restoreBefore(descriptor.getEnd().getIndex());
    assertThat(new AbandonedExports(store).moveFilesIfRestored()).hasSize(2);
    assertThat(store.listObjects(ArchiveLayout.RECORD_CHECKPOINTS)).isEmpty();
    // Retention needs only the index in a backup's key, and a descriptor that lacks no file.
    ArchiveObjects.createMessage(
        store,
        ArchiveLayout.BACKUPS.resolveChild(
            ArchiveLayout.formatNumber(descriptor.getEnd().getIndex() - 1)),
        BackupDescriptor.getDefaultInstance());
    long firstIndex = new ArchiveReader(store).findFirstIndex();

    new ArchiveRetention(store).deleteExpired(Long.MAX_VALUE, Long.MAX_VALUE);

    assertThat(new ArchiveReader(store).findFirstIndex()).isEqualTo(firstIndex);
  }

  @Test
  void exportsTheRestoredRowsOfAMovedFileWhoseBatchesHaveExpired() throws IOException {
    long lastIndex = descriptor.getEnd().getIndex() - 2;
    ArchiveManifest last = new ArchiveReader(store).readManifest(lastIndex);
    Columns expectedRows = findRecords(last.getBatch()).records();
    assertThat((long) expectedRows.getRowCount()).isPositive().isLessThan(descriptor.getRowCount());
    RecordIdSet lostIds =
        RecordIdSet.decodeRuns(
            new ArchiveReader(store)
                .readManifest(lastIndex + 1)
                .getArchivedBatch()
                .getPlan()
                .getManifest()
                .getAcceptedRuns());
    store.createObject(ArchiveLayout.getRetentionKey(lastIndex), new byte[0]);
    for (long index = 1; index < lastIndex; index++) {
      store.deleteObject(ArchiveLayout.getManifestKey(index));
    }
    restoreBefore(lastIndex + 1);

    // The constructor writes the file. A replay of later batches would need a backup.
    assertThat(new ParquetExporter(store, compileJob(), Long.MAX_VALUE).getExportedBatch())
        .isEqualTo(last.getBatch());

    ExportVerifier.verifyExport(store);
    RecordFinder.Result result = findRecords(last.getBatch());
    assertThat(result.missingBatches()).isEmpty();
    assertThat(result.records().getRowCount()).isEqualTo(expectedRows.getRowCount());
    for (int field = 0; field < expectedRows.getSchema().getFieldCount(); field++) {
      assertThat(Arrays.copyOf(result.records().getColumn(field), expectedRows.getRowCount()))
          .isEqualTo(Arrays.copyOf(expectedRows.getColumn(field), expectedRows.getRowCount()));
    }
    RecordFile restored = readDescriptor();
    assertThat(restored.getEnd()).isEqualTo(ManifestChain.getPosition(last));
    assertThat(restored.getRowCount()).isEqualTo(expectedRows.getRowCount());
    assertThat(RecordIdSet.decodeRuns(restored.getIdRuns()).intersectIds(lostIds).countIds())
        .isLessThan(lostIds.countIds());
    assertThat(new ParquetExporter(store, compileJob(), Long.MAX_VALUE).getExportedRowCount())
        .isZero();
    assertThat(store.listObjects(new ObjectKey("records"))).containsExactly(FILE);
  }

  @Test
  void runningExportWritesNoBatchThatARestoreHasLost() throws IOException {
    run.waitForBatches(5);
    ParquetExporter exporter = new ParquetExporter(store, compileJob(), Long.MAX_VALUE);
    exporter.exportManifests(Long.MAX_VALUE);
    restoreBefore(descriptor.getEnd().getIndex());
    new AbandonedExports(store).moveFilesIfRestored();

    assertThatIOException().isThrownBy(exporter::flushFile).withMessageContaining("restore");

    assertThat(store.listObjects(new ObjectKey("records"))).isEmpty();
    exportRecords();
    ExportVerifier.verifyExport(store);
  }

  @Test
  void movesAnAbandonedFileThatFollowsAGap() throws IOException {
    run.waitForBatches(5);
    exportRecords();
    restoreBefore(descriptor.getEnd().getIndex());
    // A restore has moved the first file while an export was writing the second.
    store.deleteObject(DESCRIPTOR);
    store.deleteObject(FILE);

    exportRecords();

    ExportVerifier.verifyExport(store);
    assertThat(store.listObjects(new ObjectKey("records"))).containsExactly(FILE);
  }

  /** Replaces the manifests from {@code lostIndex} with the claim of a restore. */
  private void restoreBefore(long lostIndex) throws IOException {
    ArchiveReader reader = new ArchiveReader(store);
    for (long index = reader.findLastIndex(); index >= lostIndex; index--) {
      store.deleteObject(ArchiveLayout.getReceiptKey(index));
      store.deleteObject(ArchiveLayout.getManifestKey(index));
    }
    createClaimAfter(reader.readManifest(lostIndex - 1));
  }

  private void createClaimAfter(ArchiveManifest previous) throws IOException {
    ManifestChain.createManifest(
        store,
        ManifestChain.startManifest(ManifestChain.getPosition(previous), previous.getClusterId(), 0)
            .setTimeline(previous.getTimeline() + 1)
            .setClaim(ArchiveClaim.getDefaultInstance())
            .build());
  }

  private RecordFile readDescriptor() throws IOException {
    return ArchiveObjects.findMessage(store, DESCRIPTOR, RecordFile.parser()).orElseThrow();
  }

  private void replaceDescriptor(RecordFile.Builder replacement) throws IOException {
    store.deleteObject(DESCRIPTOR);
    ArchiveObjects.createMessage(store, DESCRIPTOR, replacement.build());
  }

  private void exportRecords() throws IOException {
    ParquetExporter exporter = new ParquetExporter(store, compileJob(), Long.MAX_VALUE);
    exporter.exportManifests(Long.MAX_VALUE);
    exporter.flushFile();
  }

  /** Counts the records of the first export's batches. */
  private long countRecords() throws IOException {
    return findRecords(descriptor.getEnd().getBatch()).records().getRowCount();
  }

  private RecordFinder.Result findRecords(long lastBatch) throws IOException {
    Pipeline pipeline = model.getJob().definePipeline(JobParameters.EMPTY);
    return new RecordFinder(store, compileJob(), pipeline, new BilledLayout(pipeline))
        .findByKey(new Columns(Schema.of(), 0), lastBatch);
  }

  private CompiledJob compileJob() {
    return JobCompiler.compileJob(model.getJob(), shape.getPartitionCount());
  }
}
