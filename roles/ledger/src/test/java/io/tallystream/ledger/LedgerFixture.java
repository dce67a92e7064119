package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.Sink;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.read.BatchDetails;
import io.tallystream.ledger.read.LedgerReader;
import io.tallystream.ledger.read.LedgerStatus;
import io.tallystream.ledger.read.ReadFailure;
import io.tallystream.ledger.read.RowQuery;
import io.tallystream.ledger.read.RowScan;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BootstrapRequest;
import io.tallystream.protocol.proto.CommitRequest;
import io.tallystream.protocol.proto.CommitResult;
import io.tallystream.protocol.proto.CommitStatus;
import io.tallystream.protocol.proto.Discard;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.LedgerMessage;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.PartitionCommit;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.Publish;
import io.tallystream.protocol.proto.QueryRequest;
import io.tallystream.protocol.proto.ShardPrimary;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.simulation.runtime.MessageFaults;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shards and audit replicas in the simulator, with a scripted leader and worker in place of real
 * ones.
 */
final class LedgerFixture {
  static final long TIMEOUT_MILLIS = 120_000;
  static final int PARTITION_COUNT = 4;
  private static final String LEADER = "coordinator-0";
  private static final String WORKER = "worker-0";

  /** One of the two values is present. */
  record Answer<T>(Optional<T> value, Optional<ReadFailure> failure) {}

  final Simulator simulator;
  final MessageFaults messageFaults;
  final JobModel job;
  final int shardCount;
  final int partitionCount;
  long epoch = 1;
  long loggedBatch;

  /** Replaces the file sink from the next start of a node on. */
  Sink.@Nullable Factory externalSinks;

  private final Map<String, SimulatedHost> hosts = new TreeMap<>();
  private final Map<String, Messenger> messengers = new TreeMap<>();
  private final Map<String, LedgerNode> shards = new TreeMap<>();
  private final Map<String, ShardStatus> statuses = new TreeMap<>();
  private final List<CommitResult> results = new ArrayList<>();
  private long requestNumber;
  private long scrubId;

  LedgerFixture(long seed, int shardCount, Map<String, Long> overrides) {
    this(seed, shardCount, PARTITION_COUNT, overrides);
  }

  LedgerFixture(long seed, int shardCount, int partitionCount, Map<String, Long> overrides) {
    this.partitionCount = partitionCount;
    simulator = new Simulator(seed);
    messageFaults = new MessageFaults(simulator);
    job = new JobModel(seed, partitionCount);
    this.shardCount = shardCount;
    List<NodeSpec> nodes = new ArrayList<>(List.of(createNode(WORKER, Role.WORKER)));
    for (int index = 0; index < 3; index++) {
      nodes.add(createNode("coordinator-" + index, Role.COORDINATOR));
    }
    for (int index = 0; index < shardCount; index++) {
      nodes.add(createNode("ledger-" + index, Role.LEDGER));
    }
    Map<String, Long> settings = new TreeMap<>();
    settings.put(LedgerSettings.FILE_BYTES.name(), 4096L);
    settings.put(LedgerSettings.PAGE_BYTES.name(), 128L);
    settings.put(LedgerSettings.COMPACTION_MIN_BYTES.name(), 200L);
    settings.put(LedgerSettings.AUDIT_CHECKPOINT_BATCHES.name(), 4L);
    settings.putAll(overrides);
    ClusterSpec spec = new ClusterSpec("test", partitionCount, 1000, false, nodes, settings);
    nodes.forEach(node -> startNode(spec, node));
    fenceShards();
  }

  SimulatedHost getHost(String name) {
    return hosts.get(name);
  }

  boolean isReady(String nodeName) {
    return getHost(nodeName).callOnEventLoop(shards.get(nodeName)::isReadable);
  }

  long getMetric(String nodeName, String metricName) {
    return getHost(nodeName).getEnvironment().getMetrics().getMetric(metricName, "").value().get();
  }

