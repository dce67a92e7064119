package io.tallystream.cli.send;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.cli.records.ArchivedJob;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.formats.RecordReader;
import io.tallystream.ledger.audit.RejectExport.AddedField;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceStore;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The ids under which {@code tally send} bills a file, with a hash of each record's values. */
public final class SentFile {
  private static final int CHUNK_ROW_COUNT = 1 << 16;

  private final RecordIdSet ids = new RecordIdSet();
  private final RecordIdSet assignedIds = new RecordIdSet();
  private final RecordIdSet skippedIds = new RecordIdSet();

  /**
   * By the number of leading fields that they cover. A record has those of the version that billed
   * it.
   */
  private final Map<Integer, Map<StreamKey, Long2LongMap>> hashesByFieldCount = new TreeMap<>();

  private SentFile(int initialFieldCount, int fieldCount) {
    for (int count = initialFieldCount; count <= fieldCount; count++) {
      hashesByFieldCount.put(count, new HashMap<>());
    }
  }

  /** Records without an id get those of the file's entry in {@code registry}. */
  public static SentFile readFile(
      Path path, ArchivedJob archive, @Nullable String sourceName, SourceStore registry)
      throws IOException, InterruptedException {
    Schema schema = archive.inputSchema();
    try (ChunkSpool spool = new ChunkSpool(schema);
        FileRows rows = new FileRows(spool)) {
      try (InputFile input = new InputFile(path);
          SpoolWriter writer = new SpoolWriter(spool, schema)) {
        RecordReader reader = new RecordReader(input.detectFormat(), input.getContent(), schema);
        reader.setInitialSchema(archive.pipeline().source().getInputSchema());
        reader.allowMissingIds(rows::addRow);
        for (RecordReader.Lines lines = reader.readLines(CHUNK_ROW_COUNT);
            lines.rows().getRowCount() > 0;
            lines = reader.readLines(CHUNK_ROW_COUNT)) {
          writer.submitLines(lines);
        }
        writer.awaitWrite();
      }
      SentFile file =
          new SentFile(
              archive.pipeline().source().getInputSchema().getFieldCount(), schema.getFieldCount());
      if (rows.getRowCount() > 0) {
        if (sourceName != null) {
          new ReplacementNames(registry).checkCurrentName(sourceName, "nothing was reversed");
        }
        StreamKey source =
            sourceName == null
                ? rows.deriveFirstRowStream()
                : FileRows.deriveNameStream(sourceName);
        ByteString value = registry.readValue(FileKeys.formatEntryKey(source.siteId()));
        if (value.isEmpty()) {
          throw new MalformedDataException(
              "%s has records without an id, and is not registered; give the --source-name with which it was sent"
                  .formatted(path));
        }
        FileEntry entry = FileKeys.parseEntry(value);
        StreamKey stream = new StreamKey(entry.getSiteId(), entry.getStreamId());
        spool.startReading(new ChunkSpool.AssignedIds(stream, 0));
        file.assignedIds.addIds(
            stream, 0, Math.min(rows.getRowCount(), FileKeys.getRowCount(entry)));
        file.skippedIds.addIds(stream, 0, Math.min(rows.getRowCount(), entry.getFirstSequence()));
      }
      while (spool.hasNextChunk()) {
        file.addChunk(spool.readChunk());
      }
      return file;
    }
  }

  RecordIdSet getIds() {
    return ids;
  }

  /** Returns the ids of the registered rows. */
  RecordIdSet getAssignedIds() {
    return assignedIds;
  }

  /** Returns the ids of the rows that were billed before their registration, under any id. */
  RecordIdSet getSkippedIds() {
    return skippedIds;
  }

