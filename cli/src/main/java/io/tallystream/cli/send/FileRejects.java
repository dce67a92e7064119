package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.ledger.audit.RejectExport.AddedField;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.site.IdRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The stored rejects under the ids that a file's rows state. Another record may have used such an
 * id first, so a reject and its correction belong to the file only if the values are equal.
 */
final class FileRejects {
  /** The closed corrections of each run take about 480 bytes of the source registry, for good. */
  private static final int MAX_CLOSED_RUN_COUNT = 4096;

  /**
   * The limit for runs without a stored reject in all sites. It is lower, because most files of a
   * job with a filter have such runs.
   */
  private static final int MAX_UNMATCHED_RUN_COUNT = 256;

  private record BilledConflict(StreamKey stream, long sequence, IdRange correctionId) {}

  private final List<BilledConflict> billedConflicts = new ArrayList<>();
  private final RecordIdSet statedIds;
  private final RecordIdSet matchingIds = new RecordIdSet();
  private final RecordIdSet uncorrectedIds = new RecordIdSet();
  private final RecordIdSet differingIds = new RecordIdSet();

  /** The accepted corrections of those rows of the file that were rejected for a reused id. */
  private final RecordIdSet conflictCorrectionIds = new RecordIdSet();

  /** The ids of the conflicts among those rows, which belong to other records. */
  private final RecordIdSet conflictIds = new RecordIdSet();

  /** By site, the number of stored rejects of each batch. */
  private final Map<Long, NavigableMap<Long, Long>> storedCountsBySite = new HashMap<>();

  private final Set<Long> sitesWithDeletedRejects = new HashSet<>();

  FileRejects(RecordIdSet statedIds) {
    this.statedIds = statedIds;
  }

  /**
   * Compares a page of the reject export with {@code file}.
   *
   * @throws MalformedDataException if a registered row was rejected with other values
   */
  void addPage(Columns page, SentFile file, IdStore acceptedIds) {
    boolean[] matches = file.compareRejects(page);
    for (int row = 0; row < page.getRowCount(); row++) {
      StreamKey stream = getRejectedStream(page, row);
      storedCountsBySite
          .computeIfAbsent(stream.siteId(), siteId -> new TreeMap<>())
          .merge(page.getLong(AddedField.BATCH.getIndex(page), row), 1L, Long::sum);
      long sequence = page.getLong(AddedField.SEQUENCE.getIndex(page), row);
      if (CorrectionIds.isReusedId(getReason(page, row))) {
        continue;
      }
      if (!matches[row] && file.getAssignedIds().containsId(stream, sequence)) {
        throw new MalformedDataException(
            "the registered row with sequence=%d was rejected with other values than the file has; give the file's own --source-name (nothing was reversed)"
                .formatted(sequence));
      }
      if (statedIds.containsId(stream, sequence)) {
        (matches[row] ? matchingIds : differingIds).addIds(stream, sequence, 1);
        if (matches[row]
            && !page.getString(AddedField.RESOLUTION.getIndex(page), row).equals("corrected")) {
          uncorrectedIds.addIds(stream, sequence, 1);
        }
      }
    }
    for (int row : addBilledConflicts(page, file.getIds(), acceptedIds)) {
      if (matches[row]) {
        conflictCorrectionIds.addIds(
            StreamKey.fromRow(page, row), page.getLong(RecordIdSet.SEQUENCE_FIELD, row), 1);
        if (getReason(page, row).equals(JobSchemas.CONFLICT_REASON)) {
          conflictIds.addIds(
              getRejectedStream(page, row),
              page.getLong(AddedField.SEQUENCE.getIndex(page), row),
              1);
        }
      }
    }
  }

  /**
   * Finds the sites that have had more rejects than the pages of {@link #addPage} have.
   *
   * @param rejectCountsBySite read after the last page, so that it counts every row of the pages
   */
  void findSitesWithDeletedRejects(Map<Long, Long> rejectCountsBySite) {
    rejectCountsBySite.forEach(
        (siteId, rejectCount) -> {
          if (rejectCount > countStoredRejects(siteId, 0)) {
            sitesWithDeletedRejects.add(siteId);
          }
        });
  }

  /**
   * Removes those of the found sites whose deleted rejects all precede the file.
   *
   * @param earlierCountsBySite the {@code rejectCountsBySite} of the batches before {@code
   *     firstBatch}
   */
  void removeSitesWithOnlyEarlierDeletions(
      Map<Long, Long> rejectCountsBySite, Map<Long, Long> earlierCountsBySite, long firstBatch) {
    sitesWithDeletedRejects.removeIf(
        siteId ->
            rejectCountsBySite.getOrDefault(siteId, 0L)
                    - earlierCountsBySite.getOrDefault(siteId, 0L)
                == countStoredRejects(siteId, firstBatch));
  }

