package io.tallystream.protocol.archive;

import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.BackupDescriptor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Selects the backups from which the replay of billed records continues after the archive's start
 * or a gap. Without them, the records of the following batches could not be listed or reversed.
 */
public record ReplayOrigins(ArchiveReader reader) {
  /** Returns whether {@code backup} has every partition's state before {@code batch}, or later. */
  public static boolean canBridgeGap(BackupDescriptor backup, long batch) {
    return backup.getCheckpointBatchesCount() > 0
        && Collections.min(backup.getCheckpointBatchesList()) + 1 >= batch;
  }

  /**
   * Returns the earliest of {@code backups}, which are oldest first, after each gap that the export
   * of records has not passed. Blocks.
   */
  List<BackupDescriptor> selectBackups(List<BackupDescriptor> backups) throws IOException {
    if (backups.stream().allMatch(backup -> backup.getCheckpointBatchesCount() == 0)) {
      return List.of();
    }
    long exportedIndex =
        reader.listNumbers(ArchiveLayout.RECORD_CHECKPOINTS).stream().reduce(0L, Math::max);
    ArchiveManifest start = reader.readManifest(Math.max(exportedIndex, reader.findFirstIndex()));
    List<Long> gapEnds = new ArrayList<>();
    if (start.getIndex() > exportedIndex || (start.getIndex() == 0 && start.getBatch() > 0)) {
      gapEnds.add(start.getBatch() + (start.hasClaim() ? 1 : 0));
    }
    // A backup's first manifest may be the last one before its gap.
    long lastIndex = backups.get(backups.size() - 1).getFirstManifest().getIndex();
    if (lastIndex >= start.getIndex()) {
      addGapEnds(
          start,
          reader.findManifest(lastIndex + 1).orElse(reader.readManifest(lastIndex)),
          gapEnds);
    }
    return gapEnds.stream()
        .flatMap(batch -> backups.stream().filter(backup -> canBridgeGap(backup, batch)).limit(1))
        .toList();
  }

  /** Adds the batch after each gap between two manifests, by bisection. */
  private void addGapEnds(ArchiveManifest first, ArchiveManifest last, List<Long> gapEnds)
      throws IOException {
    // Without a gap, each manifest has the next batch, or is a claim with the next timeline.
    long indexCount = last.getIndex() - first.getIndex();
    if (last.getBatch() - first.getBatch() + last.getTimeline() - first.getTimeline()
        == indexCount) {
      return;
    }
    if (indexCount > 1) {
      ArchiveManifest middle = reader.readManifest(first.getIndex() + indexCount / 2);
      addGapEnds(first, middle, gapEnds);
      addGapEnds(middle, last, gapEnds);
    } else if (last.hasArchivedBatch()) {
      gapEnds.add(last.getBatch());
    }
  }
}
