package io.tallystream.archive.restore;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.log.StoredMetadata;
import io.tallystream.coordinator.logcopy.ReplicatedMetadata;
import io.tallystream.ledger.audit.AuditStore;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.store.Resources;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.ArchiveClaim;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.AuditBackup;
import io.tallystream.protocol.proto.AuditPage;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.protocol.proto.CheckpointPage;
import io.tallystream.protocol.proto.LogPage;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Writes the disks of a cluster whose ledger nodes have lost theirs. Once started, it bootstraps
 * the ledger from the checkpoints, and publishes each later batch only with its logged output
 * digest.
 */
public final class ArchiveRestorer {
  /** The batches after {@code checkpointBatch} through {@code lastBatch} await their replay. */
  public record Summary(int timeline, long checkpointBatch, long lastBatch, int lossNumber) {}

  private interface CopyTask {
    void copyObjects() throws IOException;
  }

  private final ObjectStore store;
  private final ArchiveReader reader;
  private final BackupCatalog catalog;
  private final RandomGenerator random;
  private final ArchiveManifest firstClaim;
  private final BackupDescriptor backup;
  private final MetadataReplay replay;
  private final Map<Integer, Long> lastBatchesByTimeline = new HashMap<>();
  private ArchiveManifest lastManifest;
  private int maxTimeline;

  /** Selects the latest backup, and checks the manifests after it. It changes nothing. */
  public ArchiveRestorer(ObjectStore store, String url, RandomGenerator random) throws IOException {
    this.store = store;
    this.random = random;
    reader = new ArchiveReader(store);
    catalog = new BackupCatalog(store);
    firstClaim = reader.readManifest(0);
    ObjectKey key =
        catalog
            .findLatestKey()
            .orElseThrow(
                () ->
                    new InvalidArchiveException(
                        store, ArchiveLayout.BACKUPS, "lists no valid backup"));
    backup = catalog.readDescriptor(key);
    if (!backup.getClusterId().equals(firstClaim.getClusterId())) {
      throw new InvalidArchiveException(
          store,
          key,
          "belongs to cluster %s, but %s to cluster %s"
              .formatted(
                  backup.getClusterId(),
                  ArchiveLayout.getManifestKey(0).path(),
                  firstClaim.getClusterId()));
    }
    lastManifest = reader.readManifest(getFirstIndex());
    if (!ManifestChain.getPosition(lastManifest).equals(backup.getFirstManifest())) {
      throw new InvalidArchiveException(
          store,
          ArchiveLayout.getManifestKey(getFirstIndex()),
          "does not have the hash that %s names".formatted(key.path()));
    }
    List<LogPage> pages = catalog.readLogPages(backup);
    replay = new MetadataReplay(store, url, ReplicatedMetadata.replayPages(pages).getMetadata());
    maxTimeline = replay.getMetadata().getTimeline().getResolution().getHistoryNumber();
    reader.readChain(
        getFirstIndex(), reader.findRequiredIndex(getFirstIndex()), this::recordManifest);
    long requiredBatch = BackupCatalog.getRequiredBatch(backup);
    if (requiredBatch >= replay.getMetadata().getArchive().getFirstBatch()
        && requiredBatch > lastManifest.getBatch()) {
      throw new InvalidArchiveException(
          store,
          ArchiveLayout.getManifestKey(lastManifest.getIndex() + 1),
          "is missing: the manifests end at batch %d, but %s needs batch %d"
              .formatted(lastManifest.getBatch(), key.path(), requiredBatch));
    }
  }

  /** Returns the claim with the cluster's definition and its configured JAR files. */
  public ArchiveClaim getFirstClaim() {
    return firstClaim.getClaim();
  }

  public BackupDescriptor getBackup() {
    return backup;
  }

