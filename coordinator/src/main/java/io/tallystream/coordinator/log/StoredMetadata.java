package io.tallystream.coordinator.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.RaftEntry;
import io.tallystream.runtime.Disk;
import java.io.IOException;
import java.util.List;

/** Reads the metadata from coordinators' disks without running them. */
public final class StoredMetadata {
  private StoredMetadata() {}

  /** Applies the most recent of the logs, whose last entries may be uncommitted. */
  public static Metadata readLatest(List<? extends Disk> disks) throws IOException {
    LogStore.Recovered latest = null;
    for (Disk disk : disks) {
      LogStore.Recovered stored = LogStore.recoverStore(disk, Long.MAX_VALUE, true, 0);
      if (latest == null || Positions.isBefore(latest.getLastEntry(), stored.getLastEntry())) {
        latest = stored;
      }
    }
    if (latest == null) {
      return new Metadata();
    }
    List<ByteSlice> chunks = latest.snapshot().chunks().stream().map(ByteStrings::toSlice).toList();
    // The last chunk is the terminator.
    Metadata metadata =
        chunks.isEmpty()
            ? new Metadata()
            : Metadata.readSnapshot(chunks.subList(0, chunks.size() - 1));
    latest.entries().stream()
        .filter(RaftEntry::hasPayload)
        .forEach(entry -> metadata.applyEntry(ByteStrings.toSlice(entry.getPayload())));
    return metadata;
  }
}
