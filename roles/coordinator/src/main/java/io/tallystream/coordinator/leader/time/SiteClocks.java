package io.tallystream.coordinator.leader.time;

import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.AllocatedRange;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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

  /** In ascending order of {@link Sample#monotonicMillis}. */
  private final Map<Long, Sample> samplesBySite = new LinkedHashMap<>();

  private final RunList runs = new RunList();

  void sampleRanges(List<AllocatedRange> ranges, long nowMillis) {
    ranges.stream()
        .flatMap(range -> range.getBlockRunsList().stream())
        .limit(MAX_SAMPLED_BLOCK_COUNT)
        .forEach(
            encodedRuns -> {
              runs.readBlockRuns(encodedRuns);
              for (int index = 0; index < Math.min(runs.getRunCount(), MAX_SITE_COUNT); index++) {
                addSample(
                    runs.getSiteId(index), new Sample(runs.getMaxEventTime(index), nowMillis));
              }
            });
    samplesBySite
        .values()
        .removeIf(sample -> nowMillis - sample.monotonicMillis() > MAX_SAMPLE_AGE_MILLIS);
  }

  /** Returns the alarm's cause if most sampled sites are past {@code maxEventTimeMillis}. */
  Optional<String> findAlarmCause(long maxEventTimeMillis) {
    long[] futureTimes =
        samplesBySite.values().stream()
            .mapToLong(Sample::eventTimeMillis)
            .filter(timeMillis -> timeMillis > maxEventTimeMillis)
            .sorted()
            .toArray();
    if (futureTimes.length < MIN_SITE_COUNT || futureTimes.length <= samplesBySite.size() / 2) {
      return Optional.empty();
    }
    return Optional.of(
        "Most sites send event times in the future, around %s, and those records are rejected."
            .formatted(Instant.ofEpochSecond(futureTimes[futureTimes.length / 2] / 1000)));
  }

  private void addSample(long siteId, Sample sample) {
    samplesBySite.remove(siteId);
    samplesBySite.put(siteId, sample);
    if (samplesBySite.size() > MAX_SITE_COUNT) {
      samplesBySite.remove(samplesBySite.keySet().iterator().next());
    }
  }
}
