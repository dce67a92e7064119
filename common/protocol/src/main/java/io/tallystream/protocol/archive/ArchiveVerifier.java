package io.tallystream.protocol.archive;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivedBatch;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads every retained manifest of an archive, and every file that one names. Blocks. */
public final class ArchiveVerifier {
  /** Consecutive batches that a replay can cross. */
  public record BatchRange(long firstBatch, long lastBatch) {}

  /** What an intact archive holds. {@code recordCount} counts the accepted records. */
  public record Report(
      String clusterId,
      long lastManifestIndex,
      List<BatchRange> batchRanges,
      long recordCount,
      long blockBytes) {}

  private final ArchiveReader reader;
  private final List<BatchRange> batchRanges = new ArrayList<>();
  private long recordCount;
  private long blockBytes;

  private ArchiveVerifier(ArchiveReader reader) {
    this.reader = reader;
  }

  /**
   * Throws {@link InvalidArchiveException} for the first object that is missing, damaged or
   * foreign.
   *
   * @param minLastIndex the index of a manifest that is known to have been written, or 0
   */
  public static Report verifyArchive(ObjectStore store, long minLastIndex) throws IOException {
    ArchiveReader reader = new ArchiveReader(store);
    while (true) {
      long firstIndex = reader.findFirstIndex();
      try {
        return new ArchiveVerifier(reader)
            .verifyChain(firstIndex, Math.max(minLastIndex, reader.findRequiredIndex(firstIndex)));
      } catch (InvalidArchiveException invalid) {
        // Otherwise retention may have deleted the object meanwhile.
        if (reader.findFirstIndex() == firstIndex) {
          throw invalid;
        }
      }
    }
  }

  private Report verifyChain(long firstIndex, long lastIndex) throws IOException {
    if (firstIndex > 0) {
      verifyManifest(reader.readManifest(0));
    }
    ArchiveManifest last = reader.readChain(firstIndex, lastIndex, this::verifyManifest);
    return new Report(last.getClusterId(), lastIndex, batchRanges, recordCount, blockBytes);
  }

  private void verifyManifest(ArchiveManifest manifest) throws IOException {
    for (ArchivedFile file : manifest.getClaim().getJobFilesList()) {
      ArchiveObjects.readFile(reader.store(), file);
    }
    if (manifest.hasClaim()) {
      return;
    }
    ArchivedBatch batch = manifest.getArchivedBatch();
    blockBytes +=
        reader.readRangeBlocks(manifest).stream()
            .flatMap(List::stream)
            .mapToLong(ByteSlice::length)
            .sum();
    recordCount += batch.getPlan().getManifest().getRecordCount();
    long firstBatch =
        batchRanges.isEmpty() || batch.getFollowsGap()
            ? manifest.getBatch()
            : batchRanges.remove(batchRanges.size() - 1).firstBatch();
    batchRanges.add(new BatchRange(firstBatch, manifest.getBatch()));
  }
}