  /** Returns a status that the shard produced after this call began. */
  ShardStatus sendFence(int shard, long fenceEpoch, long startNonce) {
    long number = ++requestNumber;
    Fence fence =
        Fence.newBuilder()
            .setEpoch(fenceEpoch)
            .setStartNonce(startNonce)
            .setLoggedBatch(loggedBatch)
            .setRequestNumber(number)
            .setScrubId(scrubId)
            .build();
    repeatUntil(
        () -> sendControl(shard, Envelope.newBuilder().setFence(fence)),
        () -> getLastStatus(shard).getRequestNumber() == number);
    return getLastStatus(shard);
  }

  ShardStatus fenceShard(int shard) {
    ShardStatus status;
    do {
      status = sendFence(shard, epoch, getLastStatus(shard).getStartNonce());
    } while (!status.getFenced() || status.getEpoch() != epoch);
    return status;
  }

  /** Raises the running nodes to feature level 5, and returns once shard 0 has finished a scrub. */
  void scrubShard() {
    hosts
        .values()
        .forEach(host -> host.getEnvironment().getFeatureLevel().raiseLevel(FeatureLevel.LEVEL_5));
    scrubId++;
    awaitStatus(0, status -> status.getScrub().getFinishedId() == scrubId);
  }

  void fenceShards() {
    for (int shard = 0; shard < shardCount; shard++) {
      fenceShard(shard);
    }
  }

  ShardStatus getLastStatus(int shard) {
    return statuses.getOrDefault("ledger-" + shard, ShardStatus.getDefaultInstance());
  }

  CommitStatus commitOutput(PartitionOutput output) {
    return commitOutput(
        output, epoch, getLastStatus(output.getPartition() % shardCount).getGeneration());
  }

  CommitStatus commitOutput(PartitionOutput output, long commitEpoch, long generation) {
    long attempt = ++requestNumber;
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setEpoch(commitEpoch)
            .setGeneration(generation)
            .addCommits(PartitionCommit.newBuilder().setAttempt(attempt).setOutput(output));
    return awaitResult(
        output.getPartition(), attempt, List.of(Envelope.newBuilder().setCommitRequest(request)));
  }

  CommitStatus seedPartition(int partition, long batch) {
    long attempt = ++requestNumber;
    List<EncodedRows> chunks = job.exportState(batch, partition);
    List<Envelope.Builder> requests = new ArrayList<>();
    for (int index = chunks.size() - 1; index >= 0; index--) {
      requests.add(
          Envelope.newBuilder()
              .setBootstrapRequest(
                  BootstrapRequest.newBuilder()
                      .setEpoch(epoch)
                      .setGeneration(getLastStatus(partition % shardCount).getGeneration())
                      .setAttempt(attempt)
                      .setPartition(partition)
                      .setBatch(batch)
                      .setOutputHash(JobModel.computeHash(batch, partition))
                      .setChunkIndex(index)
                      .setChunkCount(chunks.size())
                      .setRows(chunks.get(index))));
    }
    return awaitResult(partition, attempt, requests);
  }

  void commitBatch(long batch) {
    for (int partition = 0; partition < partitionCount; partition++) {
      commitOutput(job.getOutput(batch, partition));
    }
  }

  ShardStatus sendPublish(int shard, Manifest manifest) {
    return sendRequest(
        shard,
        Envelope.newBuilder()
            .setPublish(
                Publish.newBuilder()
                    .setEpoch(epoch)
                    .setGeneration(getLastStatus(shard).getGeneration())
                    .setManifest(manifest)));
  }

  ShardStatus sendDiscard(int shard, long generation, boolean reseed) {
    return sendRequest(
        shard,
        Envelope.newBuilder()
            .setDiscard(
                Discard.newBuilder().setEpoch(epoch).setGeneration(generation).setRebuild(reseed)));
  }

  /** Drives every shard to {@code lastBatch} from wherever it is, through any fault that heals. */
  void publishThrough(long lastBatch) {
    long deadlineMillis = simulator.getNowMillis() + 10 * TIMEOUT_MILLIS;
    while (true) {
      assertThat(simulator.getNowMillis())
          .as("time to publish batch %d", lastBatch)
          .isLessThan(deadlineMillis);
      fenceShards();
      int shard = 0;
      for (int other = 1; other < shardCount; other++) {
        shard =
            getLastStatus(other).getPublishedBatch() < getLastStatus(shard).getPublishedBatch()
                ? other
                : shard;
      }
      long batch = getLastStatus(shard).getPublishedBatch() + 1;
      if (batch > lastBatch) {
        return;
      }
      for (int partition = shard; partition < partitionCount; partition += shardCount) {
        commitOutput(job.getOutput(batch, partition));
      }
      loggedBatch = Math.max(loggedBatch, batch);
      sendPublish(shard, job.getManifest(batch));
    }
  }

