package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.ReplicaProbe;
import io.tallystream.protocol.proto.ReplicaStatus;
import io.tallystream.protocol.proto.ReplicateBlock;
import io.tallystream.protocol.proto.StorageMessage;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes this worker's segment to its own disk and to two peers, and reports each block once it is
 * synced in enough failure domains. A peer that disconnects, refuses or lags is replaced, and the
 * new peer receives the pending blocks under the same indexes.
 *
 * <p>Timeouts count timer ticks rather than elapsed time, so a pause of this process does not make
 * it suspect its peers.
 */
final class Replicator implements BlockLog {
  private static final class PendingBlock {
    final long index;
    final ByteSlice content;
    final AppendListener listener;
    final long appendTick;
    final Map<String, Long> sendTickByAwaitedPeer = new TreeMap<>();

    /** Every peer that was sent this block, since a late answer still counts. */
    final Set<String> recipients = new HashSet<>();

    final Set<String> syncedPeers = new HashSet<>();

    boolean syncedLocally;
    boolean durable;

    PendingBlock(long index, ByteSlice content, AppendListener listener, long appendTick) {
      this.index = index;
      this.content = content;
      this.listener = listener;
      this.appendTick = appendTick;
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Replicator.class);

  // A tick lasts half of replica_timeout_millis: 100 ms by default.
  private static final int MIN_PEER_TIMEOUT_TICKS = 2;
  private static final int MAX_PEER_TIMEOUT_TICKS = 20;
  private static final int PROBE_INTERVAL_TICKS = 10;
  private static final int STALL_TICKS = 15;
  private static final int APPEND_TIMEOUT_TICKS = 50;

  private final WorkerContext context;
  private final SegmentId segment;
  private final BlockStore blocks;
  private final DiskSpace diskSpace;
  private final PeerSelector selector;
  private final long tickMillis;
  private final long maxUnsyncedBytes;
  private final NavigableMap<Long, PendingBlock> pendingBlocks = new TreeMap<>();
  private final Metric replacementCount;
  private final Metric resendCount;
  private final Metric timeoutCount;
  private long nextIndex;
  private long pendingBytes;
  private long currentTick;
  private int ticksWithoutProgress;

  /** The moving average of the ticks until a block is durable, which stretches the timeout. */
  private double averageLatencyTicks;

  private EventLoop.@Nullable Timer tickTimer;

  Replicator(WorkerContext context, SegmentId segment, BlockStore blocks, DiskSpace diskSpace) {
    this.context = context;
    this.segment = segment;
    context.inputLatency().setSegment(segment.toProto());
    this.blocks = blocks;
    this.diskSpace = diskSpace;
    selector = new PeerSelector(context.cluster(), context.node());
    updateSelector();
    tickMillis = context.getSetting(StorageSettings.PEER_TIMEOUT_MILLIS) / MIN_PEER_TIMEOUT_TICKS;
    maxUnsyncedBytes = context.getBufferSetting(StorageSettings.MAX_UNSYNCED_BYTES);
    replacementCount =
        context.getMetric("replica_replacements_total", "Peers replaced as dead, full or slow.");
    resendCount = context.getMetric("block_resends_total", "Blocks sent to a replacement peer.");
    timeoutCount =
        context.getMetric("block_timeouts_total", "Blocks that did not become durable in time.");
    context
        .membership()
        .addListener(
            () -> {
              updateSelector();
              resendPendingBlocks();
            });
    context.messenger().addDisconnectListener(peer -> replacePeer(peer, "disconnected"));
  }

  @Override
  public Status getStatus() {
    if (!diskSpace.canAcceptInput()) {
      return Status.FULL;
    }
    return ticksWithoutProgress > STALL_TICKS
            || blocks.getStore().getUnsyncedBytes() >= maxUnsyncedBytes
        ? Status.STALLED
        : Status.AVAILABLE;
  }

  @Override
  public long getNextBlockIndex() {
    return nextIndex;
  }

  @Override
  public int getRingIndex() {
    return selector.getRingIndex();
  }

  @Override
  public void appendBlock(ByteSlice content, AppendListener listener) {
    PendingBlock block = new PendingBlock(nextIndex++, content, listener, currentTick);
    pendingBlocks.put(block.index, block);
    pendingBytes += content.length();
    sendBlock(block);
    boolean intact =
        blocks.storeBlock(
            segment,
            block.index,
            content,
            () -> {
              block.syncedLocally = true;
              handleSyncedCopy(block);
            });
    if (!intact) {
      throw new IllegalStateException(
          "Block %d was damaged in this worker's memory".formatted(block.index));
    }
    scheduleTick();
  }

  void handleStatus(String sender, ReplicaStatus status) {
    if (status.hasSyncedBlocks()) {
      BlockInterval synced = status.getSyncedBlocks();
      PendingBlock block = pendingBlocks.get(synced.getStart());
      if (block != null && SegmentId.fromProto(synced.getSegment()).equals(segment)) {
        if (block.recipients.contains(sender)) {
          block.sendTickByAwaitedPeer.remove(sender);
          block.syncedPeers.add(sender);
          handleSyncedCopy(block);
        }
      }
    }
    if (!status.getAvailable()) {
      replacePeer(sender, "is full or its disk lags");
    } else if ((!status.hasSyncedBlocks() || !selector.canReachDurability())
        && selector.clearSuspicion(sender)) {
      resendPendingBlocks();
    }
  }

  /** Replicates to {@code degradedWorkers} only where durability needs them. */
  void avoidPeers(List<String> degradedWorkers) {
    selector.setDegradedWorkers(degradedWorkers);
    resendPendingBlocks();
  }

