package io.tallystream.cluster.recovery;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.coordinator.log.StoredMetadata;
import io.tallystream.coordinator.metadata.HistoryView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.formats.RowWriter;
import io.tallystream.formats.TextFormat;
import io.tallystream.ledger.audit.AuditSchemas;
import io.tallystream.ledger.audit.StoredAudit;
import io.tallystream.ledger.store.Resources;
import io.tallystream.protocol.HistoryStatus;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.MembershipFile;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BillingHold;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.HistoryUpdate;
import io.tallystream.protocol.proto.LateRuns;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.runtime.process.OverlayDisk;
import io.tallystream.runtime.process.OwnerOnlyFiles;
import io.tallystream.worker.context.HistoryWitness;
import io.tallystream.worker.storage.StoredBlocks;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads a cluster's data directories without changing them, and writes what they hold beyond the
 * batches that the coordinators' log has published.
 */
public final class RecordExporter {
  public static final String RECORDS_FILE = "records.csv";
  public static final String REJECTS_FILE = "abandoned-rejects.csv";
  public static final String IDS_FILE = "abandoned-ids.csv";
  public static final String EXCLUDED_FILE = "excluded-records.csv";
  public static final String CONFLICTS_FILE = "conflicts.csv";
  public static final String CORRECTED_IDS_FILE = "corrected-ids.csv";

  /**
   * What was written.
   *
   * @param publishedBatch the last batch whose records are left out
   * @param publishedTime the plan time of that batch, if it is known
   * @param abandonedIdCount the records of abandoned batches, whether or not a worker still has
   *     them
   * @param unlistedBatches the abandoned batches that no audit trail has, so that their ids are
   *     unknown
   * @param resolution the hold and the superseded blocks with which to resolve the fork
   * @param exemptRuns the ids of the records that a hold does not delay
   * @param runsBeforeLastUpgrade the ids that preceded the last abandoned upgrade or period close,
   *     and that the hold cannot plan before it, if they are known
   * @param abandonedCommands describes the commands that the audit trails list, oldest first
   * @param missingIdsFileNames the files with the ids to resend before one of those commands
   * @param hasDismissedIds false if the dismissed rejects are too many for the resolution
   * @param hasOpenRejectIds the same for the open rejects
   */
  public record Summary(
      long publishedBatch,
      Optional<Instant> publishedTime,
      long recordCount,
      long excludedCount,
      long conflictCount,
      long rejectCount,
      long abandonedIdCount,
      List<IntervalSet.Interval> unlistedBatches,
      ForkResolution resolution,
      Columns exemptRuns,
      Optional<Columns> runsBeforeLastUpgrade,
      List<String> abandonedCommands,
      List<String> missingIdsFileNames,
      boolean hasDismissedIds,
      boolean hasOpenRejectIds) {}

  private final ClusterConfig config;
  private final JobSchemas schemas;
  private final boolean hasWindows;
  private final boolean dependsOnTime;
  private final boolean resolvesFork;
  private final Metadata metadata;
  private final AbandonedBatches abandoned;

  /** Those of the configuration file, of the log and of an abandoned history. */
  private final Map<String, WorkerMember> workersByName = new LinkedHashMap<>();

  /** Reads the log of {@code leaderHistory} or, if that is empty, the most recent one. */
  public RecordExporter(ClusterConfig config, Optional<HistoryStatus> leaderHistory)
      throws IOException {
    this.config = config;
    Pipeline pipeline = JobLoader.loadJob(config.job()).pipeline();
    schemas = pipeline.getSchemas();
    hasWindows = pipeline.window().isPresent();
    dependsOnTime = hasWindows || pipeline.timeToLive().isPresent();
    resolvesFork = leaderHistory.isPresent();
    metadata = readMetadata(config, leaderHistory);
    abandoned = new AbandonedBatches(schemas.getRejectSchema(), metadata);
    workersByName.putAll(Members.mergeWorkers(config.spec(), metadata.getMembership()));
    for (Path directory :
        listDirectories(config, config.spec().nodes().stream().map(NodeSpec::name))) {
      try (OverlayDisk disk = new OverlayDisk(directory)) {
        MembershipFile.readMembership(disk)
            .getWorkersList()
            .forEach(worker -> workersByName.putIfAbsent(worker.getName(), worker));
      }
    }
  }

