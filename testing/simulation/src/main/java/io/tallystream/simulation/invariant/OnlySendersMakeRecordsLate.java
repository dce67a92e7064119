package io.tallystream.simulation.invariant;

import io.tallystream.coordinator.leader.time.InputProgress;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.workload.RecordHistory;
import io.tallystream.simulation.workload.SentRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Bounds each batch's watermark and arrival time by what the sites sent and by true time. A
 * record's watermark is not after its acknowledgement, nor ahead of a stream that stayed active. No
 * state expires while a record waits.
 */
final class OnlySendersMakeRecordsLate implements Invariant {
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;

  private record StreamId(long siteId, long streamId) {}

  /**
   * A stream that has been active without interruption.
   *
   * @param earlierTimeMillis the latest event time of any stream before this one became active
   */
  private record ActiveStream(long eventTimeMillis, long earlierTimeMillis) {}

  private final SimulatedCluster cluster;
  private final RecordHistory records;
  private final RemovedHolders removedHolders;
  private final Map<SentRecord.Id, Long> acknowledgementTimes = new HashMap<>();
  private final Map<StreamId, ActiveStream> activeStreams = new HashMap<>();
  private final NavigableMap<Long, Long> expiryTimesByPlanTime = new TreeMap<>();
  private long latestEventTimeMillis = Long.MIN_VALUE;
  private long firstPlanMillis = Long.MAX_VALUE;

  OnlySendersMakeRecordsLate(SimulatedCluster cluster, RecordHistory records) {
    this.cluster = cluster;
    this.records = records;
    removedHolders = new RemovedHolders(cluster);
    records.addAcknowledgementListener(
        acknowledged -> {
          long nowMillis = PlanTimeFollowsTrueTime.getTrueTimeMillis(cluster);
          acknowledged.forEach(
              record -> acknowledgementTimes.putIfAbsent(record.getId(), nowMillis));
        });
  }

  @Override
  public void checkDeliveredMessage(Message message) {
    removedHolders.handleDeliveredMessage(message);
  }

  @Override
  public void checkNewPlan(BatchPlan plan) {
    BatchHeader header = plan.getManifest().getHeader();
    long nowMillis = PlanTimeFollowsTrueTime.getTrueTimeMillis(cluster);
    firstPlanMillis = Math.min(firstPlanMillis, nowMillis);
    // No record is planned before its event time, so these streams cannot have timed out.
    activeStreams
        .values()
        .removeIf(stream -> nowMillis - stream.eventTimeMillis >= IDLE_TIMEOUT_MILLIS);
    activeStreams.forEach((id, stream) -> checkStream(header, id, stream));
    long earlierTimeMillis = latestEventTimeMillis;
    expiryTimesByPlanTime.put(header.getCutTimeMillis(), header.getTimes().getExpiryTimeMillis());
    checkRunTimes(plan);
    BatchHistory.visitIds(
        plan.getManifest().getAcceptedRuns(),
        (id, timeMillis) -> {
          checkAcknowledgement(header, id, timeMillis);
          latestEventTimeMillis = Math.max(latestEventTimeMillis, timeMillis);
          if (nowMillis - timeMillis < IDLE_TIMEOUT_MILLIS) {
            activeStreams.merge(
                new StreamId(id.siteId(), id.streamId()),
                new ActiveStream(timeMillis, earlierTimeMillis),
                (stream, added) ->
                    new ActiveStream(
                        Math.max(stream.eventTimeMillis, timeMillis), stream.earlierTimeMillis));
          }
        });
  }

