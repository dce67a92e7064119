package io.tallystream.ledger;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.contract.WriteQueue;
import io.tallystream.ledger.filesink.FileSink;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.OutageTracker;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.Heartbeat;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.NodeEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and closes one shard's storage on this node, as the leader's fences order. If the storage
 * fails or turns out to be damaged, it is opened again, and the shard continues as after a restart.
 */
final class HostedShard {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostedShard.class);
  private static final long MIN_HEALTHY_SESSION_MILLIS = Timeouts.LOSS_MILLIS / 2;

  private final NodeContext node;
  private final OutageTracker outages;
  private final NodeEnvironment environment;
  private SinkSpec spec;

  /** Until then the storage stays closed, since an earlier schema would drop stored columns. */
  private boolean schemasKnown;

  private final LongConsumer onPublished;

  /** Whether other nodes may open the same sink, so that only the primary may use it. */
  private final boolean sharesSink;

  private final String sinkPrefix;
  private ShardSession.@Nullable Context context;
  private volatile @Nullable ShardSession session;

  /** Whether the storage is open or is to be opened. */
  private boolean hosted;

  /**
   * Whether the storage is being opened or closed, is open, or awaits the delay after a failure.
   */
  private boolean active;

  /** Whether a session ended during the write of a batch, and no later one has published. */
  private boolean batchWriteFailed;

  /**
   * Whether the last session followed a failure and was shorter than {@link
   * #MIN_HEALTHY_SESSION_MILLIS}.
   */
  private boolean lastSessionWasShort;

  private long highestEpoch;
  private long openMillis;

  HostedShard(NodeContext node, SinkSpec spec, boolean schemasKnown, LongConsumer onPublished) {
    this.schemasKnown = schemasKnown;
    this.node = node;
    this.spec = spec;
    this.onPublished = onPublished;
    environment = node.environment();
    outages = new OutageTracker(environment.getEventLoop()::getMonotonicMillis);
    sharesSink = node.externalSinks() != null && spec.shardCount() > 1;
    boolean ownIndex =
        node.cluster().listFirstLedgerNames().indexOf(node.node().name()) == spec.shardIndex();
    sinkPrefix = ownIndex ? FileSink.DEFAULT_PREFIX : "shard-" + spec.shardIndex();
  }

  /** Opens at the node's start what needs no order, so that recovery overlaps the election. */
  void openIfStored() {
    try {
      hosted = !sharesSink && (!node.router().hasPeers() || !listFiles(sinkPrefix).isEmpty());
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot list the ledger's files", failure);
    }
    openIfHosted();
  }

  /** Returns the session unless its storage is closed or has failed. Any thread may call this. */
  Optional<ShardSession> findSession() {
    return Optional.ofNullable(session).filter(current -> !current.hasEnded());
  }

  /** Opens the storage again with {@code schemas}, as after a restart. */
  void replaceSchemas(JobSchemas schemas) {
    spec = spec.withSchemas(schemas);
    if (context != null) {
      context =
          new ShardSession.Context(
              node,
              spec,
              context.writeExecutor(),
              context.auditExecutor(),
              context.compactionExecutor());
    }
    findSession().ifPresent(ShardSession::endSession);
    schemasKnown = true;
    openIfHosted();
  }

  boolean isHosted() {
    return hosted;
  }

  boolean isReady() {
    return !hosted || findSession().filter(ShardSession::isReady).isPresent();
  }

  void handleWrite(String sender, Envelope envelope) {
    if (envelope.hasFence()) {
      applyRole(sender, envelope.getFence());
    }
    findSession()
        .ifPresentOrElse(
            current -> current.submitWrite(sender, envelope),
            () -> WriteQueue.refuseRequest(node.messenger(), sender, envelope));
  }

  /** Returns whether a fence with a greater epoch than {@code epoch} has arrived. */
  boolean isStaleEpoch(long epoch) {
    return epoch < highestEpoch;
  }

  private void applyRole(String sender, Fence fence) {
    highestEpoch = Math.max(highestEpoch, fence.getEpoch());
    Fence.Role role = fence.getRole();
    if (role == Fence.Role.PRIMARY || (role == Fence.Role.COPY && !sharesSink)) {
      hosted = true;
      openIfHosted();
    } else if (fence.getEpoch() == highestEpoch
        && (sharesSink
            || (role == Fence.Role.DROPPED_COPY
                && findSession().filter(current -> current.isStandbyOf(fence)).isPresent()))) {
      hosted = false;
      findSession().ifPresent(ShardSession::endSession);
    }
    if (sharesSink || !hosted) {
      ShardStatus.Builder heartbeat =
          ShardStatus.newBuilder()
              .setShardIndex(spec.shardIndex())
              .setRequestNumber(fence.getRequestNumber())
              .setHeartbeat(Heartbeat.newBuilder().setSharesSink(sharesSink).setHosted(hosted))
              .setUptimeMillis(node.getUptimeMillis());
      node.router().addToStatus(heartbeat);
      node.messenger().sendMessage(sender, Envelope.newBuilder().setShardStatus(heartbeat));
    }
  }

  private ShardSession.Context getContext() {
    if (context == null) {
      context =
          new ShardSession.Context(
              node,
              spec,
              environment.createSerialExecutor("ledger-write"),
              environment.createSerialExecutor("ledger-audit"),
              environment.createSerialExecutor("ledger-compaction"));
    }
    return context;
  }

  private void openIfHosted() {
    if (!hosted || active || !schemasKnown) {
      return;
    }
    active = true;
    SinkSpec openedSpec = spec;
    StoreContext store = LedgerSettings.createStoreContext(environment, node.cluster());
    getContext()
        .writeExecutor()
        .submitTask(
            () -> ShardStorage.openStorage(node, openedSpec, store, createSinkFactory(store)),
            storage -> {
              LOGGER.info(
                  "Opened shard {} of the ledger at batch {}",
                  spec.shardIndex(),
                  storage.initialView().status().getPublishedBatch());
              openMillis = environment.getEventLoop().getMonotonicMillis();
              session =
                  new ShardSession(
                      getContext(),
                      storage,
                      onPublished,
                      failure -> closeStorage(storage, failure));
              if (!openedSpec.equals(spec)) {
                findSession().ifPresent(ShardSession::endSession);
              }
            },
            this::scheduleReopen);
  }

  private Sink.Factory createSinkFactory(StoreContext store) {
    Sink.Factory externalSinks = node.externalSinks();
    if (externalSinks != null) {
      return externalSinks;
    }
    FileSink.Options options =
        new FileSink.Options(
            node.cluster().getSetting(LedgerSettings.COMPACTION_RATIO_PERCENT),
            node.cluster().getSetting(LedgerSettings.COMPACTION_MIN_BYTES),
            sinkPrefix,
            NodeContext.getMaxMergeBytes(environment),
            node.decodeBudget());
    return sinkSpec -> FileSink.openSink(sinkSpec, store, options);
  }

  /**
   * Ends the outage if the storage worked in {@code endedSession}. After a failed write of a batch,
   * only a published batch shows that; otherwise a completed fence does, since an idle shard
   * publishes nothing. A storage that fails soon after two consecutive openings is failing in any
   * case.
   */
  private void updateOutage(ShardSession endedSession, ShardStorage storage) {
    boolean hasPublished =
        endedSession.getPublishedBatch() > storage.initialView().status().getPublishedBatch();
    long durationMillis = environment.getEventLoop().getMonotonicMillis() - openMillis;
    boolean wasFailing = outages.hasOutage();
    boolean isShort = durationMillis < MIN_HEALTHY_SESSION_MILLIS;
    if ((hasPublished || (endedSession.isReady() && !batchWriteFailed))
        && !(isShort && lastSessionWasShort)) {
      outages.endOutage();
    }
    // The session before an outage does not count, however short it was.
    lastSessionWasShort = isShort && wasFailing;
    batchWriteFailed =
        endedSession.hasUnfinishedBatchWrite() || (batchWriteFailed && !hasPublished);
  }

  private void closeStorage(ShardStorage storage, Optional<IOException> failure) {
    if (session != null) {
      updateOutage(session, storage);
    }
    session = null;
    boolean dropped = !hosted && !sharesSink;
    getContext()
        .writeExecutor()
        .submitTask(
            () -> {
              storage.resources().close();
              if (dropped) {
                deleteFiles();
              }
              return failure;
            },
            cause -> cause.ifPresentOrElse(this::scheduleReopen, this::finishClosing),
            this::scheduleReopen);
  }

  /** The sink's index goes first, so that a crash leaves an empty sink. */
  private void deleteFiles() throws IOException {
    LOGGER.info("Deleting the copy of shard {}", spec.shardIndex());
    Disk disk = environment.getDisk();
    String auditPrefix = "audit-" + spec.shardIndex();
    for (String prefix :
        List.of(sinkPrefix + "-index", auditPrefix + "-index", auditPrefix, sinkPrefix)) {
      for (String name : listFiles(prefix)) {
        disk.deleteFile(name);
      }
      disk.syncDirectory();
    }
  }

  private List<String> listFiles(String prefix) throws IOException {
    return environment.getDisk().listFiles().stream()
        .filter(name -> name.startsWith(prefix + "-"))
        .toList();
  }

  private void finishClosing() {
    active = false;
    openIfHosted();
  }

  private void scheduleReopen(Throwable failure) {
    if (!(failure instanceof IOException)) {
      throw new IllegalStateException("Cannot open the ledger: " + failure.getMessage(), failure);
    }
    LOGGER.error("The ledger's storage failed and will be opened again: {}", failure.toString());
    environment
        .getMetrics()
        .getMetric(
            "ledger_storage_failures_total", "Times that the shard had to open its storage again.")
        .increment();
    outages.recordFailure(failure);
    outages.findLastingCause().ifPresent(node::sendStorageAlarm);
    // Another node may have taken over a shared sink, so the next fence decides.
    hosted &= !sharesSink;
    environment.getEventLoop().schedule(Timeouts.RETRY_MILLIS, this::finishClosing);
  }
}
