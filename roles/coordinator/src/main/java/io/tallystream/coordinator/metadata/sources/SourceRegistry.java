package io.tallystream.coordinator.metadata.sources;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.events.EventConsumers;
import io.tallystream.protocol.proto.SourceEntry;
import io.tallystream.protocol.proto.SourcePage;
import io.tallystream.protocol.proto.SourceQuery;
import io.tallystream.protocol.proto.SourceRegistrySnapshot;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.proto.StreamEnd;
import io.tallystream.protocol.sources.ClosedIds;
import io.tallystream.protocol.sources.EvictedKeyDecision;
import io.tallystream.protocol.sources.FileKeys;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * The source registry's replicated state. Its content changes only while an allocation is applied,
 * so the preparation of an allocation or a snapshot may read it on another thread.
 */
public final class SourceRegistry {
  private static final int FIRST_FORMAT_VERSION = 4;
  private static final int PAGE_BYTES = 1 << 20;

  /** The heap that an entry takes besides the content of its key and value. */
  private static final int ENTRY_OVERHEAD_BYTES = 176;

  /** That of a hash table with the least load factor, 3/8. */
  private static final int FINGERPRINT_BYTES = 22;

  /** That of a run in {@link #closedIds} that is the only one of its stream. */
  private static final int CLOSED_RUN_BYTES = 240;

  private final NavigableMap<String, SourceEntry> entriesByKey = new TreeMap<>();

  /** The entries of deleted keys, which stay until no reader has to wait for their batches. */
  private final List<SourceEntry> tombstones = new ArrayList<>();

  private final LongSet fingerprints = new LongOpenHashSet();
  private final KafkaAdmission kafkaAdmission = new KafkaAdmission();
  private final RecordIdSet closedIds = new RecordIdSet();
  private final LongFunction<NavigableMap<Long, Long>> findLastSequences;
  private long changeCount;
  private long lastChangeBatch;
  private long retainedBytes;
  private boolean upgraded;

  /**
   * Creates an empty registry.
   *
   * @param findLastSequences maps a site to the last accepted sequence of each of its streams
   */
  public SourceRegistry(LongFunction<NavigableMap<Long, Long>> findLastSequences) {
    this.findLastSequences = findLastSequences;
  }

  public KafkaAdmission getKafkaAdmission() {
    return kafkaAdmission;
  }

  /** Returns the union of the {@link ClosedIds} entries, which the caller must not modify. */
  public RecordIdSet getClosedIds() {
    return closedIds;
  }

  /** Returns the source name of each replacement of a file that has started and not ended. */
  public List<String> listUnfinishedReplacements() {
    return listValues(FileKeys.UNFINISHED_PREFIX).values().stream()
        .map(value -> FileKeys.parseUnfinished(value).getSourceName())
        .toList();
  }

  /** Returns the value of {@code key}, which is empty if the key is absent. */
  public ByteString getValue(String key) {
    return entriesByKey.getOrDefault(key, SourceEntry.getDefaultInstance()).getValue();
  }

  /** Returns the values of the present keys that start with {@code prefix}. */
  public SortedMap<String, ByteString> listValues(String prefix) {
    SortedMap<String, ByteString> values = new TreeMap<>();
    streamEntries(prefix, "")
        .filter(entry -> !entry.getValue().isEmpty())
        .forEach(entry -> values.put(entry.getKey(), entry.getValue()));
    return values;
  }

  /** Returns the least cursor of the event consumers, if there are any. */
  public OptionalLong findConsumedEventBatch() {
    return listValues(EventConsumers.KEY_PREFIX).values().stream()
        .mapToLong(EventConsumers::decodeBatch)
        .min();
  }

  public boolean hasFingerprint(long fingerprint) {
    return fingerprints.contains(fingerprint);
  }

  /**
   * Returns a number that increases with each change of a value in this object. It is not
   * replicated.
   */
  public long getChangeCount() {
    return changeCount;
  }

  /** Returns the batch whose publication makes every change so far readable. */
  public long getLastChangeBatch() {
    return lastChangeBatch;
  }

  public long getRetainedBytes() {
    return retainedBytes + (long) FINGERPRINT_BYTES * fingerprints.size();
  }

