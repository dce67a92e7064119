package io.tallystream.worker.storage;

import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.ReplicaStatus;
import io.tallystream.protocol.proto.ReplicateBlock;
import io.tallystream.protocol.proto.StorageMessage;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;

/** Stores the blocks that other workers replicate to this one. */
final class ReplicaServer {
  private final WorkerContext context;
  private final BlockStore blocks;
  private final DiskSpace diskSpace;
  private final long maxUnsyncedBytes;
  private final long maxSyncLagMillis;
  private final Metric refusalCount;

  ReplicaServer(WorkerContext context, BlockStore blocks, DiskSpace diskSpace) {
    this.context = context;
    this.blocks = blocks;
    this.diskSpace = diskSpace;
    maxUnsyncedBytes = context.getBufferSetting(StorageSettings.MAX_UNSYNCED_BYTES);
    maxSyncLagMillis =
        context.getSetting(StorageSettings.PEER_TIMEOUT_MILLIS)
            + context.getSetting(StorageSettings.SYNC_DELAY_MILLIS);
    refusalCount =
        context.getMetric("replica_refusals_total", "Replicas refused for lack of disk or memory.");
  }

  void handleBlock(String sender, ReplicateBlock message) {
    if (!acceptsBlocksFrom(sender, message.getWriterLogFull())) {
      refusalCount.increment();
      sendStatus(sender, ReplicaStatus.newBuilder().setAvailable(false));
      return;
    }
    BlockInterval.Builder interval =
        BlockInterval.newBuilder()
            .setSegment(message.getSegment())
            .setStart(message.getIndex())
            .setEnd(message.getIndex() + 1);
    blocks.storeBlock(
        SegmentId.fromProto(message.getSegment()),
        message.getIndex(),
        ByteStrings.toSlice(message.getBlock()),
        () ->
            sendStatus(
                sender, ReplicaStatus.newBuilder().setAvailable(true).setSyncedBlocks(interval)));
  }

  void handleProbe(String sender) {
    sendStatus(sender, ReplicaStatus.newBuilder().setAvailable(isAvailableTo(sender)));
  }

  /** Returns whether a drain or the disk keeps this worker from storing any writer's replicas. */
  boolean refusesReplicas() {
    return !isAvailableTo(context.node().name());
  }

  private boolean isAvailableTo(String writer) {
    return acceptsBlocksFrom(writer, /* writerLogFull= */ false)
        && blocks.getStore().getSyncLagMillis() <= maxSyncLagMillis;
  }

  /**
   * A copy on a leaving worker must not count toward an acknowledgement. Either end refuses,
   * because the other may have lost its disk or its link to the leader, and not know. An
   * unconfirmed membership may be from before the writer's removal.
   */
  private boolean acceptsBlocksFrom(String writer, boolean writerLogFull) {
    return context.membership().getTracker().isConfirmed()
        && !context.membership().isDraining()
        && !context.membership().isLeaving(writer)
        && diskSpace.canAcceptReplica(writerLogFull)
        && blocks.getStore().getUnsyncedBytes() < maxUnsyncedBytes;
  }

  private void sendStatus(String writer, ReplicaStatus.Builder status) {
    context.sendMessage(
        writer, Priority.CONTROL, StorageMessage.newBuilder().setReplicaStatus(status));
  }
}
