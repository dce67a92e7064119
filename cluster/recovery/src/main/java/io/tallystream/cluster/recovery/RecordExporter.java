package io.tallystream.cluster.recovery;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.coordinator.log.StoredMetadata;
import io.tallystream.coordinator.logcopy.CommittedLog;
import io.tallystream.coordinator.logcopy.ReplicatedMetadata;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RowWriter;
import io.tallystream.formats.TextFormat;
import io.tallystream.ledger.audit.AuditSchemas;
import io.tallystream.ledger.audit.StoredAudit;
import io.tallystream.ledger.logcopy.LogCopyStore;
import io.tallystream.ledger.store.Resources;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.membership.MembershipFile;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.proto.TimelineUpdate;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.schema.SchemaTracker;
import io.tallystream.protocol.schema.SchemaVersions;
import io.tallystream.runtime.process.OverlayDisk;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import io.tallystream.worker.context.TimelineStore;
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
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads a cluster's data directories without changing them, and writes what they hold beyond the
 * batches that the latest metadata log has published.
 */
public final class RecordExporter {
  public static final String RECORDS_FILE = "records.csv";
  public static final String REJECTS_FILE = "abandoned-rejects.csv";
  public static final String IDS_FILE = "abandoned-ids.csv";
  public static final String EXCLUDED_FILE = "excluded-records.csv";
  public static final String REVERSALS_FILE = "abandoned-reversals.csv";

  /**
   * What was written.
   *
   * @param publishedBatch the last batch whose records are left out
   * @param publishedTime the plan time of that batch, if it is known
   * @param abandonedIdCount the records of abandoned batches, whether or not a worker still has
   *     them
   * @param reversalCount the records up to {@code publishedBatch} that a later batch reverses
   * @param unlistedBatches the abandoned batches that no audit trail has, so that their ids are
   *     unknown
   */
  public record Summary(
      long publishedBatch,
      Optional<Instant> publishedTime,
      long recordCount,
      long excludedCount,
      long rejectCount,
      long abandonedIdCount,
      long reversalCount,
      List<IntervalSet.Interval> unlistedBatches) {}

  private final ClusterConfig config;
  private final JobSchemas schemas;

  private final Optional<Long> afterBatch;
  private final Metadata metadata;
  private final long coordinatorBatch;
  private final long loggedReversalBatch;
  private final AbandonedBatches abandoned;

  private final RecordIdSet reversedIds;

  /** The ids of reversed and replaced files, whose unbilled rows must not be billed later. */
  private final RecordIdSet closedIds;

  /** Those of the configuration file, of the log and of an abandoned history. */
  private final Map<String, WorkerMember> workersByName = new LinkedHashMap<>();

  /** {@code afterBatch} is the last batch to leave out, if that is not the last published one. */
  public RecordExporter(ClusterConfig config, Optional<Long> afterBatch) throws IOException {
    this.config = config;
    this.afterBatch = afterBatch;
    Metadata coordinatorLog = readCoordinatorLog(config);
    Metadata latestLog = readLatestLog(config, coordinatorLog);
    reversedIds = latestLog.getReversedIds().getIds();
    closedIds = latestLog.getSourceRegistry().getClosedIds();
    loggedReversalBatch = latestLog.getReversedIds().getLastReversalBatch();
    coordinatorBatch = coordinatorLog.getIntentBatch();
    // Restored coordinators still have the plans that the latest log has released.
    metadata =
        afterBatch
                .filter(batch -> !isRetained(latestLog, batch) && isRetained(coordinatorLog, batch))
                .isPresent()
            ? coordinatorLog
            : latestLog;
    workersByName.putAll(Members.mergeWorkers(config.spec(), metadata.getMembership()));
    for (Path directory :
        listDirectories(config, config.spec().nodes().stream().map(NodeSpec::name))) {
      try (OverlayDisk disk = new OverlayDisk(directory)) {
        MembershipFile.readMembership(disk)
            .getWorkersList()
            .forEach(worker -> workersByName.putIfAbsent(worker.getName(), worker));
      }
    }
    schemas =
        SchemaVersions.applyVersion(
            JobLoader.loadJob(config.job()).getSchemas(), readWidestSchema(latestLog));
    abandoned = new AbandonedBatches(schemas.getRejectSchema());
  }

