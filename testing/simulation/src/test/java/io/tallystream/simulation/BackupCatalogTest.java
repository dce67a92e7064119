package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.ArchiveRetention;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.archive.BackupCatalog.BackupId;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.protocol.proto.BackupFile;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.simulation.cluster.SimulatedArchive;
import io.tallystream.simulation.runtime.Simulator;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four backups with one file each. */
class BackupCatalogTest {
  private static final BackupId LAST_ID = new BackupId(1, 4);

  private final ObjectStore store =
      new Simulator(1).getObjectStores().getReliableStore(SimulatedArchive.URL);
  private final BackupCatalog catalog = new BackupCatalog(store);

  @BeforeEach
  void writeBackups() throws IOException {
    for (int number = 1; number <= LAST_ID.number(); number++) {
      BackupId id = new BackupId(1, number);
      catalog.createDescriptor(id, writeFiles(id));
    }
  }

  @Test
  void deletesNothingUnlessTheListingHasTheFinishedBackup() throws IOException {
    for (ObjectKey key : catalog.listDescriptorKeys()) {
      store.deleteObject(key);
    }

    assertThatIOException()
        .isThrownBy(() -> catalog.deleteObsoleteBackups(LAST_ID, 0))
        .withMessageContaining("does not list the finished backup");
    assertThat(store.listObjects(BackupCatalog.FILES)).hasSize(4);
  }

  @Test
  void deletesObsoleteDescriptorThatIsDamaged() throws IOException {
    List<ObjectKey> keys = catalog.listDescriptorKeys();
    damageObject(keys.get(0));
    catalog.deleteObsoleteBackups(LAST_ID, 0);

    assertThat(catalog.listDescriptorKeys()).isEqualTo(keys.subList(2, 4));
    assertThat(store.listObjects(BackupCatalog.FILES)).hasSize(2);
  }

  @Test
  void keepsEarlierBackupsWhileARecentDescriptorIsDamaged() throws IOException {
    List<ObjectKey> keys = catalog.listDescriptorKeys();
    damageObject(keys.get(2));

    assertThatIOException()
        .isThrownBy(() -> catalog.deleteObsoleteBackups(LAST_ID, 0))
        .withMessageContaining(keys.get(2).path());
    assertThat(catalog.listDescriptorKeys()).isEqualTo(keys);
  }

  @Test
  void ignoresADeposedLeadersDescriptorWhoseFilesWereDeleted() throws IOException {
    BackupId deposedId = new BackupId(1, LAST_ID.number() + 1);
    BackupDescriptor deposedBackup = writeFiles(deposedId);
    finishBackup(new BackupId(2, 1));
    List<ObjectKey> keys = catalog.listDescriptorKeys();
    catalog.createDescriptor(deposedId, deposedBackup);

    catalog.verifyPreviousBackup();
    assertThat(catalog.verifyLatestBackup()).isPresent();
    assertThat(catalog.listDescriptorKeys()).isEqualTo(keys);

    finishBackup(new BackupId(2, 2));
    assertThat(store.listObjects(ArchiveLayout.BACKUPS))
        .hasSize(2)
        .startsWith(keys.get(1))
        .isEqualTo(catalog.listDescriptorKeys());
  }

  @Test
  void ignoresAnAbortedBackupsDescriptorWhoseFilesWereDeleted() throws IOException {
    BackupId abortedId = new BackupId(1, LAST_ID.number() + 1);
    BackupDescriptor abortedBackup = writeFiles(abortedId);
    finishBackup(new BackupId(1, abortedId.number() + 1));
    List<ObjectKey> keys = catalog.listDescriptorKeys();
    catalog.createDescriptor(abortedId, abortedBackup);

    assertThat(catalog.listDescriptorKeys()).isEqualTo(keys);
    assertThatIOException()
        .isThrownBy(() -> catalog.deleteObsoleteBackups(abortedId, 0))
        .withMessageContaining("does not list the finished backup");
    assertThat(catalog.listDescriptorKeys()).isEqualTo(keys);
  }

  @Test
  void reportsALostFileOfAnEarlierLeadersBackup() throws IOException {
    finishBackup(new BackupId(2, 1));
    ObjectKey lostKey = deleteFile(catalog.listDescriptorKeys().get(0));

    assertThatIOException()
        .isThrownBy(catalog::verifyPreviousBackup)
        .withMessageContaining(lostKey.path());
  }

  @Test
  void reportsALostFileBeforeTheInventoryOfADeletedBackup() throws IOException {
    finishBackup(new BackupId(3, 1));
    store.deleteObject(catalog.findLatestKey().orElseThrow());
    finishBackup(new BackupId(2, 1));
    ObjectKey lostKey = deleteFile(catalog.findLatestKey().orElseThrow());

    assertThatIOException()
        .isThrownBy(catalog::verifyLatestBackup)
        .withMessageContaining(lostKey.path());

    finishBackup(new BackupId(4, 1));
    assertThatIOException()
        .isThrownBy(catalog::verifyPreviousBackup)
        .withMessageContaining(lostKey.path());
  }

  @Test
  void keepsTwoCompleteBackupsBeforeOnesThatLostAFile() throws IOException {
    List<ObjectKey> keys = catalog.listDescriptorKeys();
    ObjectKey lostKey = deleteFile(keys.get(3));
    catalog.deleteObsoleteBackups(LAST_ID, 0);

    assertThat(catalog.listDescriptorKeys()).isEqualTo(keys.subList(1, 4));
    assertThat(store.listObjects(BackupCatalog.FILES)).hasSize(2);
    assertThatIOException()
        .isThrownBy(catalog::verifyLatestBackup)
        .withMessageContaining(lostKey.path());
  }

  @Test
  void retainsTheManifestsBeforeABackupThatLostAFile() throws IOException {
    for (int index = 0; index <= 2; index++) {
      ManifestChain.createManifest(store, ArchiveManifest.newBuilder().setIndex(index).build());
      BackupId id = new BackupId(2, index);
      catalog.createDescriptor(
          id,
          writeFiles(id).toBuilder()
              .setFirstManifest(ArchivePosition.newBuilder().setIndex(index))
              .build());
    }
    deleteFile(catalog.findLatestKey().orElseThrow());

    new ArchiveRetention(store).deleteExpired(Long.MAX_VALUE, Long.MAX_VALUE);

    assertThat(new ArchiveReader(store).findFirstIndex()).isOne();
  }

  private void finishBackup(BackupId id) throws IOException {
    catalog.createDescriptor(id, writeFiles(id));
    catalog.deleteObsoleteBackups(id, 0);
  }

  private ObjectKey deleteFile(ObjectKey descriptorKey) throws IOException {
    ObjectKey key = new ObjectKey(catalog.readDescriptor(descriptorKey).getLogFiles(0).getKey());
    store.deleteObject(key);
    return key;
  }

  private BackupDescriptor writeFiles(BackupId id) throws IOException {
    return BackupDescriptor.newBuilder()
        .addLogFiles(catalog.writeFile(id, BackupFile.getDefaultInstance()))
        .build();
  }

  private void damageObject(ObjectKey key) throws IOException {
    store.deleteObject(key);
    store.createObject(key, new byte[] {1});
  }
}
