package io.tallystream.cli.records;

import io.tallystream.api.data.Columns;
import io.tallystream.api.job.KeyBound;
import io.tallystream.api.job.Pipeline;
import io.tallystream.archive.records.RecordFinder;
import io.tallystream.engine.BilledLayout;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.StreamKey;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the archive says about some ids as of one batch. Apart from a bounded number of rows, it
 * retains only ids.
 */
public final class BilledIds {
  private static final int MAX_RETAINED_STRING_BYTES = 16 << 20;

  private final ArchivedJob archive;
  private final BilledLayout layout;
  private final long batch;
  private final RecordIdSet originalIds = new RecordIdSet();
  private final RecordIdSet reversedIds = new RecordIdSet();
  private final RecordIdSet closedKeyIds = new RecordIdSet();
  private final RecordIdSet multiRowIds = new RecordIdSet();
  private final RecordFinder.Coverage coverage;

  private boolean hasDifferingOutputs;

  /** Null once there are too many. */
  private @Nullable Columns retainedOriginals;

  /**
   * Reads the archive.
   *
   * @param pipeline the job's current version
   * @param check receives the originals' ids and input values, and may refuse them
   */
  BilledIds(
      ArchivedJob archive, Pipeline pipeline, RecordIdSet ids, long batch, Consumer<Columns> check)
      throws IOException {
    this.archive = archive;
    this.batch = batch;
    layout = archive.createLayout();
    retainedOriginals = new Columns(layout.getSchema(), 0);
    coverage =
        archive
            .createFinder()
            .visitByIds(ids, batch, records -> addRecords(records, pipeline), check);
  }

  public long getBatch() {
    return batch;
  }

  /** Includes the ids of rejected and filtered records. */
  public RecordIdSet getAcceptedIds() {
    return coverage.acceptedIds();
  }

  /** Returns a lower bound on the batches of {@link #getAcceptedIds}. */
  public long getFirstBatch() {
    return coverage.firstBatch();
  }

  public List<IntervalSet.Interval> getMissingBatches() {
    return coverage.missingBatches();
  }

  public RecordIdSet getReversedIds() {
    return reversedIds;
  }

  /** Returns the ids that count in a total. */
  public RecordIdSet listUnreversedIds() {
    return originalIds.subtractIds(reversedIds);
  }

  /** Returns the accepted ids that have never counted in a total. */
  public RecordIdSet listUnbilledIds() {
    return getAcceptedIds().subtractIds(originalIds).subtractIds(reversedIds);
  }

  /** Returns those of {@code ids} that a missing batch may contain. */
  public RecordIdSet selectUnknownIds(RecordIdSet ids) {
    return getMissingBatches().isEmpty() ? new RecordIdSet() : ids.subtractIds(getAcceptedIds());
  }

  /** Returns the unreversed ids whose keys {@code closeBy} has closed. */
  public RecordIdSet listClosedKeyIds() {
    return closedKeyIds.subtractIds(reversedIds);
  }

  /** Returns the unreversed ids that an earlier job version billed as several rows. */
  RecordIdSet listMultiRowIds() {
    return multiRowIds.subtractIds(reversedIds);
  }

  /** Returns whether a record's output field differs from the part of its id with that name. */
  boolean hasDifferingOutputs() {
    return hasDifferingOutputs;
  }

  /** Passes on the originals of {@code ids} that were billed after {@code afterBatch}. */
  void visitOriginals(RecordIdSet ids, long afterBatch, Consumer<Columns> consumer)
      throws IOException {
    Consumer<Columns> filter =
        records -> {
          Columns originals = new Columns(records.getSchema(), 0);
          for (int row = 0; row < records.getRowCount(); row++) {
            if (records.getLong(layout.getSignFieldIndex(), row) > 0
                && records.getLong(layout.getBatchFieldIndex(), row) > afterBatch
                && ids.containsId(StreamKey.fromRow(records, row), getSequence(records, row))) {
              originals.appendRow(records, row);
            }
          }
          consumer.accept(originals);
        };
    if (retainedOriginals != null) {
      filter.accept(retainedOriginals);
    } else {
      archive.createFinder().visitByIds(ids, batch, filter);
    }
  }

  private void addRecords(Columns records, Pipeline pipeline) {
    hasDifferingOutputs |= layout.hasDifferingOutputs(records);
    Optional<KeyBound> bound = pipeline.keyBound();
    int boundField =
        bound
            .map(each -> layout.getKeyFieldIndexes()[pipeline.keyFields().indexOf(each.keyField())])
            .orElse(-1);
    for (int row = 0; row < records.getRowCount(); row++) {
      StreamKey stream = StreamKey.fromRow(records, row);
      long sequence = getSequence(records, row);
      if (records.getLong(layout.getSignFieldIndex(), row) < 0) {
        reversedIds.addIds(stream, sequence, 1);
        continue;
      }
      (originalIds.containsId(stream, sequence) ? multiRowIds : originalIds)
          .addIds(stream, sequence, 1);
      if (bound.isPresent() && records.getLong(boundField, row) <= bound.get().lastClosedValue()) {
        closedKeyIds.addIds(stream, sequence, 1);
      }
      retainOriginal(records, row);
    }
  }

  private void retainOriginal(Columns records, int row) {
    if (retainedOriginals != null) {
      retainedOriginals.appendRow(records, row);
      if (retainedOriginals.getRowCount() > ReversalCommands.MAX_ROW_COUNT
          || retainedOriginals.getStringByteCount() > MAX_RETAINED_STRING_BYTES) {
        retainedOriginals = null;
      }
    }
  }

  private static long getSequence(Columns records, int row) {
    return records.getLong(RecordIdSet.SEQUENCE_FIELD, row);
  }
}
