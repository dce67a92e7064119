package io.tallystream.archive.records;

import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The exported files of batches that a restore has lost, and whose numbers the restored cluster
 * reuses. Every method blocks.
 */
public record AbandonedExports(ObjectStore store) {
  /**
   * Moves the abandoned files out of {@code records/}, and returns their new keys. It changes
   * nothing unless a restore has continued the chain, since missing manifests can be put back.
   */
  public List<ObjectKey> moveFilesIfRestored() throws IOException {
    RecordFiles files = new RecordFiles(store);
    List<RecordFiles.Entry> entries = files.listStoredFiles();
    int validCount = entries.size();
    while (validCount > 0 && isAbandoned(entries.get(validCount - 1).descriptor().getEnd())) {
      validCount--;
    }
    ArchivePosition validEnd = RecordFiles.getEnd(entries.subList(0, validCount));
    if (validCount == entries.size() || !isRestoredAfter(RecordFiles.getEnd(entries))) {
      return List.of();
    }
    // In this order, an interrupted call leaves consecutive files, the last of which is abandoned.
    new ReplayCheckpoints(store).deleteCheckpointsAfter(validEnd.getIndex());
    List<ObjectKey> movedKeys = new ArrayList<>();
    for (int index = entries.size() - 1; index >= validCount; index--) {
      movedKeys.add(0, files.moveToAbandoned(entries.get(index)));
    }
    return movedKeys;
  }

  /** Returns whether the chain ends before {@code position}, or has another manifest there. */
  boolean isAbandoned(ArchivePosition position) throws IOException {
    ArchiveReader reader = new ArchiveReader(store);
    Optional<ArchiveManifest> manifest = reader.findManifest(position.getIndex());
    return manifest.isPresent()
        ? !ManifestChain.getPosition(manifest.get()).equals(position)
        : position.getIndex() > reader.findLastIndex();
  }

  private boolean isRestoredAfter(ArchivePosition abandonedEnd) throws IOException {
    ArchiveReader reader = new ArchiveReader(store);
    ArchiveManifest last = reader.readManifest(reader.findLastIndex());
    // The lost manifests may include the claim of an earlier restore, with the same timeline.
    return last.hasClaim()
        || last.getIndex() >= abandonedEnd.getIndex()
        || last.getTimeline() > abandonedEnd.getTimeline();
  }
}
