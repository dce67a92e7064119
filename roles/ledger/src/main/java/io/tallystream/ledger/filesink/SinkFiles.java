package io.tallystream.ledger.filesink;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.store.DataLog;
import io.tallystream.ledger.store.IndexLog;
import io.tallystream.ledger.store.Resources;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.HistoryEntry;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.SinkChange;
import io.tallystream.protocol.proto.SinkImage;
import io.tallystream.protocol.proto.SortedRun;
import io.tallystream.protocol.proto.StoredCommit;
import io.tallystream.protocol.proto.StoredSnapshot;
import io.tallystream.runtime.log.CorruptDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The four logs of a file sink and the index over them.
 *
 * <p>The instance's monitor is the write lock, which is held across disk calls. The index's monitor
 * is held only briefly, so reads never wait for a sync. The index changes under both.
 */
final class SinkFiles {
  interface ImageSource {
    void writeImage(Consumer<ByteSlice> onRecord) throws IOException;
  }

  interface RecordVerifier {
    void verifyRecords(DataLog log, List<RecordReference> references) throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(SinkFiles.class);
  private static final int RECYCLED_FILE_COUNT = 8;
  private static final long VERIFIED_BYTES = 16 << 20;

  final DataLog commitLog;
  final DataLog snapshotLog;

  /** Holds the images of states, which are replaced far more often than final rows. */
  final DataLog stateLog;

  final SinkIndex index;
  private final SinkSpec spec;
  private final StoreContext context;
  private final IndexLog indexLog;

  /** Used by the compaction thread only. */
  private final Deque<Integer> unverifiedPartitions = new ArrayDeque<>();

  private boolean failed;

  /** The first file of the state log with records of {@link #stageState}, while they are valid. */
  private long firstStagedFileId = Long.MAX_VALUE;

  /** The record of the snapshot log that the index log's image refers to, if any. */
  private RecordReference baseImage = RecordReference.getDefaultInstance();

  /** While an image is being written, the changes since it was captured. */
  private @Nullable List<SinkChange> laterChanges;

  /** Recovers the files, or starts empty if any record that the totals need is damaged. */
  SinkFiles(SinkSpec spec, StoreContext context, String prefix, Resources resources)
      throws IOException {
    this.spec = spec;
    this.context = context;
    indexLog = resources.addResource(new IndexLog(context, prefix + "-index"));
    commitLog =
        resources.addResource(new DataLog(context, prefix + "-commits", RECYCLED_FILE_COUNT));
    snapshotLog =
        resources.addResource(new DataLog(context, prefix + "-snapshots", RECYCLED_FILE_COUNT));
    stateLog = resources.addResource(new DataLog(context, prefix + "-states", RECYCLED_FILE_COUNT));
    index = recoverIndex();
    indexLog.writeImage(index.captureImage().get());
  }

  /**
   * Makes {@code change} durable and then visible. The records that it refers to must be synced.
   */
  synchronized void writeChange(SinkChange.Builder builder) throws IOException {
    checkWritable();
    SinkChange change = builder.build();
    failed = true;
    indexLog.writeChange(change);
    synchronized (index) {
      index.applyChange(change);
    }
    if (change.hasPublished() || change.hasDiscarded()) {
      firstStagedFileId = Long.MAX_VALUE;
    }
    if (laterChanges != null) {
      laterChanges.add(change);
    }
    failed = false;
  }

  /**
   * Replaces the index log's changes by an image if that is due. The image is encoded and written
   * outside the write lock, since that takes over 100 ms with short batches.
   */
  void compactIndexIfDue() throws IOException {
    Supplier<SinkImage> image;
    List<SinkChange> changes = new ArrayList<>();
    synchronized (this) {
      if (!indexLog.isImageDue(baseImage.getLength())) {
        return;
      }
      image = index.captureImage();
      laterChanges = changes;
    }
    RecordReference reference = snapshotLog.appendBytes(ByteSlice.wrap(image.get().toByteArray()));
    snapshotLog.sync();
    synchronized (this) {
      checkWritable();
      failed = true;
      indexLog.writeImage(
          SinkImage.newBuilder().setBaseImage(reference).addAllLaterChanges(changes).build());
      baseImage = reference;
      laterChanges = null;
      failed = false;
    }
    context
        .metrics()
        .getMetric(
            "ledger_index_images_total",
            "Images that replaced the changes in the sink's index log.")
        .increment();
  }

  /** Returns the file of the snapshot log that holds the index's image, or 0. */
  synchronized long getImageFileId() {
    return baseImage.getFileId();
  }

  /**
   * Erases the index, so that the sink is empty when it is next opened, and returns {@code cause}.
   */
  synchronized CorruptDataException eraseIndex(CorruptDataException cause) throws IOException {
    reportDamage(cause);
    failed = true;
    indexLog.writeImage(SinkIndex.createEmptyImage(spec));
    return cause;
  }

  /** Writes {@code chunks} to the snapshot log and syncs it. */
  StoredSnapshot writeSnapshot(int partition, long batch, List<PackedRows> chunks)
      throws IOException {
    StoredSnapshot.Builder snapshot =
        StoredSnapshot.newBuilder().setPartition(partition).setBatch(batch);
    for (PackedRows chunk : chunks) {
      if (chunk.rowCount() > 0) {
        snapshot.addChunks(snapshotLog.appendRows(chunk));
      }
    }
    snapshotLog.sync();
    return snapshot.build();
  }

