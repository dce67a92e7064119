package io.tallystream.archive.records;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.archive.parquet.ParquetRowReader;
import io.tallystream.archive.parquet.RangeInputFile;
import io.tallystream.archive.parquet.RangeInputFile.RangeSource;
import io.tallystream.engine.StoredColumns;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveObjects;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.RecordFile;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.store.ByteRange;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The Parquet files of an archive, and their descriptors. A file is named by the batch after its
 * predecessor's last one and is created atomically, only if absent, so no two files overlap.
 */
record RecordFiles(ObjectStore store) {
  private static final String DESCRIPTOR_PROPERTY = "tallystream.descriptor";

  /** Written from feature level 5. */
  private static final String CHECKSUM_PROPERTY = "tallystream.descriptor_checksum";

  private static final ObjectKey FILES = new ObjectKey("records");
  private static final ObjectKey DESCRIPTORS = new ObjectKey("record-descriptors");

  record Entry(ObjectKey key, RecordFile descriptor) {}

  /** Returns the last manifest that {@code entries} cover. */
  static ArchivePosition getEnd(List<Entry> entries) {
    return entries.isEmpty()
        ? ArchivePosition.getDefaultInstance()
        : entries.get(entries.size() - 1).descriptor().getEnd();
  }

  /**
   * Returns all files in the order of their batches. Throws if one is missing, or if the last one
   * has batches that the manifests lack.
   */
  List<Entry> listFiles() throws IOException {
    List<Entry> entries = listStoredFiles();
    long expectedBatch = 1;
    for (Entry entry : entries) {
      if (!entry.key().equals(getFileKey(expectedBatch))) {
        throw new InvalidArchiveException(
            store, getFileKey(expectedBatch), "is missing before " + entry.key().path());
      }
      expectedBatch = entry.descriptor().getEnd().getBatch() + 1;
    }
    if (!entries.isEmpty()) {
      checkManifest(entries.get(entries.size() - 1));
    }
    return entries;
  }

  /** Throws unless the chain of manifests includes the end of {@code entry}. */
  void checkManifest(Entry entry) throws IOException {
    ArchivePosition end = entry.descriptor().getEnd();
    if (new AbandonedExports(store).isAbandoned(end)) {
      throw new InvalidArchiveException(
          store,
          entry.key(),
          "ends with batch=%d, whose manifest %s is missing or was replaced after a restore. Put a missing manifest back; after a restore, run 'tally records export'"
              .formatted(end.getBatch(), ArchiveLayout.getManifestKey(end.getIndex()).path()));
    }
  }

  /** Copies a file to {@link ArchiveLayout#ABANDONED_RECORDS}. It can be repeated. */
  ObjectKey copyToAbandoned(Entry entry) throws IOException {
    ObjectKey target =
        ArchiveLayout.ABANDONED_RECORDS.resolveChild(
            "%s-%s.parquet"
                .formatted(
                    ArchiveLayout.formatNumber(entry.descriptor().getFirstBatch()),
                    HexFormat.of().formatHex(entry.descriptor().getEnd().getHash().toByteArray())));
    store.createObject(target, readContent(entry.key()));
    return target;
  }

