package io.tallystream.ledger.audit;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.ledger.store.DataLog;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.AuditIndexUpdate;
import io.tallystream.protocol.proto.AuditRejectSegment;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.StoredAuditItem;
import io.tallystream.runtime.log.CorruptDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Writes the reject segments of an {@link AuditIndex}, and answers the queries that need their
 * content. A segment never changes: its items return to the heap before any of them does. Damage
 * throws {@link CorruptDataException}.
 */
final class RejectSegmentStore {
  /** The scrubber, replication, the count of rejects and a query each read one at a time. */
  private static final int CACHED_SEGMENT_COUNT = 4;

  private final DataLog log;
  private final NavigableMap<Long, AuditRejectSegment> segments;
  private final Map<RecordReference, NavigableMap<Long, List<StoredAuditItem>>> cache =
      new LinkedHashMap<>(16, 0.75f, true);

  RejectSegmentStore(DataLog log, AuditIndex index) {
    this.log = log;
    segments = index.rejectSegmentsByStartBatch;
  }

  /** Durably stores {@code items}, which are in batch order. */
  AuditRejectSegment writeSegment(List<StoredAuditItem> items) throws IOException {
    RecordReference stored =
        log.appendBytes(
            ByteSlice.wrap(
                AuditIndexUpdate.newBuilder().addAllAddedItems(items).build().toByteArray()));
    log.sync();
    Set<Long> fileIds = new TreeSet<>(Set.of(stored.getFileId()));
    items.forEach(item -> fileIds.add(item.getPayload().getFileId()));
    return AuditRejectSegment.newBuilder()
        .setStartBatch(items.get(0).getBatch())
        .setEndBatch(items.get(items.size() - 1).getBatch() + 1)
        .setItems(stored)
        .setRejectBytes(sumPayloadBytes(items))
        .setRejectHash(sumHashes(items))
        .addAllFileIds(fileIds)
        .build();
  }

  /** Returns the segments that overlap the batches from {@code minBatch} to {@code maxBatch}. */
  List<AuditRejectSegment> listSegments(long minBatch, long maxBatch) {
    if (minBatch > maxBatch) {
      return List.of();
    }
    long startBatch = Objects.requireNonNullElse(segments.floorKey(minBatch), minBatch);
    return segments.subMap(startBatch, true, maxBatch, true).values().stream()
        .filter(segment -> segment.getEndBatch() > minBatch)
        .toList();
  }

  /** Returns the stored items of the batches from {@code minBatch} to {@code maxBatch}. */
  List<StoredAuditItem> listItems(long minBatch, long maxBatch) throws IOException {
    List<StoredAuditItem> items = new ArrayList<>();
    for (AuditRejectSegment segment : listSegments(minBatch, maxBatch)) {
      readSegment(segment).subMap(minBatch, true, maxBatch, true).values().forEach(items::addAll);
    }
    return items;
  }

  /** Returns the first listed batch from {@code minBatch} on, or {@link Long#MAX_VALUE}. */
  long findBatch(long minBatch) throws IOException {
    List<AuditRejectSegment> containing = listSegments(minBatch, minBatch);
    Long batch =
        containing.isEmpty()
            ? segments.ceilingKey(minBatch)
            : readSegment(containing.get(0)).ceilingKey(minBatch);
    return Objects.requireNonNullElse(batch, Long.MAX_VALUE);
  }

  long sumBytes(long minBatch, long maxBatch) throws IOException {
    return sumSegments(
        minBatch,
        maxBatch,
        AuditRejectSegment::getRejectBytes,
        RejectSegmentStore::sumPayloadBytes);
  }

  /** As {@link AuditIndex#hashUndeletedRejects}, for the listed batches. */
  long hashRejects(long minBatch, long maxBatch) throws IOException {
    return sumSegments(
        minBatch, maxBatch, AuditRejectSegment::getRejectHash, RejectSegmentStore::sumHashes);
  }

  List<Long> listFileIds() {
    return segments.values().stream()
        .flatMap(segment -> segment.getFileIdsList().stream())
        .toList();
  }

  /** Reads from the device the segments that start from {@code minBatch} to {@code maxBatch}. */
  void verifySegments(long minBatch, long maxBatch) throws IOException {
    log.verifyRecords(
        segments.subMap(minBatch, true, maxBatch, true).values().stream()
            .map(AuditRejectSegment::getItems)
            .toList());
  }

  /** Reads only the segments that the range covers in part. */
  private long sumSegments(
      long minBatch,
      long maxBatch,
      ToLongFunction<AuditRejectSegment> getSegmentSum,
      ToLongFunction<List<StoredAuditItem>> computeSum)
      throws IOException {
    long sum = 0;
    for (AuditRejectSegment segment : listSegments(minBatch, maxBatch)) {
      long lastBatch = segment.getEndBatch() - 1;
      sum +=
          segment.getStartBatch() >= minBatch && lastBatch <= maxBatch
              ? getSegmentSum.applyAsLong(segment)
              : computeSum.applyAsLong(
                  listItems(
                      Math.max(minBatch, segment.getStartBatch()), Math.min(maxBatch, lastBatch)));
    }
    return sum;
  }

  private NavigableMap<Long, List<StoredAuditItem>> readSegment(AuditRejectSegment segment)
      throws IOException {
    NavigableMap<Long, List<StoredAuditItem>> itemsByBatch = cache.get(segment.getItems());
    if (itemsByBatch == null) {
      itemsByBatch =
          ByteStrings.parseMessage(AuditIndexUpdate.parser(), log.readBytes(segment.getItems()))
              .getAddedItemsList()
              .stream()
              .collect(
                  Collectors.groupingBy(
                      StoredAuditItem::getBatch, TreeMap::new, Collectors.toList()));
      cache.put(segment.getItems(), itemsByBatch);
      if (cache.size() > CACHED_SEGMENT_COUNT) {
        cache.remove(cache.keySet().iterator().next());
      }
    }
    return itemsByBatch;
  }

  private static long sumPayloadBytes(List<StoredAuditItem> items) {
    return items.stream().mapToLong(item -> item.getPayload().getLength()).sum();
  }

  private static long sumHashes(List<StoredAuditItem> items) {
    return items.stream()
        .mapToLong(StoredAuditItem::getBatch)
        .distinct()
        .map(AuditIndex::hashOwnRejects)
        .sum();
  }
}