  /** Leaves time between the batches for counting and audit replication. */
  void publishSlowly(long lastBatch) {
    for (long batch = loggedBatch + 1; batch <= lastBatch; batch++) {
      publishThrough(batch);
      simulator.runFor(600);
    }
  }

  void restartWithHeap(long maxHeapBytes) {
    getHost("ledger-0").killProcess();
    getHost("ledger-0").setMaxHeapBytes(maxHeapBytes);
    getHost("ledger-0").restartProcess();
    fenceShards();
  }

  void awaitStatus(int shard, Predicate<ShardStatus> condition) {
    repeatUntil(() -> fenceShard(shard), () -> condition.test(getLastStatus(shard)));
  }

  /** Starts a read on {@code shard}, and runs the simulation until it ends. */
  <T> Answer<T> runRead(
      int shard, Function<LedgerReader, BiConsumer<Consumer<T>, Consumer<ReadFailure>>> read) {
    List<Answer<T>> answers = new ArrayList<>();
    String name = "ledger-" + shard;
    getHost(name)
        .getEnvironment()
        .getEventLoop()
        .execute(
            () ->
                read.apply(shards.get(name).getReader())
                    .accept(
                        value -> answers.add(new Answer<>(Optional.of(value), Optional.empty())),
                        failure ->
                            answers.add(new Answer<>(Optional.empty(), Optional.of(failure)))));
    simulator.runUntil("the read to end", TIMEOUT_MILLIS, () -> !answers.isEmpty());
    assertThat(answers).hasSize(1);
    return answers.get(0);
  }

  /** Sends {@code query} from the node of {@code senderShard}, and ignores the result. */
  void sendQuery(int senderShard, ShardQuery.Builder query) {
    String sender = "ledger-" + senderShard;
    Envelope.Builder request =
        Envelope.newBuilder()
            .setLedger(
                LedgerMessage.newBuilder()
                    .setQueryRequest(QueryRequest.newBuilder().setQuery(query)));
    Requests.Target target =
        new Requests.Target(
            "ledger-" + query.getShardIndex(), Priority.QUERY, Requests.Deadline.SHORT);
    getHost(sender)
        .getEnvironment()
        .getEventLoop()
        .execute(
            () ->
                messengers
                    .get(sender)
                    .getRequests()
                    .sendRequest(target, request, response -> {}, () -> {}));
  }

  Answer<RowScan<List<PackedRows>>> openScan(RowQuery query) {
    return runRead(
        0,
        reader ->
            (onSuccess, onFailure) ->
                reader.openScan(query, (schema, chunks) -> chunks, onSuccess, onFailure));
  }

  Answer<LedgerStatus> readStatus(int shard) {
    return runRead(shard, reader -> reader::readStatus);
  }

  Answer<BatchDetails> readBatch(int shard, long batch) {
    return runRead(
        shard, reader -> (onSuccess, onFailure) -> reader.readBatch(batch, onSuccess, onFailure));
  }

  Answer<LedgerReader.Table> readTable(int shard, RowQuery query) {
    return runRead(
        shard, reader -> (onSuccess, onFailure) -> reader.readTable(query, onSuccess, onFailure));
  }

  /**
   * Compares every shard's totals, and the manifests and rejects from {@code firstBatch}, with the
   * job's.
   */
  void checkLedger(long firstBatch, long lastBatch) {
    for (int shard = 0; shard < shardCount; shard++) {
      LedgerReader.Table totals = readTable(shard, RowQuery.selectTotals()).value().orElseThrow();
      assertThat(totals.batch()).isEqualTo(lastBatch);
      assertThat(JobModel.formatRows(totals.rows())).isEqualTo(job.getTotals(lastBatch));
    }
    for (long batch = lastBatch; batch >= firstBatch; batch--) {
      int shard = (int) (batch % shardCount);
      assertThat(JobModel.formatRows(readBatch(shard, batch).value().orElseThrow().runs()))
          .isEqualTo(job.getRuns(batch));
      assertThat(
              JobModel.formatRows(
                  readTable(shard, RowQuery.selectRejects(batch)).value().orElseThrow().rows()))
          .isEqualTo(job.getRejects(batch));
    }
  }

