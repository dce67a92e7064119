package io.tallystream.archive.restore;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.log.StoredMetadata;
import io.tallystream.coordinator.logcopy.ReplicatedMetadata;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.ledger.audit.AuditStore;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.store.Resources;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveMoves;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.ArchiveVerifier;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.ArchiveChange;
import io.tallystream.protocol.proto.ArchiveClaim;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchiveMove;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.AuditBackup;
import io.tallystream.protocol.proto.AuditPage;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.protocol.proto.CheckpointPage;
import io.tallystream.protocol.proto.LogPage;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.WorkerMember;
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
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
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

  /** How often a restore copies a running cluster's new batches before it claims regardless. */
  private static final int MAX_CATCH_UP_COUNT = 16;

  private interface CopyTask {
    void copyObjects() throws IOException;
  }

  private final ObjectStore store;
  private final ArchiveReader reader;
  private final BackupCatalog catalog;
  private final RandomGenerator random;
  private final ArchiveManifest firstClaim;
  private final BackupDescriptor backup;
  private final ObjectKey backupKey;
  private final MetadataReplay replay;
  private final int ledgerNodeCount;
  private final int featureLevel;
  private final Map<Integer, Long> lastBatchesByTimeline = new HashMap<>();
  private ArchiveManifest lastManifest;
  private int maxTimeline;
  private String loggedUrl;

  /** The index of the latest manifest at which the cluster is known to have used loggedUrl. */
  private long loggedUrlIndex;

  private long lastRestoreClaimIndex;

  /** An estimate of the restored metadata's size, which includes every recorded manifest. */
  private long snapshotBytes;

  private boolean claimed;
  private boolean rehearsal;
  private boolean ignoresMoves;

  /**
   * Selects the latest backup, and replays the metadata of the later manifests. It changes nothing.
   */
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
    backupKey = key;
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
    loggedUrl = replay.getMetadata().getArchive().getUrl();
    loggedUrlIndex = replay.getMetadata().getArchive().getPosition().getIndex();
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
    // The outcome depends on the last batch, which is final only after the claim.
    Metadata trial = ReplicatedMetadata.replayPages(pages).getMetadata();
    replayManifests(new MetadataReplay(store, url, trial));
    snapshotBytes = trial.captureSnapshot().get().stream().mapToLong(ByteSlice::length).sum();
    featureLevel = Members.getFeatureLevel(trial.getMembership());
    ledgerNodeCount =
        (int)
            trial.getMembership().getOtherNodesList().stream()
                .filter(member -> member.getState() != WorkerMember.State.REMOVED)
                .filter(
                    member ->
                        LedgerViews.getProcess(trial.getLedgerView(), member.getName())
                                .getStartNumber()
                            > 0)
                .count();
  }

  /**
   * Makes the checks of a restore that {@link BackupCatalog} and {@link ArchiveVerifier} lack. It
   * changes nothing, and can run while a cluster writes the archive.
   */
  public static void checkRestorable(ObjectStore store, String url) throws IOException {
    BackupCatalog catalog = new BackupCatalog(store);
    while (true) {
      Optional<ObjectKey> key = catalog.findLatestKey();
      try {
        new ArchiveRestorer(store, url, new SplittableRandom(0)).checkCurrentStore();
        return;
      } catch (InvalidArchiveException invalid) {
        // Otherwise the leader may have deleted this backup meanwhile.
        if (catalog.findLatestKey().equals(key)) {
          throw invalid;
        }
      }
    }
  }

  /** Accepts a store that the cluster has left. The claim then makes that store current again. */
  public void ignoreMoves() {
    ignoresMoves = true;
  }

  /** Refuses a store that the cluster has left, which lacks the batches after the move. */
  public void checkCurrentStore() throws IOException {
    List<ArchiveMove> moves = ignoresMoves ? List.of() : new ArchiveMoves(store).listMoves();
    if (!moves.isEmpty()) {
      throw new InvalidArchiveException(
          store,
          ArchiveLayout.MOVES,
          "shows that the cluster has moved to the archive %s. Use that one. If it is lost, 'tally restore --ignore-move' restores this one without the batches after batch %d"
              .formatted(moves.get(moves.size() - 1).getNextUrl(), lastManifest.getBatch()));
    }
  }

  /**
   * Returns the latest URL that the backup or a later batch has logged. A copy of the archive has
   * another one.
   */
  public String getLoggedUrl() {
    return loggedUrl;
  }

  /**
   * Returns whether a restore's claim follows {@link #getLoggedUrl}. The URL of that restore is
   * unknown until its cluster archives a batch or a backup.
   */
  public boolean hasClaimAfterLoggedUrl() {
    return lastRestoreClaimIndex > loggedUrlIndex;
  }

  /** Returns whether this restore has fenced the former cluster. */
  public boolean hasClaimed() {
    return claimed;
  }

  /** Returns the number of the former cluster's ledger nodes. */
  public int getLedgerNodeCount() {
    return ledgerNodeCount;
  }

  public int getFeatureLevel() {
    return featureLevel;
  }

  /** Keeps the claim out of the store, and the archive out of the restored metadata. */
  public void enableRehearsal() {
    rehearsal = true;
  }

  /** Returns the claim with the cluster's definition and its configured JAR files. */
  public ArchiveClaim getFirstClaim() {
    return firstClaim.getClaim();
  }

  public BackupDescriptor getBackup() {
    return backup;
  }

  /**
   * Fills and syncs the empty disks of the coordinators and the workers. It fences the former
   * cluster only once it has copied all but the latest batches, so that a damaged object or a full
   * disk leaves that cluster running. Call it once. After a failure, the disks must be emptied.
   *
   * @param cluster has the partition count and the shard count of the backup
   * @param executor runs the copies
   */
  public Summary restoreDisks(
      ClusterSpec cluster, Function<String, Disk> disksByName, Executor executor, long timeMillis)
      throws IOException {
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
      copyBackup(tasks, executor);
      copyBlocks(getFirstIndex(), workers, executor);
      SpaceReservation reservation = new SpaceReservation(coordinatorDisks);
      long copiedIndex = lastManifest.getIndex();
      int catchUpCount = 0;
      do {
        // A cluster that still runs has added batches meanwhile.
        reader.readChain(
            lastManifest.getIndex(),
            reader.findLastIndex(lastManifest.getIndex()),
            this::recordManifest);
        copyBlocks(copiedIndex + 1, workers, executor);
        copiedIndex = lastManifest.getIndex();
        workers.syncLogs();
        reservation.reserveBytes(snapshotBytes);
      } while (++catchUpCount < MAX_CATCH_UP_COUNT && !tryClaim(timeMillis));
      claimArchive(timeMillis);
      reservation.releaseSpace();
      copyBlocks(copiedIndex + 1, workers, executor);
      workers.syncLogs();
    }
    replayManifests(replay);
    if (rehearsal) {
      recordManifest(createClaimManifest(createClaim(), timeMillis));
      replay.applyManifest(lastManifest, lastManifest.getBatch());
    }
    replay.applyRelease(backup.getCheckpointBatchesList());
    List<ByteSlice> snapshot = replay.encodeSnapshot(/* keepsArchive= */ !rehearsal);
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

  private void replayManifests(MetadataReplay target) throws IOException {
    reader.readChain(
        getFirstIndex(),
        lastManifest.getIndex(),
        manifest -> {
          if (manifest.getIndex() > getFirstIndex()) {
            target.applyManifest(
                manifest,
                Objects.requireNonNull(lastBatchesByTimeline.get(manifest.getTimeline())));
          }
        });
  }

  private void copyBackup(List<CopyTask> tasks, Executor executor) throws IOException {
    try {
      runTasks(tasks, executor);
    } catch (InvalidArchiveException invalid) {
      if (store.findObject(backupKey).isPresent()) {
        throw invalid;
      }
      throw new InvalidArchiveException(
          store,
          backupKey,
          rehearsal
              ? "was replaced by later backups during the rehearsal, which has changed nothing. Repeat it. If the copy always outlasts two backups, rehearse from a snapshot of the store, or raise the cluster's backup_interval_millis"
              : "was replaced by later backups during the restore, so its cluster is still running. Stop that cluster, or fence it before the copy with --fence-first");
    }
  }

  /**
   * Fences the former cluster, unless this restore has done so. A cluster that still runs may take
   * the next index first, and its batch is then restored too.
   */
  public void claimArchive(long timeMillis) throws IOException {
    if (claimed || rehearsal) {
      return;
    }
    // The cluster may have moved during the copy.
    checkCurrentStore();
    while (!claimed) {
      writeClaim(timeMillis);
    }
  }

  /** Returns false if the former cluster has taken the next index. */
  private boolean tryClaim(long timeMillis) throws IOException {
    if (!claimed && !rehearsal) {
      checkCurrentStore();
      writeClaim(timeMillis);
    }
    return claimed || rehearsal;
  }

  private void writeClaim(long timeMillis) throws IOException {
    ArchiveClaim claim = createClaim();
    ArchiveManifest next =
        ManifestChain.createManifest(store, createClaimManifest(claim, timeMillis));
    reader.checkLink(lastManifest, next);
    recordManifest(next);
    claimed = next.getClaim().equals(claim);
    if (claimed && ignoresMoves) {
      new ArchiveMoves(store).voidMarkers();
    }
  }

  private ArchiveClaim createClaim() {
    return getFirstClaim().toBuilder().setClaimantId(random.nextLong()).build();
  }

  private ArchiveManifest createClaimManifest(ArchiveClaim claim, long timeMillis) {
    return ManifestChain.startManifest(
            ManifestChain.getPosition(lastManifest), backup.getClusterId(), timeMillis)
        .setTimeline(maxTimeline + 1)
        .setClaim(claim)
        .build();
  }

  private void recordManifest(ArchiveManifest manifest) {
    lastManifest = manifest;
    snapshotBytes += manifest.getSerializedSize();
    lastBatchesByTimeline.put(manifest.getTimeline(), manifest.getBatch());
    maxTimeline = Math.max(maxTimeline, manifest.getTimeline());
    if (manifest.hasClaim() && manifest.getClaim().getNextUrl().isEmpty()) {
      lastRestoreClaimIndex = manifest.getIndex();
    }
    for (ByteString encoded : manifest.getArchivedBatch().getEntriesList()) {
      MetadataEntry entry = MetadataReplay.parseEntry(ByteStrings.toSlice(encoded));
      maxTimeline = Math.max(maxTimeline, entry.getForkResolution().getHistoryNumber());
      // The first batch after a restore has the entry with that restore's URL.
      ArchiveChange.Start start = entry.getArchiveChange().getStart();
      if (entry.getArchiveChange().hasStart() && start.getPosition().getIndex() >= loggedUrlIndex) {
        loggedUrl = start.getUrl();
        loggedUrlIndex = start.getPosition().getIndex();
      }
    }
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

  /** Copies the blocks of the known manifests from {@code firstIndex} on. */
  private void copyBlocks(long firstIndex, WorkerDiskWriter workers, Executor executor)
      throws IOException {
    runTasks(
        LongStream.rangeClosed(firstIndex, lastManifest.getIndex())
            .<CopyTask>mapToObj(index -> () -> copyManifestBlocks(index, workers))
            .toList(),
        executor);
  }

  private void copyManifestBlocks(long manifestIndex, WorkerDiskWriter workers) throws IOException {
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
