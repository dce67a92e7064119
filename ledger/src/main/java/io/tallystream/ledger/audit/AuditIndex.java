package io.tallystream.ledger.audit;

import io.tallystream.protocol.proto.AuditIndexUpdate;
import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.StoredAuditItem;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The items of an {@link AuditStore} by batch, as a state machine without I/O. */
final class AuditIndex {
  /** Bounds the index when batches are tiny. */
  private static final long MAX_BATCH_COUNT = 1_000_000;

  final NavigableMap<Long, List<StoredAuditItem>> itemsByBatch = new TreeMap<>();
  final NavigableSet<Long> checkpointBatches = new TreeSet<>();
  private long firstBatch;
  private long lastBatch;
  private long expirableBytes;

  static boolean isPermanent(StoredAuditItem item) {
    return item.getKind() == AuditItem.Kind.FINAL_ROWS_VALUE;
  }

  /** Returns 0, or the batch of the checkpoint before which only final rows are kept. */
  long getFirstBatch() {
    return firstBatch;
  }

  long getLastBatch() {
    return lastBatch;
  }

  void applyUpdate(AuditIndexUpdate update) {
    Iterator<List<StoredAuditItem>> expired =
        itemsByBatch.subMap(firstBatch, update.getFirstBatch()).values().iterator();
    while (expired.hasNext()) {
      List<StoredAuditItem> items = expired.next();
      expirableBytes -= sumExpirableBytes(items);
      items.removeIf(item -> !isPermanent(item));
      if (items.isEmpty()) {
        expired.remove();
      }
    }
    firstBatch = update.getFirstBatch();
    lastBatch = update.getLastBatch();
    checkpointBatches.headSet(firstBatch).clear();
    for (StoredAuditItem item : update.getAddedItemsList()) {
      if (item.getBatch() >= firstBatch || isPermanent(item)) {
        itemsByBatch.computeIfAbsent(item.getBatch(), batch -> new ArrayList<>(1)).add(item);
        expirableBytes += sumExpirableBytes(List.of(item));
        if (item.getKind() == AuditItem.Kind.CHECKPOINT_VALUE) {
          checkpointBatches.add(item.getBatch());
        }
      }
    }
  }

  AuditIndexUpdate toImage() {
    AuditIndexUpdate.Builder image =
        AuditIndexUpdate.newBuilder().setFirstBatch(firstBatch).setLastBatch(lastBatch);
    itemsByBatch.values().forEach(image::addAllAddedItems);
    return image.build();
  }

  /** Returns the next checkpoint if the trail is over its limits, and otherwise the first batch. */
  long findRetainedBatch(long retentionBytes, long maxBatch) {
    Long next = checkpointBatches.higher(firstBatch);
    boolean overLimit = expirableBytes > retentionBytes || lastBatch - firstBatch > MAX_BATCH_COUNT;
    return overLimit && next != null && next <= maxBatch ? next : firstBatch;
  }

  private static long sumExpirableBytes(List<StoredAuditItem> items) {
    return items.stream()
        .filter(item -> !isPermanent(item))
        .mapToLong(item -> item.getPayload().getLength())
        .sum();
  }
}
