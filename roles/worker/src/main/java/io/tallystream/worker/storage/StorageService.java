package io.tallystream.worker.storage;

import io.tallystream.api.data.Schema;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.ActiveCopy;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.DiskLevel;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.FetchRequest;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.proto.StorageMessage;
import io.tallystream.protocol.proto.UnreadableData;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.worker.context.WorkerContext;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * Assembles a worker's stores, replication and repair, and routes messages and commands to them.
 */
public final class StorageService implements WorkerStorage {
  private final WorkerContext context;
  private final SegmentId ownSegment;
  private final BlockStore blocks;
  private final CheckpointStore checkpoints;
  private final DiskSpace diskSpace;
  private final Replicator replicator;
  private final ReplicaServer replicaServer;
  private final RunPageSource runPages;
  private final CheckpointOutbox outbox;
  private final FetchServer fetchServer;
  private final TransferQueue blockTransfers;
  private final TransferQueue retainedBlockTransfers;
  private final TransferQueue checkpointTransfers;
  private final List<LogMaintainer> maintainers;
  private long scrubId;

  private StorageService(WorkerContext context) throws IOException {
    this.context = context;
    RandomGenerator random = context.environment().getRandom();
    ownSegment = new SegmentId(random.nextLong(), random.nextLong());
    blocks = new BlockStore(context, ownSegment);
    checkpoints = new CheckpointStore(context);
    diskSpace = new DiskSpace(context, blocks.getStore(), checkpoints);
    replicator = new Replicator(context, ownSegment, blocks, diskSpace);
    replicaServer = new ReplicaServer(context, blocks, diskSpace);
    runPages = new RunPageSource(context, blocks);
    outbox = new CheckpointOutbox(context);
    fetchServer = new FetchServer(context, blocks, checkpoints, outbox);
    blockTransfers = new TransferQueue(context, "block");
    retainedBlockTransfers = new TransferQueue(context, "retained_block");
    checkpointTransfers = new TransferQueue(context, "checkpoint");
    maintainers =
        List.of(
            new LogMaintainer(context, blocks.getStore()),
            new LogMaintainer(context, checkpoints.getStore()));
  }

