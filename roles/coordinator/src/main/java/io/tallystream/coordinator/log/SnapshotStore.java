package io.tallystream.coordinator.log;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.protocol.proto.RaftSnapshotChunk;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import io.tallystream.runtime.log.UnreadableDataException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the newest snapshot on disk, as one file with one record per chunk. Retained plans are in
 * many snapshots, so the record of a chunk that is already stored only refers to it. Thread-safe.
 */
final class SnapshotStore {
  /** An earlier file is kept only if the next snapshot uses one part in this many of it. */
  private static final int MAX_FILE_BYTES_PER_USED_BYTE = 4;

  /** The scrub verifies consecutive records with one read, up to about this size. */
  private static final int SCRUB_READ_BYTES = 256 << 10;

  /** A store and its newest complete snapshot, or {@link Snapshot#NONE}. */
  record Recovered(
      SnapshotStore store, Snapshot snapshot, Optional<UnreadableDataException> readFailure) {}

  private record Position(long fileId, long offset) {}

  /** Identifies a chunk by the array that holds it, which never changes. */
  private static final class ChunkKey {
    private final ByteSlice data;

    ChunkKey(ByteString chunk) {
      data = ByteStrings.toSlice(chunk);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof ChunkKey key
          && key.data.array() == data.array()
          && key.data.offset() == data.offset()
          && key.data.length() == data.length();
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(data.array()) + data.offset();
    }
  }

  private final RecordLog files;

  /** By file, the size of the chunks that it holds itself. */
  private final Map<Long, Long> byteCountsByFile;

  private Map<ChunkKey, Position> storedChunks;
  private Snapshot storedSnapshot;

  /** The records of all files. The next one to be verified is first. */
  private final Deque<RecordLocation> locations;

  /** The number of {@link #locations} that the current pass of the scrub has yet to verify. */
  private int unverifiedCount;

  private SnapshotStore(RecordLog files, Recovery recovery) {
    this.files = files;
    storedSnapshot = recovery.newest;
    locations = recovery.locations;
    byteCountsByFile = recovery.byteCountsByFile;
    storedChunks = recovery.newestPositions;
  }

  static Recovered recoverStore(Disk disk, long randomSeed) throws IOException {
    Recovery recovery = new Recovery();
    RecordLog.Options options = new RecordLog.Options("metadata-snapshot", Long.MAX_VALUE, 0);
    RecordLog files = RecordLog.openLog(disk, options, randomSeed, recovery);
    SnapshotStore store = new SnapshotStore(files, recovery);
    // What is left of an incomplete snapshot stays until another one is durable.
    if (recovery.newest.getIndex() > 0 && recovery.readFailure == null) {
      store.deleteUnusedFiles(recovery.newestFileId);
    }
    return new Recovered(store, recovery.newest, Optional.ofNullable(recovery.readFailure));
  }

  /** Makes {@code snapshot} durable, unless a newer one already is. Returns the bytes written. */
  synchronized long writeSnapshot(Snapshot snapshot) throws IOException {
    return snapshot.getIndex() <= storedSnapshot.getIndex() ? 0 : writeChunks(snapshot);
  }

  /** Makes {@link #scrubRecords} verify every record once more. */
  synchronized void startScrubPass() {
    unverifiedCount = storedSnapshot.getIndex() == 0 ? 0 : locations.size();
  }

  /**
   * Verifies about {@code maxBytes} of the current pass. If a record is damaged or unreadable,
   * writes the whole snapshot again from memory, and returns the failure.
   */
  synchronized Optional<IOException> scrubRecords(long maxBytes) throws IOException {
    for (long byteCount = 0; unverifiedCount > 0 && byteCount < maxBytes; ) {
      List<RecordLocation> records =
          takeConsecutiveRecords(Math.min(SCRUB_READ_BYTES, maxBytes - byteCount));
      byteCount += records.stream().mapToLong(RecordLocation::length).sum();
      try {
        files.verifyRecords(records);
      } catch (IOException failure) {
        unverifiedCount = 0;
        storedChunks = Map.of();
        writeChunks(storedSnapshot);
        return Optional.of(failure);
      }
    }
    return Optional.empty();
  }

  /** Advances the pass by at least one record. */
  private List<RecordLocation> takeConsecutiveRecords(long maxBytes) {
    List<RecordLocation> records = new ArrayList<>();
    long startOffset = locations.getFirst().offset();
    RecordLocation last;
    do {
      last = locations.remove();
      locations.add(last);
      records.add(last);
    } while (--unverifiedCount > 0
        && last.getEndOffset() - startOffset < maxBytes
        && locations.getFirst().fileId() == last.fileId()
        && locations.getFirst().offset() == last.getEndOffset());
    return records;
  }

