package io.tallystream.ledger.read;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the open scans of one kind, and the tasks that they run together. Scans take turns, so the
 * compute threads' queue does not grow with their number. Used on the main event loop.
 */
final class ScanBudget {
  static final int MAX_SCAN_COUNT = 256;

  private final int maxTaskCount;
  private final Set<RowScan<?>> waitingScans = new LinkedHashSet<>();
  private int scanCount;
  private int taskCount;

  ScanBudget(int maxTaskCount) {
    this.maxTaskCount = maxTaskCount;
  }

  boolean tryOpenScan() {
    if (scanCount == MAX_SCAN_COUNT) {
      return false;
    }
    scanCount++;
    return true;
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
  boolean tryStartTask(RowScan<?> scan) {
    if (taskCount == maxTaskCount) {
      waitingScans.add(scan);
      return false;
    }
    taskCount++;
    return true;
  }

  void finishTask() {
    taskCount--;
    while (taskCount < maxTaskCount && !waitingScans.isEmpty()) {
      Iterator<RowScan<?>> scans = waitingScans.iterator();
      RowScan<?> next = scans.next();
      scans.remove();
      next.startTasks();
    }
  }
}
