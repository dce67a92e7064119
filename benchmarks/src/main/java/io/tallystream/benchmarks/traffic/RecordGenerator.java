package io.tallystream.benchmarks.traffic;

import io.tallystream.benchmarks.workload.Traffic;
import io.tallystream.benchmarks.workload.Traffic.Phase;
import io.tallystream.benchmarks.workload.Traffic.SubscriberOrder;
import it.unimi.dsi.fastutil.HashCommon;

/** Computes each record from the seed, its site and its record index. Thread-safe. */
public final class RecordGenerator {
  /** Receives generated records in record index order. */
  public interface RecordVisitor {
    void visitRecord(
        int subscriberRank, long eventTime, int ratingGroup, long uplinkBytes, long downlinkBytes);
  }

  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;
  private static final int UPLINK_PERCENT = 15;

  private final Traffic traffic;
  private final SendSchedule schedule;
  private final long eventTimeStartMillis;
  private final RankSampler ranks;
  private final VolumeSampler volumes;

  public RecordGenerator(Traffic traffic, SendSchedule schedule, long eventTimeStartMillis) {
    this.traffic = traffic;
    this.schedule = schedule;
    this.eventTimeStartMillis = eventTimeStartMillis;
    ranks = new RankSampler(traffic.subscribers());
    volumes = new VolumeSampler(traffic.seed());
  }

  /** Visits the records of {@code site} from record index {@code start} up to {@code end}. */
  public void generateRecords(int site, long start, long end, RecordVisitor visitor) {
    long phaseFirstIndex = 0;
    long sweptCount = 0;
    for (int phaseIndex = 0; phaseIndex < schedule.getPhaseCount(); phaseIndex++) {
      long quota = schedule.getQuota(site, phaseIndex);
      long startOffset = Math.max(0, start - phaseFirstIndex);
      long endOffset = Math.min(quota, end - phaseFirstIndex);
      if (startOffset < endOffset) {
        generateInPhase(site, phaseIndex, sweptCount, startOffset, endOffset, visitor);
      }
      Phase phase = traffic.phases().get(phaseIndex);
      sweptCount += phase.subscriberOrder() == SubscriberOrder.SWEEP ? phase.recordCount() : 0;
      phaseFirstIndex += quota;
    }
  }

  private void generateInPhase(
      int site,
      int phaseIndex,
      long sweptCount,
      long startOffset,
      long endOffset,
      RecordVisitor visitor) {
    Phase phase = traffic.phases().get(phaseIndex);
    boolean sweep = phase.subscriberOrder() == SubscriberOrder.SWEEP;
    int subscriberCount = traffic.subscribers().count();
    int groupCount = traffic.subscribers().ratingGroupCount();
    long quotaStart = schedule.getQuotaStart(site, phaseIndex);
    long phaseKey = HashCommon.murmurHash3(traffic.seed() * GOLDEN_GAMMA + phaseIndex);
    long phaseEventTime = eventTimeStartMillis + schedule.getPhaseStartMillis(phaseIndex);
    double millisPerRecord = (double) phase.durationMillis() / schedule.getQuota(site, phaseIndex);
    for (long offset = startOffset; offset < endOffset; offset++) {
      long firstBits = HashCommon.murmurHash3(phaseKey + (quotaStart + offset) * GOLDEN_GAMMA);
      long secondBits = HashCommon.murmurHash3(firstBits + GOLDEN_GAMMA);
      int rank;
      int ratingGroup;
      if (sweep) {
        long position = sweptCount + quotaStart + offset;
        rank = (int) (position % subscriberCount);
        ratingGroup = (int) (position / subscriberCount % groupCount);
      } else {
        rank = ranks.sampleRank(firstBits, secondBits);
        ratingGroup = (int) ((((secondBits * GOLDEN_GAMMA) >>> 32) * groupCount) >>> 32);
      }
      long totalBytes = volumes.sampleBytes((int) secondBits);
      long uplinkBytes = totalBytes * UPLINK_PERCENT / 100;
      long eventTime = phaseEventTime + (long) (offset * millisPerRecord);
      visitor.visitRecord(rank, eventTime, ratingGroup, uplinkBytes, totalBytes - uplinkBytes);
    }
  }
}
