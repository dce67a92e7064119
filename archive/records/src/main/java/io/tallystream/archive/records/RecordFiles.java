package io.tallystream.archive.records;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.archive.parquet.ParquetRowReader;
import io.tallystream.archive.parquet.RangeInputFile;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveObjects;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.RecordFile;
import io.tallystream.runtime.store.ByteRange;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The Parquet files of an archive, and their descriptors. A file is named by the batch after its
 * predecessor's last one and is created atomically, only if absent, so no two files overlap.
 */
record RecordFiles(ObjectStore store) {
  static final String DESCRIPTOR_PROPERTY = "tallystream.descriptor";

  private static final ObjectKey FILES = new ObjectKey("records");
  private static final ObjectKey DESCRIPTORS = new ObjectKey("record-descriptors");

  record Entry(ObjectKey key, RecordFile descriptor) {}

  /** Returns the last manifest that {@code entries} cover. */
  static ArchivePosition getEnd(List<Entry> entries) {
    return entries.isEmpty()
        ? ArchivePosition.getDefaultInstance()
        : entries.get(entries.size() - 1).descriptor().getEnd();
  }

  /** Returns all files in the order of their batches, and throws if one is missing. */
  List<Entry> listFiles() throws IOException {
    List<ObjectKey> keys =
        store.listObjects(FILES).stream()
            .filter(key -> ArchiveLayout.parseNumber(key).isPresent())
            .toList();
    List<Entry> entries = ParallelReads.readAll(keys, key -> new Entry(key, readDescriptor(key)));
    long expectedBatch = 1;
    for (Entry entry : entries) {
      if (!entry.key().equals(getFileKey(expectedBatch))) {
        throw new InvalidArchiveException(
            store, getFileKey(expectedBatch), "is missing before " + entry.key().path());
      }
      expectedBatch = entry.descriptor().getEnd().getBatch() + 1;
    }
    return entries;
  }

  void createFile(long previousBatch, RecordFile descriptor, byte[] content) throws IOException {
    ObjectKey key = getFileKey(previousBatch + 1);
    if (!store.createObject(key, content)) {
      throw new InvalidArchiveException(
          store, key, "was created by a concurrent export, and is valid. Run one export at a time");
    }
    ArchiveObjects.createMessage(
        store, getDescriptorKey(key), descriptor.toBuilder().setByteCount(content.length).build());
  }

  void readRows(Entry entry, Schema schema, Columns key, Consumer<Columns> consumer)
      throws IOException {
    RangeInputFile file =
        new RangeInputFile(
            entry.descriptor().getByteCount(),
            (offset, byteCount) -> store.readRange(entry.key(), new ByteRange(offset, byteCount)));
    try {
      ParquetRowReader.readRows(file, schema, key, consumer);
    } catch (IOException | RuntimeException failure) {
      throw new InvalidArchiveException(store, entry.key(), "cannot be read: " + failure);
    }
  }

  private RecordFile readDescriptor(ObjectKey key) throws IOException {
    Optional<RecordFile> stored =
        ArchiveObjects.findMessage(store, getDescriptorKey(key), RecordFile.parser());
    if (stored.isPresent()) {
      return stored.get();
    }
    // The export was interrupted between the two objects.
    byte[] content =
        store
            .findObject(key)
            .orElseThrow(() -> new InvalidArchiveException(store, key, "is missing"));
    RangeInputFile file =
        new RangeInputFile(
            content.length,
            (offset, byteCount) ->
                Arrays.copyOfRange(content, (int) offset, (int) offset + byteCount));
    String encoded = ParquetRowReader.readMetadata(file).get(DESCRIPTOR_PROPERTY);
    if (encoded == null) {
      throw new InvalidArchiveException(store, key, "lacks the property " + DESCRIPTOR_PROPERTY);
    }
    return RecordFile.parseFrom(Base64.getDecoder().decode(encoded)).toBuilder()
        .setByteCount(content.length)
        .build();
  }

  private static ObjectKey getFileKey(long batch) {
    return FILES.resolveChild(ArchiveLayout.formatNumber(batch) + "-records.parquet");
  }

  private static ObjectKey getDescriptorKey(ObjectKey fileKey) {
    return DESCRIPTORS.resolveChild(
        ArchiveLayout.formatNumber(ArchiveLayout.parseNumber(fileKey).orElseThrow()));
  }
}
