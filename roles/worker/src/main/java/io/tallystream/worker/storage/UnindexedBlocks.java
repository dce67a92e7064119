package io.tallystream.worker.storage;

import io.tallystream.worker.blob.StoredBlob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/** The synced blocks that no query has added to the {@link FrameIndex} yet. */
final class UnindexedBlocks {
  private static final int MIN_PURGE_COUNT = 1024;

  private final Deque<StoredBlob> ownBlocks = new ArrayDeque<>();
  private final Deque<StoredBlob> otherBlocks = new ArrayDeque<>();
  private int purgeCount = MIN_PURGE_COUNT;

  /** {@code own} says that this start of the worker received the block from sites. */
  void addBlock(StoredBlob record, boolean own) {
    (own ? ownBlocks : otherBlocks).add(record);
    if (ownBlocks.size() + otherBlocks.size() > purgeCount) {
      ownBlocks.removeIf(block -> !block.isReadable());
      otherBlocks.removeIf(block -> !block.isReadable());
      purgeCount = MIN_PURGE_COUNT + (ownBlocks.size() + otherBlocks.size()) * 9 / 8;
    }
  }

  boolean hasBlocks(boolean exhaustive) {
    return !ownBlocks.isEmpty() || (exhaustive && !otherBlocks.isEmpty());
  }

  /** Removes the newest blocks, up to about {@code pageBytes} of each kind. */
  List<StoredBlob> takePage(boolean exhaustive, long pageBytes) {
    List<StoredBlob> page = new ArrayList<>();
    takeNewest(ownBlocks, pageBytes, page);
    if (exhaustive) {
      takeNewest(otherBlocks, pageBytes, page);
    }
    Collections.reverse(page); // Ascending sequences take fewer bytes in the index.
    return page;
  }

  private static void takeNewest(Deque<StoredBlob> blocks, long pageBytes, List<StoredBlob> page) {
    long byteCount = 0;
    while (!blocks.isEmpty() && byteCount < pageBytes) {
      StoredBlob block = blocks.removeLast();
      if (block.isReadable()) {
        page.add(block);
        // A read takes at least a page of the disk.
        byteCount += Math.max(4096, block.getStoredBytes());
      }
    }
  }
}
