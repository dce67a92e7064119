package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.cli.audit.StoredRejects;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.recovery.TimelineClient;
import io.tallystream.cluster.routes.AcceptedIdsRoute;
import io.tallystream.coordinator.metadata.ids.CorrectionStreams;
import io.tallystream.coordinator.metadata.ids.CorrectionStreams.CorrectedRun;
import io.tallystream.formats.RecordReader.Correction;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.ledger.audit.RejectExport.AddedField;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.site.IdRange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a correction from being billed beside its original. A restore can lose a reject whose
 * resend is then valid. The planner handles the other order, in which the correction comes first.
 */
final class BilledOriginalCheck {
  private static final int MAX_LISTED_RANGE_COUNT = 10;

  private final ClusterConfig config;
  private final AcceptedIds acceptedIds;
  private final TimelineClient timelines;
  private final ChunkSpool spool;
  private final Duration timeout;
  private final Consumer<String> onWarning;

  /** The corrections that were found before the send, and whose originals had no reject then. */
  private RecordIdSet omittedIds = new RecordIdSet();

  /**
   * The accepted originals without a stored reject. The ledger may have deleted a dismissed one.
   */
  private final RecordIdSet unrejectedIds = new RecordIdSet();

  /** The originals that were rejects before the send. The ledger may delete a closed reject. */
  private final RecordIdSet rejectedIds = new RecordIdSet();

  /** The file's corrections of rejects for a reused id. */
  private final RecordIdSet conflictCorrectionIds = new RecordIdSet();

  /** Those of them that are not accepted, and have no stored reject. */
  private RecordIdSet lostConflictIds = new RecordIdSet();

  /** Null until the first such correction is read. */
  private @Nullable Boolean checksConflicts;

  private boolean hasUnsentIds;
  private boolean leaderSupportsCheck = true;

  BilledOriginalCheck(
      ClusterConfig config,
      AcceptedIds acceptedIds,
      NodeHttpClient client,
      ChunkSpool spool,
      Duration timeout,
      Consumer<String> onWarning) {
    this.config = config;
    this.acceptedIds = acceptedIds;
    timelines = new TimelineClient(config, client);
    this.spool = spool;
    this.timeout = timeout;
    this.onWarning = onWarning;
  }

  /** Receives each row of a reject export while the file is parsed. */
  void addCorrection(Correction correction) {
    if (correction.streamId()
        != CorrectionIds.deriveConflictStreamId(correction.rejectedStreamId())) {
      return;
    }
    if (checksConflicts == null) {
      checksConflicts = isRestoredOrForked();
    }
    if (checksConflicts) {
      conflictCorrectionIds.addIds(
          new StreamKey(correction.siteId(), correction.streamId()), correction.sequence(), 1);
    }
  }

  /** Leaves the corrections of billed originals out of the spool. */
  void omitCorrections() throws IOException, InterruptedException {
    if (!isNeeded()) {
      return;
    }
    leaderSupportsCheck =
        acceptedIds.probeOriginalsRoute(timeout).orElseThrow(this::createLeaderError);
    if (!leaderSupportsCheck) {
      onWarning.accept(
          "The leader runs release 0.4, which cannot check whether the originals of these corrections were resent and billed after the restore.");
      return;
    }
    IdStore idStore = new ClusterIdStore(config, acceptedIds, timeout);
    idStore.waitForEarlierInput();
    omittedIds = findCorrections();
    lostConflictIds = findCorrectionsOfLostConflicts(idStore);
    RecordIdSet unsentIds = new RecordIdSet();
    unsentIds.addAll(omittedIds);
    unsentIds.addAll(lostConflictIds);
    spool.omitIds(unsentIds);
    // The stored reject of an accepted correction may have expired.
    List<IdRange> ranges =
        omittedIds.listRanges().stream().map(BilledOriginalCheck::toIdRange).toList();
    hasUnsentIds = acceptedIds.countIds(ranges, timeout).orElse(0) < omittedIds.countIds();
  }

  long getOmittedCount() {
    return omittedIds.countIds();
  }

  /** Throws if a correction was left out, or if its original was billed during the send. */
  void checkOutcome(boolean published) throws IOException, InterruptedException {
    List<String> problems = new ArrayList<>();
    if (hasUnsentIds) {
      problems.add(
          "%d corrections were left out, because their originals are accepted and have no stored reject: %s. Such an original is either billed, after a resend that followed a restore, or its reject was dismissed and then deleted; 'tally records get' lists it only if it is billed. To bill a correction, reverse its original if that is billed, and send the usage under a new id"
              .formatted(omittedIds.countIds(), describeIds(unrejectedIds)));
    }
    if (!lostConflictIds.isEmpty()) {
      problems.add(
          "%d corrections of conflicts were left out, because the cluster does not store those conflicts: %s. After a restore, such a record is billed under its own id if it is resent first. Once its site has resent, export the open conflicts again; if the record cannot be resent, or its conflict was dismissed and then deleted, send its usage under a new id"
              .formatted(lostConflictIds.countIds(), describeIds(lostConflictIds)));
    }
    RecordIdSet repeatedIds = published && isNeeded() ? findCorrections() : new RecordIdSet();
    if (!repeatedIds.isEmpty()) {
      problems.add(
          "%d corrections are billed beside their originals, which were resent after a restore during this send: %s. Reverse them with 'tally records reverse'"
              .formatted(repeatedIds.countIds(), describeIds(repeatedIds)));
    }
    if (!problems.isEmpty()) {
      throw new ClusterException(
          String.join(". ", problems) + ". All other records are acknowledged");
    }
  }

