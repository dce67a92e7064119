package io.tallystream.archive.records;

import io.tallystream.protocol.archive.ArchiveObjects;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.ReplayCheckpoint;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.Optional;

/** Reads what the export of records has written, also while an export runs. */
public final class ExportVerifier {
  private ExportVerifier() {}

  /**
   * Throws {@link InvalidArchiveException} for the first Parquet file, or object of the latest
   * checkpoint, that is missing or damaged. Blocks.
   */
  public static void verifyExport(ObjectStore store) throws IOException {
    RecordFiles files = new RecordFiles(store);
    for (RecordFiles.Entry entry : files.listCompleteFiles()) {
      files.checkManifest(entry);
      files.readVerifiedContent(entry);
    }
    ReplayCheckpoints checkpoints = new ReplayCheckpoints(store);
    Optional<ReplayCheckpoint> latest = checkpoints.findLatest(Long.MAX_VALUE - 1);
    if (latest.isEmpty()) {
      return;
    }
    try {
      for (int partition = 0; partition < latest.get().getPartitionsCount(); partition++) {
        checkpoints.readImage(latest.get(), partition);
      }
      for (ArchivedFile jar : latest.get().getJarsList()) {
        ArchiveObjects.readFile(store, jar);
      }
    } catch (InvalidArchiveException invalid) {
      // Otherwise a running export has replaced this checkpoint meanwhile.
      if (checkpoints.findLatest(Long.MAX_VALUE - 1).equals(latest)) {
        throw invalid;
      }
    }
  }
}
