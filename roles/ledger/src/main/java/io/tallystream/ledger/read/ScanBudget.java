package io.tallystream.ledger.read;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Bounds the open scans of one kind, the tasks that they run together, and the heap of both. Scans
 * take turns, so the compute threads' queue does not grow with their number. Used on the main event
 * loop.
 */
final class ScanBudget {
  static final int MAX_SCAN_COUNT = 256;

  private final int maxTaskCount;
  private final Set<RowScan<?>> waitingScans = new LinkedHashSet<>();
  private final long maxBytes;
  private final long firstQueryBytes;
  private int scanCount;
  private int taskCount;
  private long heldBytes;
  private long taskBytes;

  /**
   * Creates a budget that one result may exceed, because its size is known only afterward.
   *
   * @param maxBytes the limit for the rows that scans hold, and again for their running tasks
   * @param firstQueryBytes what a query counts as while its scan knows no result's size
   */
  ScanBudget(int maxTaskCount, long maxBytes, long firstQueryBytes) {
    this.maxTaskCount = maxTaskCount;
    this.maxBytes = maxBytes;
    this.firstQueryBytes = firstQueryBytes;
  }

  /** Opens a scan, or returns why there is no room for another of the {@code scanKind}. */
  Optional<ReadFailure> tryOpenScan(String scanKind) {
    if (scanCount == MAX_SCAN_COUNT) {
      return Optional.of(
          new ReadFailure(
              ReadFailure.Kind.UNAVAILABLE, "%d %s are running".formatted(scanCount, scanKind)));
    }
    Optional<ReadFailure> refusal = checkHeldBytes(0, false);
    scanCount += refusal.isEmpty() ? 1 : 0;
    return refusal;
  }

  /**
   * Returns a refusal if the other scans leave no room to grow for one that holds {@code ownBytes}.
   * One that has {@code started} to deliver pages has twice the limit, so new ones fail first.
   */
  Optional<ReadFailure> checkHeldBytes(long ownBytes, boolean started) {
    return heldBytes - ownBytes <= (started ? 2 : 1) * maxBytes
        ? Optional.empty()
        : Optional.of(
            new ReadFailure(
                ReadFailure.Kind.UNAVAILABLE,
                "running scans hold %d bytes, and the node's heap allows %d"
                    .formatted(heldBytes - ownBytes, maxBytes)));
  }

  void addHeldBytes(long byteCount) {
    heldBytes += byteCount;
  }

  long getFirstQueryBytes() {
    return firstQueryBytes;
  }

  /** Returns whether a scan may prepare more than the page that its consumer needs next. */
  boolean allowsReadAhead() {
    return heldBytes + taskBytes < maxBytes / 2;
  }

  void closeScan(RowScan<?> scan) {
    scanCount--;
    waitingScans.remove(scan);
  }

  /** Returns how many tasks one scan may run at once, which also bounds its read-ahead. */
  int getScanParallelism() {
    return Math.max(2, maxTaskCount / Math.max(1, scanCount));
  }

  /** Returns whether {@code scan} may start a task. If not, it is advanced when its turn comes. */
  boolean tryStartTask(RowScan<?> scan, long byteCount) {
    if (!canStartTask()) {
      waitingScans.add(scan);
      return false;
    }
    taskCount++;
    taskBytes += byteCount;
    return true;
  }

  void finishTask(long byteCount) {
    taskCount--;
    taskBytes -= byteCount;
    while (canStartTask() && !waitingScans.isEmpty()) {
      Iterator<RowScan<?>> scans = waitingScans.iterator();
      RowScan<?> next = scans.next();
      scans.remove();
      next.startTasks();
    }
  }

  private boolean canStartTask() {
    return taskCount < maxTaskCount && taskBytes < maxBytes;
  }
}
