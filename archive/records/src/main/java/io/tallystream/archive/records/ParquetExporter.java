package io.tallystream.archive.records;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.archive.parquet.ParquetRowWriter;
import io.tallystream.engine.BatchItemizer;
import io.tallystream.engine.BilledLayout;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.StoredColumns;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.RecordFile;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.store.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Writes the billed records of an archive's batches to Parquet files. Not thread-safe. */
public final class ParquetExporter {
  private static final int CHUNK_ROW_COUNT = 4096;

  /** A checkpoint is due once the records since the last one are this many times the keys. */
  private static final int CHECKPOINT_RECORDS_PER_KEY = 2;

  /** An interval of ids takes up to 32 bytes of the footer, which readers limit to 100 MiB. */
  private static final int MAX_INTERVAL_COUNT = 500_000;

  private final RecordFiles files;
  private final AbandonedExports abandonedExports;
  private final ArchiveReplay replay;
  private final String sortFieldName;
  private final StoredColumns storedColumns;
  private final long maxBufferBytes;
  private Columns buffer = new Columns(Schema.of(), 0);
  private RecordIdSet bufferedIds = new RecordIdSet();
  private long firstBufferedBatch;
  private ArchivePosition bufferedEnd;
  private ArchivePosition exportedEnd;
  private long exportedRowCount;
  private long checkpointRowCount;

  /** Whether an archived batch shows feature level 5. Until then, files have release 0.4's form. */
  private boolean hasLevel5;

  /**
   * Continues after the last file. A file ends with the batch that fills {@code maxBufferBytes}.
   */
  public ParquetExporter(ObjectStore store, CompiledJob job, long maxBufferBytes)
      throws IOException {
    this.maxBufferBytes = maxBufferBytes;
    files = new RecordFiles(store);
    abandonedExports = new AbandonedExports(store);
    abandonedExports.moveFilesIfRestored();
    List<RecordFiles.Entry> entries = files.listCompleteFiles();
    hasLevel5 = endsAtLevel5(new ArchiveReader(store));
    if (hasLevel5) {
      for (RecordFiles.Entry entry : entries) {
        files.addChecksums(entry);
      }
    }
    exportedEnd = RecordFiles.getEnd(entries);
    bufferedEnd = exportedEnd;
    Pipeline pipeline = new BatchItemizer(job).getInitialPipeline();
    storedColumns = new StoredColumns(new BilledLayout(pipeline));
    sortFieldName = pipeline.keyFields().get(0).name();
    Optional<AbandonedExports.RestoredPart> part = abandonedExports.findRestoredPart(exportedEnd);
    if (part.isPresent()) {
      writeRestoredPart(part.get());
    }
    replay = new ArchiveReplay(store, job, OptionalInt.empty(), exportedEnd);
    replay.setCopiesFields(hasLevel5);
  }

  /** Returns the last batch that is in a file. */
  public long getExportedBatch() {
    return exportedEnd.getBatch();
  }

  /** Returns the number of rows that this instance has written. */
  public long getExportedRowCount() {
    return exportedRowCount;
  }

  /**
   * Replays the archived manifests through {@code lastIndex}, and writes each file that is full.
   */
  public void exportManifests(long lastIndex) throws IOException {
    exportManifests(lastIndex, /* stopsAtGap= */ false);
  }

  /** Like {@link #exportManifests}, but stops at a gap that no backup follows yet. */
  public void exportAvailableManifests(long lastIndex) throws IOException {
    exportManifests(lastIndex, /* stopsAtGap= */ true);
  }

  private void exportManifests(long lastIndex, boolean stopsAtGap) throws IOException {
    // Only a checkpoint holds retention back, so the first export starts with that of no batch.
    if (replay.getPosition().getIndex() == 0 && !replay.isCheckpointed()) {
      writeCheckpoint();
    }
    while (replay.getPosition().getIndex() < lastIndex) {
      Optional<ArchiveManifest> manifest = replay.findNextManifest();
      if (manifest.isEmpty() || (stopsAtGap && replay.lacksBackup(manifest.get()))) {
        return;
      }
      bufferManifest(manifest.get());
      if (isBufferFull()) {
        writeFile();
        if (exportedRowCount - checkpointRowCount
            >= CHECKPOINT_RECORDS_PER_KEY * replay.countKeys()) {
          writeCheckpoint();
        }
      }
    }
  }

  /** Writes the buffered batches, and the checkpoint from which a later replay starts. */
  public void flushFile() throws IOException {
    writeFile();
    if (!replay.isCheckpointed() && replay.getPosition().equals(exportedEnd)) {
      writeCheckpoint();
    }
  }

