package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.StartAttempt;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Setting;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.Degradation;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.Release;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.StateSource;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.runtime.Metrics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A cluster state and its metadata, built from reports and log entries, as the input of a policy.
 * Workers are named w0, w1 and so on, each in its own domain. Batch b is block b - 1 of one
 * segment.
 */
public final class TestCluster {
  public static final SegmentId SEGMENT = new SegmentId(1, 2);
  public static final int RECORDS_PER_BATCH = 100;
  private static final long EPOCH = 1;

  public final Metadata metadata = new Metadata();
  public final ClusterState state;
  public long nowMillis;

  private final List<WorkerReport.Builder> reports = new ArrayList<>();
  private final ShardStatus.Builder status =
      ShardStatus.newBuilder().setFenced(true).setEpoch(EPOCH);

  /** Creates a cluster whose workers have yet to report. */
  public TestCluster(int workerCount, int partitionCount, Map<Setting, Integer> settings) {
    this(createSpec(workerCount, 1, partitionCount, settings));
  }

  private TestCluster(ClusterSpec cluster) {
    int workerCount = cluster.getNodes(Role.WORKER).size();
    int partitionCount = cluster.partitionCount();
    metadata.applyEntry(
        Metadata.encodeEntry(
            MetadataEntry.newBuilder()
                .setMembership(Members.createInitial(cluster, Membership.getDefaultInstance()))));
    state = new ClusterState(cluster, metadata, EPOCH, new Metrics(), nowMillis);
    for (int index = 0; index < workerCount; index++) {
      reports.add(WorkerReport.newBuilder().setEpoch(EPOCH).setMaxHeapBytes(1 << 30));
    }
    status.addAllCommittedBatches(Collections.nCopies(partitionCount, 0L));
  }

  /** Returns a cluster of idle workers and a fenced shard that has been quiet for 20 s. */
  public static TestCluster createSettled(
      int workerCount, int partitionCount, Map<Setting, Integer> settings) {
    return createSettled(createSpec(workerCount, 1, partitionCount, settings));
  }

  /**
   * As {@link #createSettled}, with the shard in the failure domain of worker {@code workerIndex}.
   */
  public static TestCluster createWithLedgerBeside(
      int workerIndex, int workerCount, int partitionCount) {
    List<NodeSpec> nodes =
        new ArrayList<>(createSpec(workerCount, 0, partitionCount, Map.of()).nodes());
    nodes.add(new NodeSpec("l0", Role.LEDGER, "w" + workerIndex, "l0", 1, 2, 3));
    return createSettled(new ClusterSpec("test", partitionCount, 1_000, false, nodes, Map.of()))
        .reportShard(shard -> shard.setStoresState(true));
  }

  public static TestCluster createSettled(ClusterSpec spec) {
    TestCluster cluster = new TestCluster(spec);
    IntStream.range(0, spec.getNodes(Role.WORKER).size())
        .forEach(index -> cluster.report(index, report -> {}));
    cluster.state.attempts.enablePlacement();
    cluster.advanceTime(20_000).state.publication.recordProgress(cluster.nowMillis);
    return cluster;
  }

  public static ClusterSpec createSpec(
      int workerCount, int shardCount, int partitionCount, Map<Setting, Integer> settings) {
    List<NodeSpec> nodes = new ArrayList<>(List.of(createNode("c0", Role.COORDINATOR)));
    IntStream.range(0, workerCount)
        .forEach(index -> nodes.add(createNode("w" + index, Role.WORKER)));
    IntStream.range(0, shardCount)
        .forEach(index -> nodes.add(createNode("l" + index, Role.LEDGER)));
    Map<String, Long> valuesByName = new HashMap<>();
    settings.forEach((setting, value) -> valuesByName.put(setting.name(), (long) value));
    return new ClusterSpec("test", partitionCount, 1_000, false, nodes, valuesByName);
  }

  public static NodeSpec createNode(String name, Role role) {
    return new NodeSpec(name, role, name, name, 1, 2, 3);
  }

