package io.tallystream.benchmarks.traffic;

import io.tallystream.benchmarks.workload.Traffic;
import io.tallystream.benchmarks.workload.Traffic.Phase;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;

/**
 * When each site sends each of its records. A site's records are numbered from 0 by a record index.
 * A phase is divided into rounds of about one frame interval, and in each round every site sends
 * one frame, at its own fixed fraction of the round. Times count from the start of the first phase.
 */
public final class SendSchedule {
  /** Receives the part of a record range that belongs to one frame. */
  public interface FrameVisitor {
    void visitFrame(long scheduledMillis, long recordCount);
  }

  private final List<Phase> phases;
  private final int siteCount;
  private final double[] cumulativeShares;
  private final Permutation slotsBySite;
  private final long[] phaseStartMillis;
  private final long[] roundCounts;

  public SendSchedule(Traffic traffic) {
    phases = traffic.phases();
    siteCount = traffic.siteCount();
    cumulativeShares = new double[siteCount + 1];
    for (int site = 0; site < siteCount; site++) {
      cumulativeShares[site + 1] =
          cumulativeShares[site] + StrictMath.pow(site + 1, -traffic.siteZipfExponent());
    }
    double totalWeight = cumulativeShares[siteCount];
    Arrays.setAll(cumulativeShares, site -> cumulativeShares[site] / totalWeight);
    slotsBySite = new Permutation(siteCount, traffic.seed() + 1);
    phaseStartMillis = new long[phases.size() + 1];
    roundCounts = new long[phases.size()];
    for (int phase = 0; phase < phases.size(); phase++) {
      long durationMillis = phases.get(phase).durationMillis();
      phaseStartMillis[phase + 1] = phaseStartMillis[phase] + durationMillis;
      roundCounts[phase] = (durationMillis - 1) / traffic.frameIntervalMillis() + 1;
    }
  }

  public int getPhaseCount() {
    return phases.size();
  }

  public long getPhaseStartMillis(int phase) {
    return phaseStartMillis[phase];
  }

  /** Returns the phase that contains {@code timeMillis}, or the phase count after the last one. */
  public int findPhase(long timeMillis) {
    int phase = 0;
    while (phase < phases.size() && timeMillis >= phaseStartMillis[phase + 1]) {
      phase++;
    }
    return phase;
  }

  public long getRoundCount(int phase) {
    return roundCounts[phase];
  }

  /** Returns the position of {@code site} in the seeded order in which sites send in a round. */
  public int getSlot(int site) {
    return (int) slotsBySite.mapForward(site);
  }

  public long getSendMillis(int slot, int phase, long round) {
    double fraction = (round + (double) slot / siteCount) / roundCounts[phase];
    return phaseStartMillis[phase] + (long) (fraction * phases.get(phase).durationMillis());
  }

  /** Returns how many records of {@code phase} belong to the sites below {@code site}. */
  long getQuotaStart(int site, int phase) {
    return Math.round(cumulativeShares[site] * phases.get(phase).recordCount());
  }

  /** Returns how many records {@code site} sends in {@code phase}. */
  long getQuota(int site, int phase) {
    return getQuotaStart(site + 1, phase) - getQuotaStart(site, phase);
  }

  /** Returns how many records {@code site} sends in total. */
  public long getRecordCount(int site) {
    return countRecordsBefore(site, phases.size());
  }

  /** Returns the record index that follows the frame of {@code site} in the given round. */
  public long getFrameEnd(int site, int phase, long round) {
    return countRecordsBefore(site, phase) + countRecordsInRounds(site, phase, round + 1);
  }

  /** Returns how many records {@code site} is scheduled to send before {@code timeMillis}. */
  public long countRecordsUntil(int site, long timeMillis) {
    int slot = getSlot(site);
    long recordCount = 0;
    for (int phase = 0; phase < phases.size(); phase++) {
      long low = 0;
      long high = roundCounts[phase];
      while (low < high) {
        long middle = (low + high) / 2;
        if (getSendMillis(slot, phase, middle) < timeMillis) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      recordCount += countRecordsInRounds(site, phase, low);
    }
    return recordCount;
  }

  /** Splits the record indexes from {@code start} up to {@code end} into scheduled frames. */
  public void visitFrames(int site, long start, long end, FrameVisitor visitor) {
    int slot = getSlot(site);
    long index = start;
    long phaseFirstIndex = 0;
    for (int phase = 0; phase < phases.size() && index < end; phase++) {
      long quota = getQuota(site, phase);
      while (index < Math.min(end, phaseFirstIndex + quota)) {
        long round =
            ((index - phaseFirstIndex + 1) * roundCounts[phase] - getDither(site, phase) - 1)
                / quota;
        long partEnd =
            Math.min(end, phaseFirstIndex + countRecordsInRounds(site, phase, round + 1));
        visitor.visitFrame(getSendMillis(slot, phase, round), partEnd - index);
        index = partEnd;
      }
      phaseFirstIndex += quota;
    }
  }

  private long countRecordsBefore(int site, int phase) {
    long recordCount = 0;
    for (int earlierPhase = 0; earlierPhase < phase; earlierPhase++) {
      recordCount += getQuota(site, earlierPhase);
    }
    return recordCount;
  }

  private long countRecordsInRounds(int site, int phase, long roundCount) {
    return (Math.multiplyExact(getQuota(site, phase), roundCount) + getDither(site, phase))
        / roundCounts[phase];
  }

  /** Varies the rounding by site, so that sites with few records use different rounds. */
  private long getDither(int site, int phase) {
    return Math.floorMod(HashCommon.murmurHash3((long) site), roundCounts[phase]);
  }
}
