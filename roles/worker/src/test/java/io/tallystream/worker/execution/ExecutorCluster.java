package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.Pipeline;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Assignment;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.BootstrapRequest;
import io.tallystream.protocol.proto.CommitResponse;
import io.tallystream.protocol.proto.CommitResult;
import io.tallystream.protocol.proto.CommitStatus;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Envelope.BodyCase;
import io.tallystream.protocol.proto.PartitionCommit;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.Routes;
import io.tallystream.protocol.proto.Routes.Row;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.simulation.runtime.MessageFaults;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.worker.TestRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Four executors of a job with two partitions, in simulated time. The test is the leader c0 and the
 * ledger nodes l0 and l1. Partition 0 is routed to w0, and partition 1 to w1.
 */
final class ExecutorCluster {
  static final Field KEY = Field.ofInteger("key");
  static final Field AMOUNT = Field.ofInteger("amount");
  static final Schema INPUT = Schema.of(KEY, AMOUNT);
  static final Job JOB =
      parameters -> Pipeline.readFrom(INPUT).keyBy(KEY).aggregate(Aggregate.sum(AMOUNT));
  static final int KEY_COUNT = 16;

  /** A request that a ledger node has received. */
  record LedgerRequest(String node, Envelope envelope) {}

  final Simulator simulator = new Simulator(1);
  final MessageFaults messageFaults = new MessageFaults(simulator);
  final List<TestExecutor> workers = new ArrayList<>();
  final List<ByteSlice> blocks = new ArrayList<>();
  final List<LedgerRequest> writes = new ArrayList<>();
  final List<LedgerRequest> stateRequests = new ArrayList<>();
  final List<Envelope> leaderMessages = new ArrayList<>();

  /** The fields that every poll has. */
  final WorkerPoll.Builder commonPoll = WorkerPoll.newBuilder().setEpoch(1);

  /** The ledger's answer to each write; null for none. */
  CommitStatus commitStatus = CommitStatus.COMMIT_STATUS_COMMITTED;

  private final Map<String, SimulatedHost> hostsByName = new HashMap<>();
  private final Map<String, Messenger> messengersByName = new HashMap<>();
  private final Map<String, WorkerReport> reportsByWorker = new HashMap<>();
  private long sequenceNumber;

  ExecutorCluster() {
    List<NodeSpec> nodes =
        Stream.of("c0", "l0", "l1", "w0", "w1", "w2", "w3")
            .map(
                name ->
                    new NodeSpec(
                        name,
                        Map.of('c', Role.COORDINATOR, 'l', Role.LEDGER, 'w', Role.WORKER)
                            .get(name.charAt(0)),
                        name,
                        name,
                        1,
                        2,
                        3))
            .toList();
    ClusterSpec spec = new ClusterSpec("test", 2, 1_000, false, nodes, Map.of());
    for (NodeSpec node : nodes) {
      if (node.role() == Role.WORKER) {
        workers.add(new TestExecutor(this, spec, node.name()));
      } else {
        startPeer(spec, node.name());
      }
    }
    simulator.runFor(1_000);
  }

  TestExecutor getWorker(int index) {
    return workers.get(index);
  }

  /** Sends a message of a peer, and lets its effects happen. */
  void sendMessage(String sender, String recipient, Envelope.Builder envelope) {
    hostsByName
        .get(sender)
        .callOnEventLoop(
            () -> {
              messengersByName.get(sender).sendMessage(recipient, envelope);
              return true;
            });
    simulator.runFor(40);
  }

  void answerRequest(String node, String requester, Envelope request, Envelope.Builder response) {
    hostsByName
        .get(node)
        .callOnEventLoop(
            () -> {
              messengersByName
                  .get(node)
                  .getRequests()
                  .acceptRequest(requester, request)
                  .orElseThrow()
                  .sendResponse(response);
              return true;
            });
    simulator.runFor(40);
  }

  /** Returns the worker's report after a poll. */
  WorkerReport pollWorker(int index) {
    return pollWorker(index, poll -> {});
  }

  WorkerReport pollWorker(int index, Consumer<WorkerPoll.Builder> change) {
    WorkerPoll.Builder poll = commonPoll.setPollNumber(++sequenceNumber).clone();
    change.accept(poll);
    sendMessage("c0", "w" + index, Envelope.newBuilder().setWorkerPoll(poll));
    return reportsByWorker.get("w" + index);
  }

  /** Returns a new attempt that writes to l0. */
  AttemptSpec.Builder createSpec(int partition) {
    return AttemptSpec.newBuilder()
        .setAttempt(++sequenceNumber)
        .setPartition(partition)
        .setLedgerNode("l0");
  }

  void assignAttempt(int index, AttemptSpec.Builder spec) {
    Assignment.Builder assignment =
        Assignment.newBuilder()
            .setVersion(++sequenceNumber)
            .setIncarnation(pollWorker(index).getIncarnation())
            .addAttempts(spec);
    pollWorker(index, poll -> poll.setAssignment(assignment));
  }

  void assignBothPartitions() {
    assignAttempt(0, createSpec(0));
    assignAttempt(1, createSpec(1));
  }

  static BatchHeader.Builder createHeader(long batch, int rangeCount) {
    return BatchHeader.newBuilder()
        .setBatch(batch)
        .setPlanHash(100 + batch)
        .setRangeCount(rangeCount);
  }

