package io.tallystream.coordinator.leader.confirmations;

import io.tallystream.api.data.KeyHash;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.ids.IdSearch;
import io.tallystream.coordinator.metadata.resends.FrameRangeSet;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.ConfirmationRequest;
import io.tallystream.protocol.proto.ConfirmationStatus;
import io.tallystream.protocol.proto.ConfirmationStatus.MissingRange;
import io.tallystream.protocol.proto.PossibleLoss;
import io.tallystream.protocol.proto.QueriedRange;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.site.LossProbe;
import io.tallystream.runtime.TaskExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Answers each worker's {@link ConfirmationRequest} from the sequence index. An absent id is
 * missing only once all input that was acknowledged before the request is planned. The answer then
 * waits until the batches that have the other ids are published and archived.
 */
public final class ConfirmationController {
  private static final long NO_BATCH = -1;

  private static final class Query {
    final ConfirmationRequest request;
    final long arrivalMillis;

    /** The planned batch at the start of the last search. */
    long searchedBatch = NO_BATCH;

    /** No later batch has an id that the last search found. */
    long awaitedBatch;

    /** Null until a search is final. */
    @Nullable List<MissingRange> missingRanges;

    /** The records under the queried ids that await their comparison. Null until listed. */
    @Nullable Queue<FrameRange> pendingRecords;

    /** Whether {@link #awaitedBatch} covers the outcomes of those records. */
    boolean areComparisonsPlanned;

    Query(ConfirmationRequest request, long arrivalMillis) {
      this.request = request;
      this.arrivalMillis = arrivalMillis;
    }
  }

  private final Metadata metadata;
  private final TaskExecutor executor;
  private final LongSupplier archivedBatch;
  private final BooleanSupplier isRepairingLoss;
  private final Map<String, Query> queriesByWorker = new TreeMap<>();
  private boolean searching;

  /** {@code archivedBatch} supplies the latest batch that is published and archived. */
  public ConfirmationController(
      Metadata metadata,
      TaskExecutor executor,
      LongSupplier archivedBatch,
      BooleanSupplier isRepairingLoss) {
    this.metadata = metadata;
    this.executor = executor;
    this.archivedBatch = archivedBatch;
    this.isRepairingLoss = isRepairingLoss;
  }

  public void handleReport(String workerName, WorkerReport report, long nowMillis) {
    ConfirmationRequest request = report.getConfirmation();
    Query current = queriesByWorker.get(workerName);
    if (current != null && current.request.getId() != request.getId()) {
      queriesByWorker.remove(workerName);
    }
    if (request.getRangesCount() > 0) {
      queriesByWorker.putIfAbsent(workerName, new Query(request, nowMillis));
    }
  }

  /**
   * Searches for the queries whose result may have changed. Call it only while no fork is
   * suspected.
   *
   * @param planningDelayMillis how long an acknowledged record may have been unplanned
   */
  public void searchIndex(long nowMillis, long planningDelayMillis) {
    List<Query> dueQueries =
        queriesByWorker.values().stream()
            .filter(query -> query.missingRanges == null)
            .filter(
                query ->
                    query.searchedBatch < metadata.getPlannedBatch()
                        || nowMillis - query.arrivalMillis > planningDelayMillis)
            .toList();
    if (searching || dueQueries.isEmpty()) {
      return;
    }
    searching = true;
    dueQueries.forEach(query -> query.searchedBatch = metadata.getPlannedBatch());
    executor.submitTask(
        () -> dueQueries.stream().map(query -> listAbsentRanges(query.request)).toList(),
        results -> {
          searching = false;
          for (int index = 0; index < dueQueries.size(); index++) {
            Query query = dueQueries.get(index);
            query.awaitedBatch = getLatestBatch();
            if (results.get(index).isEmpty()
                || nowMillis - query.arrivalMillis > planningDelayMillis) {
              query.missingRanges = results.get(index);
            }
          }
        });
  }