  private void updateSelector() {
    selector.setDurableDomainCount(context.membership().getDurableDomainCount());
    selector.setWorkers(context.membership().getActiveWorkers());
  }

  private void handleSyncedCopy(PendingBlock block) {
    if (!pendingBlocks.containsKey(block.index)) {
      return;
    }
    if (!block.durable && context.membership().isDurable(block.syncedLocally, block.syncedPeers)) {
      block.durable = true;
      ticksWithoutProgress = 0;
      averageLatencyTicks += (currentTick - block.appendTick - averageLatencyTicks) / 8;
      block.listener.handleOutcome(true);
    }
    // The leader's repair supplies the third copy of a durable block that is dropped early.
    if (block.durable
        && (block.sendTickByAwaitedPeer.isEmpty() || pendingBytes > maxUnsyncedBytes)) {
      removeBlock(block);
      cancelIdleTick();
    }
  }

  /** Sends {@code block} to the current peers that it needs, and returns how many they are. */
  private int sendBlock(PendingBlock block) {
    int sendCount = 0;
    for (NodeSpec peer : selector.getPeers()) {
      int copyCount = 1 + block.syncedPeers.size() + block.sendTickByAwaitedPeer.size();
      if ((!block.durable || copyCount < ClusterSpec.TARGET_COPY_COUNT)
          && !block.syncedPeers.contains(peer.name())
          && block.sendTickByAwaitedPeer.putIfAbsent(peer.name(), currentTick) == null) {
        block.recipients.add(peer.name());
        ReplicateBlock.Builder message =
            ReplicateBlock.newBuilder()
                .setSegment(segment.toProto())
                .setIndex(block.index)
                .setWriterLogFull(diskSpace.isLogFull())
                .setBlock(ByteStrings.wrapSlice(block.content));
        context.sendMessage(
            peer.name(),
            Priority.REPLICATION,
            StorageMessage.newBuilder().setReplicateBlock(message));
        sendCount++;
      }
    }
    return sendCount;
  }

  /** A late peer usually does store its blocks, so durable ones are not sent to its successor. */
  private void handleTimeout(String peer) {
    for (PendingBlock block : List.copyOf(pendingBlocks.values())) {
      if (block.durable && block.sendTickByAwaitedPeer.containsKey(peer)) {
        removeBlock(block);
      }
    }
    replacePeer(peer, "did not answer in time");
  }

  private void replacePeer(String peer, String reason) {
    boolean changed = selector.suspectPeer(peer, context.getMonotonicMillis());
    if (changed) {
      replacementCount.increment();
      LOGGER.debug("Replacing replica {}, which {}", peer, reason);
      scheduleTick();
    }
    for (PendingBlock block : pendingBlocks.values()) {
      changed |= block.sendTickByAwaitedPeer.remove(peer) != null;
    }
    if (changed) {
      resendPendingBlocks();
    }
  }

  private void resendPendingBlocks() {
    for (PendingBlock block : List.copyOf(pendingBlocks.values())) {
      resendCount.add(sendBlock(block));
      if (block.durable && block.sendTickByAwaitedPeer.isEmpty()) {
        removeBlock(block);
      }
    }
  }

  private void removeBlock(PendingBlock block) {
    if (pendingBlocks.remove(block.index) != null) {
      pendingBytes -= block.content.length();
    }
  }

  private void scheduleTick() {
    if (tickTimer == null) {
      tickTimer = context.getEventLoop().schedule(tickMillis, this::runTick);
    }
  }

  /** Saves a wake-up per block on a worker whose blocks are further apart than its ticks. */
  private void cancelIdleTick() {
    if (tickTimer != null
        && pendingBlocks.isEmpty()
        && !selector.hasSuspects()
        && selector.canReachDurability()) {
      tickTimer.cancel();
      tickTimer = null;
    }
  }

  private void runTick() {
    tickTimer = null;
    currentTick++;
    double peerTimeoutTicks =
        Math.min(MAX_PEER_TIMEOUT_TICKS, Math.max(MIN_PEER_TIMEOUT_TICKS, 4 * averageLatencyTicks));
    boolean waiting = !selector.canReachDurability();
    for (PendingBlock block : List.copyOf(pendingBlocks.values())) {
      waiting |= !block.durable;
      if (currentTick - block.appendTick > APPEND_TIMEOUT_TICKS) {
        expireBlock(block);
        continue;
      }
      for (String peer : List.copyOf(block.sendTickByAwaitedPeer.keySet())) {
        long sendTick = block.sendTickByAwaitedPeer.getOrDefault(peer, currentTick);
        if (currentTick - sendTick > peerTimeoutTicks) {
          handleTimeout(peer);
        }
      }
    }
    ticksWithoutProgress = waiting ? ticksWithoutProgress + 1 : 0;
    probeSuspects();
    // Only a tick ends a stall, and a stalled receiver appends nothing that would schedule one.
    if (waiting || !pendingBlocks.isEmpty() || selector.hasSuspects()) {
      scheduleTick();
    }
  }

  private void expireBlock(PendingBlock block) {
    removeBlock(block);
    if (!block.durable) {
      timeoutCount.increment();
      block.listener.handleOutcome(false);
    }
  }

  private void probeSuspects() {
    long intervalMillis = selector.canReachDurability() ? PROBE_INTERVAL_TICKS * tickMillis : 0;
    for (String suspect : selector.takeDueProbes(context.getMonotonicMillis(), intervalMillis)) {
      context.sendMessage(
          suspect,
          Priority.CONTROL,
          StorageMessage.newBuilder().setReplicaProbe(ReplicaProbe.getDefaultInstance()));
    }
  }
}