  /**
   * Returns about how much {@code update} adds to {@link #getRetainedBytes}; it may be negative.
   */
  public long estimateGrowthBytes(SourceUpdate update) {
    long byteCount =
        FINGERPRINT_BYTES
            * update.getNewFingerprintsList().stream()
                .filter(value -> !hasFingerprint(value))
                .count();
    for (SourceUpdate.Change change : update.getChangesList()) {
      String key = change.getKey();
      ByteString value = getValue(key);
      if (!change.getValue().equals(value)) {
        byteCount +=
            (value.isEmpty() ? ENTRY_OVERHEAD_BYTES + key.length() : 0)
                + change.getValue().size()
                - value.size()
                + estimateClosedRunBytes(key, change.getValue());
      }
    }
    return byteCount;
  }

  /** Returns whether a release without the registry has written to the metadata log. */
  public boolean isUpgraded() {
    return upgraded;
  }

  public boolean awaitsEvictedKeyDecision() {
    return upgraded && getValue(EvictedKeyDecision.REGISTRY_KEY).isEmpty();
  }

  /** Returns the first page of the entries that {@code query} selects, deleted ones included. */
  public SourcePage readPage(SourceQuery query) {
    Stream<SourceEntry> entries =
        query.hasPrefix()
            ? streamEntries(query.getPrefix(), query.getAfterKey())
            : query.getKeysList().stream()
                .filter(key -> key.compareTo(query.getAfterKey()) > 0)
                .filter(entriesByKey::containsKey)
                .sorted()
                .map(key -> Objects.requireNonNull(entriesByKey.get(key)));
    SourcePage.Builder page = collectPage(entries.iterator()).setUpgraded(upgraded);
    for (int index = 0; index < query.getFingerprintsCount(); index++) {
      if (hasFingerprint(query.getFingerprints(index))) {
        page.addFingerprints(query.getFingerprints(index));
      }
    }
    if (query.hasSiteId()) {
      findLastSequences
          .apply(query.getSiteId())
          .forEach(
              (streamId, lastSequence) ->
                  page.addStreamEnds(
                      StreamEnd.newBuilder().setStreamId(streamId).setLastSequence(lastSequence)));
    }
    return page.build();
  }

  /** Records the format version of an applied entry or a loaded snapshot. */
  public void applyFormatVersion(int formatVersion) {
    upgraded |= formatVersion < FIRST_FORMAT_VERSION;
  }

  /** Applies {@code update} in {@code batch}, or returns false if a condition does not hold. */
  public boolean applyUpdate(SourceUpdate update, long batch) {
    if (!update.getChangesList().stream().allMatch(this::hasExpectedValue)
        || !areUnused(update.getUnusedIdsList())
        || update.getNewFingerprintsList().stream().anyMatch(this::hasFingerprint)) {
      return false;
    }
    fingerprints.addAll(update.getNewFingerprintsList());
    for (SourceUpdate.Change change : update.getChangesList()) {
      if (!change.getValue().equals(change.getExpectedValue())) {
        putEntry(change.getKey(), change.getValue(), batch);
      }
    }
    return true;
  }

  /** Drops the tombstones of the batches up to {@code publishedBatch}. */
  public void applyPublication(long publishedBatch) {
    for (SourceEntry tombstone : tombstones) {
      if (tombstone.getBatch() <= publishedBatch
          && entriesByKey.remove(tombstone.getKey(), tombstone)) {
        retainedBytes -= estimateBytes(tombstone);
      }
    }
    tombstones.removeIf(tombstone -> tombstone.getBatch() <= publishedBatch);
  }

  /** Appends the entries to {@code chunks}, and returns the section that counts those chunks. */
  public SourceRegistrySnapshot writeSnapshot(List<ByteSlice> chunks) {
    int pageCount = 0;
    for (Iterator<SourceEntry> entries = entriesByKey.values().iterator();
        entries.hasNext();
        pageCount++) {
      chunks.add(ByteSlice.wrap(collectPage(entries).build().toByteArray()));
    }
    LongList sorted = new LongArrayList(fingerprints);
    sorted.unstableSort(null);
    int pageSize = PAGE_BYTES / Long.BYTES;
    for (int start = 0; start < sorted.size(); start += pageSize, pageCount++) {
      LongList page = sorted.subList(start, Math.min(sorted.size(), start + pageSize));
      chunks.add(
          ByteSlice.wrap(SourcePage.newBuilder().addAllFingerprints(page).build().toByteArray()));
    }
    return SourceRegistrySnapshot.newBuilder()
        .setPageCount(pageCount)
        .setUpgraded(upgraded)
        .build();
  }

