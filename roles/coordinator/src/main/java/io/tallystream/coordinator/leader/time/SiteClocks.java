package io.tallystream.coordinator.leader.time;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.KeyHash;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.AllocatedRange;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Compares the event times of a sample of sites with the cluster's limit on future times. Only the
 * sites can show that the clocks of all nodes are equally behind.
 */
final class SiteClocks {
  static final AlarmType SITE_CLOCKS_AHEAD =
      new AlarmType(
          "site_clocks_ahead",
          "Check the nodes' clocks. If they are behind, correct them, run `tally time accept`, and send the rejects again.");

  private static final int MIN_SITE_COUNT = 3;
  private static final int MAX_SITE_COUNT = 64;
  private static final int MAX_SAMPLED_BLOCK_COUNT = 16;
  private static final long MAX_SAMPLE_AGE_MILLIS = Duration.ofMinutes(10).toMillis();

  private record Sample(long eventTimeMillis, long monotonicMillis) {}

  /** The sites with the lowest hashes, so that the order of the input does not select them. */
  private final NavigableMap<Long, Sample> samplesBySiteHash = new TreeMap<>();

  private final RunList runs = new RunList();
  private long sampledBatchCount;

  void sampleRanges(List<AllocatedRange> ranges, long nowMillis) {
    samplesBySiteHash
        .values()
        .removeIf(sample -> nowMillis - sample.monotonicMillis() > MAX_SAMPLE_AGE_MILLIS);
    List<ByteString> blocks =
        ranges.stream().flatMap(range -> range.getBlockRunsList().stream()).toList();
    int stride = (blocks.size() - 1) / MAX_SAMPLED_BLOCK_COUNT + 1;
    for (int index = Math.floorMod(sampledBatchCount++, stride);
        index < blocks.size();
        index += stride) {
      runs.readBlockRuns(blocks.get(index));
      sampleRuns(nowMillis);
    }
  }

  /** Returns the alarm's cause if most sampled sites are past {@code maxEventTimeMillis}. */
  Optional<String> findAlarmCause(long maxEventTimeMillis) {
    long[] futureTimes =
        samplesBySiteHash.values().stream()
            .mapToLong(Sample::eventTimeMillis)
            .filter(timeMillis -> timeMillis > maxEventTimeMillis)
            .sorted()
            .toArray();
    if (futureTimes.length < MIN_SITE_COUNT || futureTimes.length <= samplesBySiteHash.size() / 2) {
      return Optional.empty();
    }
    return Optional.of(
        "Most sites send event times in the future, around %s, and those records are rejected."
            .formatted(Instant.ofEpochSecond(futureTimes[futureTimes.length / 2] / 1000)));
  }

  private void sampleRuns(long nowMillis) {
    for (int index = 0; index < runs.getRunCount(); index++) {
      long siteHash = KeyHash.combineHash(0, runs.getSiteId(index));
      if (samplesBySiteHash.size() < MAX_SITE_COUNT || siteHash <= samplesBySiteHash.lastKey()) {
        samplesBySiteHash.put(siteHash, new Sample(runs.getMaxEventTime(index), nowMillis));
        if (samplesBySiteHash.size() > MAX_SITE_COUNT) {
          samplesBySiteHash.pollLastEntry();
        }
      }
    }
  }
}
