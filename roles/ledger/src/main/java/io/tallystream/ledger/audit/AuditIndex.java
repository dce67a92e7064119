package io.tallystream.ledger.audit;

import io.tallystream.api.data.KeyHash;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.proto.AuditBatchRange;
import io.tallystream.protocol.proto.AuditIndexSegment;
import io.tallystream.protocol.proto.AuditIndexUpdate;
import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.AuditRejectSegment;
import io.tallystream.protocol.proto.StoredAuditItem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The items of an {@link AuditStore} by batch, as a state machine without I/O. It holds the items
 * of recent batches and all rejects. The others are in stored segments, which expire as a whole.
 * While the heap is short, older rejects are in stored reject segments too.
 */
final class AuditIndex {
  static final int FORMAT_VERSION = 2;

  private static final int CHECKPOINTS_PER_SEGMENT = 16;
  private static final int EXPIRED_BATCHES_PER_SEGMENT = 4096;

  private static final int HEAP_BYTES_PER_BATCH = 330;

  /** A reject segment returns to the heap as a whole, so it takes this fraction of the limit. */
  private static final int REJECT_SEGMENT_DIVISOR = 16;

  private static final int MAX_BATCHES_PER_REJECT_SEGMENT = 4096;

  final NavigableMap<Long, List<StoredAuditItem>> itemsByBatch = new TreeMap<>();
  final NavigableMap<Long, AuditIndexSegment> segmentsByStartBatch = new TreeMap<>();
  final NavigableMap<Long, AuditRejectSegment> rejectSegmentsByStartBatch = new TreeMap<>();
  final NavigableSet<Long> checkpointBatches = new TreeSet<>();

  /** The size of each batch's rejects, unless a later batch has carried them. */
  final NavigableMap<Long, Long> rejectBytesByBatch = new TreeMap<>();

  /** By the carrying batch, the batches whose carried rejects are yet to be deleted. */
  private final NavigableMap<Long, List<Long>> replacedBatches = new TreeMap<>();

