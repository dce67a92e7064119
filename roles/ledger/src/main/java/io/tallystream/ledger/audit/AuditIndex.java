package io.tallystream.ledger.audit;

import io.tallystream.api.data.KeyHash;
import io.tallystream.protocol.proto.AuditBatchRange;
import io.tallystream.protocol.proto.AuditIndexUpdate;
import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.StoredAuditItem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The items of an {@link AuditStore} by batch, as a state machine without I/O. */
final class AuditIndex {
  static final int FORMAT_VERSION = 2;

  /** Bounds the index when batches are tiny. */
  private static final long MAX_BATCH_COUNT = 1_000_000;

  private static final int HEAP_BYTES_PER_BATCH = 330;

  final NavigableMap<Long, List<StoredAuditItem>> itemsByBatch = new TreeMap<>();
  final NavigableSet<Long> checkpointBatches = new TreeSet<>();

  /** The size of each batch's rejects, unless a later batch has carried them. */
  final NavigableMap<Long, Long> rejectBytesByBatch = new TreeMap<>();

  /** By the carrying batch, the batches whose carried rejects are yet to be deleted. */
  private final NavigableMap<Long, List<Long>> replacedBatches = new TreeMap<>();

  private long maxBatchCount = MAX_BATCH_COUNT;
  private long firstBatch;
  private long lastBatch;
  private long carriedBatch;

  /** The latest batch that carries rejects, and the latest batch whose rejects are carried. */
  private long lastCarryingBatch;

  private long lastReplacedBatch;
  private long expirableBytes;
  private long rejectBytes;
  private boolean keepsRejects;
  private volatile boolean hasFinalRows;

  static boolean isFinalRows(StoredAuditItem item) {
    return item.getKind() == AuditItem.Kind.FINAL_ROWS_VALUE;
  }

  static boolean isRejects(StoredAuditItem item) {
    return item.getKind() == AuditItem.Kind.REJECTS_VALUE
        || item.getKind() == AuditItem.Kind.CARRIED_REJECTS_VALUE;
  }

  /**
   * Returns 0, or the batch of the checkpoint before which only final rows and rejects are kept.
   */
  long getFirstBatch() {
    return firstBatch;
  }

  /** Any thread may call this. */
  boolean hasFinalRows() {
    return hasFinalRows;
  }

  long getLastBatch() {
    return lastBatch;
  }

  /** Returns the latest batch that is the only holder of the rejects that it carries, or 0. */
  long getCarriedBatch() {
    return carriedBatch;
  }

  /**
   * Returns what {@link #getCarriedBatch} may advance to once {@code replicatedAuditBatch} is
   * replicated.
   */
  long findCarriedBatch(long replicatedAuditBatch) {
    Long batch = replacedBatches.floorKey(replicatedAuditBatch);
    return batch == null ? carriedBatch : batch;
  }

  /**
   * Returns, as items of {@code batch}, the rejects that only later batches carry. They may be the
   * only copy of rejects up to {@code batch}, so a truncation must keep them.
   */
  List<StoredAuditItem> moveCarriedRejects(long batch) {
    return itemsByBatch.tailMap(batch, false).values().stream()
        .flatMap(List::stream)
        .filter(item -> item.getKind() == AuditItem.Kind.CARRIED_REJECTS_VALUE)
        .filter(item -> item.getBatch() <= carriedBatch && item.getPayload().getLength() > 0)
        .map(item -> item.toBuilder().setBatch(batch).build())
        .toList();
  }

  /** Returns a hash that is equal in the copies that hold the same rejects in {@code batch}. */
  long hashRejects(long batch) {
    long hash = KeyHash.combineHash(0, batch);
    for (StoredAuditItem item : itemsByBatch.getOrDefault(batch, List.of())) {
      if (item.getKind() == AuditItem.Kind.CARRIED_REJECTS_VALUE
          && item.getPayload().getLength() > 0) {
        hash = KeyHash.combineHash(hash, item.getChecksum());
      }
    }
    return hash;
  }

  boolean hasCarriedAfter(long batch, long minBatch) {
    return lastCarryingBatch > batch && lastReplacedBatch >= minBatch;
  }

  /** Returns the first batch whose rejects are not deleted, or the batch after the last. */
  long findFirstUndeletedBatch() {
    return streamUndeletedBatches().min().orElse(lastBatch + 1);
  }

  /** Like {@link #hashRejects}, for the batches from {@code minBatch} to {@code maxBatch}. */
  long hashUndeletedRejects(long minBatch, long maxBatch) {
    return streamUndeletedBatches()
        .filter(batch -> batch >= minBatch && batch <= maxBatch)
        .map(this::hashRejects)
        .sum();
  }

  void deleteRejectsBefore(long endBatch) {
    streamUndeletedBatches().filter(batch -> batch < endBatch).forEach(this::deleteRejects);
    forgetRejects(0, endBatch);
    replacedBatches.replaceAll(
        (carryingBatch, batches) -> batches.stream().filter(batch -> batch >= endBatch).toList());
  }

  private LongStream streamUndeletedBatches() {
    return Stream.concat(
            rejectBytesByBatch.keySet().stream(),
            replacedBatches.values().stream().flatMap(List::stream))
        .mapToLong(Long::longValue);
  }

  long getExpirableBytes() {
    return expirableBytes;
  }

  long sumRejectBytes(long endBatch) {
    return rejectBytes - sumValues(rejectBytesByBatch.tailMap(endBatch));
  }

