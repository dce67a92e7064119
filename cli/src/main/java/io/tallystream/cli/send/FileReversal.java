package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cli.audit.StoredRejects;
import io.tallystream.cli.records.ArchivedJob;
import io.tallystream.cli.records.BilledIds;
import io.tallystream.cli.records.RecordReverser;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.sources.SourceStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reverses a file, with the corrections of its rejects, for {@code tally records reverse}.
 *
 * @param ignoresDeletedRejects whether the corrections of many deleted rejects may stay billable
 */
public record FileReversal(
    ClusterConfig config,
    Duration timeout,
    SourceStore registry,
    boolean ignoresDeletedRejects,
    Consumer<String> notes) {
  public RecordReverser.Result reverseFile(SentFile file, RecordReverser reverser, long batch)
      throws IOException, InterruptedException {
    IdStore acceptedIds = new ClusterIdStore(config, new AcceptedIds(config, null), timeout);
    FileRejects rejects = new FileRejects(file.getIds().subtractIds(file.getAssignedIds()));
    StoredRejects storedRejects = new StoredRejects(config, timeout);
    storedRejects.visitPages(
        file.getIds(), batch, page -> rejects.addPage(page, file, acceptedIds));
    Map<Long, Long> rejectCountsBySite =
        !ignoresDeletedRejects && !rejects.getStatedIds().isEmpty() && registry.hasLevel5()
            ? storedRejects.readRejectCountsBySite()
            : Map.of();
    rejects.findSitesWithDeletedRejects(rejectCountsBySite);
    if (countCorrections(rejects.listForeignIds(), acceptedIds) > 0) {
      throw new MalformedDataException(
          "a record with one of the file's ids was rejected with other values than the file has, and then corrected; see 'tally ledger rejects --include-closed' (nothing was reversed)");
    }
    FileIds ids =
        new FileIds(
            registry,
            acceptedIds,
            rejects.replaceConflictIds(file.getIds()),
            file.getAssignedIds(),
            rejects) {
          @Override
          public void checkOriginals(Columns originals) {
            file.checkValues(selectRows(originals, file.getIds()));
          }
        };
    BilledIds before = reverser.findRecords(ids, batch);
    if (rejects.hasSitesWithDeletedRejects()) {
      long firstBatch = before.getFirstBatch();
      storedRejects
          .findRejectCountsBySite(firstBatch - 1)
          .ifPresent(
              earlierCounts ->
                  rejects.removeSitesWithOnlyEarlierDeletions(
                      rejectCountsBySite, earlierCounts, firstBatch));
    }
    ArchivedJob.describeMissingBatches(before.getMissingBatches()).ifPresent(notes);
    long unverifiedCount =
        countCorrections(
            before.listUnbilledIds().intersectIds(rejects.listUnmatchedIds()), acceptedIds);
    if (unverifiedCount > 0) {
      notes.accept(
          "%d of the file's ids have a correction whose reject is no longer stored, so it may be another record's and stays billed. Find it with 'tally records get', and reverse it by its id."
              .formatted(unverifiedCount));
    }
    RecordIdSet skippedIds = file.getSkippedIds();
    long unknownCount =
        unverifiedCount
            + ids.countUnknownIds(before)
            + skippedIds.countIds()
            - acceptedIds.countIds(skippedIds);
    return RecordReverser.Result.compareLookups(
        before, reverser.reverseRecords(ids, before), file.getIds().countIds(), unknownCount);
  }

  private static long countCorrections(RecordIdSet ids, IdStore acceptedIds) {
    return ids.isEmpty()
        ? 0
        : CorrectionIds.listPossibleIds(ids).stream().mapToLong(acceptedIds::countIds).sum();
  }

  private static Columns selectRows(Columns records, RecordIdSet ids) {
    Columns selected = new Columns(records.getSchema(), 0);
    for (int row = 0; row < records.getRowCount(); row++) {
      if (ids.containsId(
          StreamKey.fromRow(records, row), records.getLong(RecordIdSet.SEQUENCE_FIELD, row))) {
        selected.appendRow(records, row);
      }
    }
    return selected;
  }
}
