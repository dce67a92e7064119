package io.tallystream.protocol.time;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.StreamTimesSnapshot;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The latest event time of all streams at past expiry times, back to the job's lag limit. */
final class EventTimeSamples {
  private static final int SAMPLES_PER_LAG = 64;

  /** By expiry time, the latest event time until the next sample. */
  private final NavigableMap<Long, Long> eventTimes = new TreeMap<>();

  void addSample(BatchTimes times, long latestEventTimeMillis) {
    long nowMillis = times.getExpiryTimeMillis();
    boolean extendsLast =
        !eventTimes.isEmpty()
            && nowMillis - eventTimes.lastKey() < times.getMaxLagMillis() / SAMPLES_PER_LAG;
    eventTimes.put(extendsLast ? eventTimes.lastKey() : nowMillis, latestEventTimeMillis);
    Long oldestNeeded = eventTimes.floorKey(nowMillis - times.getMaxLagMillis());
    if (oldestNeeded != null) {
      eventTimes.headMap(oldestNeeded).clear();
    }
  }

  /** Returns the latest event time at about {@code expiryTimeMillis}, or {@link Long#MIN_VALUE}. */
  long getEventTimeMillis(long expiryTimeMillis) {
    Map.Entry<Long, Long> sample = eventTimes.floorEntry(expiryTimeMillis);
    return sample == null ? Long.MIN_VALUE : sample.getValue();
  }

  void clear() {
    eventTimes.clear();
  }

  void writeSnapshot(StreamTimesSnapshot.Builder snapshot) {
    snapshot
        .addAllSampleExpiryTimes(eventTimes.keySet())
        .addAllSampleEventTimes(eventTimes.values());
  }

  void readSnapshot(StreamTimesSnapshot snapshot) {
    int sampleCount = snapshot.getSampleExpiryTimesCount();
    if (snapshot.getSampleEventTimesCount() != sampleCount) {
      throw new MalformedDataException(
          "sample_event_times must have sampleCount=%d elements".formatted(sampleCount));
    }
    for (int index = 0; index < sampleCount; index++) {
      eventTimes.put(snapshot.getSampleExpiryTimes(index), snapshot.getSampleEventTimes(index));
    }
  }
}
