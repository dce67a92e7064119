package io.tallystream.coordinator.leader.resends;

import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Pairs pending records with one stored original each. Its intervals hold {@code sequence - 1}, so
 * that their exclusive ends cannot overflow.
 */
final class OriginalMatcher {
  /** Records with the accepted values, and a worker that stores them. */
  record Original(FrameRange records, String replica) {}

  /** Pending records and, if one was found, the original with exactly their ids. */
  record Match(FrameRange resend, @Nullable Original original) {}

  private static final class StreamOriginals {
    final IntervalSet missingIds = new IntervalSet();
    final NavigableMap<Long, Original> originalsByFirstSequence = new TreeMap<>();
  }

  private final Map<StreamKey, StreamOriginals> streams = new LinkedHashMap<>();

  OriginalMatcher(List<FrameRange> resends) {
    for (FrameRange resend : resends) {
      streams
          .computeIfAbsent(getKey(resend), key -> new StreamOriginals())
          .missingIds
          .addInterval(resend.firstSequence() - 1, resend.getLastSequence());
    }
  }

  /** Returns the ids without an original, as disjoint runs that ascend within each stream. */
  RunList listMissingIds() {
    RunList runs = new RunList();
    streams.forEach(
        (key, stream) -> {
          for (Interval ids : stream.missingIds.listIntervals()) {
            runs.addRun(key.siteId(), key.streamId(), ids.start() + 1, ids.end() - ids.start(), 0);
          }
        });
    return runs;
  }

  boolean hasMissingIds() {
    return streams.values().stream().anyMatch(stream -> !stream.missingIds.isEmpty());
  }

  /** Uses {@code records} for those of their ids that have no original yet. */
  void addOriginal(FrameRange records, String replica) {
    StreamOriginals stream = streams.get(getKey(records));
    if (stream == null) {
      return;
    }
    for (Interval ids :
        stream.missingIds.listPresent(records.firstSequence() - 1, records.getLastSequence())) {
      stream.missingIds.removeInterval(ids.start(), ids.end());
      stream.originalsByFirstSequence.put(
          ids.start() + 1,
          new Original(records.sliceSequences(ids.start() + 1, ids.end()), replica));
    }
  }

  /** Splits one of the constructor's resends wherever its original changes. */
  List<Match> listMatches(FrameRange resend) {
    NavigableMap<Long, Original> originals =
        Objects.requireNonNull(streams.get(getKey(resend))).originalsByFirstSequence;
    List<Match> matches = new ArrayList<>(1);
    int offset = 0;
    while (offset < resend.count()) {
      long first = resend.firstSequence() + offset;
      long last = resend.getLastSequence();
      Map.Entry<Long, Original> lower = originals.floorEntry(first);
      Original original = null;
      if (lower != null && lower.getValue().records().getLastSequence() >= first) {
        FrameRange records = lower.getValue().records();
        last = Math.min(last, records.getLastSequence());
        original = new Original(records.sliceSequences(first, last), lower.getValue().replica());
      } else {
        Long nextFirst = originals.higherKey(first);
        last = nextFirst == null ? last : Math.min(last, nextFirst - 1);
      }
      FrameRange part = resend.sliceSequences(first, last);
      matches.add(new Match(part, original));
      offset += part.count();
    }
    return matches;
  }

  private static StreamKey getKey(FrameRange records) {
    return new StreamKey(records.siteId(), records.streamId());
  }
}