  private long maxBatchCount = Long.MAX_VALUE;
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
    long hash = hashOwnRejects(batch);
    for (StoredAuditItem item : itemsByBatch.getOrDefault(batch, List.of())) {
      if (item.getKind() == AuditItem.Kind.CARRIED_REJECTS_VALUE
          && item.getPayload().getLength() > 0) {
        hash = KeyHash.combineHash(hash, item.getChecksum());
      }
    }
    return hash;
  }

  /** Returns {@link #hashRejects} for a batch that carries no rejects. */
  static long hashOwnRejects(long batch) {
    return KeyHash.combineHash(0, batch);
  }

  boolean hasCarriedAfter(long batch, long minBatch) {
    return lastCarryingBatch > batch && lastReplacedBatch >= minBatch;
  }

  /** Returns the first batch whose rejects are not deleted, or the batch after the last. */
  long findFirstUndeletedBatch() {
    long storedBatch =
        rejectSegmentsByStartBatch.isEmpty()
            ? lastBatch + 1
            : rejectSegmentsByStartBatch.firstKey();
    return Math.min(storedBatch, streamUndeletedBatches().min().orElse(storedBatch));
  }

  /** Like {@link #hashRejects}, for the batches from {@code minBatch} to {@code maxBatch}. */
  long hashUndeletedRejects(long minBatch, long maxBatch) {
    return streamUndeletedBatches()
        .filter(batch -> batch >= minBatch && batch <= maxBatch)
        .map(this::hashRejects)
        .sum();
  }

  /** The batches must have expired, and no reject segment may have batches on both sides. */
  void deleteRejectsBefore(long endBatch) {
    rejectSegmentsByStartBatch.headMap(endBatch).clear();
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
    removeItems(previousFirstBatch, firstBatch, this::outlivesBatch);
    update.getSegmentsList().forEach(this::putSegment);
    update.getRemovedRejectSegmentsList().forEach(rejectSegmentsByStartBatch::remove);
    update.getRejectSegmentsList().forEach(this::putRejectSegment);
    expireSegments(previousFirstBatch);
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

  /** Returns an update that changes nothing. */
  AuditIndexUpdate.Builder createUpdate() {
    return AuditIndexUpdate.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setFirstBatch(firstBatch)
        .setLastBatch(lastBatch)
        .setCarriedBatch(carriedBatch);
  }

  AuditIndexUpdate toImage() {
    AuditIndexUpdate.Builder image = createUpdate();
    itemsByBatch.values().forEach(image::addAllAddedItems);
    return image
        .addAllSegments(segmentsByStartBatch.values())
        .addAllRejectSegments(rejectSegmentsByStartBatch.values())
        .build();
  }

  void limitHeapBytes(long maxBytes) {
    maxBatchCount = maxBytes / HEAP_BYTES_PER_BATCH;
  }

  /** Returns the heap's limit on batches if no other limit is exceeded, and otherwise 0. */
  long findHeapBatchLimit(long retentionBytes) {
    return expirableBytes <= retentionBytes ? maxBatchCount : 0;
  }

  /** Returns the next checkpoint if the trail is over its limits, and otherwise the first batch. */
  long findRetainedBatch(long retentionBytes, long maxBatch) {
    Long next =
        checkpointBatches.ceiling(
            findSegment(firstBatch).map(AuditIndexSegment::getEndBatch).orElse(firstBatch + 1));
    boolean overLimit =
        expirableBytes > retentionBytes
            || Math.min(lastBatch - firstBatch, itemsByBatch.size()) > maxBatchCount;
    return overLimit && next != null && next <= maxBatch ? next : firstBatch;
  }

  Optional<AuditIndexSegment> findSegment(long batch) {
    return Optional.ofNullable(segmentsByStartBatch.floorEntry(batch))
        .map(Map.Entry::getValue)
        .filter(segment -> batch < segment.getEndBatch());
  }

  /** Returns the batches of the next segment, if one is due. All or none of them have expired. */
  Optional<IntervalSet.Interval> findDueSegment() {
    long storedEnd = getStoredEndBatch();
    long retainedStart = Math.max(storedEnd, firstBatch);
    List<Long> expired =
        itemsByBatch.subMap(storedEnd, retainedStart).keySet().stream()
            .limit(EXPIRED_BATCHES_PER_SEGMENT + 1)
            .toList();
    if (expired.size() > EXPIRED_BATCHES_PER_SEGMENT) {
      return Optional.of(
          new IntervalSet.Interval(storedEnd, expired.get(EXPIRED_BATCHES_PER_SEGMENT)));
    }
    List<Long> checkpoints =
        checkpointBatches.tailSet(retainedStart, false).stream()
            .limit(2 * CHECKPOINTS_PER_SEGMENT)
            .toList();
    if (checkpoints.size() < 2 * CHECKPOINTS_PER_SEGMENT) {
      return Optional.empty();
    }
    return Optional.of(
        expired.isEmpty()
            ? new IntervalSet.Interval(retainedStart, checkpoints.get(CHECKPOINTS_PER_SEGMENT - 1))
            : new IntervalSet.Interval(storedEnd, retainedStart));
  }

  /** Returns the items of the next reject segment; none unless half of the heap limit is used. */
  List<StoredAuditItem> findDueRejectItems() {
    long startBatch =
        Math.max(
            firstBatch,
            rejectSegmentsByStartBatch.isEmpty()
                ? 0
                : rejectSegmentsByStartBatch.lastEntry().getValue().getEndBatch());
    if (itemsByBatch.size() <= maxBatchCount / 2 || startBatch >= getStoredEndBatch()) {
      return List.of();
    }
    long batchCount =
        Math.min(MAX_BATCHES_PER_REJECT_SEGMENT, 1 + maxBatchCount / REJECT_SEGMENT_DIVISOR);
    List<Long> batches =
        streamStorableBatches(startBatch, getStoredEndBatch()).limit(batchCount).toList();
    return batches.size() < batchCount
        ? List.of()
        : batches.stream()
            .flatMap(batch -> itemsByBatch.getOrDefault(batch, List.of()).stream())
            .toList();
  }

  private long getStoredEndBatch() {
    return segmentsByStartBatch.isEmpty()
        ? 0
        : segmentsByStartBatch.lastEntry().getValue().getEndBatch();
  }

  /** Returns the batches whose only items in the heap are their own, uncarried rejects. */
  private Stream<Long> streamStorableBatches(long startBatch, long endBatch) {
    return rejectBytesByBatch.subMap(startBatch, endBatch).keySet().stream()
        .filter(
            batch ->
                itemsByBatch.getOrDefault(batch, List.of()).stream()
                    .allMatch(
                        item ->
                            item.getKind() == AuditItem.Kind.REJECTS_VALUE
                                && item.getInRejectLog()
                                && item.getPayload().getLength() > 0));
  }

  private void putRejectSegment(AuditRejectSegment segment) {
    for (long batch :
        streamStorableBatches(segment.getStartBatch(), segment.getEndBatch()).toList()) {
      forgetRejects(batch, batch + 1);
      itemsByBatch.remove(batch);
    }
    rejectSegmentsByStartBatch.put(segment.getStartBatch(), segment);
  }

  private void putSegment(AuditIndexSegment segment) {
    removeItems(segment.getStartBatch(), segment.getEndBatch(), AuditIndex::isRejects);
    AuditIndexSegment replaced = segmentsByStartBatch.put(segment.getStartBatch(), segment);
    expirableBytes +=
        segment.getExpirableBytes() - (replaced == null ? 0 : replaced.getExpirableBytes());
    checkpointBatches.addAll(segment.getCheckpointBatchesList());
    if (segment.getFinalRowFileIdsCount() > 0) {
      hasFinalRows = true;
    }
  }

  private void expireSegments(long startBatch) {
    for (AuditIndexSegment segment :
        List.copyOf(segmentsByStartBatch.subMap(startBatch, firstBatch).values())) {
      putSegment(
          segment.toBuilder()
              .clearExpirableBytes()
              .clearExpirableFileIds()
              .clearCheckpointBatches()
              .build());
      if (segment.getFinalRowFileIdsCount() == 0) {
        segmentsByStartBatch.remove(segment.getStartBatch());
      }
    }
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
      removeItems(batch, batch + 1, this::outlivesBatch);
    }
  }

  private void removeItems(long startBatch, long endBatch, Predicate<StoredAuditItem> isKept) {
    Iterator<List<StoredAuditItem>> batches =
        itemsByBatch.subMap(startBatch, endBatch).values().iterator();
    while (batches.hasNext()) {
      List<StoredAuditItem> items = batches.next();
      expirableBytes -= sumExpirableBytes(items);
      items.removeIf(isKept.negate());
      if (items.isEmpty()) {
        batches.remove();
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

  static long sumExpirableBytes(List<StoredAuditItem> items) {
    return items.stream()
        .filter(item -> !isFinalRows(item) && !isRejects(item))
        .mapToLong(item -> item.getPayload().getLength())
        .sum();
  }
}