  public WorkerView getWorker(int index) {
    return Objects.requireNonNull(state.workers.findWorker("w" + index));
  }

  /** Lets time pass, at whose end the shard answers again. */
  public TestCluster advanceTime(long millis) {
    nowMillis += millis;
    return reportShard(unchanged -> {});
  }

  /** Applies a worker's next report, which differs from its last one by {@code change}. */
  public TestCluster report(int index, Consumer<WorkerReport.Builder> change) {
    WorkerReport.Builder report = reports.get(index);
    change.accept(report);
    report
        .setReportNumber(report.getReportNumber() + 1)
        .setPollNumber(getWorker(index).getSentPollNumber())
        .setAssignmentVersion(getWorker(index).getAssignmentVersion());
    assertThat(state.applyReport(getWorker(index), report.build(), nowMillis)).isTrue();
    return this;
  }

  public TestCluster reportStorage(int index, Consumer<StorageInventory.Builder> change) {
    StorageInventory.Builder storage = reports.get(index).getStorage().toBuilder();
    change.accept(storage);
    return report(index, report -> report.setStorage(storage));
  }

  public TestCluster reportShard(Consumer<ShardStatus.Builder> change) {
    change.accept(status);
    status
        .setStatusNumber(status.getStatusNumber() + 1)
        .setRequestNumber(state.shards.takeRequestNumber());
    ShardView shard = state.shards.getShard(0);
    assertThat(shard.acceptStatus(status.build(), status.getRequestNumber(), nowMillis)).isTrue();
    shard.setFenced(status.getFenced());
    state.publication.recordFencedShards(state.shards.getLeastPublishedBatch(), nowMillis);
    return this;
  }

  /** Plans batches up to {@code lastBatch}, whose blocks w0, w1 and w2 store and w0 has written. */
  public TestCluster planBatches(long lastBatch) {
    for (long block = metadata.getPlannedBatch(); block < lastBatch; block++) {
      RunList runs = new RunList();
      runs.addRun(1, 1, block * RECORDS_PER_BATCH, RECORDS_PER_BATCH, 0);
      appendEntry(
          MetadataEntry.newBuilder()
              .setAllocation(
                  BatchAllocation.newBuilder()
                      .setPreviousPlanHash(metadata.getLastHeader().getPlanHash())
                      .addRanges(
                          AllocatedRange.newBuilder()
                              .setBlocks(createBlocks(block, block + 1))
                              .addBlockRuns(runs.encodeRuns()))));
    }
    for (int index = 0; index < 3; index++) {
      storeBlocks(index, 0, lastBatch);
    }
    return reportStorage(0, storage -> storage.setOwnSegment(SEGMENT.toProto()));
  }

  /** Plans, commits and publishes batches up to {@code lastBatch}. */
  public TestCluster publishBatches(long lastBatch) {
    planBatches(lastBatch).appendEntry(MetadataEntry.newBuilder().setPublishIntent(lastBatch));
    return reportShard(
        shard ->
            shard
                .setPublishedBatch(lastBatch)
                .setReplicatedAuditBatch(lastBatch)
                .clearCommittedBatches()
                .addAllCommittedBatches(
                    Collections.nCopies(state.cluster.partitionCount(), lastBatch)));
  }

  public TestCluster releaseBatches(long lastBatch) {
    return appendEntry(
        MetadataEntry.newBuilder()
            .setRelease(
                Release.newBuilder()
                    .addAllCheckpointBatches(
                        Collections.nCopies(state.cluster.partitionCount(), lastBatch))));
  }

  public TestCluster appendEntry(MetadataEntry.Builder entry) {
    metadata.applyEntry(Metadata.encodeEntry(entry));
    return this;
  }

  /** Replaces the blocks that a worker stores. */
  public TestCluster storeBlocks(int index, long start, long end) {
    return reportStorage(
        index,
        storage ->
            storage
                .clearBlocks()
                .addAllBlocks(start < end ? List.of(createBlocks(start, end)) : List.of()));
  }

