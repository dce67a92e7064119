package io.tallystream.worker.storage;

import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.worker.context.InputReporter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Reports damage to unreleased blocks as lost data. A start recovers recently released blocks as
 * unreleased, so damage stays pending until the leader has repeated its releases.
 */
final class DamagedBlocks {
  private final InputReporter reporter;
  private final Map<SegmentId, IntervalSet> pendingIndexesBySegment = new TreeMap<>();
  private boolean releasesConfirmed;

  DamagedBlocks(InputReporter reporter) {
    this.reporter = reporter;
  }

  void addBlock(BlockKey key) {
    if (releasesConfirmed) {
      reporter.recordDamagedBlock();
      return;
    }
    reporter.recordLostBlock();
    pendingIndexesBySegment
        .computeIfAbsent(key.segment(), segment -> new IntervalSet())
        .addInterval(key.index(), key.index() + 1);
  }

  void releaseBlocks(BlockInterval interval) {
    IntervalSet indexes = pendingIndexesBySegment.get(SegmentId.fromProto(interval.getSegment()));
    if (indexes != null) {
      indexes.removeInterval(interval.getStart(), interval.getEnd());
    }
  }

  /** Call it after applying the releases that answer an inventory of this start. */
  void confirmReleases() {
    releasesConfirmed = true;
    if (!listPendingBlocks().isEmpty()) {
      reporter.recordDamagedBlock();
    }
    pendingIndexesBySegment.clear();
  }

  List<BlockInterval> listPendingBlocks() {
    return pendingIndexesBySegment.entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().listIntervals().stream()
                    .map(indexes -> indexes.toBlockInterval(entry.getKey())))
        .toList();
  }
}
