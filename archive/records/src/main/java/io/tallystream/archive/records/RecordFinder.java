package io.tallystream.archive.records;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.BilledLayout;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.StoredColumns;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Finds billed records in the Parquet files, and by a replay of the batches after them. */
public final class RecordFinder {
  /**
   * Rows of {@link BilledLayout}; those of one key are in the order in which they were billed.
   *
   * @param missingBatches the requested batches whose records the archive cannot yield
   */
  public record Result(Columns records, List<IntervalSet.Interval> missingBatches) {}

  /**
   * What the archive covers of a lookup by id.
   *
   * @param acceptedIds the requested ids that its batches have accepted or reversed, including the
   *     rejected and filtered ones. A Parquet file may add those of later batches than requested.
   * @param firstBatch no earlier batch has one of {@code acceptedIds}
   */
  public record Coverage(
      RecordIdSet acceptedIds, long firstBatch, List<IntervalSet.Interval> missingBatches) {}

  private interface RowPredicate {
    boolean matchesRow(Columns rows, int row);
  }

  private static final int PAGE_ROW_COUNT = 4096;

  private final ObjectStore store;
  private final CompiledJob job;
  private final Pipeline pipeline;
  private final StoredColumns storedColumns;
  private final BilledLayout layout;
  private final Schema schema;

  /** {@code pipeline} is any version of {@code job}, and the results have {@code layout}. */
  public RecordFinder(ObjectStore store, CompiledJob job, Pipeline pipeline, BilledLayout layout) {
    this.store = store;
    this.job = job;
    this.pipeline = pipeline;
    storedColumns = new StoredColumns(layout);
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
            .mapToInt(layout::getOutputFieldIndex)
            .toArray();
    RowPredicate hasKey = (rows, row) -> hasKey(rows, row, fields, key);
    List<RecordFiles.Entry> entries = new RecordFiles(store).listFiles();
    Columns records = new Columns(schema, 0);
    RowPredicate matchesAll = (rows, row) -> true;
    Consumer<Columns> replayConsumer =
        rows -> appendMatches(storedColumns.convertRecords(rows), hasKey, records);
    List<RecordFiles.Entry> replayedEntries = listFilesWithoutIds(entries);
    List<IntervalSet.Interval> missingBatches =
        new ArrayList<>(
            replayFiles(
                replayedEntries,
                partition,
                lastBatch,
                replayConsumer,
                (acceptedRuns, batch) -> {}));
    ParallelReads.readAll(
            entries.subList(replayedEntries.size(), entries.size()),
            entry -> {
              Columns matches = new Columns(schema, 0);
              readFile(
                  entry,
                  key,
                  lastBatch,
                  rows -> appendMatches(storedColumns.convertRecords(rows), hasKey, matches));
              return matches;
            })
        .forEach(matches -> appendMatches(matches, matchesAll, records));
    missingBatches.addAll(
        replayBatches(entries, partition, lastBatch, replayConsumer, (acceptedRuns, batch) -> {}));
    return new Result(records, missingBatches);
  }

  /**
   * Passes on the records with {@code ids} and their reversals, in any order. It calls {@code
   * consumer} on one thread at a time, with pages that are valid during the call.
   */
  public Coverage visitByIds(RecordIdSet ids, long lastBatch, Consumer<Columns> consumer)
      throws IOException {
    return visitByIds(ids, lastBatch, consumer, inputs -> {});
  }

  /**
   * Also passes the originals' {@link StoredColumns#selectInputs inputs} to {@code inputConsumer}.
   */
  public Coverage visitByIds(
      RecordIdSet ids, long lastBatch, Consumer<Columns> consumer, Consumer<Columns> inputConsumer)
      throws IOException {
    // An exception within the read of a file would be reported as damage of that file.
    List<RuntimeException> consumerFailures = new ArrayList<>();
    Consumer<Runnable> runGuarded =
        action -> {
          synchronized (consumerFailures) {
            try {
              if (consumerFailures.isEmpty()) {
                action.run();
              }
            } catch (RuntimeException failure) {
              consumerFailures.add(failure);
            }
          }
        };
    Consumer<Columns> pageConsumer =
        page -> {
          inputConsumer.accept(storedColumns.selectInputs(page));
          consumer.accept(storedColumns.convertRecords(page));
        };
    Consumer<Columns> filter =
        rows -> {
          // A requested record whose id is replaced is not among the matches.
          runGuarded.accept(() -> storedColumns.checkIds(rows));
          visitMatches(rows, ids, page -> runGuarded.accept(() -> pageConsumer.accept(page)));
        };
    RecordIdSet acceptedIds = new RecordIdSet();
    List<RecordFiles.Entry> entries = new RecordFiles(store).listFiles();
    LongAccumulator firstBatch = new LongAccumulator(Math::min, lastBatch);
    ObjLongConsumer<ByteString> runsConsumer =
        (acceptedRuns, batch) -> {
          if (addCommonIds(acceptedRuns, ids, acceptedIds)) {
            firstBatch.accumulate(batch);
          }
        };
    List<RecordFiles.Entry> replayedEntries = listFilesWithoutIds(entries);
    List<IntervalSet.Interval> missingBatches = new ArrayList<>();
    if (replayedEntries.stream()
        .anyMatch(entry -> addCommonIds(entry.descriptor().getIdRuns(), ids, new RecordIdSet()))) {
      missingBatches.addAll(
          replayFiles(replayedEntries, OptionalInt.empty(), lastBatch, filter, runsConsumer));
    }
    List<RecordFiles.Entry> matchingEntries = new ArrayList<>();
    for (RecordFiles.Entry entry : entries.subList(replayedEntries.size(), entries.size())) {
      if (addCommonIds(entry.descriptor().getIdRuns(), ids, acceptedIds)) {
        matchingEntries.add(entry);
        firstBatch.accumulate(entry.descriptor().getFirstBatch());
      }
    }
    ParallelReads.readAll(
        matchingEntries,
        entry -> {
          readFile(entry, new Columns(Schema.of(), 0), lastBatch, filter);
          return entry;
        });
    missingBatches.addAll(
        replayBatches(entries, OptionalInt.empty(), lastBatch, filter, runsConsumer));
    if (!consumerFailures.isEmpty()) {
      throw consumerFailures.get(0);
    }
    return new Coverage(acceptedIds, firstBatch.get(), missingBatches);
  }

