package io.tallystream.archive.records;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.BilledLayout;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.RecordFile;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds billed records in the Parquet files, and by a replay of the batches after them. */
public final class RecordFinder {
  /**
   * Rows of {@link BilledLayout}; those of one key are in the order in which they were billed.
   *
   * @param missingBatches the requested batches whose records the archive cannot yield
   */
  public record Result(Columns records, List<IntervalSet.Interval> missingBatches) {}

  private interface RowPredicate {
    boolean matchesRow(Columns rows, int row);
  }

  private final ObjectStore store;
  private final CompiledJob job;
  private final Pipeline pipeline;
  private final BilledLayout layout;
  private final Schema schema;

  /** {@code pipeline} is any version of {@code job}, and the results have {@code layout}. */
  public RecordFinder(ObjectStore store, CompiledJob job, Pipeline pipeline, BilledLayout layout) {
    this.store = store;
    this.job = job;
    this.pipeline = pipeline;
    this.layout = layout;
    schema = layout.getSchema();
  }

  /** {@code key} is one row of some key fields, in their order. */
  public Result findByKey(Columns key, long lastBatch) throws IOException {
    int fieldCount = pipeline.partitionFieldCount();
    OptionalInt partition =
        key.getSchema().fields().stream()
                .limit(fieldCount)
                .map(Field::name)
                .toList()
                .equals(pipeline.keyFields().stream().limit(fieldCount).map(Field::name).toList())
            ? OptionalInt.of(pipeline.getSchemas().getPartition(key, 0, job.getPartitionCount()))
            : OptionalInt.empty();
    int[] fields =
        key.getSchema().fields().stream()
            .map(Field::name)
            .mapToInt(schema::getFieldIndex)
            .toArray();
    return findRecords(
        key, partition, file -> true, (rows, row) -> hasKey(rows, row, fields, key), lastBatch);
  }

  /** Returns the records with {@code ids}, and their reversals. */
  public Result findByIds(RecordIdSet ids, long lastBatch) throws IOException {
    return findRecords(
        new Columns(Schema.of(), 0),
        OptionalInt.empty(),
        file -> containsAnyId(RunList.decodeRuns(file.getIdRuns()), ids),
        (rows, row) ->
            ids.containsId(
                StreamKey.fromRow(rows, row), rows.getLong(RecordIdSet.SEQUENCE_FIELD, row)),
        lastBatch);
  }

  private Result findRecords(
      Columns key,
      OptionalInt partition,
      Predicate<RecordFile> fileFilter,
      RowPredicate predicate,
      long lastBatch)
      throws IOException {
    RecordFiles files = new RecordFiles(store);
    List<RecordFiles.Entry> entries = files.listFiles();
    IntervalSet missingBatches = new IntervalSet();
    missingBatches.addInterval(1, lastBatch + 1);
    entries.forEach(
        entry ->
            missingBatches.removeInterval(
                entry.descriptor().getFirstBatch(), entry.descriptor().getEnd().getBatch() + 1));
    List<Columns> matchesByFile =
        ParallelReads.readAll(
            entries.stream().filter(entry -> fileFilter.test(entry.descriptor())).toList(),
            entry -> {
              Columns matches = new Columns(schema, 0);
              files.readRows(entry, schema, key, rows -> appendMatches(rows, predicate, matches));
              return matches;
            });
    Columns records = new Columns(schema, 0);
    int batchField = layout.getBatchFieldIndex();
    matchesByFile.forEach(
        matches ->
            appendMatches(
                matches, (rows, row) -> rows.getLong(batchField, row) <= lastBatch, records));
    if (RecordFiles.getEnd(entries).getBatch() < lastBatch) {
      ArchiveReplay replay = new ArchiveReplay(store, job, partition, RecordFiles.getEnd(entries));
      for (Optional<ArchiveManifest> next = replay.findNextManifest();
          next.isPresent() && next.get().getBatch() <= lastBatch;
          next = replay.findNextManifest()) {
        if (replay.prepareManifest(next.get())) {
          missingBatches.removeInterval(next.get().getBatch(), next.get().getBatch() + 1);
        }
        replay.applyManifest(
            next.get(), rows -> appendMatches(convertRows(rows), predicate, records));
      }
    }
    return new Result(records, missingBatches.listIntervals());
  }

  /** Gives the rows of another job version the fields of {@link #schema}. */
  private Columns convertRows(Columns rows) {
    if (rows.getSchema().equals(schema)) {
      return rows;
    }
    Columns converted = new Columns(schema, rows.getRowCount());
    converted.addRows(rows.getRowCount());
    for (int field = 0; field < schema.getFieldCount(); field++) {
      int sourceField = rows.getSchema().findFieldIndex(schema.getField(field).name());
      if (sourceField >= 0) {
        RowBatch.copyColumn(rows, sourceField, converted, field, 0, rows.getRowCount());
      }
    }
    return converted;
  }

  private static void appendMatches(Columns rows, RowPredicate predicate, Columns target) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (predicate.matchesRow(rows, row)) {
        target.appendRow(rows, row);
      }
    }
  }

  private static boolean hasKey(Columns rows, int row, int[] fields, Columns key) {
    for (int index = 0; index < fields.length; index++) {
      boolean equal =
          key.getSchema().getField(index).type() == FieldType.STRING
              ? rows.getUtf8(fields[index], row)
                  .asByteBuffer()
                  .equals(key.getUtf8(index, 0).asByteBuffer())
              : rows.getLong(fields[index], row) == key.getLong(index, 0);
      if (!equal) {
        return false;
      }
    }
    return true;
  }

  private static boolean containsAnyId(RunList runs, RecordIdSet ids) {
    return IntStream.range(0, runs.getRunCount())
        .anyMatch(
            run ->
                !ids.listOffsets(
                        runs.getSiteId(run),
                        runs.getStreamId(run),
                        runs.getFirstSequence(run),
                        runs.getCount(run))
                    .isEmpty());
  }
}
