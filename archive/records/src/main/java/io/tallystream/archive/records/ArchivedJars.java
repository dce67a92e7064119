package io.tallystream.archive.records;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.logcopy.ReplicatedMetadata;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.proto.ArchivedBatch;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The JARs of job upgrades in an archive's backups and manifests. Every method blocks. */
public record ArchivedJars(ObjectStore store) {
  /** Returns the JAR with {@code jarHash}, if the latest backup or a retained manifest has it. */
  public Optional<ByteSlice> findJar(String jarHash) throws IOException {
    BackupCatalog catalog = new BackupCatalog(store);
    Optional<ObjectKey> backupKey = catalog.findLatestKey();
    Optional<ByteSlice> jar =
        backupKey.isEmpty()
            ? Optional.empty()
            : selectJar(listBackupJars(catalog.readDescriptor(backupKey.get())), jarHash);
    ArchiveReader reader = new ArchiveReader(store);
    long firstIndex = reader.findFirstIndex();
    for (long index = reader.findLastIndex(); jar.isEmpty() && index >= firstIndex; index--) {
      jar = selectJar(listBatchJars(reader.readManifest(index).getArchivedBatch()), jarHash);
    }
    return jar;
  }

  List<ByteSlice> listBackupJars(BackupDescriptor backup) throws IOException {
    return ReplicatedMetadata.replayPages(new BackupCatalog(store).readLogPages(backup))
        .getMetadata()
        .getJobRegistry()
        .listJars()
        .stream()
        .map(ByteStrings::toSlice)
        .toList();
  }

  /** An upgrade that keeps the code yields an empty element. */
  static List<ByteSlice> listBatchJars(ArchivedBatch batch) {
    return batch.getEntriesList().stream().flatMap(ArchivedJars::streamEntryJars).toList();
  }

  private static Stream<ByteSlice> streamEntryJars(ByteString encodedEntry) {
    MetadataEntry entry =
        ByteStrings.parseMessage(MetadataEntry.parser(), ByteStrings.toSlice(encodedEntry));
    return Stream.concat(
            entry.getAllocation().getCommandsList().stream(),
            Stream.of(entry.getReplan().getUpgrade()))
        .filter(command -> command.getType().equals(JobCommands.UPGRADE))
        .map(command -> ByteStrings.toSlice(JobCommands.parseUpgrade(command).getJar()));
  }

  private static Optional<ByteSlice> selectJar(List<ByteSlice> jars, String jarHash) {
    return jars.stream().filter(jar -> JobCommands.computeJarHash(jar).equals(jarHash)).findFirst();
  }
}
