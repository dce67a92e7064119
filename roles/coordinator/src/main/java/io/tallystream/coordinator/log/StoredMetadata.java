package io.tallystream.coordinator.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.logcopy.ReplicatedMetadata;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.RaftEntry;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.runtime.Disk;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Reads and writes the metadata on coordinators' disks without running them. */
public final class StoredMetadata {
  private record StoredLog(Metadata metadata, RaftPosition lastEntry) {}

  /** Raft positions order only the logs of one timeline. */
  private static final Comparator<StoredLog> LOG_ORDER =
      Comparator.<StoredLog>comparingInt(
              log -> log.metadata().getTimeline().getResolution().getHistoryNumber())
          .thenComparingLong(log -> log.metadata().getIntentBatch())
          .thenComparingInt(log -> log.lastEntry().getTerm())
          .thenComparingLong(log -> log.lastEntry().getIndex());

  private StoredMetadata() {}

  /** Returns the most recent log. Its last entries may be uncommitted. */
  public static Optional<Metadata> readLatest(List<? extends Disk> disks) throws IOException {
    StoredLog latest = null;
    for (Disk disk : disks) {
      LogStore.Recovered stored = LogStore.recoverStore(disk, Long.MAX_VALUE, true, 0);
      StoredLog log = new StoredLog(applyLog(stored), stored.getLastEntry());
      if (latest == null || LOG_ORDER.compare(latest, log) < 0) {
        latest = log;
      }
    }
    return Optional.ofNullable(latest).map(StoredLog::metadata);
  }

  /** Starts a new Raft log on an empty disk. Every member must get the same {@code chunks}. */
  public static void writeInitialSnapshot(Disk disk, List<ByteSlice> chunks, long randomSeed)
      throws IOException {
    LogStore store =
        LogStore.recoverStore(
                disk, MetadataLogSettings.SNAPSHOT_INTERVAL_BYTES.defaultValue(), true, randomSeed)
            .store();
    store.installSnapshot(
        new Snapshot(
            RaftPosition.newBuilder().setTerm(1).setIndex(1).build(),
            StateMachineDriver.appendTerminator(chunks)));
    store.syncChanges();
  }

  private static Metadata applyLog(LogStore.Recovered stored) {
    List<ByteSlice> chunks = stored.snapshot().chunks().stream().map(ByteStrings::toSlice).toList();
    // The last chunk is the terminator.
    ReplicatedMetadata state =
        chunks.isEmpty()
            ? new ReplicatedMetadata()
            : ReplicatedMetadata.readSnapshot(chunks.subList(0, chunks.size() - 1));
    stored.entries().stream()
        .filter(RaftEntry::hasPayload)
        .forEach(entry -> state.applyEntry(ByteStrings.toSlice(entry.getPayload())));
    return state.getMetadata();
  }
}
