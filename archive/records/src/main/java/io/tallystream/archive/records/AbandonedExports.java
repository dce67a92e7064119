package io.tallystream.archive.records;

import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.InvalidArchiveException;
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
    // The copies precede the deletions, because they suspend retention if no checkpoint remains.
    List<ObjectKey> movedKeys = new ArrayList<>();
    for (RecordFiles.Entry entry : entries.subList(validCount, entries.size())) {
      movedKeys.add(files.copyToAbandoned(entry));
    }
    // In this order, an interrupted call leaves consecutive files, the last of which is abandoned.
    new ReplayCheckpoints(store).deleteCheckpointsAfter(validEnd.getIndex());
    for (int index = entries.size() - 1; index >= validCount; index--) {
      files.deleteFile(entries.get(index));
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

  /** Throws if a running export must not store {@code position}, because it is abandoned. */
  void checkPosition(ArchivePosition position) throws IOException {
    // The initial position has index 0 and no hash, and is valid for every chain.
    if (position.getIndex() > 0 && isAbandoned(position)) {
      throw new InvalidArchiveException(
          store,
          ArchiveLayout.getManifestKey(position.getIndex()),
          "is missing or was replaced after the export read its batch=%d. Put a missing manifest back; after a restore, run 'tally records export' again"
              .formatted(position.getBatch()));
    }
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
