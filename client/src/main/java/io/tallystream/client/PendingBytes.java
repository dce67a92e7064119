package io.tallystream.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Bounds the memory of a client's pending sends. The frames that are held back for limited sites
 * count only for the sends of such sites, up to the bound. The total is therefore at most twice the
 * bound. Thread-safe.
 */
final class PendingBytes {
  private final long maxBytes;

  /** Each is a FIFO queue of the sends that wait, so that small ones do not starve a large one. */
  private final Lock unlimitedQueue = new ReentrantLock(true);

  private final Lock limitedQueue = new ReentrantLock(true);
  private final Map<Long, Long> heldBytesBySite = new HashMap<>();
  private long heldBytes;
  private long usedBytes;

  PendingBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Blocks until {@code byteCount}, which is at most the bound, fits. */
  void acquireBytes(List<Frame> frames, long byteCount) throws InterruptedException {
    boolean isAcquired = false;
    while (!isAcquired) {
      boolean isLimited = hasLimitedSite(frames);
      Lock queue = isLimited ? limitedQueue : unlimitedQueue;
      queue.lockInterruptibly();
      try {
        isAcquired = waitForBytes(frames, byteCount, isLimited);
      } finally {
        queue.unlock();
      }
    }
  }

  synchronized void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
    notifyAll();
  }

  /** Sets the memory of the frames that are held back for a site, which is 0 without a limit. */
  synchronized void setHeldBytes(long siteId, long byteCount) {
    heldBytes += byteCount - heldBytesBySite.getOrDefault(siteId, 0L);
    if (byteCount == 0) {
      heldBytesBySite.remove(siteId);
    } else {
      heldBytesBySite.put(siteId, byteCount);
    }
    notifyAll();
  }

  /** Returns false if the send belongs in the other queue. */
  private synchronized boolean waitForBytes(List<Frame> frames, long byteCount, boolean isLimited)
      throws InterruptedException {
    while (hasLimitedSite(frames) == isLimited) {
      if (usedBytes + byteCount <= maxBytes + (isLimited ? 0 : Math.min(heldBytes, maxBytes))) {
        usedBytes += byteCount;
        return true;
      }
      wait();
    }
    return false;
  }

  private synchronized boolean hasLimitedSite(List<Frame> frames) {
    return !heldBytesBySite.isEmpty()
        && frames.stream().anyMatch(frame -> heldBytesBySite.containsKey(frame.siteId()));
  }
}