  private long writeChunks(Snapshot snapshot) throws IOException {
    List<ChunkKey> keys = snapshot.chunks().stream().map(ChunkKey::new).toList();
    Map<ChunkKey, Position> positions = findReusableChunks(keys);
    files.startNewFile();
    long writtenBytes = 0;
    // The records that refer to stored chunks are tiny, and share the next record's write.
    List<ByteSlice[]> records = new ArrayList<>();
    for (int chunkIndex = 0; chunkIndex < keys.size(); chunkIndex++) {
      RaftSnapshotChunk chunk = snapshot.getChunk(chunkIndex);
      Position position = positions.get(keys.get(chunkIndex));
      if (position != null) {
        chunk =
            chunk.toBuilder()
                .clearData()
                .setDataFileId(position.fileId())
                .setDataOffset(position.offset())
                .build();
      }
      records.add(new ByteSlice[] {ByteSlice.wrap(chunk.toByteArray())});
      if (position == null || chunkIndex == keys.size() - 1) {
        locations.addAll(files.appendRecords(records));
        records.clear();
        RecordLocation location = locations.getLast();
        positions.putIfAbsent(
            keys.get(chunkIndex), new Position(location.fileId(), location.offset()));
      }
      writtenBytes += chunk.getData().size();
    }
    files.sync();
    storedSnapshot = snapshot;
    storedChunks = positions;
    byteCountsByFile.put(files.getActiveFileId(), writtenBytes);
    deleteUnusedFiles(files.getActiveFileId());
    return writtenBytes;
  }

  private Map<ChunkKey, Position> findReusableChunks(List<ChunkKey> keys) {
    Map<ChunkKey, Position> positions = new HashMap<>();
    Map<Long, Long> usedBytesByFile = new HashMap<>();
    for (ChunkKey key : keys) {
      Position position = storedChunks.get(key);
      if (position != null && positions.put(key, position) == null) {
        usedBytesByFile.merge(position.fileId(), (long) key.data.length(), Long::sum);
      }
    }
    positions
        .values()
        .removeIf(
            position ->
                MAX_FILE_BYTES_PER_USED_BYTE * usedBytesByFile.getOrDefault(position.fileId(), 0L)
                    <= byteCountsByFile.getOrDefault(position.fileId(), 0L));
    return positions;
  }

  private void deleteUnusedFiles(long snapshotFileId) throws IOException {
    Set<Long> usedFileIds = new HashSet<>(List.of(snapshotFileId, files.getActiveFileId()));
    storedChunks.values().forEach(position -> usedFileIds.add(position.fileId()));
    byteCountsByFile.keySet().retainAll(usedFileIds);
    locations.removeIf(location -> !usedFileIds.contains(location.fileId()));
    for (long fileId : files.listFileIds()) {
      if (!usedFileIds.contains(fileId)) {
        files.deleteFile(fileId);
      }
    }
  }

  private static final class Recovery implements RecordLog.Visitor {
    private final Map<Position, ByteString> dataByPosition = new HashMap<>();
    private final Map<Long, Long> byteCountsByFile = new HashMap<>();
    private final List<ByteString> chunks = new ArrayList<>();
    private final Map<ChunkKey, Position> positions = new HashMap<>();
    private final Deque<RecordLocation> locations = new ArrayDeque<>();
    private long currentFileId;
    private Snapshot newest = Snapshot.NONE;
    private Map<ChunkKey, Position> newestPositions = Map.of();
    private long newestFileId;
    private @Nullable UnreadableDataException readFailure;

    @Override
    public void visitRecord(RecordLocation location, ByteSlice payload) {
      RaftSnapshotChunk chunk = ByteStrings.parseMessage(RaftSnapshotChunk.parser(), payload);
      locations.add(location);
      if (location.fileId() != currentFileId) {
        currentFileId = location.fileId();
        chunks.clear();
        positions.clear();
      }
      Position dataPosition = new Position(chunk.getDataFileId(), chunk.getDataOffset());
      if (chunk.hasData()) {
        dataPosition = new Position(location.fileId(), location.offset());
        dataByPosition.put(dataPosition, chunk.getData());
        byteCountsByFile.merge(currentFileId, (long) chunk.getData().size(), Long::sum);
      }
      ByteString data = dataByPosition.get(dataPosition);
      if (data == null) {
        return; // The chunk is lost.
      }
      chunks.add(data);
      positions.put(new ChunkKey(data), dataPosition);
      RaftPosition position = chunk.getPosition();
      if (chunks.size() == chunk.getChunkCount() && position.getIndex() >= newest.getIndex()) {
        newest = new Snapshot(position, List.copyOf(chunks));
        newestPositions = new HashMap<>(positions);
        newestFileId = currentFileId;
      }
    }

    @Override
    public void handleDamage(RecordLog.Damage damage) {
      // A snapshot with a lost chunk never reaches its chunk count.
    }

    @Override
    public void handleBadSector(long fileId, UnreadableDataException failure) {
      readFailure = failure;
    }
  }
}
