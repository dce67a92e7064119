package io.tallystream.archive.records;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.PartitionState;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveObjects;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.FetchResponse;
import io.tallystream.protocol.proto.ReplayCheckpoint;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Stores the state of a replay in the archive, and keeps the two latest versions. */
record ReplayCheckpoints(ObjectStore store) {
  private static final ObjectKey FILES = new ObjectKey("record-checkpoint-files");
  private static final int CHUNKS_PER_FILE = 16;
  private static final int RETAINED_COUNT = 2;

  /** Returns the latest checkpoint whose manifest is at or before {@code maxIndex}. */
  Optional<ReplayCheckpoint> findLatest(long maxIndex) throws IOException {
    List<ObjectKey> keys = listKeysBefore(ArchiveLayout.RECORD_CHECKPOINTS, maxIndex + 1);
    return keys.isEmpty()
        ? Optional.empty()
        : ArchiveObjects.findMessage(store, keys.get(keys.size() - 1), ReplayCheckpoint.parser());
  }

  List<ByteSlice> readImage(ReplayCheckpoint checkpoint, int partition) throws IOException {
    List<ByteSlice> chunks = new ArrayList<>();
    for (ArchivedFile file : checkpoint.getPartitions(partition).getFilesList()) {
      ByteStrings.parseMessage(FetchResponse.parser(), ArchiveObjects.readFile(store, file))
          .getItemsList()
          .forEach(chunk -> chunks.add(ByteStrings.toSlice(chunk)));
    }
    return chunks;
  }

  void writeCheckpoint(
      ArchivePosition position, List<PartitionState> states, Collection<ByteSlice> jars)
      throws IOException {
    String name = ArchiveLayout.formatNumber(position.getIndex());
    ObjectKey prefix = FILES.resolveChild(name);
    ReplayCheckpoint.Builder checkpoint = ReplayCheckpoint.newBuilder().setPosition(position);
    for (PartitionState state : states) {
      List<ByteString> chunks =
          state.writeCheckpoint().stream().map(ByteStrings::wrapSlice).toList();
      ReplayCheckpoint.Partition.Builder partition = ReplayCheckpoint.Partition.newBuilder();
      for (int start = 0; start < chunks.size(); start += CHUNKS_PER_FILE) {
        FetchResponse part =
            FetchResponse.newBuilder()
                .addAllItems(
                    chunks.subList(start, Math.min(chunks.size(), start + CHUNKS_PER_FILE)))
                .build();
        partition.addFiles(ArchiveObjects.writeFile(store, prefix, part.toByteArray()));
      }
      checkpoint.addPartitions(partition);
    }
    for (ByteSlice jar : jars) {
      checkpoint.addJars(ArchiveObjects.writeFile(store, prefix, jar.toByteArray()));
    }
    // An existing checkpoint of this manifest has the same state.
    ArchiveObjects.createMessage(
        store, ArchiveLayout.RECORD_CHECKPOINTS.resolveChild(name), checkpoint.build());
    deleteObsoleteCheckpoints();
  }

  /** Deletes the checkpoints of the manifests after {@code lastIndex}, with their files. */
  void deleteCheckpointsAfter(long lastIndex) throws IOException {
    for (ObjectKey parent : List.of(ArchiveLayout.RECORD_CHECKPOINTS, FILES)) {
      for (ObjectKey key : store.listObjects(parent)) {
        if (ArchiveLayout.parseNumber(key).orElse(lastIndex) > lastIndex) {
          store.deleteObject(key);
        }
      }
    }
  }

  private void deleteObsoleteCheckpoints() throws IOException {
    List<ObjectKey> keys = listKeysBefore(ArchiveLayout.RECORD_CHECKPOINTS, Long.MAX_VALUE);
    long firstIndex =
        ArchiveLayout.parseNumber(keys.get(Math.max(0, keys.size() - RETAINED_COUNT)))
            .orElseThrow();
    for (ObjectKey parent : List.of(ArchiveLayout.RECORD_CHECKPOINTS, FILES)) {
      for (ObjectKey key : listKeysBefore(parent, firstIndex)) {
        store.deleteObject(key);
      }
    }
  }

  private List<ObjectKey> listKeysBefore(ObjectKey parent, long endIndex) throws IOException {
    return store.listObjects(parent).stream()
        .filter(key -> ArchiveLayout.parseNumber(key).orElse(endIndex) < endIndex)
        .toList();
  }
}