  /** Writes a file with those rows of a moved file whose batches were restored. */
  private void writeRestoredPart(AbandonedExports.RestoredPart part) throws IOException {
    Columns rows = files.readAllRows(part.file());
    Schema schema = rows.getSchema();
    int signField = schema.getFieldCount() - 1;
    int batchField = signField - 1;
    int[] idColumns = storedColumns.findIdColumns(rows);
    boolean hasIds =
        storedColumns.listRequiredCopies().stream()
            .allMatch(name -> schema.findFieldIndex(name) >= 0);
    buffer = new Columns(schema, 0);
    bufferedIds = RecordIdSet.decodeRuns(part.file().descriptor().getIdRuns());
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (rows.getLong(batchField, row) <= part.end().getBatch()) {
        buffer.appendRow(rows, row);
      } else if (hasIds && rows.getLong(signField, row) > 0) {
        bufferedIds.removeId(
            new StreamKey(rows.getLong(idColumns[0], row), rows.getLong(idColumns[1], row)),
            rows.getLong(idColumns[RecordIdSet.SEQUENCE_FIELD], row));
      }
    }
    firstBufferedBatch = part.file().descriptor().getFirstBatch();
    bufferedEnd = part.end();
    // The rows are sorted already. Digits were read as strings, which sort in another order.
    writeRows(IntStream.range(0, buffer.getRowCount()).toArray());
  }

  private static boolean endsAtLevel5(ArchiveReader reader) throws IOException {
    long firstIndex = reader.findFirstIndex();
    for (long index = reader.findLastIndex(); index >= firstIndex; index--) {
      try {
        ArchiveManifest manifest = reader.readManifest(index);
        if (manifest.hasArchivedBatch()) {
          return isPlannedAtLevel5(manifest);
        }
      } catch (InvalidArchiveException damaged) {
        // The replay reports it, after it has exported the earlier batches.
      }
    }
    return false;
  }

  private static boolean isPlannedAtLevel5(ArchiveManifest manifest) {
    return manifest.getArchivedBatch().getPlan().getManifest().getHeader().getPlanVersion()
        >= FeatureLevel.LEVEL_5;
  }

  private boolean isBufferFull() {
    long byteCount =
        (long) buffer.getRowCount() * buffer.getSchema().getFieldCount() * Long.BYTES
            + buffer.getStringByteCount();
    return byteCount >= maxBufferBytes || bufferedIds.countIntervals() >= MAX_INTERVAL_COUNT;
  }

  private void writeCheckpoint() throws IOException {
    abandonedExports.checkPosition(replay.getPosition());
    replay.writeCheckpoint();
    checkpointRowCount = exportedRowCount;
  }

  private void bufferManifest(ArchiveManifest manifest) throws IOException {
    if (manifest.getBatch() > bufferedEnd.getBatch() + 1) {
      writeFile();
    }
    if (!hasLevel5 && isPlannedAtLevel5(manifest)) {
      hasLevel5 = true;
      replay.setCopiesFields(true);
    }
    boolean yieldsRecords = replay.prepareManifest(manifest);
    try {
      replay.applyManifest(manifest, this::bufferRecords);
    } catch (UncheckedIOException failure) {
      throw Objects.requireNonNull(failure.getCause());
    }
    if (!yieldsRecords) {
      return;
    }
    if (bufferedEnd.equals(exportedEnd)) {
      firstBufferedBatch = manifest.getBatch();
    }
    bufferedEnd = replay.getPosition();
    bufferedIds.addRuns(manifest.getArchivedBatch().getPlan().getManifest().getAcceptedRuns());
  }

  private void bufferRecords(Columns records) {
    int fieldCount = records.getSchema().getFieldCount();
    if (!records.getSchema().equals(buffer.getSchema())) {
      try {
        writeFile();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      buffer = new Columns(records.getSchema(), 0);
    }
    RowBatch.appendProjection(records, IntStream.range(0, fieldCount).toArray(), buffer);
    int[] idColumns = storedColumns.findIdColumns(records);
    // A partition's reversals come first, and no plan lists their ids as accepted.
    for (int row = 0;
        row < records.getRowCount() && records.getLong(fieldCount - 1, row) < 0;
        row++) {
      bufferedIds.addIds(
          new StreamKey(records.getLong(idColumns[0], row), records.getLong(idColumns[1], row)),
          records.getLong(idColumns[RecordIdSet.SEQUENCE_FIELD], row),
          1);
    }
  }

  private void writeFile() throws IOException {
    if (!bufferedEnd.equals(exportedEnd)) {
      writeRows(RowSorter.sortRows(buffer, buffer.getSchema().getFieldIndex(sortFieldName)));
    }
  }

  /** Writes a file with the buffer's rows in {@code order}, and empties the buffer. */
  private void writeRows(int[] order) throws IOException {
    RecordFile descriptor =
        RecordFile.newBuilder()
            .setFirstBatch(firstBufferedBatch)
            .setEnd(bufferedEnd)
            .setIdRuns(bufferedIds.encodeRuns())
            .setRowCount(buffer.getRowCount())
            .build();
    byte[] content = encodeFile(descriptor, order);
    abandonedExports.checkPosition(bufferedEnd);
    files.createFile(exportedEnd.getBatch(), descriptor, content, hasLevel5);
    exportedEnd = bufferedEnd;
    exportedRowCount += buffer.getRowCount();
    buffer.clear();
    bufferedIds = new RecordIdSet();
  }

  private byte[] encodeFile(RecordFile descriptor, int[] order) throws IOException {
    Schema schema = buffer.getSchema();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ParquetRowWriter writer =
        ParquetRowWriter.createSortedWriter(
            schema, sortFieldName, RecordFiles.formatProperties(descriptor, hasLevel5), output);
    Columns chunk = new Columns(schema, CHUNK_ROW_COUNT);
    for (int start = 0; start < order.length; start += CHUNK_ROW_COUNT) {
      chunk.clear();
      chunk.addRows(Math.min(CHUNK_ROW_COUNT, order.length - start));
      for (int field = 0; field < schema.getFieldCount(); field++) {
        gatherColumn(field, order, start, chunk);
      }
      writer.writeRows(chunk);
    }
    writer.finishFile();
    return output.toByteArray();
  }

  private void gatherColumn(int field, int[] order, int start, Columns chunk) {
    int rowCount = chunk.getRowCount();
    if (buffer.getSchema().getField(field).type() == FieldType.STRING) {
      for (int row = 0; row < rowCount; row++) {
        chunk.copyCell(field, row, buffer, field, order[start + row]);
      }
      return;
    }
    // A loop without calls lets the cache misses overlap.
    long[] source = buffer.getColumn(field);
    long[] target = chunk.getColumn(field);
    for (int row = 0; row < rowCount; row++) {
      target[row] = source[order[start + row]];
    }
  }
}
