package io.tallystream.benchmarks.traffic;

import io.tallystream.benchmarks.workload.Traffic;
import io.tallystream.benchmarks.workload.Traffic.Phase;
import io.tallystream.benchmarks.workload.Traffic.SubscriberOrder;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.TimeUnit;

/** Computes each record from the seed, its site and its record index. Thread-safe. */
public final class RecordGenerator {
  /** Receives generated records in record index order. */
  public interface RecordVisitor {
    void visitRecord(
        int subscriberRank, long eventTime, int ratingGroup, long uplinkBytes, long downlinkBytes);
  }

  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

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
    volumes = new VolumeSampler(traffic.seed(), traffic.values().uplinkShareSigma());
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

  /** Returns the records of all subscribers that a sweep stands for, at the last phase's rate. */
  private double countSummedRecords() {
    Phase lastPhase = traffic.phases().get(traffic.phases().size() - 1);
    return traffic.values().sweepUsageDays()
        * TimeUnit.DAYS.toSeconds(1)
        * lastPhase.getRecordsPerSecond();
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
    double summedRecordCount = sweep ? countSummedRecords() / groupCount : 0;
    long jitterMillis = traffic.values().randomEventTimes() ? traffic.frameIntervalMillis() : 0;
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
      long thirdBits = HashCommon.murmurHash3(secondBits + GOLDEN_GAMMA);
      long totalBytes =
          summedRecordCount > 0
              ? VolumeSampler.sampleSummedBytes(
                  summedRecordCount * ranks.getShare(rank), (int) secondBits)
              : volumes.sampleBytes((int) secondBits);
      long uplinkBytes = volumes.sampleUplinkBytes(totalBytes, (int) thirdBits);
      long elapsedMillis = (long) (offset * millisPerRecord);
      if (jitterMillis > 0) {
        long intervalStart = elapsedMillis - elapsedMillis % jitterMillis;
        long intervalMillis = Math.min(jitterMillis, phase.durationMillis() - intervalStart);
        elapsedMillis = intervalStart + (((thirdBits >>> 32) * intervalMillis) >>> 32);
      }
      long eventTime = phaseEventTime + elapsedMillis;
      visitor.visitRecord(rank, eventTime, ratingGroup, uplinkBytes, totalBytes - uplinkBytes);
    }
  }
}