  public TestCluster storeCheckpoint(int partition, long batch, int... workerIndexes) {
    for (int index : workerIndexes) {
      reportStorage(
          index,
          storage ->
              storage.addCheckpoints(
                  CheckpointRef.newBuilder().setPartition(partition).setBatch(batch)));
    }
    return this;
  }

  /** Starts an attempt that has applied and committed {@code batch}. */
  public TestCluster runAttempt(int partition, int index, long batch) {
    return runAttempt(partition, index, batch, Command.StartReason.ASSIGNMENT);
  }

  public TestCluster runAttempt(int partition, int index, long batch, Command.StartReason reason) {
    state.attempts.startAttempt(
        new StartAttempt(
            getWorker(index), AttemptSpec.newBuilder().setPartition(partition).build(), reason));
    long id = getWorker(index).attempts.get(partition).getSpec().getAttempt();
    return report(
        index,
        report ->
            report.addAttempts(
                AttemptProgress.newBuilder()
                    .setAttempt(id)
                    .setPartition(partition)
                    .setAppliedBatch(batch)
                    .setCommittedBatch(batch)));
  }

  /** Starts the target's attempt of a move, which loads the ledger's state of batch 6. */
  public TestCluster startBackgroundLoad(int partition, int index) {
    AttemptSpec.Builder spec = AttemptSpec.newBuilder().setPartition(partition);
    spec.setStateSource(StateSource.newBuilder().setBatch(6).setBackground(true));
    state.attempts.startAttempt(
        new StartAttempt(getWorker(index), spec.build(), Command.StartReason.MOVE));
    return this;
  }

  /** Changes the progress of every attempt of a worker. */
  public TestCluster reportProgress(int index, Consumer<AttemptProgress.Builder> change) {
    return report(
        index,
        report -> {
          for (int position = 0; position < report.getAttemptsCount(); position++) {
            AttemptProgress.Builder progress = report.getAttempts(position).toBuilder();
            change.accept(progress);
            report.setAttempts(position, progress);
          }
        });
  }

  public TestCluster disconnectWorker(int index) {
    state.workers.handleDisconnect(getWorker(index), nowMillis);
    return this;
  }

  /** Leaves a poll of each worker unanswered past the timeout. */
  public TestCluster suspectWorkers(int... indexes) {
    for (int index : indexes) {
      getWorker(index).recordPoll(getWorker(index).getSentPollNumber() + 1, nowMillis);
    }
    state.workers.detectFailures(5_000, 0, 0, nowMillis);
    return this;
  }

  public TestCluster degradeWorker(int index, boolean slowLink) {
    Degradation.Builder degradation = Degradation.newBuilder();
    state.workers.setDegradation(
        getWorker(index),
        (slowLink ? degradation.addPeers("l0") : degradation.setDisk(true)).build(),
        nowMillis);
    return this;
  }

  public TestCluster drainWorker(int index) {
    appendEntry(
        MetadataEntry.newBuilder()
            .setWorkerChange(Members.toMember(getWorker(index).node, WorkerMember.State.DRAINING)));
    state.applyMembership(metadata.getMembership(), nowMillis);
    return this;
  }

  /** Sets the backlog, relative to that of a saturated cluster. */
  public TestCluster setLoad(double utilization) {
    state.workers.detectFailures(0, utilization, 0, nowMillis);
    return this;
  }

  /** Returns the policy's commands, after checking that a second run returns the same. */
  public List<Command> planCommands(Policy.Factory factory) {
    List<Command> commands = factory.createPolicy(state, metadata, nowMillis).planCommands();
    assertThat(factory.createPolicy(state, metadata, nowMillis).planCommands()).isEqualTo(commands);
    return commands;
  }

  public static BlockInterval createBlocks(long start, long end) {
    return new Interval(start, end).toBlockInterval(SEGMENT);
  }
}
