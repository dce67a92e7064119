package io.tallystream.ledger.audit;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.AuditItemId;
import io.tallystream.protocol.proto.AuditRepair;
import io.tallystream.protocol.proto.ScrubProgress;
import io.tallystream.protocol.proto.StoredAuditItem;
import io.tallystream.runtime.log.CorruptDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies every item of a store in the background, and replaces a damaged one with the bytes of
 * another copy, so that damage cannot accumulate in rows that nobody reads. Use it on one thread.
 */
public final class AuditScrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditScrubber.class);

  /** The usual pause between the calls of {@link #verifyItems}. */
  public static final long STEP_MILLIS = Timeouts.REPORT_MILLIS;

  private static final long REQUESTED_STEP_MILLIS = 20;
  private static final long STEP_BYTES = 8 << 20;
  private static final long MIN_PASS_MILLIS = 3_600_000;
  private static final int MAX_DAMAGED_ITEM_COUNT = 64;
  private static final int MAX_REQUESTS_PER_STEP = 8;

  /** What other threads may read. */
  private record Progress(long finishedId, OptionalLong passStartMillis, boolean isFast) {}

  private final AuditStore store;
  private final int shardIndex;
  private final List<StoredAuditItem> damagedItems = new ArrayList<>();

  /** Any thread adds to it. */
  private final Set<StoredAuditItem> failedReads = new LinkedHashSet<>();

  /** By damaged item that a read waits for, the other holders that do not have it. */
  private final Map<StoredAuditItem, Set<String>> lackingHoldersByItem = new HashMap<>();

  private long batch;
  private int itemIndex;
  private long nextSegmentBatch;
  private OptionalLong passStartMillis = OptionalLong.empty();
  private long passScrubId;
  private volatile long requestedScrubId;
  private volatile Progress progress = new Progress(0, OptionalLong.empty(), false);

  AuditScrubber(AuditStore store, int shardIndex) {
    this.store = store;
    this.shardIndex = shardIndex;
  }

  /** Has the next step start a fast pass, unless the id is 0 or repeated. Any thread may call. */
  public void requestScrub(long scrubId) {
    if (scrubId != 0) {
      requestedScrubId = scrubId;
    }
  }

  /** Any thread may call this. */
  public ScrubProgress getProgress(long nowMillis) {
    Progress current = progress;
    ScrubProgress.Builder result = ScrubProgress.newBuilder().setFinishedId(current.finishedId());
    current
        .passStartMillis()
        .ifPresent(startMillis -> result.setAgeMillis(nowMillis - startMillis));
    return result.build();
  }

  /** Returns the pause before the next {@link #verifyItems}. Any thread may call this. */
  public long getPauseMillis() {
    return progress.isFast() ? REQUESTED_STEP_MILLIS : STEP_MILLIS;
  }

  /** Does one step of a pass, and returns the requests to send to the other holders. */
  public List<AuditRepair> verifyItems(long nowMillis) throws IOException {
    long scrubId = requestedScrubId;
    if (scrubId != passScrubId) {
      store.rewriteIndex();
      passScrubId = scrubId;
      startPass(nowMillis);
    } else if (passStartMillis.isEmpty()) {
      startPass(nowMillis);
    }
    for (StoredAuditItem item : takeFailedReads()) {
      verifyOrErase(item);
      if (damagedItems.contains(item)
          && lackingHoldersByItem.putIfAbsent(item, new HashSet<>()) == null
          && item.getBatch() <= batch) {
        // The following items may be damaged too, and each would cost the reader another step.
        batch = item.getBatch();
        itemIndex = 0;
      }
    }
    boolean isAtEnd = verifyNextItems();
    removeDeletedItems(damagedItems);
    lackingHoldersByItem.keySet().retainAll(damagedItems);
    boolean isRequested = passScrubId != progress.finishedId();
    if (isRequested) { // As a read does, the request waits for the repairs.
      damagedItems.forEach(item -> lackingHoldersByItem.putIfAbsent(item, new HashSet<>()));
    }
    progress =
        isAtEnd && damagedItems.isEmpty()
            ? new Progress(passScrubId, passStartMillis, false)
            : new Progress(
                progress.finishedId(), progress.passStartMillis(), isRequested && !isAtEnd);
    if (isAtEnd && nowMillis - passStartMillis.orElseThrow() >= MIN_PASS_MILLIS) {
      startPass(nowMillis);
    }
    if (!damagedItems.isEmpty()) { // An item that no holder has must not hold up the others.
      damagedItems.add(damagedItems.remove(0));
    }
    List<AuditRepair> requests = new ArrayList<>();
    for (StoredAuditItem item : damagedItems.stream().limit(MAX_REQUESTS_PER_STEP).toList()) {
      requests.add(
          AuditRepair.newBuilder()
              .setItem(identifyItem(item, store.listItems(item.getBatch())))
              .build());
    }
    return requests;
  }

  private void startPass(long nowMillis) {
    passStartMillis = OptionalLong.of(nowMillis);
    batch = 0;
    itemIndex = 0;
    nextSegmentBatch = 0;
  }

  /** Reads the next items from the device, and returns whether they are the last. */
  private boolean verifyNextItems() throws IOException {
    List<StoredAuditItem> selected = new ArrayList<>();
    boolean isAtEnd = false;
    for (long byteCount = 0; byteCount < STEP_BYTES && !isAtEnd; ) {
      List<StoredAuditItem> items = store.listItems(batch);
      if (itemIndex < items.size()) {
        byteCount += items.get(itemIndex).getPayload().getLength();
        selected.add(items.get(itemIndex++));
      } else if (store.findNextBatch(batch) > 0) {
        batch = store.findNextBatch(batch);
        itemIndex = 0;
      } else {
        isAtEnd = true;
      }
    }
    if (nextSegmentBatch <= batch) {
      store.verifySegments(nextSegmentBatch, batch);
      nextSegmentBatch = batch + 1;
    }
    try {
      store.verifyPayloads(selected);
    } catch (CorruptDataException damage) {
      for (StoredAuditItem item : selected) {
        verifyOrErase(item);
      }
    }
    return isAtEnd;
  }

  /**
   * Applies an answer of {@code sender}, or returns the answer to its request. An empty payload
   * says that the holder does not have the item.
   */
  public Optional<AuditRepair> handleRepair(
      String sender, AuditRepair repair, Predicate<Set<String>> coversOtherHolders)
      throws IOException {
    AuditItemId id = repair.getItem();
    List<StoredAuditItem> batchItems = store.listItems(id.getBatch());
    StoredAuditItem item =
        batchItems.stream()
            .filter(candidate -> identifyItem(candidate, batchItems).equals(id))
            .findFirst()
            .orElse(null);
    if (item == null) {
      return repair.hasPayload()
          ? Optional.empty()
          : Optional.of(repair.toBuilder().setPayload(ByteString.EMPTY).build());
    }
    if (repair.hasPayload() && repair.getPayload().isEmpty()) {
      Set<String> lackingHolders = lackingHoldersByItem.get(item);
      if (lackingHolders != null
          && lackingHolders.add(sender)
          && coversOtherHolders.test(lackingHolders)) {
        // Its batch is not replicated yet, or the other copies have cut it into other items.
        throw store.eraseIndex(
            new CorruptDataException(
                "no other copy has the damaged item of batch=%d".formatted(item.getBatch())));
      }
      return Optional.empty();
    }
    if (repair.hasPayload()) {
      if (damagedItems.remove(item)) {
        store.rewriteItem(item, ByteStrings.toSlice(repair.getPayload()));
        LOGGER.info("Repaired an item of batch {} in the audit trail", item.getBatch());
      }
      return Optional.empty();
    }
    try {
      return Optional.of(
          repair.toBuilder().setPayload(ByteStrings.wrapSlice(store.readPayload(item))).build());
    } catch (CorruptDataException alsoDamaged) {
      return Optional.empty();
    }
  }

  /** Notes damage for repair, and throws if there is too much to repair item by item. */
  void verifyItem(StoredAuditItem item) throws IOException {
    try {
      store.readPayload(item);
    } catch (CorruptDataException damage) {
      addDamagedItem(item, damage);
    }
  }

  private void addDamagedItem(StoredAuditItem item, CorruptDataException damage)
      throws CorruptDataException {
    if (!damagedItems.contains(item)) {
      if (damagedItems.size() == MAX_DAMAGED_ITEM_COUNT) {
        throw damage;
      }
      damagedItems.add(item);
      store.reportDamage(damage);
    }
  }

  /** Has the next step repair {@code item}. Any thread may call this. */
  void reportFailedRead(StoredAuditItem item) {
    synchronized (failedReads) {
      failedReads.add(item);
    }
  }

  private List<StoredAuditItem> takeFailedReads() throws IOException {
    List<StoredAuditItem> items;
    synchronized (failedReads) {
      items = new ArrayList<>(failedReads);
      failedReads.clear();
    }
    removeDeletedItems(items);
    return items;
  }

  private void removeDeletedItems(List<StoredAuditItem> items) throws IOException {
    for (StoredAuditItem item : List.copyOf(items)) {
      if (!store.listItems(item.getBatch()).contains(item)) {
        items.remove(item);
      }
    }
  }

  private void verifyOrErase(StoredAuditItem item) throws IOException {
    try {
      store.verifyPayloads(List.of(item));
    } catch (CorruptDataException damage) {
      try {
        addDamagedItem(item, damage);
      } catch (CorruptDataException extensiveDamage) {
        throw store.eraseIndex(extensiveDamage);
      }
    }
  }

  private AuditItemId identifyItem(StoredAuditItem item, List<StoredAuditItem> batchItems) {
    List<StoredAuditItem> siblings =
        batchItems.stream().filter(other -> other.getKind() == item.getKind()).toList();
    return AuditItemId.newBuilder()
        .setShardIndex(shardIndex)
        .setBatch(item.getBatch())
        .setKind(item.getKind())
        .setChecksum(item.getChecksum())
        .setItemIndex(siblings.indexOf(item))
        .addAllItemLengths(siblings.stream().map(other -> other.getPayload().getLength()).toList())
        .build();
  }
}
