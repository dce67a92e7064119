package io.tallystream.cli.send;

import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.site.IdRange;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.Stream;

/** The cluster's set of accepted record ids. */
interface IdStore {
  /** Returns how many ids of {@code ranges} are accepted. */
  long countIds(List<IdRange> ranges);

  default long countIds(RecordIdSet ids) {
    return countIds(
        ids.listRanges().stream()
            .map(
                range ->
                    new IdRange(
                        range.stream().siteId(),
                        range.stream().streamId(),
                        range.firstSequence(),
                        range.count()))
            .toList());
  }

  /** Returns the sites of the streams that any release may have derived from files. */
  LongSet listHashedSiteIds();

  /** Returns once the set has the ids of all input that was acknowledged before the call. */
  void waitForEarlierInput();

  /** Returns how many ids of a stream are accepted from {@code firstSequence} on. */
  default long countIdsFrom(long siteId, long streamId, long firstSequence) {
    return countIds(
        List.of(new IdRange(siteId, streamId, firstSequence, Long.MAX_VALUE - firstSequence)));
  }

  /** Returns the first unused sequence from {@code start} on, or {@code end} if that is less. */
  default long findUnusedSequence(StreamKey stream, long start, long end) {
    long acceptedCount =
        start == end
            ? 0
            : countIds(
                List.of(new IdRange(stream.siteId(), stream.streamId(), start, end - start)));
    if (acceptedCount == 0 || acceptedCount == end - start) {
      return start + acceptedCount;
    }
    long middle = start + (end - start) / 2;
    long sequence = findUnusedSequence(stream, start, middle);
    return sequence < middle ? sequence : findUnusedSequence(stream, middle, end);
  }

  default List<IdRange> listAcceptedIds(List<IdRange> ranges) {

    long acceptedCount = countIds(ranges);
    if (acceptedCount == 0) {
      return List.of();
    }
    if (acceptedCount == ranges.stream().mapToLong(IdRange::count).sum()) {
      return ranges;
    }
    List<IdRange> parts = ranges.size() == 1 ? splitRange(ranges.get(0)) : ranges;
    int middleIndex = parts.size() / 2;
    return Stream.of(parts.subList(0, middleIndex), parts.subList(middleIndex, parts.size()))
        .flatMap(half -> listAcceptedIds(half).stream())
        .toList();
  }

  private static List<IdRange> splitRange(IdRange range) {
    long middleSequence = range.firstSequence() + range.count() / 2;
    return List.of(
        range.withSequences(range.firstSequence(), middleSequence - 1),
        range.withSequences(middleSequence, range.getLastSequence()));
  }
}