  ShardStatus sendRequest(int shard, Envelope.Builder envelope) {
    sendControl(shard, envelope);
    simulator.runFor(20);
    return fenceShard(shard);
  }

  void sendControl(int shard, Envelope.Builder envelope) {
    if (envelope.hasFence()) {
      envelope.setFence(
          envelope.getFence().toBuilder()
              .setPrimary(ShardPrimary.newBuilder().setShardIndex(shard)));
    } else if (envelope.hasPublish()) {
      envelope.setPublish(envelope.getPublish().toBuilder().setShardIndex(shard));
    } else if (envelope.hasDiscard()) {
      envelope.setDiscard(envelope.getDiscard().toBuilder().setShardIndex(shard));
    }
    sendMessage(LEADER, shard, envelope);
  }

  private void sendMessage(String sender, int shard, Envelope.Builder envelope) {
    Envelope message = envelope.build();
    getHost(sender)
        .getEnvironment()
        .getEventLoop()
        .execute(
            () -> messengers.get(sender).sendMessage("ledger-" + shard, Priority.CONTROL, message));
  }

  private CommitStatus awaitResult(int partition, long attempt, List<Envelope.Builder> requests) {
    results.clear();
    Supplier<Optional<CommitResult>> result =
        () -> results.stream().filter(value -> value.getAttempt() == attempt).findFirst();
    repeatUntil(
        () -> requests.forEach(request -> sendMessage(WORKER, partition % shardCount, request)),
        () -> result.get().isPresent());
    return result.get().orElseThrow().getStatus();
  }

  private void repeatUntil(Runnable action, BooleanSupplier condition) {
    long deadlineMillis = simulator.getNowMillis() + TIMEOUT_MILLIS;
    do {
      assertThat(simulator.getNowMillis()).as("time to an answer").isLessThan(deadlineMillis);
      action.run();
    } while (!simulator.runAtMost(1000, condition));
  }

  private void startNode(ClusterSpec spec, NodeSpec node) {
    String name = node.name();
    SimulatedHost host = simulator.createHost(name);
    hosts.put(name, host);
    host.startProcess(
        environment -> {
          Messenger messenger =
              messageFaults.wrapMessenger(host, NetworkMessenger.start(environment, spec, name));
          messengers.put(name, messenger);
          switch (node.role()) {
            case LEDGER ->
                shards.put(
                    name,
                    externalSinks == null
                        ? LedgerNode.start(environment, spec, name, messenger, JobModel.SCHEMAS)
                        : LedgerNode.start(
                            environment, spec, name, messenger, JobModel.SCHEMAS, externalSinks));
            case COORDINATOR -> {
              AuditReplicaHost.start(environment, spec, name, messenger);
              messenger.setHandler(
                  Envelope.BodyCase.LEDGER_VIEW,
                  (sender, envelope) ->
                      messenger.sendMessage(
                          sender,
                          Envelope.newBuilder()
                              .setLedgerView(
                                  envelope.getLedgerView().toBuilder()
                                      .setTimelineVerified(name.equals(LEADER)))));
              messenger.setHandler(
                  Envelope.BodyCase.SHARD_STATUS,
                  (sender, envelope) -> recordStatus(sender, envelope.getShardStatus()));
            }
            case WORKER ->
                messenger.setHandler(
                    Envelope.BodyCase.COMMIT_RESPONSE,
                    (sender, envelope) ->
                        results.addAll(envelope.getCommitResponse().getResultsList()));
          }
        });
    simulator.runFor(100);
  }

  private void recordStatus(String sender, ShardStatus status) {
    statuses.merge(
        sender,
        status,
        (known, received) ->
            received.getRequestNumber() >= known.getRequestNumber() ? received : known);
  }

  private static NodeSpec createNode(String name, Role role) {
    return new NodeSpec(name, role, name, name, 1, 2, 3);
  }
}
