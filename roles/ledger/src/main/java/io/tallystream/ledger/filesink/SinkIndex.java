package io.tallystream.ledger.filesink;

import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.protocol.proto.HistoryEntry;
import io.tallystream.protocol.proto.SinkChange;
import io.tallystream.protocol.proto.SinkImage;
import io.tallystream.protocol.proto.StoredPartition;
import io.tallystream.protocol.proto.StoredSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The file sink's metadata, as a state machine without I/O. Writes and recovery both go through
 * {@link #applyChange}. Callers synchronize on the instance.
 */
final class SinkIndex {
  /** A published batch's plan hash, and its output hashes by local index. */
  record Hashes(long planHash, List<Long> outputHashes) {}

  private static final int MAX_RECENT_BATCH_COUNT = 64;

  final NavigableMap<Long, HistoryEntry> history = new TreeMap<>();

  /** The latest batches since the index was opened. */
  final NavigableMap<Long, Hashes> recentHashes = new TreeMap<>();

  private final SinkSpec spec;
  private final PartitionIndex[] partitions;
  private WriteToken token;
  private long publishedBatch;
  private long planHash;
  private boolean rebuilding;
  private long historyBytes;

  SinkIndex(SinkSpec spec, SinkImage image) {
    if (!image.getIdentity().equals(spec.getIdentity())) {
      throw new IllegalStateException(
          "the ledger's files belong to [%s], but the configuration is [%s]"
              .formatted(image.getIdentity(), spec.getIdentity()));
    }
    this.spec = spec;
    token = new WriteToken(image.getEpoch(), image.getGeneration());
    publishedBatch = image.getPublishedBatch();
    planHash = image.getPlanHash();
    rebuilding = image.getRebuilding();
    partitions =
        image.getPartitionsList().stream().map(PartitionIndex::new).toArray(PartitionIndex[]::new);
    long batch = publishedBatch - image.getHistoryCount();
    for (HistoryEntry entry : image.getHistoryList()) {
      addHistory(++batch, entry);
    }
    if (!rebuilding) {
      rememberHashes();
    }
  }

  static SinkImage createEmptyImage(SinkSpec spec) {
    SinkImage.Builder image = SinkImage.newBuilder().setIdentity(spec.getIdentity());
    for (int partition : spec.listPartitions()) {
      image.addPartitions(
          StoredPartition.newBuilder()
              .setSnapshot(StoredSnapshot.newBuilder().setPartition(partition)));
    }
    return image.build();
  }

  /** Captures the state quickly. The result builds its image, once, and needs no lock. */
  Supplier<SinkImage> captureImage() {
    List<Supplier<StoredPartition>> captured =
        listPartitions().stream().map(PartitionIndex::captureState).toList();
    SinkImage.Builder image =
        SinkImage.newBuilder()
            .setIdentity(spec.getIdentity())
            .setEpoch(token.epoch())
            .setGeneration(token.generation())
            .setPublishedBatch(publishedBatch)
            .setPlanHash(planHash)
            .setRebuilding(rebuilding)
            .addAllHistory(history.values());
    return () -> image.addAllPartitions(captured.stream().map(Supplier::get).toList()).build();
  }

  void applyChange(SinkChange change) {
    switch (change.getChangeCase()) {
      case RAISED_EPOCH -> token = new WriteToken(change.getRaisedEpoch(), token.generation());
      case COMMITTED ->
          change
              .getCommitted()
              .getCommitsList()
              .forEach(commit -> getPartition(commit.getPartition()).unpublished.add(commit));
      case PUBLISHED -> applyPublish(change.getPublished());
      case DISCARDED -> applyDiscard(change.getDiscarded());
      case BOOTSTRAPPED ->
          partitions[spec.getLocalIndex(change.getBootstrapped().getSnapshot().getPartition())] =
              new PartitionIndex(change.getBootstrapped());
      case RESTORED -> {
        LayerStack keyed = getPartition(change.getRestored().getPartition()).keyed;
        keyed.replaceSnapshot(
            keyed.getSnapshot().toBuilder()
                .addAllChunks(change.getRestored().getChunksList())
                .build());
      }
      case COMPACTED ->
          getPartition(change.getCompacted().getPartition())
              .keyed
              .replaceSnapshot(change.getCompacted());
      case COMPACTED_STATE ->
          getPartition(change.getCompactedState().getPartition())
              .replaceStateImage(change.getCompactedState(), getFirstHistoryBatch());
      case FIRST_HISTORY_BATCH -> deleteHistoryBefore(change.getFirstHistoryBatch());
      case CHANGE_NOT_SET ->
          throw new IllegalStateException("the ledger's index has an unknown change");
    }
  }

  WriteToken getToken() {
    return token;
  }

  long getPublishedBatch() {
    return publishedBatch;
  }

  long getPlanHash() {
    return planHash;
  }

  boolean isRebuilding() {
    return rebuilding;
  }

  long getHistoryBytes() {
    return historyBytes
        + Arrays.stream(partitions).mapToLong(PartitionIndex::getRetiredBytes).sum();
  }

  long getFirstHistoryBatch() {
    return publishedBatch + 1 - history.size();
  }

  PartitionIndex getPartition(int partition) {
    return partitions[spec.getLocalIndex(partition)];
  }

  boolean isReadable(long batch, int partition) {
    return !rebuilding
        && batch <= publishedBatch
        && batch >= getPartition(partition).getFirstBatch();
  }

  List<PartitionIndex> listPartitions() {
    return List.of(partitions);
  }

  private void applyPublish(SinkChange.Published published) {
    publishedBatch = published.getBatch();
    planHash = published.getPlanHash();
    for (PartitionIndex partition : partitions) {
      partition.publishCommits(publishedBatch);
    }
    if (!rebuilding) {
      addHistory(publishedBatch, published.getEntry());
    }
    rebuilding = false;
    rememberHashes();
  }

  private void rememberHashes() {
    recentHashes.put(
        publishedBatch,
        new Hashes(
            planHash, Arrays.stream(partitions).map(PartitionIndex::getOutputHash).toList()));
    recentHashes.headMap(publishedBatch - MAX_RECENT_BATCH_COUNT).clear();
  }

  private void applyDiscard(boolean rebuild) {
    token = new WriteToken(token.epoch(), token.generation() + 1);
    rebuilding |= rebuild;
    if (rebuilding) {
      publishedBatch = 0;
      planHash = 0;
      recentHashes.clear();
      deleteHistoryBefore(Long.MAX_VALUE);
    }
    for (int index = 0; index < partitions.length; index++) {
      if (rebuilding) {
        partitions[index] = new PartitionIndex(StoredPartition.getDefaultInstance());
      }
      partitions[index].unpublished.clear();
    }
  }

  private void addHistory(long batch, HistoryEntry entry) {
    history.put(batch, entry);
    historyBytes += entry.getByteCount();
  }

  private void deleteHistoryBefore(long batch) {
    while (!history.isEmpty() && history.firstKey() < batch) {
      historyBytes -= history.pollFirstEntry().getValue().getByteCount();
    }
    for (PartitionIndex partition : partitions) {
      partition.dropRetiredStates(batch);
    }
  }
}
