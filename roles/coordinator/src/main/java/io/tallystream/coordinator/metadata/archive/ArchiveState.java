package io.tallystream.coordinator.metadata.archive;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.coordinator.metadata.plans.PlanState;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.ArchiveChange;
import io.tallystream.protocol.proto.ArchiveMove;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.ArchiveSnapshot;
import io.tallystream.protocol.proto.ArchivedBatch;
import io.tallystream.protocol.proto.ArchivedBatchOrBuilder;
import io.tallystream.protocol.proto.LogPage;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.runtime.FeatureLevel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The archive's URL, the logged end of its chain, and the metadata entries that it still lacks. Any
 * leader can therefore write the next manifest, also after the log was compacted.
 */
public final class ArchiveState {
  private static final int MAX_MOVE_COUNT = 8;
  private static final int ENTRY_OVERHEAD_BYTES = 16;

  private final PlanState plans;
  private final List<ArchiveMove> moves = new ArrayList<>();
  private final NavigableMap<Long, ArchivedBatch> pendingBatches = new TreeMap<>();
  private ArchivedBatch.Builder nextBatch = ArchivedBatch.newBuilder();
  private ArchivePosition position = ArchivePosition.getDefaultInstance();
  private String url = "";
  private String fenceReason = "";
  private boolean paused;
  private long firstBatch;

  /** 0 unless a restore's claim at feature level 5 is all that precedes {@link #firstBatch}. */
  private long continuousBatch;

  public ArchiveState(PlanState plans) {
    this.plans = plans;
  }

  public boolean isEnabled() {
    return !url.isEmpty();
  }

  /** Returns the URL, which is empty if the cluster has no archive. */
  public String getUrl() {
    return url;
  }

