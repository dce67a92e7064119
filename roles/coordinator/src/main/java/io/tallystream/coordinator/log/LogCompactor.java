package io.tallystream.coordinator.log;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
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

  /** For a lagging follower, the log grows to at most one part in this many of the heap. */
  private static final int LAGGING_HEAP_DIVISOR = 16;

  /** How often in a row {@link #startSnapshotIfBehind} yields to a lagging follower. */
  private static final int MAX_POSTPONED_COUNT = 4;

  private final RaftGroup group;
  private final RaftCodec codec;
  private final long intervalBytes;
  private final long intervalEntries;
  private final long maxLaggingIntervalBytes;
  private List<SnapshotChunk> latestChunks = new ArrayList<>();

  /** Most of what the last snapshot wrote, which includes the plans of the interval before it. */
  private long latestImageBytes;

  /** The size of the last snapshot with its reused chunks, all of which a follower must fetch. */
  private long wholeImageBytes;

  private long bytesSinceSnapshot;
  private int postponedCount;
  private int unfinishedSnapshotCount;

  LogCompactor(ClusterSpec spec, RaftGroup group, RaftCodec codec, long heapBytes) {
    this.maxLaggingIntervalBytes = heapBytes / LAGGING_HEAP_DIVISOR;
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
    wholeImageBytes = snapshot.getByteCount();
  }

  /** Returns the entry's position if a snapshot has started there and needs its image. */
  Optional<RaftPosition> recordAppliedEntry(RaftState state, long index) {
    RaftLog log = state.log();
    bytesSinceSnapshot += RaftCodec.getPayloadBytes(log.getLogEntry(index));
    // Another snapshot would restart a follower's transfer, or drop the entries that it needs next.
    boolean dueBySize =
        unfinishedSnapshotCount == 0
            && bytesSinceSnapshot >= getEffectiveIntervalBytes()
            && (bytesSinceSnapshot >= Math.min(wholeImageBytes, maxLaggingIntervalBytes)
                || !hasLaggingFollower(state, index));
    if (!dueBySize && index % intervalEntries != 0) {
      return Optional.empty();
    }
    return Optional.of(startSnapshot(log, index));
  }

  /** Like {@link #recordAppliedEntry}, however few entries were applied since the last snapshot. */
  Optional<RaftPosition> startSnapshotIfBehind(RaftState state) {
    RaftLog log = state.log();
    long appliedIndex = state.lastApplied();
    if (hasLaggingFollower(state, appliedIndex) && postponedCount++ < MAX_POSTPONED_COUNT) {
      return Optional.empty();
    }
    return unfinishedSnapshotCount == 0 && appliedIndex > log.snapshotIndex()
        ? Optional.of(startSnapshot(log, appliedIndex))
        : Optional.empty();
  }

  /** Returns whether a follower lacks entries that a snapshot at {@code index} would drop. */
  private boolean hasLaggingFollower(RaftState state, long index) {
    LeaderState leader = state.leaderState();
    if (leader == null) {
      return false;
    }
    long truncationIndex = findTruncationIndex(state.log(), index);
    return state.remoteMembers().stream()
        .anyMatch(peer -> leader.getFollowerState(peer).matchIndex() < truncationIndex);
  }

  private RaftPosition startSnapshot(RaftLog log, long index) {
    postponedCount = 0;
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
    wholeImageBytes = snapshot.getByteCount();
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
