package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.archive.records.ParquetExporter;
import io.tallystream.archive.records.RecordFinder;
import io.tallystream.engine.BilledLayout;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobCompiler;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.runtime.store.ByteRange;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Interrupts an export of several files at each of its writes. */
class ParquetExportTest extends ScenarioTestBase {
  private static final int FILE_COUNT = 6;
  private static final ObjectKey FILES = new ObjectKey("records");
  private static final ObjectKey DESCRIPTORS = new ObjectKey("record-descriptors");
  private static final ObjectKey CHECKPOINT_FILES = new ObjectKey("record-checkpoint-files");

  private ObjectStore store;
  private ArchiveReader reader;
  private long lastBatch;
  private long maxBufferBytes;
  private final RecordIdSet billedIds = new RecordIdSet();
  private List<String> expectedRows;
  private List<ByteBuffer> expectedFiles;

  /** The objects that an uninterrupted export creates, in their order. */
  private final List<ObjectKey> createdKeys = new ArrayList<>();

  private interface WriteListener {
    void handleWrite(ObjectKey key) throws IOException;
  }

  @BeforeEach
  void exportWithoutFaults() throws IOException {
    shape.setPartitionCount(2);
    createCluster(1);
    cluster.getArchive().configureArchive();
    run.waitForBatches(40);
    store = cluster.getArchive().getStore();
    reader = new ArchiveReader(store);
    lastBatch = reader.readManifest(reader.findLastIndex()).getBatch();
    Columns records = createFinder().findByKey(new Columns(Schema.of(), 0), lastBatch).records();
    expectedRows = formatRows(records);
    for (int row = 0; row < records.getRowCount(); row++) {
      billedIds.addIds(
          StreamKey.fromRow(records, row), records.getLong(RecordIdSet.SEQUENCE_FIELD, row), 1);
    }
    maxBufferBytes =
        (long) records.getRowCount()
            * records.getSchema().getFieldCount()
            * Long.BYTES
            / FILE_COUNT;
    exportRecords(maxBufferBytes, createdKeys::add);
    expectedFiles = readFiles();
    assertThat(expectedFiles).hasSizeGreaterThanOrEqualTo(FILE_COUNT - 1);
    checkExportedRows();
  }

  @Test
  void createsTheSameFilesAfterKillOrSingleFailure() throws IOException {
    for (int writeIndex = 0; writeIndex < createdKeys.size(); writeIndex++) {
      for (int failureCount : List.of(1, Integer.MAX_VALUE)) {
        deleteExport();
        WriteListener listener = failWrites(writeIndex, failureCount);
        assertThatThrownBy(() -> exportRecords(maxBufferBytes, listener))
            .hasMessageContaining("Injected failure");
        checkExportedRows();

        exportRecords(maxBufferBytes, key -> {});

        assertThat(readFiles()).isEqualTo(expectedFiles);
      }
    }
  }

  @Test
  void leavesNoGapOrDuplicateBesideExportWithOtherFileBoundaries() throws IOException {
    int conflictCount = 0;
    for (ObjectKey interruptedKey : createdKeys) {
      deleteExport();
      WriteListener listener =
          key -> {
            if (key.equals(interruptedKey)) {
              exportOneLongerFile();
            }
          };
      Throwable failure = catchThrowable(() -> exportRecords(maxBufferBytes, listener));
      if (failure != null) {
        assertThat(failure).hasMessageContaining("concurrent export");
        conflictCount++;
      }
      checkExportedRows();

      assertThat(exportRecords(maxBufferBytes, key -> {})).isEqualTo(lastBatch);
      checkExportedRows();
    }
    assertThat(conflictCount).isGreaterThanOrEqualTo(FILE_COUNT - 2);
  }

  @Test
  void createsTheFullFilesBeforeAnUnreadableBatch() throws IOException {
    deleteExport();
    ObjectKey manifestKey = ArchiveLayout.getManifestKey(reader.findLastIndex());
    store.deleteObject(manifestKey);
    store.createObject(manifestKey, new byte[] {1});

    assertThatThrownBy(() -> exportRecords(maxBufferBytes, key -> {}))
        .hasMessageContaining(manifestKey.path());

    assertThat(readFiles()).isEqualTo(expectedFiles.subList(0, expectedFiles.size() - 1));
  }