  /** Returns the launch of one range, which adds {@code amount} to every key. */
  BatchLaunch.Builder createLaunch(BatchHeader.Builder header, int rangeIndex, long amount) {
    Columns rows = new Columns(INPUT, KEY_COUNT);
    rows.addRows(KEY_COUNT);
    for (int key = 0; key < KEY_COUNT; key++) {
      rows.setLong(0, key, key);
      rows.setLong(1, key, amount);
    }
    RunList runs = new RunList();
    runs.addRun(1, 1, (long) blocks.size() * KEY_COUNT, KEY_COUNT, 0);
    blocks.add(
        new Block(ByteStrings.toSlice(runs.encodeRuns()), TestRecords.encodeRows(rows))
            .encodeBlock());
    Routes routes = Routes.newBuilder().addRows(createRow(0)).addRows(createRow(1)).build();
    return BatchLaunch.newBuilder()
        .setEpoch(commonPoll.getEpoch())
        .setReplanCount(commonPoll.getReplanCount())
        .setHeader(header)
        .setRoutesVersion(1)
        .setRoutes(routes.toByteString())
        .addRanges(
            PlanRange.newBuilder()
                .setRangeIndex(rangeIndex)
                .setRecordCount(KEY_COUNT)
                .setBlocks(
                    BlockInterval.newBuilder().setStart(blocks.size() - 1L).setEnd(blocks.size())));
  }

  static Row.Builder createRow(int... partitions) {
    Row.Builder row = Row.newBuilder();
    Arrays.stream(partitions)
        .forEach(
            partition ->
                row.addDestinations(
                    Routes.Destination.newBuilder()
                        .setWorker("w" + partition)
                        .addPartitions(partition)));
    return row;
  }

  /** Sends the header to both reducers, and then {@code launch} to its mapper. */
  void launchMaps(int mapperIndex, BatchLaunch.Builder launch) {
    for (String reducer : List.of("w0", "w1")) {
      sendMessage(
          "c0", reducer, Envelope.newBuilder().setBatchLaunch(launch.clone().clearRanges()));
    }
    sendMessage("c0", "w" + mapperIndex, Envelope.newBuilder().setBatchLaunch(launch));
  }

  /** Runs a batch of one range, which w2 maps. */
  void runBatch(long batch, long amount) {
    launchMaps(2, createLaunch(createHeader(batch, 1), 0, amount));
  }

  /** Returns every output of {@code batch} that the ledger has received. */
  List<PartitionOutput> listOutputs(long batch) {
    return writes.stream()
        .flatMap(write -> write.envelope().getCommitRequest().getCommitsList().stream())
        .map(PartitionCommit::getOutput)
        .filter(output -> output.getBatch() == batch)
        .toList();
  }

  /** Returns the total of each key in the outputs of {@code batch}. */
  List<Long> listTotals(long batch) {
    return listOutputs(batch).stream()
        .flatMap(output -> decodeTotals(output.getRows()).stream())
        .toList();
  }

  static List<Long> decodeTotals(EncodedRows encoded) {
    Columns rows = new Columns(JOB.getSchemas().outputSchema(), 0);
    rows.readRows(new ByteReader(ByteStrings.toSlice(encoded.getColumns())), encoded.getRowCount());
    return IntStream.range(0, rows.getRowCount())
        .mapToObj(rowIndex -> rows.getLong(1, rowIndex))
        .toList();
  }

  private void startPeer(ClusterSpec spec, String name) {
    hostsByName.put(name, simulator.createHost(name));
    hostsByName
        .get(name)
        .startProcess(
            environment -> {
              Messenger messenger = NetworkMessenger.start(environment, spec, name);
              messengersByName.put(name, messenger);
              messenger.setHandler(
                  BodyCase.WORKER_REPORT,
                  (sender, envelope) -> {
                    leaderMessages.add(envelope);
                    reportsByWorker.put(sender, envelope.getWorkerReport());
                  });
              List.of(BodyCase.TIMELINE_REPORT, BodyCase.JAR_REQUEST)
                  .forEach(
                      type ->
                          messenger.setHandler(
                              type, (sender, envelope) -> leaderMessages.add(envelope)));
              messenger.setHandler(
                  BodyCase.STATE_REQUEST,
                  (sender, envelope) -> stateRequests.add(new LedgerRequest(name, envelope)));
              List.of(BodyCase.COMMIT_REQUEST, BodyCase.BOOTSTRAP_REQUEST)
                  .forEach(
                      type ->
                          messenger.setHandler(
                              type, (sender, envelope) -> answerWrite(name, sender, envelope)));
            });
  }

  private void answerWrite(String node, String sender, Envelope envelope) {
    writes.add(new LedgerRequest(node, envelope));
    if (commitStatus == null) {
      return;
    }
    CommitResponse.Builder response = CommitResponse.newBuilder();
    for (PartitionCommit commit : envelope.getCommitRequest().getCommitsList()) {
      response.addResults(
          CommitResult.newBuilder()
              .setStatus(commitStatus)
              .setAttempt(commit.getAttempt())
              .setPartition(commit.getOutput().getPartition())
              .setBatch(commit.getOutput().getBatch()));
    }
    if (envelope.hasBootstrapRequest()) {
      BootstrapRequest seed = envelope.getBootstrapRequest();
      response.addResults(
          CommitResult.newBuilder()
              .setStatus(commitStatus)
              .setAttempt(seed.getAttempt())
              .setPartition(seed.getPartition())
              .setBatch(seed.getBatch())
              .setBootstrap(true));
    }
    messengersByName
        .get(node)
        .getRequests()
        .acceptRequest(sender, envelope)
        .ifPresent(
            responder -> responder.sendResponse(Envelope.newBuilder().setCommitResponse(response)));
  }
}
