package io.tallystream.archive.records;

import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.RecordFile;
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
  /** A moved file whose batches through {@code end} were restored. */
  record RestoredPart(RecordFiles.Entry file, ArchivePosition end) {}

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

  /**
   * Returns the moved file with the restored batches after {@code exportedEnd}, if retention has
   * deleted manifests that their replay needs. Retention does not pass a restore's claim before the
   * export does, so the retained manifests before the next claim are those of that file.
   */
  Optional<RestoredPart> findRestoredPart(ArchivePosition exportedEnd) throws IOException {
    ArchiveReader reader = new ArchiveReader(store);
    long firstIndex = reader.findFirstIndex();
    if (firstIndex == 0
        || store.listObjects(ArchiveLayout.RECORD_CHECKPOINTS).stream()
            .flatMapToLong(key -> ArchiveLayout.parseNumber(key).stream())
            .anyMatch(index -> index + 1 >= firstIndex && index <= exportedEnd.getIndex())) {
      return Optional.empty();
    }
    List<RecordFiles.Entry> files =
        new RecordFiles(store).listAbandonedFiles(exportedEnd.getBatch());
    if (files.isEmpty()) {
      return Optional.empty();
    }
    ArchiveManifest last = reader.readManifest(Math.max(firstIndex, exportedEnd.getIndex()));
    Optional<ArchiveManifest> next = reader.findManifest(last.getIndex() + 1);
    while (next.filter(ArchiveManifest::hasArchivedBatch).isPresent()) {
      last = next.orElseThrow();
      next = reader.findManifest(last.getIndex() + 1);
    }
    ArchivePosition end = ManifestChain.getPosition(last);
    List<RecordFiles.Entry> matches =
        files.stream().filter(file -> containsPosition(file.descriptor(), end)).toList();
    return next.isPresent() && matches.size() == 1
        ? Optional.of(new RestoredPart(matches.get(0), end))
        : Optional.empty();
  }

  private static boolean containsPosition(RecordFile file, ArchivePosition position) {
    return file.getFirstBatch() <= position.getBatch()
        && position.getIndex() < file.getEnd().getIndex()
        && position.getTimeline() <= file.getEnd().getTimeline();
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
