package io.tallystream.ledger.store;

import io.tallystream.runtime.Disk;
import io.tallystream.runtime.Metrics;
import java.io.IOException;

/**
 * What a store needs from its node.
 *
 * @param fileBytes the size of one data file
 * @param randomSeed differs every time that the store is opened
 */
public record StoreContext(Disk disk, Metrics metrics, long fileBytes, long randomSeed) {
  private static final int RESERVED_FILE_COUNT = 64;

  /**
   * Returns how much of {@code expendableBytes} to delete, so that the free space reaches their
   * size or that of the reserved files. The result is negative if there is more room.
   */
  public long computeShortageBytes(long expendableBytes) throws IOException {
    return Math.min(expendableBytes, RESERVED_FILE_COUNT * fileBytes) - disk.getUsableBytes();
  }
}