  /**
   * Returns the files in {@link ArchiveLayout#ABANDONED_RECORDS} that start after {@code batch}.
   */
  List<Entry> listAbandonedFiles(long batch) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (ObjectKey key : store.listObjects(ArchiveLayout.ABANDONED_RECORDS)) {
      if (ArchiveLayout.parseNumber(key).orElse(0) > batch) {
        entries.add(new Entry(key, readFooterDescriptor(key)));
      }
    }
    return entries;
  }

  /** Reads and verifies a whole file, and returns its rows with all its columns. */
  Columns readAllRows(Entry entry) throws IOException {
    RangeInputFile file = wrapContent(readVerifiedContent(entry));
    try {
      Columns rows = new Columns(ParquetRowReader.readSchema(file), 0);
      int[] fields = IntStream.range(0, rows.getSchema().getFieldCount()).toArray();
      ParquetRowReader.readRows(
          file,
          names -> rows.getSchema(),
          new Columns(Schema.of(), 0),
          chunk -> RowBatch.appendProjection(chunk, fields, rows));
      return rows;
    } catch (IOException | RuntimeException failure) {
      throw createReadFailure(entry.key(), failure);
    }
  }

  void deleteFile(Entry entry) throws IOException {
    store.deleteObject(getDescriptorKey(entry.key()));
    store.deleteObject(entry.key());
  }

  /** Like {@link #listFiles}, without the checks for gaps and against the manifests. */
  List<Entry> listStoredFiles() throws IOException {
    List<ObjectKey> keys =
        store.listObjects(FILES).stream()
            .filter(key -> ArchiveLayout.parseNumber(key).isPresent())
            .toList();
    return ParallelReads.readAll(keys, key -> new Entry(key, readDescriptor(key)));
  }

  /** Returns the footer's properties, from which a missing descriptor is recovered. */
  static Map<String, String> formatProperties(RecordFile descriptor, boolean hasChecksums) {
    String encoded = Base64.getEncoder().encodeToString(descriptor.toByteArray());
    Map<String, String> properties = new TreeMap<>(Map.of(DESCRIPTOR_PROPERTY, encoded));
    if (hasChecksums) {
      properties.put(CHECKSUM_PROPERTY, computeChecksum(encoded));
    }
    return properties;
  }

  /** Like {@link #listFiles}, but also throws if the last files are lost. */
  List<Entry> listCompleteFiles() throws IOException {
    // A concurrent export creates each file before its descriptor.
    List<ObjectKey> descriptorKeys = store.listObjects(DESCRIPTORS);
    List<Entry> entries = listFiles();
    long lastBatch = getEnd(entries).getBatch();
    for (ObjectKey key : descriptorKeys) {
      long batch = ArchiveLayout.parseNumber(key).orElse(0);
      if (batch > lastBatch) {
        throw new InvalidArchiveException(
            store,
            getFileKey(batch),
            "is missing. Restore it from a copy, or delete %s to export its batches again"
                .formatted(key.path()));
      }
    }
    return entries;
  }

  void createFile(long previousBatch, RecordFile descriptor, byte[] content, boolean hasChecksums)
      throws IOException {
    ObjectKey key = getFileKey(previousBatch + 1);
    if (!store.createObject(key, content)) {
      throw new InvalidArchiveException(
          store, key, "was created by a concurrent export, and is valid. Run one export at a time");
    }
    createDescriptor(key, descriptor, content, hasChecksums);
  }

  /**
   * Verifies a file of feature level 4 or of an interrupted export as far as it can be, and stores
   * its checksums. Does nothing for any other file.
   */
  void addChecksums(Entry entry) throws IOException {
    if (entry.descriptor().getRangeChecksumsCount() > 0) {
      return;
    }
    byte[] content = readVerifiedContent(entry);
    store.deleteObject(getDescriptorKey(entry.key()));
    createDescriptor(entry.key(), entry.descriptor(), content, /* hasChecksums= */ true);
  }

  /** Reads a whole file, and throws if it differs from its descriptor or has a damaged page. */
  byte[] readVerifiedContent(Entry entry) throws IOException {
    byte[] content = readContent(entry.key());
    try {
      checkCount("bytes", content.length, entry.descriptor().getByteCount());
      checkCount(
          "rows",
          ParquetRowReader.verifyPages(wrapContent(content)),
          entry.descriptor().getRowCount());
      List<Integer> checksums = entry.descriptor().getRangeChecksumsList();
      if (!checksums.isEmpty() && !checksums.equals(RangeChecksums.computeChecksums(content))) {
        throw new IOException("it does not match its checksums");
      }
    } catch (IOException | RuntimeException failure) {
      throw createReadFailure(entry.key(), failure);
    }
    return content;
  }

  /** Passes on at least the rows with the first field of {@code key}, and throws for damage. */
  void readRows(Entry entry, StoredColumns columns, Columns key, Consumer<Columns> consumer)
      throws IOException {
    RecordFile descriptor = entry.descriptor();
    RangeSource source = createSource(entry);
    long byteCount = descriptor.getByteCount();
    try {
      if (descriptor.getRangeChecksumsCount() > 0) {
        RangeSource verified =
            RangeChecksums.wrapSource(source, byteCount, descriptor.getRangeChecksumsList());
        ParquetRowReader.readRows(
            new RangeInputFile(byteCount, verified), columns::describeColumns, key, consumer);
        return;
      }
      // Without checksums, the statistics and indexes that would skip pages cannot be trusted.
      LongAdder rowCount = new LongAdder();
      ParquetRowReader.readRows(
          new RangeInputFile(byteCount, source),
          columns::describeColumns,
          new Columns(Schema.of(), 0),
          consumer.andThen(rows -> rowCount.add(rows.getRowCount())));
      checkCount("rows", rowCount.sum(), descriptor.getRowCount());
    } catch (IOException | RuntimeException failure) {
      throw createReadFailure(entry.key(), failure);
    }
  }

  List<String> readColumnNames(Entry entry) throws IOException {
    try {
      return ParquetRowReader.readColumnNames(
          new RangeInputFile(entry.descriptor().getByteCount(), createSource(entry)));
    } catch (IOException | RuntimeException failure) {
      throw createReadFailure(entry.key(), failure);
    }
  }

  private RangeSource createSource(Entry entry) {
    return (offset, byteCount) -> store.readRange(entry.key(), new ByteRange(offset, byteCount));
  }

  private void createDescriptor(
      ObjectKey key, RecordFile descriptor, byte[] content, boolean hasChecksums)
      throws IOException {
    RecordFile complete =
        descriptor.toBuilder()
            .setByteCount(content.length)
            .addAllRangeChecksums(
                hasChecksums ? RangeChecksums.computeChecksums(content) : List.of())
            .build();
    if (!ArchiveObjects.createMessage(store, getDescriptorKey(key), complete)) {
      throw new InvalidArchiveException(
          store, getDescriptorKey(key), "describes another file. Delete it");
    }
  }

  private RecordFile readDescriptor(ObjectKey key) throws IOException {
    Optional<RecordFile> stored =
        ArchiveObjects.findMessage(store, getDescriptorKey(key), RecordFile.parser());
    if (stored.isPresent()) {
      return stored.get();
    }
    // The export was interrupted between the two objects.
    return readFooterDescriptor(key);
  }

  private RecordFile readFooterDescriptor(ObjectKey key) throws IOException {
    byte[] content = readContent(key);
    try {
      Map<String, String> properties = ParquetRowReader.readMetadata(wrapContent(content));
      String encoded = properties.get(DESCRIPTOR_PROPERTY);
      String checksum = properties.get(CHECKSUM_PROPERTY);
      if (encoded == null || (checksum != null && !checksum.equals(computeChecksum(encoded)))) {
        throw new IOException(
            "the property %s is missing or damaged".formatted(DESCRIPTOR_PROPERTY));
      }
      return RecordFile.parseFrom(Base64.getDecoder().decode(encoded)).toBuilder()
          .setByteCount(content.length)
          .build();
    } catch (IOException | RuntimeException failure) {
      throw createReadFailure(key, failure);
    }
  }

  private byte[] readContent(ObjectKey key) throws IOException {
    return store
        .findObject(key)
        .orElseThrow(() -> new InvalidArchiveException(store, key, "is missing"));
  }

  private InvalidArchiveException createReadFailure(ObjectKey key, Exception cause) {
    return new InvalidArchiveException(store, key, "cannot be read: " + cause);
  }

  private static void checkCount(String unit, long count, long expectedCount) throws IOException {
    if (count != expectedCount) {
      throw new IOException("it has %d %s, expected %d".formatted(count, unit, expectedCount));
    }
  }

  private static RangeInputFile wrapContent(byte[] content) {
    return new RangeInputFile(
        content.length,
        (offset, byteCount) -> Arrays.copyOfRange(content, (int) offset, (int) offset + byteCount));
  }

  private static String computeChecksum(String text) {
    return Integer.toHexString(
        Checksums.computeCrc32c(ByteSlice.wrap(text.getBytes(StandardCharsets.UTF_8))));
  }

  private static ObjectKey getFileKey(long batch) {
    return FILES.resolveChild(ArchiveLayout.formatNumber(batch) + "-records.parquet");
  }

  private static ObjectKey getDescriptorKey(ObjectKey fileKey) {
    return DESCRIPTORS.resolveChild(
        ArchiveLayout.formatNumber(ArchiveLayout.parseNumber(fileKey).orElseThrow()));
  }
}