  /** Reads the entries from the end of {@code chunks}, and returns the chunks before them. */
  public List<ByteSlice> readSnapshot(SourceRegistrySnapshot snapshot, List<ByteSlice> chunks) {
    int pageCount = snapshot.getPageCount();
    if (pageCount < 0 || pageCount > chunks.size()) {
      throw new MalformedDataException(
          "source registry has pageCount=%d but chunkCount=%d".formatted(pageCount, chunks.size()));
    }
    upgraded |= snapshot.getUpgraded();
    int firstPageIndex = chunks.size() - pageCount;
    for (ByteSlice chunk : chunks.subList(firstPageIndex, chunks.size())) {
      SourcePage page = ByteStrings.parseMessage(SourcePage.parser(), chunk);
      fingerprints.addAll(page.getFingerprintsList());
      page.getEntriesList()
          .forEach(entry -> putEntry(entry.getKey(), entry.getValue(), entry.getBatch()));
    }
    return chunks.subList(0, firstPageIndex);
  }

  private boolean hasExpectedValue(SourceUpdate.Change change) {
    return getValue(change.getKey()).equals(change.getExpectedValue());
  }

  private boolean areUnused(List<SourceUpdate.UnusedIds> conditions) {
    Map<Long, NavigableMap<Long, Long>> lastSequencesBySite = new HashMap<>();
    for (SourceUpdate.UnusedIds ids : conditions) {
      if (lastSequencesBySite
          .computeIfAbsent(ids.getSiteId(), findLastSequences::apply)
          .subMap(ids.getStreamId(), true, Math.max(ids.getStreamId(), ids.getLastStreamId()), true)
          .values()
          .stream()
          .anyMatch(lastSequence -> lastSequence >= ids.getFirstSequence())) {
        return false;
      }
    }
    return true;
  }

  /** Copies {@code value}, which would otherwise retain the whole log entry or snapshot chunk. */
  private void putEntry(String key, ByteString value, long batch) {
    SourceEntry entry =
        SourceEntry.newBuilder()
            .setKey(key)
            .setValue(ByteString.copyFrom(value.asReadOnlyByteBuffer()))
            .setBatch(batch)
            .build();
    SourceEntry previous = entriesByKey.put(key, entry);
    retainedBytes += estimateBytes(entry) - (previous == null ? 0 : estimateBytes(previous));
    if (value.isEmpty()) {
      tombstones.add(entry);
    }
    kafkaAdmission.applyEntry(entry);
    if (key.startsWith(ClosedIds.KEY_PREFIX)) {
      closedIds.addRuns(entry.getValue());
    }
    retainedBytes += estimateClosedRunBytes(key, value);
    changeCount++;
    lastChangeBatch = Math.max(lastChangeBatch, batch);
  }

  private static long estimateClosedRunBytes(String key, ByteString value) {
    return key.startsWith(ClosedIds.KEY_PREFIX)
        ? (long) CLOSED_RUN_BYTES * RunList.sliceRows(value).rowCount()
        : 0;
  }

  private static int estimateBytes(SourceEntry entry) {
    return ENTRY_OVERHEAD_BYTES + entry.getKey().length() + entry.getValue().size();
  }

  private Stream<SourceEntry> streamEntries(String prefix, String afterKey) {
    String firstKey =
        afterKey.compareTo(prefix) < 0
            ? entriesByKey.ceilingKey(prefix)
            : entriesByKey.higherKey(afterKey);
    // A stream of a tail map would first count all of its entries.
    return Stream.iterate(
            firstKey, key -> key != null && key.startsWith(prefix), entriesByKey::higherKey)
        .map(key -> Objects.requireNonNull(entriesByKey.get(key)));
  }

  private static SourcePage.Builder collectPage(Iterator<SourceEntry> entries) {
    SourcePage.Builder page = SourcePage.newBuilder();
    long byteCount = 0;
    while (entries.hasNext() && byteCount < PAGE_BYTES) {
      SourceEntry entry = entries.next();
      page.addEntries(entry);
      byteCount += entry.getSerializedSize();
    }
    return page.setTruncated(entries.hasNext());
  }
}