  /**
   * The bounds use the plans' event times, so none may be later than what its site sent. A run that
   * was cut around resends keeps the time of its whole frame.
   */
  private void checkRunTimes(BatchPlan plan) {
    if (plan.getRangesList().stream().anyMatch(range -> range.getExclusionsCount() > 0)) {
      return;
    }
    Manifest manifest = plan.getManifest();
    Map<SentRecord.Id, Long> conflictTimes = new HashMap<>();
    records
        .getConflicts()
        .forEach(
            record ->
                conflictTimes.merge(record.getId(), record.getUsage().eventTime(), Math::max));
    RunList runs = RunList.decodeRuns(manifest.getAcceptedRuns());
    for (int run = 0; run < runs.getRunCount(); run++) {
      long sentMillis = 0;
      for (long offset = 0; offset < runs.getCount(run); offset++) {
        SentRecord.Id id =
            new SentRecord.Id(
                runs.getSiteId(run), runs.getStreamId(run), runs.getFirstSequence(run) + offset);
        SentRecord record = records.findOriginal(id);
        sentMillis = Math.max(sentMillis, record == null ? 0 : record.getUsage().eventTime());
        sentMillis = Math.max(sentMillis, conflictTimes.getOrDefault(id, 0L));
      }
      if (runs.getMaxEventTime(run) > sentMillis) {
        throw createViolation(
            "run=%d of batch=%d has eventTime=%d, but its records end at eventTime=%d"
                .formatted(
                    run, manifest.getHeader().getBatch(), runs.getMaxEventTime(run), sentMillis));
      }
    }
  }

  private void checkStream(BatchHeader header, StreamId id, ActiveStream stream) {
    if (header.hasWatermarkMillis()
        && header.getWatermarkMillis()
            > Math.max(stream.eventTimeMillis, stream.earlierTimeMillis)) {
      throw createViolation(
          "watermarkMillis=%d of batch=%d passed %s, which is %s"
              .formatted(header.getWatermarkMillis(), header.getBatch(), id, stream));
    }
  }

  /**
   * No event time is after true time, so a later watermark comes from later records. Accepting the
   * loss of workers ends the wait for the input that only they have acknowledged.
   */
  private void checkAcknowledgement(BatchHeader header, SentRecord.Id id, long runTimeMillis) {
    Long acknowledgedMillis = acknowledgementTimes.get(id);
    // Beyond the fault model, the acknowledged copies may be lost and this one a resend.
    if (acknowledgedMillis == null || cluster.getDamagedDomains().size() > 1) {
      return;
    }
    if (header.getWatermarkMillis() > acknowledgedMillis + InputProgress.CONCURRENCY_MILLIS
        && !(runTimeMillis == 0 && hasPlaceholder(id))
        && !removedHolders.isHeldByRemovedPair(id)) {
      throw createViolation(
          "watermarkMillis=%d of batch=%d passed %s, which has waited since acknowledgedMillis=%d"
              .formatted(header.getWatermarkMillis(), header.getBatch(), id, acknowledgedMillis));
    }
    checkExpiry(header, id, acknowledgedMillis);
    long arrivalMillis = header.getTimes().getEarliestArrivalMillis();
    if (arrivalMillis > acknowledgedMillis + PlanTimeFollowsTrueTime.MAX_ERROR_MILLIS
        && acknowledgedMillis > firstPlanMillis
        && PlanTimeFollowsTrueTime.hasRightMajority(cluster)
        && !removedHolders.isHeldByRemovedPair(id)) {
      throw createViolation(
          "earliestArrivalMillis=%d of batch=%d is after acknowledgedMillis=%d of %s"
              .formatted(arrivalMillis, header.getBatch(), acknowledgedMillis, id));
    }
  }

  /** A placeholder has no event time, so no watermark makes it late. */
  private boolean hasPlaceholder(SentRecord.Id id) {
    return records
        .streamRecords()
        .anyMatch(record -> record.getPlaceholder() != null && record.getId().equals(id));
  }

  /** A key that an earlier batch updated has aged no longer than until the acknowledgement. */
  private void checkExpiry(BatchHeader header, SentRecord.Id id, long acknowledgedMillis) {
    Map.Entry<Long, Long> update = expiryTimesByPlanTime.floorEntry(acknowledgedMillis);
    if (update == null) {
      return;
    }
    long ageMillis =
        header.getTimes().getExpiryTimeMillis()
            - header.getTimes().getExpiryDelayMillis()
            - update.getValue();
    if (ageMillis > acknowledgedMillis - update.getKey() + InputProgress.CONCURRENCY_MILLIS
        && !removedHolders.isHeldByRemovedPair(id)
        && cluster.listNodes(Role.COORDINATOR).stream()
            .allMatch(node -> node.getHost().getMaxClockErrorMillis() == 0)) {
      throw createViolation(
          "state from planTimeMillis=%d has ageMillis=%d in batch=%d, but %s has waited since acknowledgedMillis=%d"
              .formatted(update.getKey(), ageMillis, header.getBatch(), id, acknowledgedMillis));
    }
  }
}
