package io.tallystream.cli.send;

import java.util.List;
import java.util.stream.Stream;

/** The cluster's set of accepted record ids. */
interface IdStore {
  /** Consecutive ids of one stream. */
  record IdRange(long siteId, long streamId, long firstSequence, long count) {
    private List<IdRange> splitRange() {
      long firstCount = count / 2;
      return List.of(
          new IdRange(siteId, streamId, firstSequence, firstCount),
          new IdRange(siteId, streamId, firstSequence + firstCount, count - firstCount));
    }
  }

  /** Returns how many ids of {@code ranges} are accepted. */
  long countIds(List<IdRange> ranges);

  /** Returns the ids of {@code ranges} that are not accepted. */
  default List<IdRange> listMissingIds(List<IdRange> ranges) {
    return bisectRanges(ranges, /* selectsAccepted= */ false);
  }

  default List<IdRange> listAcceptedIds(List<IdRange> ranges) {
    return bisectRanges(ranges, /* selectsAccepted= */ true);
  }

  private List<IdRange> bisectRanges(List<IdRange> ranges, boolean selectsAccepted) {
    long acceptedCount = countIds(ranges);
    if (acceptedCount == 0) {
      return selectsAccepted ? List.of() : ranges;
    }
    if (acceptedCount == ranges.stream().mapToLong(IdRange::count).sum()) {
      return selectsAccepted ? ranges : List.of();
    }
    List<IdRange> parts = ranges.size() == 1 ? ranges.get(0).splitRange() : ranges;
    int middleIndex = parts.size() / 2;
    return Stream.of(parts.subList(0, middleIndex), parts.subList(middleIndex, parts.size()))
        .flatMap(half -> bisectRanges(half, selectsAccepted).stream())
        .toList();
  }

  /** Uses up the ids without records, and returns once that is durable. */
  void addEmptyIds(List<IdRange> ranges) throws InterruptedException;
}
