package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveObjects;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.ArchiveRetention;
import io.tallystream.protocol.archive.ArchiveVerifier;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.proto.ArchiveClaim;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivedBatch;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.simulation.cluster.SimulatedArchive;
import io.tallystream.simulation.runtime.SimulatedObjectStores;
import io.tallystream.simulation.runtime.Simulator;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A claim and 1,010 batches, in which manifest N has batch N and the time N. */
class ArchiveRetentionTest {
  private static final int LAST_BATCH = 1_010;

  private final SimulatedObjectStores stores = new Simulator(1).getObjectStores();
  private final ObjectStore store = stores.getReliableStore(SimulatedArchive.URL);

  @BeforeEach
  void writeChain() throws IOException {
    ArchiveManifest last =
        ManifestChain.createManifest(
            store,
            ArchiveManifest.newBuilder().setClaim(ArchiveClaim.getDefaultInstance()).build());
    for (long batch = 1; batch <= LAST_BATCH; batch++) {
      ObjectKey prefix = ArchiveLayout.getBlockFilePrefix(batch);
      ArchivedFile file = ArchiveObjects.writeFile(store, prefix, new byte[0]);
      // The orphan of a retry.
      ArchiveObjects.writeFile(store, prefix, new byte[1]);
      last =
          ManifestChain.createManifest(
              store,
              ManifestChain.startManifest(ManifestChain.getPosition(last), "", batch)
                  .setBatch(batch)
                  .setArchivedBatch(ArchivedBatch.newBuilder().addBlockFiles(file))
                  .build());
    }
  }

  @Test
  void deletesNothingWithoutABackup() throws IOException {
    new ArchiveRetention(store).deleteExpired(Long.MAX_VALUE, LAST_BATCH);
    assertFirstBatch(1);
  }

  @Test
  void keepsUnexpiredBatchesAndThoseOfTheLatestBackup() throws IOException {
    addBackup(5);
    addBackup(1_003);
    new ArchiveRetention(store).deleteExpired(1_002, LAST_BATCH);
    assertFirstBatch(5);
    new ArchiveRetention(store).deleteExpired(Long.MAX_VALUE, LAST_BATCH);

    assertFirstBatch(1_003);
    assertThat(store.listObjects(ArchiveLayout.getBlockGroupKey(0))).isEmpty();
    assertThat(store.listObjects(ArchiveLayout.getManifestGroupKey(0)))
        .containsExactly(ArchiveLayout.getManifestKey(0));
  }

  @Test
  void takesNoAgeFromAClockThatWasBehind() throws IOException {
    ArchiveManifest last = new ArchiveReader(store).readManifest(LAST_BATCH);
    ManifestChain.createManifest(
        store,
        ManifestChain.startManifest(ManifestChain.getPosition(last), "", 0)
            .setTimeline(1)
            .setClaim(ArchiveClaim.getDefaultInstance())
            .build());
    addBackup(LAST_BATCH + 1);
    new ArchiveRetention(store).deleteExpired(LAST_BATCH - 1, LAST_BATCH + 1);

    assertFirstBatch(1);
  }

  @Test
  void finishesInterruptedRounds() throws IOException {
    addBackup(8);
    stores.setFailureProbability(0.1);
    int failureCount = 0;
    while (true) {
      try {
        new ArchiveRetention(stores.openStore(SimulatedArchive.URL))
            .deleteExpired(Long.MAX_VALUE, LAST_BATCH);
        break;
      } catch (IOException injected) {
        assertThat(injected).hasMessageContaining("Injected");
        failureCount++;
      }
    }

    assertThat(failureCount).isPositive();
    assertFirstBatch(8);
    assertThat(store.listObjects(ArchiveLayout.getBlockGroupKey(0))).hasSize(2 * 992);
    assertThat(store.listObjects(ArchiveLayout.getManifestGroupKey(0))).hasSize(1 + 992);
  }

  private void addBackup(long firstManifestIndex) throws IOException {
    ArchiveObjects.createMessage(
        store,
        ArchiveLayout.getBackupKey(firstManifestIndex, 1),
        BackupDescriptor.getDefaultInstance());
  }

  private void assertFirstBatch(long expectedBatch) throws IOException {
    assertThat(ArchiveVerifier.verifyArchive(store, 0).batchRanges())
        .containsExactly(new ArchiveVerifier.BatchRange(expectedBatch, LAST_BATCH));
  }
}
