package io.tallystream.coordinator.leader.resends;

import io.tallystream.protocol.FrameRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The pending records of one round. The size of the workers' reports depends on the distinct id
 * ranges, so a limit on those admits any further resend of the same ids.
 */
final class ResendPage {
  /**
   * The main loop handles a page's reports in a row, which must take far less than the leader
   * timeout.
   */
  static final int MAX_PAGE_RANGES = 1 << 13;

  /** About what the workers compare in one round. The leader would match any more in vain. */
  private static final long MAX_PAGE_RECORDS = 1 << 19;

  private record IdRange(long siteId, long streamId, long firstSequence, int count) {}

  private final int maxIdRangeCount;
  private final List<FrameRange> ranges = new ArrayList<>();
  private final Set<IdRange> idRanges = new HashSet<>();
  private int offeredCount;
  private int prefixCount;
  private long recordCount;

  ResendPage(int maxIdRangeCount) {
    this.maxIdRangeCount = maxIdRangeCount;
  }

  /** Adds {@code records} unless their ids would exceed {@code maxIdRangeCount}. */
  void offerRange(FrameRange records) {
    IdRange ids =
        new IdRange(records.siteId(), records.streamId(), records.firstSequence(), records.count());
    if (idRanges.size() < maxIdRangeCount || idRanges.contains(ids)) {
      idRanges.add(ids);
      ranges.add(records);
      recordCount += records.count();
    }
    if (++offeredCount == ranges.size()) {
      prefixCount = offeredCount;
    }
  }

  boolean isFull() {
    return offeredCount >= MAX_PAGE_RANGES || recordCount >= MAX_PAGE_RECORDS;
  }

  List<FrameRange> getRanges() {
    return ranges;
  }

  int getIdRangeCount() {
    return idRanges.size();
  }

  /** Returns the last range before the first omitted one, after which the next page starts. */
  FrameRange getCursor() {
    return ranges.get(prefixCount - 1);
  }
}
