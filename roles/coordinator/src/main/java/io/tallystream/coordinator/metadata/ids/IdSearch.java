package io.tallystream.coordinator.metadata.ids;

import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.QueriedRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Searches a {@link SequenceIndex} for the ranges of one request. However they overlap, it reads
 * each interval about once, and it holds the index's lock for one lookup at a time. Ids that are
 * added meanwhile may count as present or absent.
 */
public final class IdSearch {
  private final SequenceIndex index;

  /** By stream, the last sequence of each merged run of present ids so far, by its first. */
  private final Map<StreamKey, NavigableMap<Long, Long>> presentRunsByStream = new HashMap<>();

  /** Both ends are inclusive. */
  public record Run(long first, long last) {}

  IdSearch(SequenceIndex index) {
    this.index = index;
  }

  /** Returns the sum of the present ids of each of {@code runs}. */
  public long countIds(RunList runs) {
    // Holds sequence - 1, so that the end of a run at 2^63-1 does not overflow.
    Map<StreamKey, NavigableMap<Long, Integer>> depthChangesByStream = new LinkedHashMap<>();
    for (int run = 0; run < runs.getRunCount(); run++) {
      NavigableMap<Long, Integer> depthChanges =
          depthChangesByStream.computeIfAbsent(
              new StreamKey(runs.getSiteId(run), runs.getStreamId(run)), absent -> new TreeMap<>());
      long start = runs.getFirstSequence(run) - 1;
      depthChanges.merge(start, 1, Integer::sum);
      depthChanges.merge(start + runs.getCount(run), -1, Integer::sum);
    }
    return depthChangesByStream.entrySet().stream()
        .mapToLong(entry -> countIds(entry.getKey(), entry.getValue()))
        .sum();
  }

  private long countIds(StreamKey stream, NavigableMap<Long, Integer> depthChanges) {
    long idCount = 0;
    long start = 0;
    int depth = 0;
    for (Map.Entry<Long, Integer> change : depthChanges.entrySet()) {
      if (depth > 0) {
        synchronized (index) {
          idCount +=
              depth
                  * index.countIds(
                      stream.siteId(), stream.streamId(), start + 1, change.getKey() - start);
        }
      }
      start = change.getKey();
      depth += change.getValue();
    }
    return idCount;
  }

  /**
   * Returns the absent parts of {@code range}. Of more than {@code maxPartCount}, the last returned
   * one extends to the end of the last.
   */
  public List<Run> listAbsentParts(QueriedRange range, int maxPartCount) {
    StreamKey stream = new StreamKey(range.getSiteId(), range.getStreamId());
    long last = range.getLastSequence();
    List<Run> parts = new ArrayList<>();
    for (long position = range.getFirstSequence(); parts.size() < maxPartCount; ) {
      Run present = findNextRun(stream, position);
      if (present == null || present.first() > last) {
        parts.add(new Run(position, last));
        break;
      }
      if (present.first() > position) {
        long partLast =
            parts.size() < maxPartCount - 1
                ? present.first() - 1
                : findLastAbsentId(stream, present.first() - 1, last);
        parts.add(new Run(position, partLast));
      }
      if (present.last() >= last) {
        break;
      }
      position = present.last() + 1;
    }
    return parts;
  }

  private long findLastAbsentId(StreamKey stream, long absentSequence, long last) {
    long position = last;
    while (position > absentSequence) {
      Run present = findNextRun(stream, position);
      if (present == null || present.first() > position) {
        return position;
      }
      position = present.first() - 1;
    }
    return absentSequence;
  }

  /** Returns the lowest run of present ids that ends at or after {@code sequence}. */
  private @Nullable Run findNextRun(StreamKey stream, long sequence) {
    NavigableMap<Long, Long> known =
        presentRunsByStream.computeIfAbsent(stream, absent -> new TreeMap<>());
    Map.Entry<Long, Long> covering = known.floorEntry(sequence);
    if (covering != null && covering.getValue() >= sequence) {
      return new Run(covering.getKey(), covering.getValue());
    }
    Optional<IntervalSet.Interval> stored;
    synchronized (index) {
      stored = index.findNextInterval(stream.siteId(), stream.streamId(), sequence);
    }
    return stored.map(next -> mergeRun(known, next.start() + 1, next.end())).orElse(null);
  }

  /** Adds a run to {@code known}, and returns its union with those that it overlaps or adjoins. */
  private static Run mergeRun(NavigableMap<Long, Long> known, long first, long last) {
    Map.Entry<Long, Long> lower = known.floorEntry(first);
    long mergedFirst = lower != null && lower.getValue() >= first - 1 ? lower.getKey() : first;
    long mergedLast = last;
    for (Map.Entry<Long, Long> next = known.ceilingEntry(mergedFirst);
        next != null && next.getKey() - 1 <= mergedLast;
        next = known.ceilingEntry(mergedFirst)) {
      mergedLast = Math.max(mergedLast, next.getValue());
      known.remove(next.getKey());
    }
    known.put(mergedFirst, mergedLast);
    return new Run(mergedFirst, mergedLast);
  }
}
