package io.tallystream.simulation.invariant;

import io.tallystream.protocol.proto.ConfirmationRequest;
import io.tallystream.protocol.proto.ConfirmationStatus;
import io.tallystream.protocol.proto.QueriedRange;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.site.LossProbe;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.workload.SentRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * A leader confirms an id only once its batch is published. It reports an acknowledged id missing
 * only if disks of two failure domains have lost data.
 */
final class SendersForgetOnlyPublishedRecords implements Invariant {
  private final SimulatedCluster cluster;
  private final BatchHistory history;
  private final LongSupplier publishedBatch;
  private final Map<Long, List<QueriedRange>> rangesByRequestId = new HashMap<>();
  private final Set<SentRecord.Id> publishedIds = new HashSet<>();
  private long indexedBatch;

  SendersForgetOnlyPublishedRecords(
      SimulatedCluster cluster, BatchHistory history, LongSupplier publishedBatch) {
    this.cluster = cluster;
    this.history = history;
    this.publishedBatch = publishedBatch;
  }

  @Override
  public void checkSentMessage(Message message) {
    ConfirmationRequest request = message.envelope().getWorkerReport().getConfirmation();
    if (request.getRangesCount() > 0) {
      rangesByRequestId.put(request.getId(), request.getRangesList());
    }
    ConfirmationStatus status = message.envelope().getWorkerPoll().getConfirmation();
    if (!status.getComplete()) {
      return;
    }
    cluster.getSimulator().countOccurrence("publication_confirmed");
    while (indexedBatch < publishedBatch.getAsLong()) {
      BatchHistory.visitIds(
          history.getPlan(++indexedBatch).getManifest().getAcceptedRuns(),
          (id, maxEventTime) -> publishedIds.add(id));
    }
    List<QueriedRange> ranges =
        Objects.requireNonNull(rangesByRequestId.get(status.getRequestId()));
    for (int rangeIndex = 0; rangeIndex < ranges.size(); rangeIndex++) {
      QueriedRange range = ranges.get(rangeIndex);
      long count = range.getLastSequence() - range.getFirstSequence() + 1;
      // The probe's id was never sent.
      if (!LossProbe.createProbe(range.getSiteId())
          .equals(
              new IdRange(
                  range.getSiteId(), range.getStreamId(), range.getFirstSequence(), count))) {
        checkRange(range, rangeIndex, status);
      }
    }
  }

  private void checkRange(QueriedRange range, int rangeIndex, ConfirmationStatus status) {
    for (long sequence :
        LongStream.rangeClosed(range.getFirstSequence(), range.getLastSequence()).toArray()) {
      SentRecord.Id id = new SentRecord.Id(range.getSiteId(), range.getStreamId(), sequence);
      boolean isMissing =
          status.getMissingRangesList().stream()
              .anyMatch(
                  missing ->
                      missing.getRangeIndex() == rangeIndex
                          && missing.getFirstSequence() <= sequence
                          && sequence <= missing.getLastSequence());
      if (!isMissing && !publishedIds.contains(id)) {
        throw createViolation(
            "%s is confirmed, but is in no batch up to publishedBatch=%d"
                .formatted(id, indexedBatch));
      }
      if (isMissing && cluster.getDamagedDomains().size() < 2) {
        throw createViolation(
            "%s is reported missing with damagedDomains=%s"
                .formatted(id, cluster.getDamagedDomains()));
      }
    }
  }
}