  /** Writes the chunks of a state's image to the state log and syncs it. */
  StoredSnapshot writeStateImage(int partition, long batch, ImageSource source) throws IOException {
    StoredSnapshot.Builder image =
        StoredSnapshot.newBuilder().setPartition(partition).setBatch(batch);
    try {
      source.writeImage(
          chunk -> {
            try {
              image.addChunks(stateLog.appendBytes(chunk));
            } catch (IOException failure) {
              throw new UncheckedIOException(failure);
            }
          });
    } catch (UncheckedIOException failure) {
      throw Objects.requireNonNull(failure.getCause());
    }
    if (image.getChunksCount() > 0) {
      stateLog.sync();
    }
    return image.build();
  }

  /** Appends {@code records} to the state log, and keeps them until the rebuild ends. */
  synchronized List<RecordReference> stageState(List<ByteSlice> records) throws IOException {
    firstStagedFileId = Math.min(firstStagedFileId, stateLog.getActiveFileId());
    return stateLog.appendAll(records.stream().map(bytes -> new PackedRows(0, bytes)).toList());
  }

  synchronized long getFirstStagedFileId() {
    return firstStagedFileId;
  }

  /** Reads one of the partitions that recovery skipped, and returns whether there was one. */
  boolean verifyNextPartition() throws IOException {
    Integer partition = unverifiedPartitions.poll();
    PartitionIndex.Version version;
    synchronized (index) {
      if (partition == null || index.isRebuilding()) {
        return false;
      }
      version = index.getPartition(partition).getVersion(Long.MAX_VALUE);
    }
    verifyVersion(version, SinkFiles::readRecords);
    return true;
  }

  void verifyVersion(PartitionIndex.Version version, RecordVerifier verifier) throws IOException {
    verifyLayers(version.keyed(), snapshotLog, verifier);
    for (SortedRun run : version.keyed().runs()) {
      verifier.verifyRecords(snapshotLog, RunReader.listBlocks(snapshotLog, run));
    }
    verifyLayers(version.state(), stateLog, verifier);
  }

  private void verifyLayers(LayerStack.Layers layers, DataLog chunkLog, RecordVerifier verifier)
      throws IOException {
    verifier.verifyRecords(chunkLog, layers.chunks().stream().map(chunk -> chunk.rows).toList());
    verifier.verifyRecords(commitLog, layers.deltas().stream().map(delta -> delta.rows).toList());
  }

  private static void readRecords(DataLog log, List<RecordReference> references)
      throws IOException {
    for (RecordReference reference : references) {
      log.readBytes(reference);
    }
  }

  private void checkWritable() throws IOException {
    if (failed) {
      throw new IOException("the ledger's index is read-only after a failure");
    }
  }

  private SinkIndex readImage(ByteSlice encoded) throws IOException {
    SinkImage image = ByteStrings.parseMessage(SinkImage.parser(), encoded);
    SinkIndex recovered =
        image.hasBaseImage()
            ? readImage(snapshotLog.readBytes(image.getBaseImage()))
            : new SinkIndex(spec, image);
    image.getLaterChangesList().forEach(recovered::applyChange);
    return recovered;
  }

  private SinkIndex recoverIndex() throws IOException {
    try {
      List<ByteSlice> records = indexLog.takeRecoveredRecords();
      if (!records.isEmpty()) {
        SinkIndex recovered = readImage(records.get(0));
        for (ByteSlice record : records.subList(1, records.size())) {
          recovered.applyChange(ByteStrings.parseMessage(SinkChange.parser(), record));
        }
        verifyRecords(recovered);
        return recovered;
      }
    } catch (CorruptDataException damage) {
      reportDamage(damage);
    }
    return new SinkIndex(spec, SinkIndex.createEmptyImage(spec));
  }

  /**
   * Reads the unpublished commits and a bounded share of the totals, so that a restart is quick.
   */
  private void verifyRecords(SinkIndex recovered) throws IOException {
    long byteCount = 0;
    for (PartitionIndex partition : recovered.listPartitions()) {
      if (partition.isBootstrapped()) {
        PartitionIndex.Version version = partition.getVersion(Long.MAX_VALUE);
        for (LayerStack stack : List.of(partition.keyed, partition.state)) {
          byteCount += stack.getSnapshotBytes() + stack.getDeltaBytes();
        }
        if (byteCount <= VERIFIED_BYTES) {
          verifyVersion(version, SinkFiles::readRecords);
        } else {
          snapshotLog.checkFilesExist(partition.keyed.getSnapshot().getChunksList());
          for (SortedRun run : partition.keyed.getSnapshot().getRunsList()) {
            snapshotLog.checkFileIdsExist(run.getFileIdsList());
          }
          stateLog.checkFilesExist(partition.state.getSnapshot().getChunksList());
          unverifiedPartitions.add(version.partition());
        }
      }
      for (LayerStack retired : partition.retiredStates) {
        stateLog.checkFilesExist(retired.getSnapshot().getChunksList());
      }
      for (StoredCommit commit : partition.unpublished) {
        commitLog.readBytes(commit.getStateChanges());
        commitLog.readBytes(commit.getRows());
        commitLog.readBytes(commit.getFinalRows());
        commitLog.readBytes(commit.getRejects());
      }
    }
    // The id of a lost last file would be reused, so that old references could name new records.
    if (!recovered.history.isEmpty()) {
      HistoryEntry latest = recovered.history.lastEntry().getValue();
      commitLog.readBytes(latest.getCommits());
    }
  }

  private void reportDamage(CorruptDataException damage) {
    LOGGER.error("The ledger's files are damaged and will be rebuilt: {}", damage.getMessage());
    context
        .metrics()
        .getMetric("ledger_sink_damage_total", "Times that damaged ledger files were dropped.")
        .increment();
  }
}