  /** Recovers the logs, which blocks, opens a new segment and starts to serve other workers. */
  public static StorageService start(WorkerContext context) {
    StorageService service;
    try {
      service = new StorageService(context);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "Cannot recover the logs of %s: %s".formatted(context.node().name(), exception),
          exception);
    }
    context
        .messenger()
        .setHandler(
            Envelope.BodyCase.STORAGE,
            (sender, envelope) -> service.handleMessage(sender, envelope));
    context
        .messenger()
        .setHandler(
            Envelope.BodyCase.ARCHIVE_FETCH,
            (sender, envelope) -> service.serveFetch(sender, envelope, envelope.getArchiveFetch()));
    context
        .getEventLoop()
        .scheduleRepeating(
            context.getHostIntervals().getMaintenanceStepMillis(), service::runMaintenance);
    return service;
  }

  /** Starts to compare resends, whose records have {@code inputSchema}, with their originals. */
  public void serveComparisons(Schema inputSchema) {
    CopyFinder finder = new CopyFinder(context, blocks);
    ComparisonRunner runner = new ComparisonRunner(context, blocks, inputSchema);
    Messenger messenger = context.messenger();
    messenger.setHandler(
        Envelope.BodyCase.COPY_QUERY,
        (sender, envelope) -> finder.handleQuery(sender, envelope.getCopyQuery()));
    messenger.setHandler(
        Envelope.BodyCase.COMPARISON_COMMAND,
        (sender, envelope) -> runner.forwardResends(sender, envelope.getComparisonCommand()));
    messenger.setHandler(
        Envelope.BodyCase.FORWARDED_COMPARISONS,
        (sender, envelope) -> runner.compareResends(envelope.getForwardedComparisons()));
  }

  /** Starts to measure the logs and links, and lets replication avoid degraded workers. */
  public WorkerHealth startHealthReports() {
    return new WorkerHealth(
        context,
        List.of(blocks.getStore(), checkpoints.getStore()),
        replicator::avoidPeers,
        replicaServer::refusesReplicas);
  }

  public BlockLog getBlockLog() {
    return replicator;
  }

  @Override
  public Reader createBlockReader(BlockInterval interval) {
    return blocks.createReader(interval);
  }

  @Override
  public Reader createCheckpointReader(CheckpointRef checkpoint) {
    return checkpoints.createReader(checkpoint);
  }

  @Override
  public void storeCheckpoint(CheckpointImage image, List<String> holders) {
    outbox.offerCheckpoint(image, holders);
  }

  @Override
  public long getOfferedCheckpointBytes() {
    return outbox.getRetainedBytes();
  }

  @Override
  public boolean isReplicating(CheckpointRef checkpoint) {
    return outbox.isReplicating(checkpoint);
  }

  @Override
  public StorageInventory applyCommands(StorageCommands commands) {
    if (commands.getRepairedStart().equals(ownSegment.toProto())) {
      blocks.getStore().markScanRepaired();
      if (commands.getBadSectorsRedundant()) {
        blocks.getStore().markBadSectorsRedundant();
      }
    }
    blocks.releaseBlocks(commands.getReleasedBlocksList());
    if (commands.getReportedStart().equals(ownSegment.toProto())) {
      blocks.getDamagedBlocks().confirmReleases();
    }
    for (CheckpointRef obsolete : commands.getObsoleteCheckpointsList()) {
      checkpointTransfers.cancelTransfer(obsolete);
      checkpoints.deleteCheckpoint(obsolete);
    }
    blockTransfers.setRepairs(
        commands.getBlockCopiesList().stream()
            .map(command -> new BlockTransfer(command, blocks, diskSpace))
            .toList());
    retainedBlockTransfers.setRepairs(
        commands.getRetainedBlockCopiesList().stream()
            .map(command -> new RetainedBlockTransfer(context, command, blocks))
            .toList());
    checkpointTransfers.setRepairs(
        commands.getCheckpointCopiesList().stream()
            .map(
                command ->
                    new CheckpointTransfer(
                        command.getCheckpoint(),
                        command.getSource(),
                        checkpoints,
                        byteCount ->
                            diskSpace.admitCopy(
                                DiskSpace.getRepairLimit(command.getSpare()), byteCount),
                        () -> {}))
            .toList());
    if (commands.getScrubId() != 0 && commands.getScrubId() != scrubId) {
      scrubId = commands.getScrubId();
      maintainers.forEach(LogMaintainer::startVerification);
    }
    StorageInventory.Builder inventory = StorageInventory.newBuilder();
    findUnreadableData().ifPresent(inventory::setUnreadable);
    findScrubAgeMillis().ifPresent(inventory::setScrubAgeMillis);
    blocks.getRetainedBlocks().addToInventory(inventory);
    return inventory
        .setOwnSegment(ownSegment.toProto())
        .addAllBlocks(blocks.listSyncedBlocks())
        .addAllDamagedBlocks(blocks.getDamagedBlocks().listPendingBlocks())
        .addAllCheckpoints(checkpoints.listCheckpoints())
        .addAllRunPages(runPages.createPages(commands.getRunRequestsList()))
        .setLogUsagePercent(diskSpace.getUsagePercent())
        .setDiskLevel(diskSpace.getLevel())
        .addAllActiveCopies(listActiveCopies())
        .setScrubId(scrubId)
        .setUnverified(maintainers.stream().anyMatch(LogMaintainer::hasUnverifiedRecords))
        .build();
  }

  private List<ActiveCopy> listActiveCopies() {
    return blockTransfers
        .streamActiveRepairs()
        .map(
            transfer ->
                ActiveCopy.newBuilder()
                    .setSegment(((BlockTransfer) transfer).getKey().getSegment())
                    .setSource(transfer.getSource())
                    .build())
        .distinct()
        .toList();
  }

  private OptionalLong findScrubAgeMillis() {
    List<OptionalLong> ages = maintainers.stream().map(LogMaintainer::findScrubAgeMillis).toList();
    return ages.contains(OptionalLong.empty())
        ? OptionalLong.empty()
        : ages.stream().mapToLong(OptionalLong::getAsLong).max();
  }

  private Optional<UnreadableData> findUnreadableData() {
    return blocks
        .getStore()
        .findReadError()
        .or(checkpoints.getStore()::findReadError)
        .map(
            error ->
                UnreadableData.newBuilder()
                    .addAllBlocks(blocks.listUnreadableBlocks())
                    .addAllCheckpoints(checkpoints.listUnreadableCheckpoints())
                    .setIncompleteScan(blocks.getStore().hasIncompleteScan())
                    .setBadSector(blocks.getStore().findScanError().isPresent())
                    .setBadSectorsRedundant(blocks.getStore().hasOnlyRedundantBadSectors())
                    .setError(error)
                    .build());
  }

  private void handleMessage(String sender, Envelope envelope) {
    StorageMessage message = envelope.getStorage();
    Requests requests = context.messenger().getRequests();
    switch (message.getBodyCase()) {
      case REPLICATE_BLOCK -> replicaServer.handleBlock(sender, message.getReplicateBlock());
      case REPLICA_PROBE -> replicaServer.handleProbe(sender);
      case REPLICA_STATUS -> replicator.handleStatus(sender, message.getReplicaStatus());
      case CHECKPOINT_OFFER ->
          requests
              .acceptRequest(sender, envelope)
              .ifPresent(
                  responder ->
                      fetchOffer(sender, message.getCheckpointOffer().getCheckpoint(), responder));
      case FETCH_REQUEST -> serveFetch(sender, envelope, message.getFetchRequest());
      // A late response, or a message type of a later version.
      case CHECKPOINT_STORED, FETCH_RESPONSE, BODY_NOT_SET -> {}
    }
  }

  private void serveFetch(String sender, Envelope envelope, FetchRequest request) {
    context
        .messenger()
        .getRequests()
        .acceptRequest(sender, envelope)
        .ifPresent(responder -> fetchServer.handleRequest(sender, request, responder));
  }

  private void fetchOffer(String source, CheckpointRef checkpoint, Requests.Responder responder) {
    Runnable onFinished =
        () -> {
          StorageMessage.Builder response = StorageMessage.newBuilder();
          if (checkpoints.containsCheckpoint(checkpoint)) {
            response.setCheckpointStored(checkpoint);
          }
          responder.sendResponse(Envelope.newBuilder().setStorage(response));
        };
    checkpointTransfers.addOffer(
        new CheckpointTransfer(
            checkpoint,
            source,
            checkpoints,
            byteCount -> diskSpace.admitCopy(DiskLevel.DISK_LEVEL_NO_CHECKPOINTS, byteCount),
            onFinished));
  }

  private void runMaintenance() {
    diskSpace.measureFreeSpace();
    blocks.getRetainedBlocks().runMaintenance(diskSpace);
    maintainers.forEach(maintainer -> maintainer.runStep(diskSpace));
  }
}
