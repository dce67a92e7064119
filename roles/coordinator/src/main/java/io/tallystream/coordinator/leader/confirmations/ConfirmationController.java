package io.tallystream.coordinator.leader.confirmations;

import io.tallystream.api.data.KeyHash;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.ids.IdSearch;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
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
            // The index gets the ids of an allocation before the metadata gets its plan.
            query.awaitedBatch =
                metadata.getPlannedBatch() + (metadata.isPreparingAllocation() ? 1 : 0);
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
      if (query.missingRanges != null && query.awaitedBatch <= archivedBatch.getAsLong()) {
        boolean hasProbe =
            query.request.getRangesList().stream().anyMatch(ConfirmationController::isProbe);
        if (!hasProbe || !isRepairingLoss.getAsBoolean()) {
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
