package io.tallystream.ledger.audit;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The unfinished scans of a store's rejects. Carrying moves rows from behind a scan's position to
 * ahead of it, where the scan would read them again. So carrying waits for the scans that read its
 * batches, and ends those for which it cannot wait.
 */
final class RejectScans {
  /** A reader that disconnects does not tell the shard, so its scan stops delaying after this. */
  private static final long MAX_IDLE_BATCH_COUNT = 1024;

  private static final int MAX_SCAN_COUNT = 4096;

  private record Scan(long firstBatch, long pinEndBatch) {}

  /** The least recently read scan is first. */
  private final Map<Long, Scan> scansById = new LinkedHashMap<>();

  private long lastScanId;

  /** Returns whether no row that the scan reads has moved since its first page. */
  boolean isValid(long scanId) {
    return scansById.containsKey(scanId);
  }

  /**
   * Records that a scan of the batches from {@code firstBatch} on has further pages, and returns
   * its id.
   *
   * @param scanId 0 for a new scan
   */
  long continueScan(long scanId, long firstBatch, long currentBatch) {
    scansById.remove(scanId);
    if (scansById.size() == MAX_SCAN_COUNT) {
      scansById.remove(scansById.keySet().iterator().next());
    }
    long id = scanId == 0 ? ++lastScanId : scanId;
    scansById.put(id, new Scan(firstBatch, currentBatch + MAX_IDLE_BATCH_COUNT));
    return id;
  }

  /** The scan stays valid, because its last query is repeated if the response is lost. */
  void finishScan(long scanId) {
    scansById.computeIfPresent(scanId, (id, scan) -> new Scan(scan.firstBatch(), 0));
  }

  /** Returns the first batch that an active scan reads, or {@code Long.MAX_VALUE}. */
  long findFirstPinnedBatch(long currentBatch) {
    return scansById.values().stream()
        .filter(scan -> currentBatch < scan.pinEndBatch())
        .mapToLong(Scan::firstBatch)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Invalidates the scans that read a batch up to {@code lastBatch}. */
  void invalidateScans(long lastBatch) {
    scansById.values().removeIf(scan -> scan.firstBatch() <= lastBatch);
  }
}