  void applyUpdate(AuditIndexUpdate update) {
    long previousFirstBatch = firstBatch;
    firstBatch = update.getFirstBatch();
    lastBatch = update.getLastBatch();
    carriedBatch = update.getCarriedBatch();
    keepsRejects = update.getFormatVersion() >= FORMAT_VERSION;
    if (!keepsRejects) {
      forgetRejects(previousFirstBatch, firstBatch);
    }
    removeExpiredItems(previousFirstBatch, firstBatch);
    checkpointBatches.headSet(firstBatch).clear();
    for (StoredAuditItem item : update.getAddedItemsList()) {
      if (item.getBatch() >= firstBatch || outlivesBatch(item)) {
        addItem(item);
      }
    }
    NavigableMap<Long, List<Long>> due = replacedBatches.headMap(carriedBatch, true);
    due.values().forEach(batches -> batches.forEach(this::deleteRejects));
    due.clear();
  }

  AuditIndexUpdate toImage() {
    AuditIndexUpdate.Builder image =
        AuditIndexUpdate.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setFirstBatch(firstBatch)
            .setLastBatch(lastBatch)
            .setCarriedBatch(carriedBatch);
    itemsByBatch.values().forEach(image::addAllAddedItems);
    return image.build();
  }

  void limitHeapBytes(long maxBytes) {
    maxBatchCount = Math.min(MAX_BATCH_COUNT, maxBytes / HEAP_BYTES_PER_BATCH);
  }

  /** Returns the heap's limit on batches if no other limit is exceeded, and otherwise 0. */
  long findHeapBatchLimit(long retentionBytes) {
    return expirableBytes <= retentionBytes && maxBatchCount < MAX_BATCH_COUNT ? maxBatchCount : 0;
  }

  /** Returns the next checkpoint if the trail is over its limits, and otherwise the first batch. */
  long findRetainedBatch(long retentionBytes, long maxBatch) {
    Long next = checkpointBatches.higher(firstBatch);
    boolean overLimit = expirableBytes > retentionBytes || lastBatch - firstBatch > maxBatchCount;
    return overLimit && next != null && next <= maxBatch ? next : firstBatch;
  }

  private void addItem(StoredAuditItem item) {
    itemsByBatch.computeIfAbsent(item.getBatch(), batch -> new ArrayList<>(1)).add(item);
    expirableBytes += sumExpirableBytes(List.of(item));
    if (isFinalRows(item)) {
      hasFinalRows = true;
    }
    if (item.getKind() == AuditItem.Kind.CHECKPOINT_VALUE) {
      checkpointBatches.add(item.getBatch());
    }
    if (isRejects(item) && item.getPayload().getLength() > 0) {
      rejectBytesByBatch.merge(item.getBatch(), (long) item.getPayload().getLength(), Long::sum);
      rejectBytes += item.getPayload().getLength();
    }
    if (item.hasReplacedBatches()) {
      AuditBatchRange range = item.getReplacedBatches();
      Set<Long> hashes = new HashSet<>(range.getRejectHashesList());
      List<Long> batches =
          rejectBytesByBatch
              .subMap(range.getFirstBatch(), range.getLastBatch() + 1)
              .keySet()
              .stream()
              .filter(batch -> hashes.contains(hashRejects(batch)))
              .toList();
      batches.forEach(batch -> forgetRejects(batch, batch + 1));
      replacedBatches.put(item.getBatch(), batches);
      lastCarryingBatch = Math.max(lastCarryingBatch, item.getBatch());
      lastReplacedBatch = Math.max(lastReplacedBatch, range.getLastBatch());
    }
  }

  private void forgetRejects(long startBatch, long endBatch) {
    Map<Long, Long> forgotten = rejectBytesByBatch.subMap(startBatch, endBatch);
    rejectBytes -= sumValues(forgotten);
    forgotten.clear();
  }

  /** An item of a retained batch stays, empty, because a position counts the batch's items. */
  private void deleteRejects(long batch) {
    itemsByBatch
        .getOrDefault(batch, new ArrayList<>())
        .replaceAll(item -> isRejects(item) ? item.toBuilder().clearPayload().build() : item);
    if (batch < firstBatch) {
      removeExpiredItems(batch, batch + 1);
    }
  }

  private void removeExpiredItems(long startBatch, long endBatch) {
    Iterator<List<StoredAuditItem>> expired =
        itemsByBatch.subMap(startBatch, endBatch).values().iterator();
    while (expired.hasNext()) {
      List<StoredAuditItem> items = expired.next();
      expirableBytes -= sumExpirableBytes(items);
      items.removeIf(item -> !outlivesBatch(item));
      if (items.isEmpty()) {
        expired.remove();
      }
    }
  }

  private boolean outlivesBatch(StoredAuditItem item) {
    return isFinalRows(item)
        || (keepsRejects && isRejects(item) && item.getPayload().getLength() > 0)
        || (item.hasReplacedBatches()
            && (item.getBatch() >= carriedBatch || replacedBatches.containsKey(item.getBatch())));
  }

  private static long sumValues(Map<Long, Long> values) {
    return values.values().stream().mapToLong(Long::longValue).sum();
  }

  private static long sumExpirableBytes(List<StoredAuditItem> items) {
    return items.stream()
        .filter(item -> !isFinalRows(item) && !isRejects(item))
        .mapToLong(item -> item.getPayload().getLength())
        .sum();
  }
}
