package io.tallystream.simulation.invariant;

import io.tallystream.protocol.RunList;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.time.EventTimeLimits;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.workload.SentRecord;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/** After a pause without faults or input, the watermark has reached the slowest stream. */
public record WatermarkFollowsSenders(SimulatedCluster cluster, BatchHistory history)
    implements Invariant {
  /**
   * Checks {@code batch}, the first after such a pause, against the records that the sites sent.
   */
  public void checkBatchAfterPause(long batch) {
    if (cluster.listNodes(Role.COORDINATOR).stream()
        .anyMatch(node -> node.getHost().getMaxClockErrorMillis() > 0)) {
      return;
    }
    Map<List<Long>, Long> timesByStream = new HashMap<>();
    for (long earlier = 1; earlier < batch; earlier++) {
      addStreamTimes(history.getPlan(earlier).getManifest(), timesByStream);
    }
    BatchHeader header = history.getPlan(batch).getManifest().getHeader();
    if (!timesByStream.isEmpty()
        && header.getWatermarkMillis() < Collections.min(timesByStream.values())) {
      throw createViolation(
          "watermarkMillis=%d of batch=%d is behind every stream: %s"
              .formatted(header.getWatermarkMillis(), batch, timesByStream));
    }
  }

  /** Keeps for each stream a time that it has certainly reached. */
  private void addStreamTimes(Manifest manifest, Map<List<Long>, Long> timesByStream) {
    BatchHeader header = manifest.getHeader();
    RunList runs = RunList.decodeRuns(manifest.getAcceptedRuns());
    for (int run = 0; run < runs.getRunCount(); run++) {
      long siteId = runs.getSiteId(run);
      long streamId = runs.getStreamId(run);
      long firstSequence = runs.getFirstSequence(run);
      boolean counted = EventTimeLimits.isValid(runs.getMaxEventTime(run), header.getTimes());
      LongStream.range(0, runs.getCount(run))
          .mapToObj(offset -> new SentRecord.Id(siteId, streamId, firstSequence + offset))
          .map(id -> Objects.requireNonNull(history.getRecords().findOriginal(id)))
          .mapToLong(record -> record.getUsage().eventTime())
          .filter(timeMillis -> EventTimeLimits.isValid(timeMillis, header.getTimes()))
          .map(timeMillis -> Math.min(timeMillis, header.getCutTimeMillis()))
          .max()
          .ifPresent(
              timeMillis ->
                  timesByStream.merge(
                      List.of(siteId, streamId),
                      timeMillis,
                      (previous, next) -> counted ? next : Math.min(previous, next)));
    }
  }
}