  private void visitMatches(Columns rows, RecordIdSet ids, Consumer<Columns> consumer) {
    int[] idColumns = storedColumns.findIdColumns(rows);
    Columns page = new Columns(rows.getSchema(), 0);
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (ids.containsId(
          new StreamKey(rows.getLong(idColumns[0], row), rows.getLong(idColumns[1], row)),
          rows.getLong(idColumns[RecordIdSet.SEQUENCE_FIELD], row))) {
        page.appendRow(rows, row);
      }
      if (page.getRowCount() == PAGE_ROW_COUNT
          || (row == rows.getRowCount() - 1 && page.getRowCount() > 0)) {
        consumer.accept(page);
        page.clear();
      }
    }
  }

  /** Like {@link #replayBatches}, this passes on rows of {@link StoredColumns}. */
  private void readFile(
      RecordFiles.Entry entry, Columns key, long lastBatch, Consumer<Columns> consumer)
      throws IOException {
    new RecordFiles(store)
        .readRows(
            entry,
            storedColumns,
            key,
            rows -> {
              Columns visible = rows;
              if (entry.descriptor().getEnd().getBatch() > lastBatch) {
                int batchField = rows.getSchema().getFieldCount() - 2;
                visible = new Columns(rows.getSchema(), 0);
                appendMatches(
                    rows, (source, row) -> source.getLong(batchField, row) <= lastBatch, visible);
              }
              consumer.accept(visible);
            });
  }

  /**
   * Returns {@code entries} through the last file of release 0.4.0 in which an output field has
   * replaced a part of the record id.
   */
  private List<RecordFiles.Entry> listFilesWithoutIds(List<RecordFiles.Entry> entries)
      throws IOException {
    List<String> requiredNames = storedColumns.listRequiredCopies();
    if (requiredNames.isEmpty()) {
      return List.of();
    }
    RecordFiles files = new RecordFiles(store);
    List<Boolean> hasIds =
        ParallelReads.readAll(
            entries,
            entry ->
                entry.descriptor().getRowCount() == 0
                    || files.readColumnNames(entry).containsAll(requiredNames));
    return entries.subList(0, hasIds.lastIndexOf(false) + 1);
  }

  /**
   * Replays the batches of the first files, {@code entries}, and returns those that are deleted.
   */
  private List<IntervalSet.Interval> replayFiles(
      List<RecordFiles.Entry> entries,
      OptionalInt partition,
      long lastBatch,
      Consumer<Columns> recordConsumer,
      ObjLongConsumer<ByteString> acceptedRunsConsumer)
      throws IOException {
    return entries.isEmpty()
        ? List.of()
        : replayBatches(
            List.of(),
            partition,
            Math.min(lastBatch, RecordFiles.getEnd(entries).getBatch()),
            recordConsumer,
            acceptedRunsConsumer);
  }

  /** Replays the batches after {@code entries}, and returns those that neither source yields. */
  private List<IntervalSet.Interval> replayBatches(
      List<RecordFiles.Entry> entries,
      OptionalInt partition,
      long lastBatch,
      Consumer<Columns> recordConsumer,
      ObjLongConsumer<ByteString> acceptedRunsConsumer)
      throws IOException {
    IntervalSet missingBatches = new IntervalSet();
    missingBatches.addInterval(1, lastBatch + 1);
    entries.forEach(
        entry ->
            missingBatches.removeInterval(
                entry.descriptor().getFirstBatch(), entry.descriptor().getEnd().getBatch() + 1));
    if (RecordFiles.getEnd(entries).getBatch() < lastBatch) {
      ArchiveReplay replay = new ArchiveReplay(store, job, partition, RecordFiles.getEnd(entries));
      for (Optional<ArchiveManifest> next = replay.findNextManifest();
          next.isPresent() && next.get().getBatch() <= lastBatch;
          next = replay.findNextManifest()) {
        if (replay.prepareManifest(next.get())) {
          missingBatches.removeInterval(next.get().getBatch(), next.get().getBatch() + 1);
          acceptedRunsConsumer.accept(
              next.get().getArchivedBatch().getPlan().getManifest().getAcceptedRuns(),
              next.get().getBatch());
        }
        replay.applyManifest(next.get(), recordConsumer);
      }
    }
    return missingBatches.listIntervals();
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

  /** Adds those of {@code ids} that are in {@code encodedRuns}, and returns whether any is. */
  private static boolean addCommonIds(ByteString encodedRuns, RecordIdSet ids, RecordIdSet target) {
    RunList runs = RunList.decodeRuns(encodedRuns);
    boolean hasCommonId = false;
    for (int run = 0; run < runs.getRunCount(); run++) {
      long firstSequence = runs.getFirstSequence(run);
      for (IntervalSet.Interval offsets :
          ids.listOffsets(
              runs.getSiteId(run), runs.getStreamId(run), firstSequence, runs.getCount(run))) {
        target.addIds(
            new StreamKey(runs.getSiteId(run), runs.getStreamId(run)),
            firstSequence + offsets.start(),
            offsets.end() - offsets.start());
        hasCommonId = true;
      }
    }
    return hasCommonId;
  }
}