  /**
   * Fences the former cluster, and then fills and syncs the empty disks of the coordinators and the
   * workers. Call it once. After a failure, the disks must be emptied.
   *
   * @param cluster has the partition count and the shard count of the backup
   * @param executor runs the copies
   */
  public Summary restoreDisks(
      ClusterSpec cluster, Function<String, Disk> disksByName, Executor executor, long timeMillis)
      throws IOException {
    claimNextManifest(timeMillis);
    reader.readChain(
        getFirstIndex() + 1,
        lastManifest.getIndex(),
        manifest ->
            replay.applyManifest(
                manifest,
                Objects.requireNonNull(lastBatchesByTimeline.get(manifest.getTimeline()))));
    replay.applyRelease(backup.getCheckpointBatchesList());
    List<ByteSlice> snapshot = replay.encodeSnapshot();
    List<Disk> coordinatorDisks =
        cluster.getNodes(Role.COORDINATOR).stream().map(NodeSpec::name).map(disksByName).toList();
    try (Resources resources = new Resources()) {
      WorkerDiskWriter workers = new WorkerDiskWriter(cluster, disksByName, random, resources);
      List<CopyTask> tasks = new ArrayList<>();
      for (int shardIndex = 0; shardIndex < backup.getAuditTrailsCount(); shardIndex++) {
        List<AuditStore> replicas = new ArrayList<>();
        for (Disk disk : coordinatorDisks) {
          StoreContext context =
              new StoreContext(
                  disk,
                  new Metrics(),
                  cluster.getSetting(LedgerSettings.FILE_BYTES),
                  random.nextLong());
          replicas.add(
              resources.addResource(AuditStore.openStore(context, shardIndex, Long.MAX_VALUE)));
        }
        AuditBackup trail = backup.getAuditTrails(shardIndex);
        tasks.add(() -> copyAuditTrail(trail, replicas));
      }
      backup
          .getCheckpointFilesList()
          .forEach(file -> tasks.add(() -> copyCheckpoints(file, workers)));
      LongStream.range(getFirstIndex(), lastManifest.getIndex())
          .forEach(index -> tasks.add(() -> copyBlocks(index, workers)));
      runTasks(tasks, executor);
      workers.syncLogs();
    }
    for (Disk disk : coordinatorDisks) {
      StoredMetadata.writeInitialSnapshot(disk, snapshot, random.nextLong());
    }
    return new Summary(
        lastManifest.getTimeline(),
        replay.getMetadata().getReleasedBatch(),
        replay.getMetadata().getIntentBatch(),
        replay.getMetadata().getWorkerDisks().getLatestLoss().getNumber());
  }

  private long getFirstIndex() {
    return backup.getFirstManifest().getIndex();
  }

  /**
   * A cluster that still runs may take the next index first, and its batch is then restored too.
   */
  private void claimNextManifest(long timeMillis) throws IOException {
    ArchiveClaim claim = getFirstClaim().toBuilder().setClaimantId(random.nextLong()).build();
    while (!lastManifest.getClaim().equals(claim)) {
      ArchiveManifest next =
          ManifestChain.createManifest(
              store,
              ManifestChain.startManifest(
                      ManifestChain.getPosition(lastManifest), backup.getClusterId(), timeMillis)
                  .setTimeline(maxTimeline + 1)
                  .setClaim(claim)
                  .build());
      reader.checkLink(lastManifest, next);
      recordManifest(next);
    }
  }

  private void recordManifest(ArchiveManifest manifest) {
    lastManifest = manifest;
    lastBatchesByTimeline.put(manifest.getTimeline(), manifest.getBatch());
    maxTimeline =
        manifest.getArchivedBatch().getEntriesList().stream()
            .mapToInt(
                entry ->
                    MetadataReplay.parseEntry(ByteStrings.toSlice(entry))
                        .getForkResolution()
                        .getHistoryNumber())
            .reduce(Math.max(maxTimeline, manifest.getTimeline()), Math::max);
  }

  private void copyAuditTrail(AuditBackup trail, List<AuditStore> replicas) throws IOException {
    for (ArchivedFile file : trail.getFilesList()) {
      for (AuditPage page : catalog.readFile(file).getAuditPagesList()) {
        for (AuditStore replica : replicas) {
          if (!replica.appendPage(page).equals(page.getEnd())) {
            throw new InvalidArchiveException(
                store,
                new ObjectKey(file.getKey()),
                "does not continue the audit trail after batch "
                    + replica.getPosition().getBatch());
          }
        }
      }
    }
  }

  private void copyCheckpoints(ArchivedFile file, WorkerDiskWriter workers) throws IOException {
    for (CheckpointPage page : catalog.readFile(file).getCheckpointPagesList()) {
      workers.writeCheckpointPage(page);
    }
  }

  private void copyBlocks(long manifestIndex, WorkerDiskWriter workers) throws IOException {
    ArchiveManifest manifest = reader.readManifest(manifestIndex);
    workers.writeBlocks(manifest.getArchivedBatch().getPlan(), reader.readRangeBlocks(manifest));
  }

  /** Returns or throws only once no task is running. No task starts after a failure. */
  private static void runTasks(List<CopyTask> tasks, Executor executor) throws IOException {
    Queue<IOException> failures = new ConcurrentLinkedQueue<>();
    CompletableFuture.allOf(
            tasks.stream()
                .map(task -> CompletableFuture.runAsync(() -> runTask(task, failures), executor))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    if (!failures.isEmpty()) {
      throw failures.remove();
    }
  }

  private static void runTask(CopyTask task, Queue<IOException> failures) {
    try {
      if (failures.isEmpty()) {
        task.copyObjects();
      }
    } catch (IOException failure) {
      failures.add(failure);
    }
  }
}