  /** Returns whether {@code file} is the {@link #RECORDS_FILE} of an export. */
  public static boolean isRecordsFile(Path file) {
    return file.endsWith(RECORDS_FILE) && Files.exists(file.resolveSibling(IDS_FILE));
  }

  /** Returns whether {@code file} is the {@link #CONFLICTS_FILE} of an export. */
  public static boolean isConflictsFile(Path file) {
    return file.endsWith(CONFLICTS_FILE) && Files.exists(file.resolveSibling(IDS_FILE));
  }

  /** Returns the members whose data directories are not on this machine. */
  public List<String> listMissingNodes() {
    return Stream.concat(
            config.spec().nodes().stream().map(NodeSpec::name),
            workersByName.values().stream()
                .filter(worker -> worker.getState() != WorkerMember.State.REMOVED)
                .map(WorkerMember::getName))
        .distinct()
        .filter(name -> !Files.isDirectory(config.getDataDirectory(name)))
        .toList();
  }

  /**
   * Creates {@code outputDirectory} with the exported files, and syncs them. Call it once.
   *
   * @param afterBatch the last batch whose records are left out, if not the last published one
   */
  public Summary exportRecords(Path outputDirectory, Optional<Long> afterBatch) throws IOException {
    if (afterBatch.isPresent()
        && (afterBatch.get() < metadata.getReleasedBatch()
            || afterBatch.get() > metadata.getIntentBatch())) {
      throw new ConfigurationException(
          "--after-batch=%d must be from the last released batch, %d, to the last published one, %d"
              .formatted(afterBatch.get(), metadata.getReleasedBatch(), metadata.getIntentBatch()));
    }
    if (Files.exists(outputDirectory)) {
      throw new ConfigurationException(
          "output=%s exists; choose a new directory".formatted(outputDirectory));
    }
    OwnerOnlyFiles.createDirectories(outputDirectory);
    long auditedBatch = readAuditTrails(outputDirectory, afterBatch.orElse(Long.MAX_VALUE));
    if (!resolvesFork) {
      abandoned.excludeDismissedRejects();
    }
    long publishedBatch = afterBatch.orElse(auditedBatch);
    BlockExporter blocks = exportBlocks(publishedBatch, outputDirectory);
    List<LateRuns> lateRuns = blocks.listLateRuns();
    RecordIdSet correctedIds = abandoned.removeCorrectedIds(blocks::isCorrected);
    correctedIds.addRuns(blocks.listCorrectedRuns());
    writeIds(outputDirectory.resolve(IDS_FILE), abandoned.getIds());
    List<String> names =
        new ArrayList<>(
            List.of(RECORDS_FILE, EXCLUDED_FILE, CONFLICTS_FILE, REJECTS_FILE, IDS_FILE, "."));
    if (!correctedIds.isEmpty()) {
      writeIds(outputDirectory.resolve(CORRECTED_IDS_FILE), correctedIds);
      names.add(0, CORRECTED_IDS_FILE);
    }
    List<String> missingIdsFileNames = writeMissingIds(outputDirectory);
    names.addAll(0, missingIdsFileNames);
    if (blocks.getConflictCount() == 0) {
      Files.delete(outputDirectory.resolve(CONFLICTS_FILE));
      names.remove(CONFLICTS_FILE);
    }
    for (String name : names) {
      try (FileChannel channel = FileChannel.open(outputDirectory.resolve(name))) {
        channel.force(true);
      }
    }
    readAbandonedUpdates().forEach(abandoned::addUpdate);
    ForkResolution.Builder resolution =
        ForkResolution.newBuilder()
            .setReplacesHold(abandoned.getStages().hasEndedEarlierHold())
            .addAllLateRuns(lateRuns)
            .addAllSupersededBlocks(blocks.listSupersededBlocks())
            .addAllDeferredBlocks(blocks.getDeferredBlocks());
    findHold().ifPresent(resolution::setHold);
    if (!correctedIds.isEmpty()) {
      resolution.addCorrectedRuns(correctedIds.encodeRuns());
    }
    abandoned
        .findDismissedIds()
        .filter(ids -> !ids.isEmpty())
        .ifPresent(ids -> resolution.addCorrectedRuns(ids.encodeRuns()));
    boolean hasOpenRejectIds = abandoned.getOpenRejectIds().addToResolution(resolution, hasWindows);
    return new Summary(
        publishedBatch,
        Optional.of(publishedBatch)
            .filter(metadata::hasPlan)
            .map(batch -> Instant.ofEpochMilli(metadata.getHeader(batch).getCutTimeMillis())),
        blocks.getRecordCount(),
        blocks.getExcludedCount(),
        blocks.getConflictCount(),
        abandoned.getRejectCount(),
        abandoned.getIds().countIds(),
        abandoned.listUnlistedBatches(metadata.getIntentBatch()),
        resolution.build(),
        abandoned.getStages().listFirstStageRuns(),
        abandoned.findRunsBeforeLastUpgrade(),
        abandoned.getStages().listCommands(),
        missingIdsFileNames,
        abandoned.hasAllDismissedIds(),
        hasOpenRejectIds);
  }