  /**
   * A second loss of the same disks during their repair does not change the loss marker, so no site
   * may learn the marker before that repair has ended.
   */
  public void addToPoll(String workerName, WorkerPoll.Builder poll) {
    Query query = queriesByWorker.get(workerName);
    boolean answersProbe = false;
    if (query != null) {
      ConfirmationStatus.Builder status =
          ConfirmationStatus.newBuilder().setRequestId(query.request.getId());
      if (query.missingRanges != null) {
        boolean hasProbe =
            query.request.getRangesList().stream().anyMatch(ConfirmationController::isProbe);
        if ((!hasProbe || (checkComparisons(query) && !isRepairingLoss.getAsBoolean()))
            && query.awaitedBatch <= archivedBatch.getAsLong()) {
          status.setComplete(true).addAllMissingRanges(query.missingRanges);
          answersProbe = hasProbe;
        }
      }
      poll.setConfirmation(status);
    }
    long lossMarker =
        metadata.getFormatVersion() >= 5 && (answersProbe || !hasOpenDiskLoss())
            ? computeLossMarker()
            : 0;
    if (lossMarker != 0) {
      poll.setConfirmation(poll.getConfirmation().toBuilder().setLossMarker(lossMarker));
    }
  }

  /** The index gets the ids of an allocation before the metadata gets its plan. */
  private long getLatestBatch() {
    return metadata.getPlannedBatch() + (metadata.isPreparingAllocation() ? 1 : 0);
  }

  /**
   * Returns whether the records that reused a queried id are compared, and then raises the awaited
   * batch to the one with their rejects. Later resends do not prolong the wait.
   */
  private boolean checkComparisons(Query query) {
    if (query.areComparisonsPlanned || metadata.getPlannedBatch() < query.awaitedBatch) {
      return query.areComparisonsPlanned;
    }
    FrameRangeSet pending = metadata.getExcludedRecords().getPending();
    if (query.pendingRecords == null) {
      query.pendingRecords = selectQueriedRecords(pending, query.request);
    }
    for (; !query.pendingRecords.isEmpty(); query.pendingRecords.remove()) {
      FrameRange records = query.pendingRecords.element();
      if (!pending.listAbsent(records).equals(List.of(records))) {
        return false;
      }
    }
    query.awaitedBatch = getLatestBatch();
    query.areComparisonsPlanned = true;
    return true;
  }

  private static Queue<FrameRange> selectQueriedRecords(
      FrameRangeSet pending, ConfirmationRequest request) {
    RecordIdSet ids = new RecordIdSet();
    for (QueriedRange range : request.getRangesList()) {
      ids.addIds(
          new StreamKey(range.getSiteId(), range.getStreamId()),
          range.getFirstSequence(),
          range.getLastSequence() - range.getFirstSequence() + 1);
    }
    return pending.getRanges().stream()
        .filter(
            records ->
                !ids.listOffsets(
                        records.siteId(),
                        records.streamId(),
                        records.firstSequence(),
                        records.count())
                    .isEmpty())
        .collect(Collectors.toCollection(ArrayDeque::new));
  }

  /** Unlike an unfinished repair, this is known to a new leader before its first polls. */
  private boolean hasOpenDiskLoss() {
    return metadata.getWorkerDisks().hasOpenLoss()
        && metadata.getWorkerDisks().getLatestLoss().getWorkersCount() > 0;
  }

  private static boolean isProbe(QueriedRange range) {
    return LossProbe.isProbe(
        new IdRange(range.getSiteId(), range.getStreamId(), range.getFirstSequence(), 1));
  }

  /** A restore can repeat the number of a loss that was not archived, but not its time. */
  private long computeLossMarker() {
    PossibleLoss loss = metadata.getWorkerDisks().getLatestLoss();
    long historyNumber = metadata.getTimeline().getResolution().getHistoryNumber();
    return loss.getNumber() == 0 && historyNumber == 0
        ? 0
        : KeyHash.combineHash(
            KeyHash.combineHash(loss.getDetectionTimeMillis(), loss.getNumber()), historyNumber);
  }

  private List<MissingRange> listAbsentRanges(ConfirmationRequest request) {
    List<MissingRange> absentRanges = new ArrayList<>();
    IdSearch search = metadata.getIds().createSearch();
    for (int rangeIndex = 0; rangeIndex < request.getRangesCount(); rangeIndex++) {
      for (IdSearch.Run part :
          search.listAbsentParts(request.getRanges(rangeIndex), request.getMaxPartsPerRange())) {
        absentRanges.add(
            MissingRange.newBuilder()
                .setRangeIndex(rangeIndex)
                .setFirstSequence(part.first())
                .setLastSequence(part.last())
                .build());
      }
    }
    return absentRanges;
  }
}
