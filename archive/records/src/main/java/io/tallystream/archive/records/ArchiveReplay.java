package io.tallystream.archive.records;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.engine.BatchItemizer;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.PartitionState;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveObjects;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.archive.ReplayOrigins;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.ArchivedBatch;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.CheckpointPage;
import io.tallystream.protocol.proto.ReplayCheckpoint;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the job on an archive's batches, for one partition or all. After a gap it continues from the
 * earliest backup that follows the gap. Not thread-safe.
 */
final class ArchiveReplay {
  private static final int MAX_JAR_COUNT = 16;

  private final ObjectStore store;
  private final ArchiveReader reader;
  private final CompiledJob job;
  private final BatchItemizer itemizer;
  private final List<Integer> partitions;
  private final List<PartitionState> states = new ArrayList<>();

  /** In access order. */
  private final Map<String, ByteSlice> jarsByHash = new LinkedHashMap<>(16, 0.75f, true);

  private ArchivePosition position = ArchivePosition.getDefaultInstance();
  private @Nullable ArchivePosition checkpointPosition;

  /** The batches through this one are applied, but their records are not passed on. */
  private long skippedBatch;

  /** Prepares to yield the records of the batches after {@code start}. */
  ArchiveReplay(ObjectStore store, CompiledJob job, OptionalInt partition, ArchivePosition start)
      throws IOException {
    this.store = store;
    this.job = job;
    reader = new ArchiveReader(store);
    itemizer = new BatchItemizer(job);
    partitions =
        (partition.isPresent() ? partition.stream() : IntStream.range(0, job.getPartitionCount()))
            .boxed()
            .toList();
    skippedBatch = start.getBatch();
    ReplayCheckpoints checkpoints = new ReplayCheckpoints(store);
    Optional<ReplayCheckpoint> checkpoint = checkpoints.findLatest(start.getIndex());
    for (int index : partitions) {
      states.add(
          checkpoint.isPresent()
              ? job.readCheckpoint(checkpoints.readImage(checkpoint.get(), index))
              : job.createState(index));
    }
    if (checkpoint.isPresent()) {
      position = checkpoint.get().getPosition();
      checkpointPosition = position;
      for (ArchivedFile file : checkpoint.get().getJarsList()) {
        addJar(ArchiveObjects.readFile(store, file));
      }
    }
  }

  /** Returns the last manifest that was applied. */
  ArchivePosition getPosition() {
    return position;
  }

  /** See {@link BatchItemizer#setCopiesFields}. */
  void setCopiesFields(boolean copiesFields) {
    itemizer.setCopiesFields(copiesFields);
  }

  long countKeys() {
    return states.stream().mapToLong(PartitionState::getKeyCount).sum();
  }

  /** Returns the next retained manifest, or empty at the end of the chain. */
  Optional<ArchiveManifest> findNextManifest() throws IOException {
    long index = position.getIndex() + 1;
    Optional<ArchiveManifest> next = reader.findManifest(index);
    if (next.isEmpty()) {
      long firstIndex = Math.max(position.getIndex(), reader.findFirstIndex());
      if (reader.findLastIndex(firstIndex) < index) {
        return next;
      }
      next = Optional.of(reader.readManifest(Math.max(index, firstIndex)));
    }
    if (index > 1
        && next.get().getIndex() == index
        && !next.get().getPreviousHash().equals(position.getHash())) {
      throw createFailure(next.get(), "does not have the hash of the previous manifest");
    }
    return next;
  }

  /** Returns whether {@link #prepareManifest} would fail for lack of a backup. */
  boolean lacksBackup(ArchiveManifest manifest) throws IOException {
    return followsGap(manifest) && findBackup(manifest).isEmpty();
  }

  /** Bridges any gap before {@code manifest}, and returns whether its records will be yielded. */
  boolean prepareManifest(ArchiveManifest manifest) throws IOException {
    if (followsGap(manifest)) {
      Optional<BackupDescriptor> backup = findBackup(manifest);
      if (backup.isEmpty()) {
        throw createFailure(
            manifest,
            "follows a gap before batch=%d, and no backup follows that gap. Run 'tally backup'"
                .formatted(manifest.getBatch()));
      }
      loadBackup(backup.get());
    }
    return manifest.hasArchivedBatch() && manifest.getBatch() > skippedBatch;
  }