  private boolean isNeeded() {
    return leaderSupportsCheck && spool.hasCorrections() && isRestoredOrForked();
  }

  /** Waits for a leader, because the sender's configuration may not show a restore. */
  private boolean isRestoredOrForked() {
    return config.spec().getSetting(ClusterSpec.RESTORED) == 1
        || waitForTimeline().historyNumber() > 0;
  }

  /** Only a stored conflict proves that another record has the id, and keeps it. */
  private RecordIdSet findCorrectionsOfLostConflicts(IdStore idStore)
      throws IOException, InterruptedException {
    RecordIdSet ids = new RecordIdSet();
    if (conflictCorrectionIds.isEmpty()) {
      return ids;
    }
    ids.addAll(conflictCorrectionIds);
    new StoredRejects(config, timeout)
        .visitPages(
            ids,
            readPlannedBatch(),
            page -> {
              for (int row = 0; row < page.getRowCount(); row++) {
                StreamKey stream = StreamKey.fromRow(page, row);
                long sequence = page.getLong(RecordIdSet.SEQUENCE_FIELD, row);
                if (ids.containsId(stream, sequence)) {
                  ids.removeId(stream, sequence);
                }
              }
            });
    // The sequences are hashes, so each range has one id.
    for (IdRange id :
        idStore.listAcceptedIds(
            ids.listRanges().stream().map(BilledOriginalCheck::toIdRange).toList())) {
      ids.removeId(new StreamKey(id.siteId(), id.streamId()), id.firstSequence());
    }
    return ids;
  }

  /** Returns the corrections in the spool that have an accepted original without a reject. */
  private RecordIdSet findCorrections() throws IOException, InterruptedException {
    RecordIdSet found = new RecordIdSet();
    List<IdRange> page = new ArrayList<>();
    long pageIdCount = 0;
    for (spool.restartReading(); spool.hasNextChunk(); ) {
      for (Run run : spool.readChunk().runs()) {
        if (!CorrectionIds.isCorrectionStream(run.streamId())) {
          continue;
        }
        if (page.size() == AcceptedIdsRoute.MAX_RUN_COUNT
            || pageIdCount + run.rowCount() > AcceptedIdsRoute.MAX_CORRECTION_COUNT) {
          checkPage(page, found);
          page.clear();
          pageIdCount = 0;
        }
        page.add(new IdRange(run.siteId(), run.streamId(), run.firstSequence(), run.rowCount()));
        pageIdCount += run.rowCount();
      }
    }
    checkPage(page, found);
    return found;
  }

  private void checkPage(List<IdRange> corrections, RecordIdSet found)
      throws IOException, InterruptedException {
    List<CorrectedRun> runs =
        acceptedIds.findOriginals(corrections, timeout).orElseThrow(this::createLeaderError);
    RecordIdSet originalIds = CorrectionStreams.collectOriginalIds(runs);
    RecordIdSet billedIds = originalIds.subtractIds(rejectedIds);
    if (billedIds.isEmpty()) {
      return;
    }
    new StoredRejects(config, timeout)
        .visitPages(billedIds, readPlannedBatch(), page -> removeRejects(page, billedIds));
    unrejectedIds.addAll(billedIds);
    rejectedIds.addAll(originalIds.subtractIds(billedIds));
    for (CorrectedRun run : runs) {
      run.selectOriginals(billedIds).forEach(part -> found.addIds(part.toCorrectionRange()));
    }
  }

  private static void removeRejects(Columns page, RecordIdSet ids) {
    int reasonField = AddedField.BATCH.getIndex(page) - 1;
    for (int row = 0; row < page.getRowCount(); row++) {
      StreamKey stream =
          new StreamKey(
              page.getLong(0, row), page.getLong(AddedField.STREAM_ID.getIndex(page), row));
      long sequence = page.getLong(AddedField.SEQUENCE.getIndex(page), row);
      if (ids.containsId(stream, sequence)
          && !CorrectionIds.isReusedId(page.getString(reasonField, row))) {
        ids.removeId(stream, sequence);
      }
    }
  }

  private long readPlannedBatch() {
    return waitForTimeline().batch();
  }

  private TimelineStatus waitForTimeline() {
    List<TimelineStatus> answers = new ArrayList<>();
    if (!Polling.waitUntil(timeout, () -> timelines.readTimeline().map(answers::add).isPresent())) {
      throw createLeaderError();
    }
    return answers.get(0);
  }

  private ClusterException createLeaderError() {
    return new ClusterException(
        "no leader answered within %d s whether the originals of the corrections are billed; send the file again"
            .formatted(timeout.toSeconds()));
  }

  private static IdRange toIdRange(RecordIdSet.Range range) {
    return new IdRange(
        range.stream().siteId(), range.stream().streamId(), range.firstSequence(), range.count());
  }

  private static String describeIds(RecordIdSet ids) {
    return ids.listRanges().stream()
            .limit(MAX_LISTED_RANGE_COUNT)
            .map(
                range ->
                    "site_id=%d stream_id=%d sequence=%d count=%d"
                        .formatted(
                            range.stream().siteId(),
                            range.stream().streamId(),
                            range.firstSequence(),
                            range.count()))
            .collect(Collectors.joining(", "))
        + (ids.countIntervals() > MAX_LISTED_RANGE_COUNT ? " and others" : "");
  }
}