  private long countStoredRejects(long siteId, long firstBatch) {
    return storedCountsBySite
        .getOrDefault(siteId, new TreeMap<>())
        .tailMap(firstBatch)
        .values()
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  boolean hasSitesWithDeletedRejects() {
    return !sitesWithDeletedRejects.isEmpty();
  }

  /**
   * Remembers the rejects for a reused id that were sent with {@code --bill-anyway}, in the sites
   * of {@code fileIds}, and returns their rows.
   */
  List<Integer> addBilledConflicts(Columns page, RecordIdSet fileIds, IdStore acceptedIds) {
    Set<Long> siteIds =
        fileIds.listStreams().stream().map(StreamKey::siteId).collect(Collectors.toSet());
    Map<IdRange, Integer> rowsByCorrectionId = new HashMap<>();
    for (int row = 0; row < page.getRowCount(); row++) {
      StreamKey stream = StreamKey.fromRow(page, row);
      if (siteIds.contains(stream.siteId()) && CorrectionIds.isReusedId(getReason(page, row))) {
        long sequence = page.getLong(RecordIdSet.SEQUENCE_FIELD, row);
        rowsByCorrectionId.put(new IdRange(stream.siteId(), stream.streamId(), sequence, 1), row);
      }
    }
    List<Integer> rows = new ArrayList<>();
    for (IdRange id : acceptedIds.listAcceptedIds(List.copyOf(rowsByCorrectionId.keySet()))) {
      int row = Objects.requireNonNull(rowsByCorrectionId.get(id));
      rows.add(row);
      billedConflicts.add(
          new BilledConflict(
              getRejectedStream(page, row),
              page.getLong(AddedField.SEQUENCE.getIndex(page), row),
              id));
    }
    return rows;
  }

  /**
   * Returns the accepted corrections of the conflicts under {@code ids}. Unlike a stated id, an
   * assigned one or that of a correction can only be reused by a record of the same file.
   */
  RecordIdSet listConflictCorrections(RecordIdSet ids) {
    RecordIdSet corrections = new RecordIdSet();
    for (BilledConflict conflict : billedConflicts) {
      if (ids.containsId(conflict.stream(), conflict.sequence())
          && !statedIds.containsId(conflict.stream(), conflict.sequence())) {
        IdRange id = conflict.correctionId();
        corrections.addIds(new StreamKey(id.siteId(), id.streamId()), id.firstSequence(), 1);
      }
    }
    return corrections;
  }

  /** Returns {@code fileIds}, with the ids under which {@code --bill-anyway} has billed rows. */
  RecordIdSet replaceConflictIds(RecordIdSet fileIds) {
    RecordIdSet ids = fileIds.subtractIds(conflictIds);
    ids.addAll(conflictCorrectionIds);
    return ids;
  }

  RecordIdSet getStatedIds() {
    return statedIds;
  }

  /** Returns the stated ids that no stored reject proves to be rejected rows of the file. */
  RecordIdSet listUnmatchedIds() {
    return statedIds.subtractIds(matchingIds);
  }

  /** Returns the stated ids under which only another record is rejected. */
  RecordIdSet listForeignIds() {
    return differingIds.subtractIds(matchingIds).subtractIds(conflictIds);
  }

  /**
   * Returns the runs of the stated ids in {@code archivedIds} whose corrections are to be closed.
   * Above the limit, those are only the runs with an open or dismissed reject, whose export can
   * still be sent. An id of {@code unbilledIds} without a stored reject is filtered, or its reject
   * is deleted, so its run is included too. Above a lower limit, that holds only for the sites of
   * {@link #findSitesWithDeletedRejects}.
   */
  RecordIdSet listCorrectableRuns(RecordIdSet archivedIds, RecordIdSet unbilledIds) {
    RecordIdSet candidateIds = archivedIds.intersectIds(statedIds).subtractIds(listForeignIds());
    RecordIdSet runs = FileIds.selectRuns(candidateIds, matchingIds);
    if (runs.countIntervals() > MAX_CLOSED_RUN_COUNT) {
      runs = FileIds.selectRuns(candidateIds, uncorrectedIds);
    }
    if (runs.countIntervals() > MAX_CLOSED_RUN_COUNT) {
      throw new MalformedDataException(
          "the file has open or dismissed rejects in %d runs of consecutive ids, and one reversal prevents the corrections of at most %d; split the file, for example by site_id, and reverse each part"
              .formatted(runs.countIntervals(), MAX_CLOSED_RUN_COUNT));
    }
    RecordIdSet unmatchedRuns =
        FileIds.selectRuns(candidateIds, unbilledIds.subtractIds(matchingIds)).subtractIds(runs);
    if (unmatchedRuns.countIntervals() <= MAX_UNMATCHED_RUN_COUNT) {
      runs.addAll(unmatchedRuns);
      return runs;
    }
    List<RecordIdSet.Range> possibleRejectRuns =
        unmatchedRuns.listRanges().stream()
            .filter(range -> sitesWithDeletedRejects.contains(range.stream().siteId()))
            .toList();
    if (possibleRejectRuns.size() > MAX_CLOSED_RUN_COUNT) {
      throw new MalformedDataException(
          "the file has unbilled rows that may be deleted rejects in %d runs of consecutive ids, and one reversal prevents the corrections of at most %d; give --ignore-deleted-rejects, after which an earlier export of those rejects can still be billed, or split the file and reverse each part, which takes about 480 bytes per run of the source registry for good, and may first need a larger coordinator heap"
              .formatted(possibleRejectRuns.size(), MAX_CLOSED_RUN_COUNT));
    }
    possibleRejectRuns.forEach(runs::addIds);
    return runs;
  }

  private static StreamKey getRejectedStream(Columns page, int row) {
    return new StreamKey(
        page.getLong(0, row), page.getLong(AddedField.STREAM_ID.getIndex(page), row));
  }

  private static String getReason(Columns page, int row) {
    return page.getString(AddedField.BATCH.getIndex(page) - 1, row);
  }
}