  /** A node stores a schema before any data that uses it, and may outlive every log that has it. */
  private SchemaVersion readWidestSchema(Metadata latestLog) throws IOException {
    SchemaVersion widest =
        latestLog.getJobRegistry().findSchemas().orElseGet(SchemaVersion::getDefaultInstance);
    for (Path directory :
        listDirectories(
            config,
            Stream.concat(workersByName.keySet().stream(), streamNames(config, Role.LEDGER)))) {
      try (OverlayDisk disk = new OverlayDisk(directory)) {
        SchemaVersion stored = new SchemaTracker(disk).getVersion();
        if (stored.getInputFieldsCount() > widest.getInputFieldsCount()
            || (stored.getInputFieldsCount() == widest.getInputFieldsCount()
                && stored.getNumber() > widest.getNumber())) {
          widest = stored;
        }
      }
    }
    return widest;
  }

  /** Returns whether a leader's {@code epoch} belongs to a later timeline than the stored log. */
  public boolean isLaterTimeline(long epoch) {
    return epoch >>> Integer.SIZE
        > metadata.getTimeline().getResolution().getEpochOffset() >>> Integer.SIZE;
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
   * Throws if the export depends on whether the cluster will roll forward or return to a backup.
   */
  public void checkLogsAgree() {
    if (afterBatch.isEmpty() && coordinatorBatch < metadata.getIntentBatch()) {
      throw new ClusterException(
          ("the coordinators' directories were restored or emptied: their log ends at published batch %1$d, but a ledger node's copy at %2$d."
                  + " If you will return the other nodes to the same backup, pass --after-batch %1$d."
                  + " If you keep the ledger's totals, pass the batch of those totals, or start the cluster and run 'tally cluster resolve-fork', which needs no export")
              .formatted(coordinatorBatch, metadata.getIntentBatch()));
    }
  }

  /** Throws if a worker saw a reversal that no log has, whose records would be exported. */
  public void checkReversalsKnown() throws IOException {
    long reversalBatch =
        readAbandonedUpdates().stream()
            .mapToLong(TimelineUpdate::getLastReversalBatch)
            .max()
            .orElse(0);
    if (reversalBatch > loggedReversalBatch) {
      throw new ClusterException(
          ("batch %d reversed records, but no metadata log has it, so the export would bill them again."
                  + " Put back a current data directory of a coordinator or a ledger node."
                  + " Or pass --ignore-reversals, and repeat every reversal that the cluster which receives the export lacks")
              .formatted(reversalBatch));
    }
  }

  /** Creates {@code outputDirectory} with the exported files, and syncs them. Call it once. */
  public Summary exportRecords(Path outputDirectory) throws IOException {
    if (afterBatch.isPresent() && !isRetained(metadata, afterBatch.get())) {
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
    long publishedBatch = afterBatch.orElse(auditedBatch);
    PublishedInput published = new PublishedInput(metadata, publishedBatch);
    // A replacement closes its ids before it reverses them, and may have been abandoned in between.
    RecordIdSet excludedIds = closedIds.subtractIds(abandoned.listUnrejectedIds());
    RecordIdSet skippedIds =
        published.collectSkippedReversals(abandoned, config.spec().getShardCount());
    excludedIds.addAll(reversedIds.subtractIds(skippedIds));
    BlockExporter blocks = exportBlocks(published, excludedIds, outputDirectory);
    abandoned.removeCorrectedIds(blocks::isCorrected);
    RecordIdSet abandonedIds = abandoned.getIds().subtractIds(excludedIds);
    writeIds(outputDirectory.resolve(IDS_FILE), abandonedIds);
    RecordIdSet reversals =
        published.collectAbandonedReversals(reversedIds).subtractIds(skippedIds);
    writeIds(outputDirectory.resolve(REVERSALS_FILE), reversals);
    for (String name :
        List.of(RECORDS_FILE, EXCLUDED_FILE, REJECTS_FILE, IDS_FILE, REVERSALS_FILE, ".")) {
      try (FileChannel channel = FileChannel.open(outputDirectory.resolve(name))) {
        channel.force(true);
      }
    }
    readAbandonedUpdates().forEach(abandoned::addUpdate);
    return new Summary(
        publishedBatch,
        Optional.of(publishedBatch)
            .filter(metadata::hasPlan)
            .map(batch -> Instant.ofEpochMilli(metadata.getHeader(batch).getCutTimeMillis())),
        blocks.getRecordCount(),
        blocks.getExcludedCount(),
        abandoned.getRejectCount(),
        abandonedIds.countIds(),
        reversals.countIds(),
        abandoned.listUnlistedBatches(metadata.getIntentBatch()));
  }

  /** Returns the lookup tables that a published batch after {@code batch} loads. */
  public List<String> listTablesLoadedAfter(long batch) {
    return LongStream.rangeClosed(batch + 1, metadata.getIntentBatch())
        .filter(metadata::hasPlan)
        .mapToObj(metadata::getHeader)
        .flatMap(header -> JobCommands.listLoadedTableNames(header.getCommandsList()).stream())
        .distinct()
        .toList();
  }

  private static void writeIds(Path path, RecordIdSet ids) throws IOException {
    try (OutputStream file = Files.newOutputStream(path)) {
      RowWriter writer = TextFormat.CSV.openWriter(file, AuditSchemas.RUNS);
      writer.writeRows(ids.listRuns(AuditSchemas.RUNS));
      writer.flush();
    }
  }

  private static boolean isRetained(Metadata log, long batch) {
    return batch >= log.getReleasedBatch() && batch <= log.getIntentBatch();
  }

  private static Metadata readCoordinatorLog(ClusterConfig config) throws IOException {
    try (Resources resources = new Resources()) {
      List<OverlayDisk> disks = new ArrayList<>();
      for (Path directory : listDirectories(config, streamNames(config, Role.COORDINATOR))) {
        disks.add(resources.addResource(new OverlayDisk(directory)));
      }
      return StoredMetadata.readLatest(disks).orElseGet(Metadata::new);
    }
  }

  /** Returns the latest of {@code coordinatorLog} and the ledger nodes' copies. */
  private static Metadata readLatestLog(ClusterConfig config, Metadata coordinatorLog)
      throws IOException {
    Metadata latest = coordinatorLog;
    for (Path directory : listDirectories(config, streamNames(config, Role.LEDGER))) {
      try (OverlayDisk disk = new OverlayDisk(directory);
          LogCopyStore copy = LogCopyStore.openStore(disk, 0)) {
        if (CommittedLog.POSITION_ORDER.compare(
                copy.getStatus().getEnd(), new TimelineView(latest).getPosition())
            > 0) {
          latest = ReplicatedMetadata.replayPages(copy.readPages(0, Long.MAX_VALUE)).getMetadata();
        }
      }
    }
    return latest;
  }

  /**
   * Returns the last batch of the log's history that every shard is known to have published.
   *
   * @param afterBatch later batches count as abandoned even if they are published
   */
  private long readAuditTrails(Path outputDirectory, long afterBatch) throws IOException {
    TimelineView history = new TimelineView(metadata);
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

  private BlockExporter exportBlocks(
      PublishedInput published, RecordIdSet excludedIds, Path outputDirectory) throws IOException {
    BlockExporter exporter =
        new BlockExporter(schemas, published, abandoned, excludedIds, this::visitBlocks);
    List<Field> fields = new ArrayList<>(schemas.getRejectSchema().fields());
    fields.remove(fields.size() - 1);
    if (schemas.inputSchema().fields().stream().anyMatch(Field::added)) {
      // The marker replaces the column of the empty reason.
      fields.add(Field.ofString(RecordReader.STRICT_MARKER_FIELD));
    }
    Schema recordSchema = new Schema(fields);
    try (OutputStream recordsFile = Files.newOutputStream(outputDirectory.resolve(RECORDS_FILE));
        OutputStream excludedFile = Files.newOutputStream(outputDirectory.resolve(EXCLUDED_FILE))) {
      RowWriter records = TextFormat.CSV.openRoundTripWriter(recordsFile, recordSchema);

      RowWriter excluded =
          TextFormat.CSV.openRoundTripWriter(excludedFile, schemas.getRejectSchema());
      exporter.exportRecords(records, excluded);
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
  private List<TimelineUpdate> readAbandonedUpdates() throws IOException {
    TimelineView history = new TimelineView(metadata);
    List<TimelineUpdate> updates = new ArrayList<>();
    for (Path directory : listDirectories(config, workersByName.keySet().stream())) {
      try (OverlayDisk disk = new OverlayDisk(directory)) {
        updates.add(TimelineStore.readStoredUpdate(disk));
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
