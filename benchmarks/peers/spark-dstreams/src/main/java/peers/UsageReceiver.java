package peers;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.storage.StorageLevel;
import org.apache.spark.streaming.receiver.Receiver;

/**
 * Reliable receiver: store(Iterator) returns after the block is in the write-ahead log, and only
 * then does the acknowledged index advance. Each element packs CHUNK_RECORD_COUNT records.
 */
final class UsageReceiver extends Receiver<long[]> {
  static final int RECEIVER_COUNT = 4;
  static final int CHUNK_RECORD_COUNT = 1000;
  static final long PRELOAD_COUNT = Long.getLong("preloadCount", 0);
  static final Map<Integer, Long> ACKNOWLEDGED_INDEXES = new ConcurrentHashMap<>();
  static volatile long recordsPerSecond;
  private static final int BLOCKS_PER_SECOND = 4;

  private final int receiverIndex;

  UsageReceiver(int receiverIndex) {
    super(StorageLevel.MEMORY_AND_DISK_SER());
    this.receiverIndex = receiverIndex;
  }

  static long getAcknowledgedCount() {
    return ACKNOWLEDGED_INDEXES.entrySet().stream()
        .mapToLong(entry -> (entry.getValue() - entry.getKey() + PRELOAD_COUNT) / RECEIVER_COUNT)
        .sum();
  }

  @Override
  public void onStart() {
    new Thread(this::storeBlocks, "usage-receiver-" + receiverIndex).start();
  }

  @Override
  public void onStop() {}

  private void storeBlocks() {
    long index = receiverIndex - PRELOAD_COUNT;
    long deadlineNanos = System.nanoTime();
    while (!isStopped()) {
      long chunkCount = recordsPerSecond / RECEIVER_COUNT / BLOCKS_PER_SECOND / CHUNK_RECORD_COUNT;
      List<long[]> block = new ArrayList<>();
      while (block.size() < chunkCount) {
        long[] chunk = new long[4 * CHUNK_RECORD_COUNT];
        for (int offset = 0; offset < chunk.length; offset += 4, index += RECEIVER_COUNT) {
          chunk[offset] = UsageGenerator.getSubscriberId(index);
          chunk[offset + 1] = UsageGenerator.getEventTimeMs(index);
          chunk[offset + 2] = UsageGenerator.getUplinkBytes(index);
          chunk[offset + 3] = UsageGenerator.getDownlinkBytes(index);
        }
        block.add(chunk);
      }
      if (!block.isEmpty()) {
        store(block.iterator());
      }
      ACKNOWLEDGED_INDEXES.put(receiverIndex, index);
      deadlineNanos += 1_000_000_000L / BLOCKS_PER_SECOND;
      while (System.nanoTime() < deadlineNanos) {
        java.util.concurrent.locks.LockSupport.parkNanos(deadlineNanos - System.nanoTime());
      }
    }
  }
}
