package io.tallystream.coordinator.log;

import io.microraft.impl.log.RaftLog;
import io.microraft.model.impl.log.DefaultSnapshotEntryOrBuilder;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.RaftPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Decides when to take a snapshot, and truncates the log in memory. Runs on the Raft loop.
 *
 * <p>MicroRaft's own snapshots count entries instead of bytes and need the image synchronously,
 * while the state machine runs on another loop. So this class installs a snapshot entry without
 * chunks and adds them when the image arrives. It does so at every index at which the library would
 * take a snapshot, which makes the library skip its own.
 */
final class LogCompactor {
  /** The library's ring buffer has this share of the interval as additional capacity. */
  private static final int RETAINED_ENTRIES_DIVISOR = 10;

  /** Two intervals of the log are in memory, so a large image's interval is a share of it. */
  private static final long LARGE_IMAGE_BYTES = 32 << 20;

  private static final int LARGE_IMAGE_DIVISOR = 16;

  private final RaftGroup group;
  private final RaftCodec codec;
  private final long intervalBytes;
  private final long intervalEntries;
  private List<SnapshotChunk> latestChunks = new ArrayList<>();

  /** Most of what the last snapshot wrote, which includes the plans of the interval before it. */
  private long latestImageBytes;

  private long bytesSinceSnapshot;
  private int unfinishedSnapshotCount;

  LogCompactor(ClusterSpec spec, RaftGroup group, RaftCodec codec) {
    this.group = group;
    this.codec = codec;
    this.intervalBytes = spec.getSetting(MetadataLogSettings.SNAPSHOT_INTERVAL_BYTES);
    this.intervalEntries = spec.getSetting(MetadataLogSettings.SNAPSHOT_INTERVAL_ENTRIES);
  }

  /** Returns the library's form of a snapshot that was read from disk. */
  SnapshotEntry restoreSnapshotEntry(Snapshot snapshot) {
    SnapshotEntry entry = createSnapshotEntry(snapshot.position());
    addChunks(snapshot);
    return entry;
  }

  /** Restarts the interval after the state was replaced by {@code snapshot}. */
  void recordInstalledSnapshot(Snapshot snapshot) {
    latestChunks = new ArrayList<>();
    bytesSinceSnapshot = 0;
  }

  /** Returns the entry's position if a snapshot has started there and needs its image. */
  Optional<RaftPosition> recordAppliedEntry(RaftLog log, long index) {
    bytesSinceSnapshot += RaftCodec.getPayloadBytes(log.getLogEntry(index));
    boolean dueBySize =
        unfinishedSnapshotCount == 0 && bytesSinceSnapshot >= getEffectiveIntervalBytes();
    if (!dueBySize && index % intervalEntries != 0) {
      return Optional.empty();
    }
    return Optional.of(startSnapshot(log, index));
  }

  /** Like {@link #recordAppliedEntry}, however few entries were applied since the last snapshot. */
  Optional<RaftPosition> startSnapshotIfBehind(RaftLog log, long appliedIndex) {
    return unfinishedSnapshotCount == 0 && appliedIndex > log.snapshotIndex()
        ? Optional.of(startSnapshot(log, appliedIndex))
        : Optional.empty();
  }

  private RaftPosition startSnapshot(RaftLog log, long index) {
    RaftPosition position = Positions.getPosition(log.getLogEntry(index));
    log.setSnapshot(createSnapshotEntry(position), findTruncationIndex(log, index));
    bytesSinceSnapshot = 0;
    unfinishedSnapshotCount++;
    return position;
  }

  /** Makes {@code snapshot} available to followers, unless a newer one has replaced it. */
  void recordImage(RaftLog log, Snapshot snapshot) {
    if (log.snapshotIndex() == snapshot.getIndex()) {
      addChunks(snapshot);
    }
  }

  void recordDurableSnapshot(long writtenBytes) {
    latestImageBytes = writtenBytes / 4 * 3;
    unfinishedSnapshotCount--;
  }

  private SnapshotEntry createSnapshotEntry(RaftPosition position) {
    latestChunks = new ArrayList<>();
    return new DefaultSnapshotEntryOrBuilder()
        .setTerm(position.getTerm())
        .setIndex(position.getIndex())
        .setSnapshotChunks(latestChunks)
        .setGroupMembersView(group.createMembersView())
        .build();
  }

  private void addChunks(Snapshot snapshot) {
    for (int chunkIndex = 0; chunkIndex < snapshot.chunks().size(); chunkIndex++) {
      latestChunks.add(codec.decodeChunk(snapshot.getChunk(chunkIndex)));
    }
  }

  private long getEffectiveIntervalBytes() {
    return Math.max(
        Math.max(intervalBytes, Math.min(latestImageBytes, LARGE_IMAGE_BYTES)),
        latestImageBytes / LARGE_IMAGE_DIVISOR);
  }

  /** One interval stays in memory, so that a briefly lagging follower needs no snapshot. */
  private long findTruncationIndex(RaftLog log, long snapshotIndex) {
    long minIndex = snapshotIndex - intervalEntries / RETAINED_ENTRIES_DIVISOR;
    long remainingBytes = getEffectiveIntervalBytes();
    long index = snapshotIndex;
    while (index > minIndex && remainingBytes > 0 && log.containsLogEntry(index)) {
      remainingBytes -= RaftCodec.getPayloadBytes(log.getLogEntry(index));
      index--;
    }
    return index;
  }
}