  private Optional<BillingHold.Builder> findHold() {
    Optional<BillingHold.Builder> hold =
        abandoned
            .findHold()
            .map(
                found ->
                    found.toBuilder()
                        .addAllStages(abandoned.getStages().listStages())
                        .setCommandCounts(abandoned.getStages().getInitialCounts())
                        .setAwaitsCloses(
                            abandoned
                                .findRunsBeforeLastUpgrade()
                                .filter(
                                    runs ->
                                        runs.getRowCount() == 0
                                            || abandoned.getStages().awaitsRuns(runs))
                                .isPresent()));
    // Current input would close the windows, or expire the keys, of the exported records.
    return dependsOnTime
        ? Optional.of(
            hold.orElseGet(() -> BillingHold.newBuilder().setPlansAllInput(true))
                .setHoldsEventTime(true))
        : hold;
  }

  /** Returns the names of the written files. No command follows the last stage, so it has none. */
  private List<String> writeMissingIds(Path outputDirectory) throws IOException {
    List<String> names = new ArrayList<>();
    List<RecordIdSet> idsByStage = abandoned.getStages().listMissingIds();
    for (int index = 0; index < idsByStage.size() - 1; index++) {
      if (!idsByStage.get(index).isEmpty()) {
        String name = "missing-ids-%d.csv".formatted(index + 1);
        writeIds(outputDirectory.resolve(name), idsByStage.get(index));
        names.add(name);
      }
    }
    return names;
  }

  private static void writeIds(Path path, RecordIdSet ids) throws IOException {
    try (OutputStream file = Files.newOutputStream(path)) {
      RowWriter writer = TextFormat.CSV.openWriter(file, AuditSchemas.RUNS);
      writer.writeRows(ids.listRuns());
      writer.flush();
    }
  }

  private static Metadata readMetadata(ClusterConfig config, Optional<HistoryStatus> leaderHistory)
      throws IOException {
    Optional<Metadata> stored =
        Resources.openWith(
            resources -> {
              try (resources) {
                List<OverlayDisk> disks = new ArrayList<>();
                for (Path directory :
                    listDirectories(config, streamNames(config, Role.COORDINATOR))) {
                  disks.add(resources.addResource(new OverlayDisk(directory)));
                }
                return StoredMetadata.readLatest(
                    disks, log -> leaderHistory.map(status -> isLogOf(status, log)).orElse(true));
              }
            });
    if (stored.isEmpty() && leaderHistory.isPresent()) {
      throw new ClusterException(
          "no coordinator's data directory in %s has the leader's log, which ends at batch=%d; copy the leader's directory there"
              .formatted(config.dataRoot(), leaderHistory.get().batch()));
    }
    return stored.orElseGet(Metadata::new);
  }

  private static boolean isLogOf(HistoryStatus status, Metadata log) {
    return log.getHistory().getResolution().getHistoryNumber() == status.historyNumber()
        && log.getPlannedBatch() == status.batch()
        && log.getLastHeader().getBranchId() == status.branchId();
  }