  /** Returns the logged end of the chain. The archive may have further manifests. */
  public ArchivePosition getPosition() {
    return position;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Describes how another timeline has taken the archive over; empty if none has. */
  public String getFenceReason() {
    return fenceReason;
  }

  /** Returns whether the cluster must refuse input and reads. A pause overrides the fence. */
  public boolean isFenced() {
    return !fenceReason.isEmpty() && !paused;
  }

  /** Returns the latest moves to another store, oldest first. */
  public List<ArchiveMove> getMoves() {
    return Collections.unmodifiableList(moves);
  }

  /** Returns the first batch after the latest start or gap. */
  public long getFirstBatch() {
    return firstBatch;
  }

  /** Like {@link #getFirstBatch}, but a restore's claim that continues the chain is no gap. */
  public long getContinuousBatch() {
    return continuousBatch > 0 ? continuousBatch : firstBatch;
  }

  /**
   * Returns the first batch after {@code batch} that is neither logged as archived nor given up.
   */
  public long getNextBatch(long batch) {
    return Objects.requireNonNullElse(pendingBatches.higherKey(batch), plans.getIntentBatch() + 1);
  }

  /** Returns the manifest's content without its files, if {@code batch} awaits a manifest. */
  public Optional<ArchivedBatch.Builder> findPendingBatch(long batch) {
    return Optional.ofNullable(pendingBatches.get(batch))
        .map(pending -> pending.toBuilder().setPlan(plans.getPlan(batch)));
  }

  /** Returns the size of the entries of the batches that have an intent and await a manifest. */
  public long measurePendingBytes() {
    return pendingBatches.values().stream().mapToLong(ArchiveState::measureEntryBytes).sum();
  }

  /** Returns the size of the entries after the last intent, which only a further batch frees. */
  public long measureNextBatchBytes() {
    return measureEntryBytes(nextBatch);
  }

  public int getNextBatchEntryCount() {
    return nextBatch.getEntriesCount();
  }

  /** Applies {@code change} to a state that snapshots of {@code formatVersion} must hold. */
  public void applyChange(ArchiveChange change, int formatVersion) {
    switch (change.getBodyCase()) {
      case START -> applyStart(change.getStart(), formatVersion >= FeatureLevel.LEVEL_5);
      case PAUSED -> paused = change.getPaused();
      case FENCE_REASON -> fenceReason = change.getFenceReason();
      case POSITION -> applyPosition(change.getPosition());
      case SKIPPED_BATCH -> skipBatches(change.getSkippedBatch());
      case BODY_NOT_SET -> throw new MalformedDataException("archive change has no known body");
    }
  }

  /** Keeps an entry for the next manifest, once every other feature has applied it. */
  public void recordEntry(MetadataEntry entry, ByteSlice encoded, long previousIntentBatch) {
    if (!isEnabled()) {
      return;
    }
    if (!replaceIdleEntry(entry)) {
      // As in a log copy, only the link of a staged page matters.
      nextBatch.addEntries(
          entry.hasStagedPage()
              ? entry.toBuilder().setStagedPage(LogPage.getDefaultInstance()).build().toByteString()
              : ByteStrings.wrapSlice(encoded));
    }
    if (plans.getIntentBatch() > previousIntentBatch) {
      pendingBatches.put(
          plans.getIntentBatch(), nextBatch.setOutputDigests(entry.getOutputDigests()).build());
      nextBatch = ArchivedBatch.newBuilder();
    }
    if (entry.hasArchivePosition()) {
      applyPosition(entry.getArchivePosition());
    }
    // Only a release that was proposed during a pause passes a pending batch.
    skipBatches(plans.getReleasedBatch());
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    if (isEnabled() || paused) {
      snapshot.setArchive(
          ArchiveSnapshot.newBuilder()
              .setUrl(url)
              .setPosition(position)
              .setPaused(paused)
              .setFenceReason(fenceReason)
              .addAllPendingBatches(pendingBatches.values())
              .setNextBatch(nextBatch)
              .setFirstBatch(firstBatch)
              .setContinuousBatch(continuousBatch)
              .addAllMoves(moves));
    }
  }

  public void readSnapshot(MetadataSnapshot metadataSnapshot) {
    ArchiveSnapshot snapshot = metadataSnapshot.getArchive();
    url = snapshot.getUrl();
    position = snapshot.getPosition();
    paused = snapshot.getPaused();
    fenceReason = snapshot.getFenceReason();
    snapshot
        .getPendingBatchesList()
        .forEach(pending -> pendingBatches.put(pending.getOutputDigests().getBatch(), pending));
    nextBatch = snapshot.getNextBatch().toBuilder();
    firstBatch = snapshot.getFirstBatch();
    continuousBatch = snapshot.getContinuousBatch();
    moves.addAll(snapshot.getMovesList());
  }

  /**
   * Returns whether {@code entry} has replaced the last one. An entry of idle time overwrites every
   * value that the previous one has set, and a replay counts omitted entries by the next link.
   */
  private boolean replaceIdleEntry(MetadataEntry entry) {
    int lastIndex = nextBatch.getEntriesCount() - 1;
    if (lastIndex < 0 || !isReplaceableIdleEntry(entry)) {
      return false;
    }
    MetadataEntry last =
        ByteStrings.parseMessage(
            MetadataEntry.parser(), ByteStrings.toSlice(nextBatch.getEntries(lastIndex)));
    if (!isReplaceableIdleEntry(last)) {
      return false;
    }
    nextBatch.setEntries(
        lastIndex,
        entry.toBuilder()
            .setOmittedIdleEntryCount(last.getOmittedIdleEntryCount() + 1)
            .build()
            .toByteString());
    return true;
  }

  private static boolean isReplaceableIdleEntry(MetadataEntry entry) {
    return entry.hasIdleExpiryTimeMillis()
        && entry.getFormatVersion() >= FeatureLevel.LEVEL_5
        && entry.getLink().getBranchId() == entry.getLink().getPreviousBranchId();
  }

  private static long measureEntryBytes(ArchivedBatchOrBuilder batch) {
    long byteCount = 0;
    for (int index = 0; index < batch.getEntriesCount(); index++) {
      byteCount += ENTRY_OVERHEAD_BYTES + batch.getEntries(index).size();
    }
    return byteCount;
  }

  private void applyStart(ArchiveChange.Start start, boolean hasLevel5) {
    boolean isRestore = start.getPosition().getIndex() > 0;
    // An equal position means that the new URL leads to the same chain.
    if (hasLevel5 && isEnabled() && !isRestore && !start.getPosition().equals(position)) {
      recordMove(start.getUrl());
    }
    boolean continuesChain = isRestore && start.getPosition().getBatch() == plans.getIntentBatch();
    continuousBatch = hasLevel5 && continuesChain ? getContinuousBatch() : 0;
    url = start.getUrl();
    position = start.getPosition();
    paused = false;
    fenceReason = "";
    pendingBatches.clear();
    firstBatch = plans.getIntentBatch() + 1;
    nextBatch = ArchivedBatch.newBuilder().setFollowsGap(firstBatch != position.getBatch() + 1);
  }

  private void recordMove(String nextUrl) {
    moves.add(
        ArchiveMove.newBuilder()
            .setFormerUrl(url)
            .setPosition(position)
            .setNextUrl(nextUrl)
            .build());
    moves.removeIf(move -> move.getFormerUrl().equals(nextUrl));
    if (moves.size() > MAX_MOVE_COUNT) {
      moves.remove(0);
    }
  }

  private void applyPosition(ArchivePosition next) {
    if (next.getIndex() > position.getIndex()) {
      position = next;
      pendingBatches.headMap(next.getBatch(), true).clear();
    }
  }

  private void skipBatches(long lastBatch) {
    if (pendingBatches.floorKey(lastBatch) == null) {
      return;
    }
    pendingBatches.headMap(lastBatch, true).clear();
    firstBatch = lastBatch + 1;
    continuousBatch = 0;
    ArchivedBatch first = pendingBatches.get(firstBatch);
    if (first == null) {
      nextBatch.setFollowsGap(true);
    } else {
      pendingBatches.put(firstBatch, first.toBuilder().setFollowsGap(true).build());
    }
  }
}
