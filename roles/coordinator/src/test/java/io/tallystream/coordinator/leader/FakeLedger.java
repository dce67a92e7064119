package io.tallystream.coordinator.leader;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Envelope.BodyCase;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.Heartbeat;
import io.tallystream.protocol.proto.LogCopyResponse;
import io.tallystream.protocol.proto.RefusedSites;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Ledger nodes that share one sink, so that any of them can hold any shard. */
final class FakeLedger {
  final List<SimulatedHost> hosts = new ArrayList<>();

  /** The status of each shard, without its commits. */
  final List<ShardStatus.Builder> statuses = new ArrayList<>();

  final List<Fence> fences = new ArrayList<>();
  final long[] committedBatches;

  /** Records that the control totals of the next batches leave out. */
  int lostRecordCount;

  private final FakeCluster cluster;

  FakeLedger(FakeCluster cluster, ClusterSpec spec) {
    this.cluster = cluster;
    committedBatches = new long[spec.partitionCount()];
    for (NodeSpec node : spec.getNodes(Role.LEDGER)) {
      statuses.add(
          ShardStatus.newBuilder()
              .setShardIndex(statuses.size())
              .setStartNonce(1)
              .setRefusedSites(RefusedSites.getDefaultInstance()));
      SimulatedHost host = cluster.simulator.createHost(node.name());
      hosts.add(host);
      host.startProcess(
          environment -> {
            Messenger messenger = NetworkMessenger.start(environment, spec, node.name());
            // The log copy stays empty.
            messenger.setHandler(
                BodyCase.LOG_COPY_REQUEST,
                (sender, envelope) ->
                    messenger
                        .getRequests()
                        .acceptRequest(sender, envelope)
                        .ifPresent(
                            responder ->
                                responder.sendResponse(
                                    Envelope.newBuilder()
                                        .setLogCopyResponse(
                                            LogCopyResponse.newBuilder()
                                                .setAccepted(
                                                    !envelope.getLogCopyRequest().hasPage())))));
            for (BodyCase type : List.of(BodyCase.FENCE, BodyCase.PUBLISH, BodyCase.DISCARD)) {
              messenger.setHandler(
                  type,
                  (sender, envelope) ->
                      messenger.sendMessage(
                          sender,
                          Envelope.newBuilder()
                              .setShardStatus(
                                  answerRequest(envelope)
                                      .setUptimeMillis(cluster.simulator.getNowMillis()))));
            }
          });
    }
  }

  long getPublishedBatch() {
    return statuses.stream().mapToLong(ShardStatus.Builder::getPublishedBatch).min().orElseThrow();
  }

  void commitBatch(int partition, long batch) {
    committedBatches[partition] = Math.max(committedBatches[partition], batch);
  }

  /** Drops the commits of a shard after {@code batch}. */
  void dropCommits(int shardIndex, long batch) {
    streamPartitions(shardIndex).forEach(partition -> committedBatches[partition] = batch);
  }

  private ShardStatus.Builder answerRequest(Envelope request) {
    if (request.hasFence()) {
      return answerFence(request.getFence());
    }
    if (request.hasDiscard()) {
      ShardStatus.Builder status = statuses.get(request.getDiscard().getShardIndex());
      boolean rebuild = request.getDiscard().getRebuild();
      dropCommits(status.getShardIndex(), rebuild ? -1 : status.getPublishedBatch());
      return createStatus(status.setGeneration(status.getGeneration() + 1).setRebuilding(rebuild));
    }
    BatchHeader header = request.getPublish().getManifest().getHeader();
    return createStatus(
        statuses
            .get(request.getPublish().getShardIndex())
            .setRebuilding(false)
            .setPublishedBatch(header.getBatch())
            .setPublishedPlanHash(header.getPlanHash()));
  }

  private ShardStatus.Builder answerFence(Fence fence) {
    fences.add(fence);
    int shardIndex = fence.getPrimary().getShardIndex();
    if (fence.getRole() != Fence.Role.PRIMARY) {
      return ShardStatus.newBuilder()
          .setShardIndex(shardIndex)
          .setRequestNumber(fence.getRequestNumber())
          .setHeartbeat(Heartbeat.newBuilder().setSharesSink(true));
    }
    ShardStatus.Builder status =
        statuses.get(shardIndex).setRequestNumber(fence.getRequestNumber());
    if (fence.getStartNonce() == status.getStartNonce() && !fence.getForked()) {
      if (fence.getRebuild()) {
        dropCommits(shardIndex, -1);
        status
            .setRebuilding(true)
            .setPublishedBatch(0)
            .clearPublishedPlanHash()
            .setGeneration(status.getGeneration() + 1);
      }
      status.setFenced(true).setEpoch(fence.getEpoch());
    }
    return createStatus(status);
  }

  private ShardStatus.Builder createStatus(ShardStatus.Builder stored) {
    ShardStatus.Builder status = stored.setStatusNumber(stored.getStatusNumber() + 1).clone();
    long nextBatch = status.getPublishedBatch() + 1;
    status.setReplicatedAuditBatch(nextBatch - 1).setFullyReplicatedAuditBatch(nextBatch - 1);
    streamPartitions(status.getShardIndex())
        .forEach(partition -> status.addCommittedBatches(committedBatches[partition]));
    if (!status.getRebuilding()
        && cluster.getMetadata().hasPlan(nextBatch)
        && status.getCommittedBatchesList().stream().allMatch(batch -> batch >= nextBatch)) {
      long recordCount = cluster.getMetadata().getPlan(nextBatch).getManifest().getRecordCount();
      status.setNextTotals(
          ControlTotals.newBuilder()
              .setProcessed(status.getShardIndex() == 0 ? recordCount - lostRecordCount : 0));
    }
    return status;
  }

  private IntStream streamPartitions(int shardIndex) {
    return IntStream.range(0, committedBatches.length)
        .filter(partition -> partition % statuses.size() == shardIndex);
  }
}