  /**
   * Returns the last batch of the log's history that every shard is known to have published.
   *
   * @param afterBatch later batches count as abandoned even if they are published
   */
  private long readAuditTrails(Path outputDirectory, long afterBatch) throws IOException {
    HistoryView history = new HistoryView(metadata);
    List<Path> directories =
        listDirectories(
            config,
            Stream.concat(streamNames(config, Role.LEDGER), streamNames(config, Role.COORDINATOR)));
    try (OutputStream file = Files.newOutputStream(outputDirectory.resolve(REJECTS_FILE))) {
      RowWriter rejects = TextFormat.CSV.openWriter(file, schemas.getRejectSchema());
      long publishedBatch = metadata.getIntentBatch();
      for (int shardIndex = 0; shardIndex < config.spec().getShardCount(); shardIndex++) {
        StoredAudit.Visitor visitor = abandoned.createVisitor(rejects);
        long shardBatch =
            Math.max(
                metadata.getPlans().getLatestReleasedCheckpointBatch(),
                metadata.getIntentBatch() - 1);
        for (Path directory : directories) {
          try (OverlayDisk disk = new OverlayDisk(directory)) {
            shardBatch =
                Math.max(
                    shardBatch,
                    StoredAudit.visitAbandonedBatches(
                        disk,
                        shardIndex,
                        mark ->
                            mark.getBatch() <= afterBatch && history.containsPublishedBatch(mark),
                        visitor));
          }
        }
        publishedBatch = Math.min(publishedBatch, shardBatch);
      }
      rejects.flush();
      return publishedBatch;
    }
  }

  private BlockExporter exportBlocks(long publishedBatch, Path outputDirectory) throws IOException {
    BlockExporter exporter =
        new BlockExporter(
            schemas, new PublishedInput(metadata, publishedBatch), abandoned, this::visitBlocks);
    List<Field> fields = schemas.getRejectSchema().fields();
    Schema recordSchema = new Schema(fields.subList(0, fields.size() - 1));
    try (OutputStream conflictsFile =
            Files.newOutputStream(outputDirectory.resolve(CONFLICTS_FILE));
        OutputStream recordsFile = Files.newOutputStream(outputDirectory.resolve(RECORDS_FILE));
        OutputStream excludedFile = Files.newOutputStream(outputDirectory.resolve(EXCLUDED_FILE))) {
      RowWriter records = TextFormat.CSV.openRoundTripWriter(recordsFile, recordSchema);
      RowWriter conflicts = TextFormat.CSV.openRoundTripWriter(conflictsFile, recordSchema);
      RowWriter excluded =
          TextFormat.CSV.openRoundTripWriter(excludedFile, schemas.getRejectSchema());
      exporter.exportRecords(records, excluded, conflicts);
      conflicts.flush();
      records.flush();
      excluded.flush();
    }
    return exporter;
  }

  private void visitBlocks(StoredBlocks.Visitor visitor) throws IOException {
    for (Path directory : listDirectories(config, workersByName.keySet().stream())) {
      try (OverlayDisk disk = new OverlayDisk(directory)) {
        StoredBlocks.visitBlocks(disk, visitor);
      }
    }
  }

  /** Returns what each worker that disagrees with the log last learned of its history. */
  private List<HistoryUpdate> readAbandonedUpdates() throws IOException {
    HistoryView history = new HistoryView(metadata);
    List<HistoryUpdate> updates = new ArrayList<>();
    for (Path directory : listDirectories(config, workersByName.keySet().stream())) {
      try (OverlayDisk disk = new OverlayDisk(directory)) {
        updates.add(HistoryWitness.readStoredUpdate(disk));
      }
    }
    updates.removeIf(
        update ->
            history.precedesResolution(update.getMark())
                || history.containsEntry(update.getMark()));
    return updates;
  }

  private static Stream<String> streamNames(ClusterConfig config, Role role) {
    return config.spec().getNodes(role).stream().map(NodeSpec::name);
  }

  private static List<Path> listDirectories(ClusterConfig config, Stream<String> nodeNames) {
    return nodeNames.map(config::getDataDirectory).filter(Files::isDirectory).toList();
  }
}