  /** A lookup throws if files overlap or one is missing, and replays the batches after them. */
  private void checkExportedRows() throws IOException {
    List<String> rows = new ArrayList<>();
    RecordFinder.Coverage coverage =
        createFinder()
            .visitByIds(billedIds, lastBatch, records -> rows.addAll(formatRows(records)));
    assertThat(coverage.missingBatches()).isEmpty();
    assertThat(billedIds.subtractIds(coverage.acceptedIds()).listRanges()).isEmpty();
    assertThat(rows.stream().sorted().toList()).isEqualTo(expectedRows);
    // Retention deletes the batches before the latest checkpoint.
    long exportedBatch =
        new ParquetExporter(store, compileJob(), maxBufferBytes).getExportedBatch();
    for (ObjectKey key : store.listObjects(ArchiveLayout.RECORD_CHECKPOINTS)) {
      long index = ArchiveLayout.parseNumber(key).orElseThrow();
      assertThat(reader.readManifest(index).getBatch()).isLessThanOrEqualTo(exportedBatch);
    }
  }

  /** Returns the last exported batch. */
  private long exportRecords(long bufferBytes, WriteListener listener) throws IOException {
    ParquetExporter exporter =
        new ParquetExporter(new ObservedStore(store, listener), compileJob(), bufferBytes);
    exporter.exportManifests(Long.MAX_VALUE);
    exporter.flushFile();
    return exporter.getExportedBatch();
  }

  /** The export is killed after one file, if any is due, so later file names remain free. */
  private void exportOneLongerFile() {
    try {
      exportRecords(
          maxBufferBytes * 3 / 2,
          key -> {
            if (isChild(key, DESCRIPTORS)) {
              throw new IOException("Injected failure of key=" + key);
            }
          });
    } catch (IOException failure) {
      assertThat(failure).hasMessageContaining("Injected failure");
    }
  }

  private static WriteListener failWrites(int firstIndex, int failureCount) {
    AtomicInteger offset = new AtomicInteger(-firstIndex);
    return key -> {
      int failureIndex = offset.getAndIncrement();
      if (failureIndex >= 0 && failureIndex < failureCount) {
        throw new IOException("Injected failure of key=" + key);
      }
    };
  }

  private static boolean isChild(ObjectKey key, ObjectKey parent) {
    return key.path().startsWith(parent.path() + "/");
  }

  private List<ByteBuffer> readFiles() throws IOException {
    List<ByteBuffer> contents = new ArrayList<>();
    for (ObjectKey key : store.listObjects(FILES)) {
      contents.add(ByteBuffer.wrap(store.findObject(key).orElseThrow()));
    }
    return contents;
  }

  private void deleteExport() throws IOException {
    for (ObjectKey parent :
        List.of(FILES, DESCRIPTORS, ArchiveLayout.RECORD_CHECKPOINTS, CHECKPOINT_FILES)) {
      for (ObjectKey key : store.listObjects(parent)) {
        store.deleteObject(key);
      }
    }
  }

  private static List<String> formatRows(Columns rows) {
    return IntStream.range(0, rows.getRowCount())
        .mapToObj(
            row ->
                IntStream.range(0, rows.getSchema().getFieldCount())
                    .mapToObj(field -> rows.getLong(field, row))
                    .toList()
                    .toString())
        .sorted()
        .toList();
  }

  private RecordFinder createFinder() {
    Pipeline pipeline = model.getJob().definePipeline(JobParameters.EMPTY);
    return new RecordFinder(store, compileJob(), pipeline, new BilledLayout(pipeline));
  }

  private CompiledJob compileJob() {
    return JobCompiler.compileJob(model.getJob(), shape.getPartitionCount());
  }

  /** Calls {@code listener} before it creates an object. */
  private record ObservedStore(ObjectStore store, WriteListener listener) implements ObjectStore {
    @Override
    public boolean createObject(ObjectKey key, byte[] content) throws IOException {
      listener.handleWrite(key);
      return store.createObject(key, content);
    }

    @Override
    public Optional<byte[]> findObject(ObjectKey key) throws IOException {
      return store.findObject(key);
    }

    @Override
    public byte[] readRange(ObjectKey key, ByteRange range) throws IOException {
      return store.readRange(key, range);
    }

    @Override
    public List<ObjectKey> listObjects(ObjectKey parent) throws IOException {
      return store.listObjects(parent);
    }

    @Override
    public void deleteObject(ObjectKey key) throws IOException {
      store.deleteObject(key);
    }

    @Override
    public void close() {}
  }
}