  /**
   * Throws {@link MalformedDataException} if one of the file's ids was billed with other values.
   *
   * @param billedRecords ids, and the input fields that each record was billed with
   */
  public void checkValues(Columns billedRecords) {
    Columns inputs = selectInputs(billedRecords, billedRecords.getSchema().getFieldCount());
    int fieldCount = inputs.getSchema().getFieldCount();
    long[] hashes = hashRows(inputs, fieldCount);
    for (int row = 0; row < hashes.length; row++) {
      StreamKey stream = StreamKey.fromRow(billedRecords, row);
      long sequence = billedRecords.getLong(RecordIdSet.SEQUENCE_FIELD, row);
      if (getHashes(fieldCount, stream).get(sequence) != hashes[row]) {
        throw new MalformedDataException(
            "the record with site_id=%d, stream_id=%d, sequence=%d was billed with other values than the file has (nothing was reversed)"
                .formatted(stream.siteId(), stream.streamId(), sequence));
      }
    }
  }

  /**
   * Returns for each row of the reject export whether the file has its values under its rejected
   * id. A reject has no value in the fields that the job has gained since.
   */
  boolean[] compareRejects(Columns page) {
    Columns inputs = selectInputs(page, AddedField.BATCH.getIndex(page) - 1);
    int streamField = AddedField.STREAM_ID.getIndex(page);
    int sequenceField = AddedField.SEQUENCE.getIndex(page);
    boolean[] matches = new boolean[page.getRowCount()];
    hashesByFieldCount.forEach(
        (fieldCount, hashesByStream) -> {
          if (fieldCount > inputs.getSchema().getFieldCount()) {
            return;
          }
          long[] hashes = hashRows(inputs, fieldCount);
          for (int row = 0; row < hashes.length; row++) {
            Long2LongMap fileHashes =
                hashesByStream.get(
                    new StreamKey(page.getLong(0, row), page.getLong(streamField, row)));
            matches[row] |=
                fileHashes != null
                    && fileHashes.getOrDefault(page.getLong(sequenceField, row), ~hashes[row])
                        == hashes[row]
                    && hasNoValuesFrom(inputs, row, fieldCount);
          }
        });
    return matches;
  }

  private static boolean hasNoValuesFrom(Columns inputs, int row, int firstField) {
    return IntStream.range(firstField, inputs.getSchema().getFieldCount())
        .allMatch(
            field ->
                inputs.getSchema().getField(field).type() == FieldType.STRING
                    ? inputs.getUtf8(field, row).length() == 0
                    : inputs.getLong(field, row) == 0);
  }

  /** Returns the fields of {@code records} after the id and before {@code endField}. */
  private static Columns selectInputs(Columns records, int endField) {
    List<Field> fields = records.getSchema().fields();
    int idFieldCount = JobSchemas.RECORD_ID_FIELDS.size();
    Columns inputs = new Columns(new Schema(fields.subList(idFieldCount, endField)), 0);
    RowBatch.appendProjection(records, IntStream.range(idFieldCount, endField).toArray(), inputs);
    return inputs;
  }

  private void addChunk(RecordReader.Chunk chunk) {
    for (RecordReader.Run run : chunk.runs()) {
      ids.addIds(new StreamKey(run.siteId(), run.streamId()), run.firstSequence(), run.rowCount());
    }
    for (int fieldCount : hashesByFieldCount.keySet()) {
      long[] hashes = hashRows(chunk.records(), fieldCount);
      for (RecordReader.Run run : chunk.runs()) {
        Long2LongMap target = getHashes(fieldCount, new StreamKey(run.siteId(), run.streamId()));
        for (int index = 0; index < run.rowCount(); index++) {
          target.putIfAbsent(run.firstSequence() + index, hashes[run.firstRow() + index]);
        }
      }
    }
  }

  private Long2LongMap getHashes(int fieldCount, StreamKey stream) {
    return Objects.requireNonNull(hashesByFieldCount.get(fieldCount))
        .computeIfAbsent(stream, absent -> new Long2LongOpenHashMap());
  }

  private static long[] hashRows(Columns records, int fieldCount) {
    long[] hashes = new long[records.getRowCount()];
    KeyHash.hashRows(records, fieldCount, 0, hashes.length, KeyHash.PARTITION_SEED, hashes);
    return hashes;
  }
}