  /** Applies the result of {@link #findNextManifest}, and passes on its billed records. */
  void applyManifest(ArchiveManifest manifest, Consumer<Columns> consumer) throws IOException {
    boolean yieldsRecords = prepareManifest(manifest);
    ArchivedBatch batch = manifest.getArchivedBatch();
    ArchivedJars.listBatchJars(batch).forEach(this::addJar);
    BatchHeader header = batch.getPlan().getManifest().getHeader();
    jarsByHash.computeIfPresent(header.getJobVersion().getJarHash(), (hash, jar) -> jar);
    List<PartitionState> dueStates =
        states.stream().filter(state -> state.getBatch() < manifest.getBatch()).toList();
    if (manifest.hasArchivedBatch() && !dueStates.isEmpty()) {
      long rowDigest =
          itemizer.replayBatch(
              batch.getPlan(),
              reader.readRangeBlocks(manifest),
              dueStates,
              yieldsRecords ? consumer : records -> {});
      if (dueStates.size() == job.getPartitionCount()
          && rowDigest != batch.getOutputDigests().getRowDigest()) {
        throw createFailure(
            manifest,
            "has other totals than the replay of its batch=%d. The job is not deterministic"
                .formatted(manifest.getBatch()));
      }
    }
    position = ManifestChain.getPosition(manifest);
  }

  /**
   * Returns whether the latest checkpoint that this replay has read or written is of its position.
   */
  boolean isCheckpointed() {
    return position.equals(checkpointPosition);
  }

  /** The replay must cover all partitions. */
  void writeCheckpoint() throws IOException {
    new ReplayCheckpoints(store).writeCheckpoint(position, states, jarsByHash.values());
    checkpointPosition = position;
  }

  private boolean followsGap(ArchiveManifest manifest) {
    return manifest.hasArchivedBatch()
        && states.stream().anyMatch(state -> state.getBatch() + 1 < manifest.getBatch());
  }

  private Optional<BackupDescriptor> findBackup(ArchiveManifest manifest) throws IOException {
    BackupCatalog catalog = new BackupCatalog(store);
    for (ObjectKey key : catalog.listDescriptorKeys()) {
      BackupDescriptor backup = catalog.readDescriptor(key);
      if (ReplayOrigins.canBridgeGap(backup, manifest.getBatch())) {
        return Optional.of(backup);
      }
    }
    return Optional.empty();
  }

  private void loadBackup(BackupDescriptor backup) throws IOException {
    BackupCatalog catalog = new BackupCatalog(store);
    Map<Integer, BackupImages> imagesByPartition = new HashMap<>();
    partitions.forEach(partition -> imagesByPartition.put(partition, new BackupImages()));
    states.clear();
    for (ArchivedFile file : backup.getCheckpointFilesList()) {
      for (CheckpointPage page : catalog.readFile(file).getCheckpointPagesList()) {
        BackupImages images = imagesByPartition.get(page.getCheckpoint().getPartition());
        if (images != null) {
          images.addPage(page);
        }
      }
    }
    for (int partition : partitions) {
      states.add(
          job.readCheckpoint(
              Objects.requireNonNull(imagesByPartition.remove(partition))
                  .listChunks(backup.getCheckpointBatches(partition))));
    }
    new ArchivedJars(store).listBackupJars(backup).forEach(this::addJar);
    skippedBatch = Math.max(skippedBatch, Collections.max(backup.getCheckpointBatchesList()));
  }

  private void addJar(ByteSlice jar) {
    if (jar.length() > 0) {
      job.addJar(jar);
      jarsByHash.put(JobCommands.computeJarHash(jar), jar);
    }
    if (jarsByHash.size() > MAX_JAR_COUNT) {
      jarsByHash.remove(jarsByHash.keySet().iterator().next());
    }
  }

  private InvalidArchiveException createFailure(ArchiveManifest manifest, String problem) {
    return new InvalidArchiveException(
        store, ArchiveLayout.getManifestKey(manifest.getIndex()), problem);
  }
}
