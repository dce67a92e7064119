package io.tallystream.cli.records;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.archive.records.RecordFinder;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.archive.ArchiveClient;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.coordinator.status.ArchiveStatus;
import io.tallystream.engine.ReversalRules;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.StreamKey;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Consumer;

/** Looks records up in the archive, has the cluster reverse them, and verifies the result there. */
public final class RecordReverser {
  /** An upper bound on the encoded size of a cell, without its text. */
  private static final int MAX_CELL_BYTES = 10;

  /**
   * What became of the requested ids.
   *
   * @param notBilled the ids that are unknown, rejected or filtered
   * @param refused the billed records whose totals the cluster did not change
   * @param batch the batch as of which the counts hold
   */
  public record Result(
      long reversed, long reversedBefore, long notBilled, long refused, long batch) {
    public String formatText() {
      return String.format(
          Locale.ROOT,
          "%,d reversed, %,d reversed before, %,d not billed, as of batch %d.",
          reversed,
          reversedBefore,
          notBilled,
          batch);
    }
  }

  /** {@code billed} excludes the reversed records. */
  public record Counts(long billed, long reversed) {}

  private final ArchivedJob archive;
  private final JobClient client;
  private final Consumer<String> notes;

  public RecordReverser(ArchivedJob archive, JobClient client, Consumer<String> notes) {
    this.archive = archive;
    this.client = client;
    this.notes = notes;
  }

  /** Returns an archived batch by which every record that is acknowledged by now is processed. */
  public long waitForEarlierInput(ClusterConfig config, Duration timeout) {
    ReversalRules.checkReversible(archive.pipeline());
    checkNotPaused(config, timeout);
    if (!client.waitUntilInputIsPlanned()) {
      throw new ClusterException(
          "acknowledged records may still be without a batch after %d s; see 'tally cluster status' (nothing was reversed)"
              .formatted(timeout.toSeconds()));
    }
    long batch = client.getPlannedBatch();
    client.waitUntilVisible(batch);
    checkNotPaused(config, timeout);
    return batch;
  }

  private static void checkNotPaused(ClusterConfig config, Duration timeout) {
    if (new ArchiveClient(config, timeout).fetchStatus().state() == ArchiveStatus.State.PAUSED) {
      throw new ClusterException(
          "the archive is paused; first run 'tally archive resume' (nothing was reversed)");
    }
  }

  public Counts countRecords(RecordIdSet ids, long lastBatch) throws IOException {
    Columns records = archive.createFinder().findByIds(ids, lastBatch).records();
    return new Counts(selectOriginals(records).getRowCount(), listReversedIds(records).countIds());
  }

  /**
   * Reverses those of {@code ids} that are billed as of {@code lastBatch}.
   *
   * @param requiresAllBatches whether to refuse an id that may be billed in a batch that the
   *     archive lacks
   * @param check receives the records that are about to be reversed, and may refuse them
   */
  public Result reverseRecords(
      RecordIdSet ids, long lastBatch, boolean requiresAllBatches, Consumer<Columns> check)
      throws IOException {
    RecordFinder.Result found = archive.createFinder().findByIds(ids, lastBatch);
    ArchivedJob.describeMissingBatches(found).ifPresent(notes);
    long reversedBefore = listReversedIds(found.records()).countIds();
    Columns originals = selectOriginals(found.records());
    checkDistinctIds(originals);
    check.accept(originals);
    long notBilled = ids.countIds() - reversedBefore - originals.getRowCount();
    if (requiresAllBatches && notBilled > 0 && !found.missingBatches().isEmpty()) {
      throw new ClusterException(
          "%d records may be billed in batches that the archive lacks (nothing was reversed)"
              .formatted(notBilled));
    }
    if (originals.getRowCount() == 0) {
      return new Result(0, reversedBefore, notBilled, 0, lastBatch);
    }
    long batch = submitReversals(originals);
    client.waitUntilVisible(batch);
    RecordFinder.Result verified = archive.createFinder().findByIds(ids, batch);
    if (!verified.missingBatches().equals(found.missingBatches())) {
      throw new ClusterException(
          "the reversal is published in batch=%d, but the archive lacks the batches that confirm it; see 'tally archive status'"
              .formatted(batch));
    }
    long refused = selectOriginals(verified.records()).getRowCount();
    return new Result(originals.getRowCount() - refused, reversedBefore, notBilled, refused, batch);
  }

  /** The planner would apply only the first row of an id. */
  private static void checkDistinctIds(Columns originals) {
    RecordIdSet ids = new RecordIdSet();
    for (int row = 0; row < originals.getRowCount(); row++) {
      StreamKey stream = StreamKey.fromRow(originals, row);
      long sequence = originals.getLong(RecordIdSet.SEQUENCE_FIELD, row);
      if (ids.containsId(stream, sequence)) {
        throw new MalformedDataException(
            "an earlier job version billed the record with site_id=%d, stream_id=%d, sequence=%d as several rows (nothing was reversed)"
                .formatted(stream.siteId(), stream.streamId(), sequence));
      }
      ids.addIds(stream, sequence, 1);
    }
  }

  /** Returns the batch of the last command. */
  private long submitReversals(Columns originals) {
    long versionNumber = client.getStatus().version();
    long batch = 0;
    Columns chunk = new Columns(originals.getSchema(), 0);
    for (int row = 0; row < originals.getRowCount(); row++) {
      chunk.appendRow(originals, row);
      long maxBytes =
          (long) chunk.getRowCount() * chunk.getSchema().getFieldCount() * MAX_CELL_BYTES
              + chunk.getStringByteCount();
      if (row == originals.getRowCount() - 1
          || chunk.getRowCount() == ReversalCommands.MAX_ROW_COUNT
          || maxBytes >= JobCommands.MAX_PAYLOAD_BYTES / 2) {
        batch =
            client.submitCommand(
                ReversalCommands.createCommand(UUID.randomUUID().toString(), chunk, versionNumber));
        chunk.clear();
      }
    }
    return batch;
  }

  private Columns selectOriginals(Columns records) {
    RecordIdSet reversedIds = listReversedIds(records);
    Columns originals = new Columns(records.getSchema(), 0);
    for (int row = 0; row < records.getRowCount(); row++) {
      if (!reversedIds.containsId(
          StreamKey.fromRow(records, row), records.getLong(RecordIdSet.SEQUENCE_FIELD, row))) {
        originals.appendRow(records, row);
      }
    }
    return originals;
  }

  private RecordIdSet listReversedIds(Columns records) {
    int signField = archive.createLayout().getSignFieldIndex();
    RecordIdSet ids = new RecordIdSet();
    for (int row = 0; row < records.getRowCount(); row++) {
      if (records.getLong(signField, row) < 0) {
        ids.addIds(
            StreamKey.fromRow(records, row), records.getLong(RecordIdSet.SEQUENCE_FIELD, row), 1);
      }
    }
    return ids;
  }
}
