package io.tallystream.coordinator.leader;

import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.Assignment;
import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.ComparisonCommand;
import io.tallystream.protocol.proto.ComparisonResult;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Envelope.BodyCase;
import io.tallystream.protocol.proto.HealthReport;
import io.tallystream.protocol.proto.Outcome;
import io.tallystream.protocol.proto.ResendReport;
import io.tallystream.protocol.proto.RunPage;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A worker that obeys the leader at once, and stores and computes only the names of things. */
final class FakeWorker {
  final String name;
  final SimulatedHost host;
  final IntervalSet blocks = new IntervalSet();
  final Set<CheckpointRef> checkpoints = new LinkedHashSet<>();
  final List<Envelope> received = new ArrayList<>();

  /** Changes each report before it is sent. */
  Consumer<WorkerReport.Builder> reportChange = report -> {};

  /** Whether its attempts apply no batch. */
  boolean stalled;

  /** Whether it drops received messages, and so sends no report. */
  boolean dropsMessages;

  /** The number of copies at which it truncates the answer to a query. */
  int maxCopyCount = Integer.MAX_VALUE;

  WorkerPoll lastPoll = WorkerPoll.getDefaultInstance();

  private final FakeCluster cluster;
  private final Map<Integer, AttemptProgress.Builder> attemptsByPartition = new TreeMap<>();
  private final Map<Long, BatchHeader> headersByBatch = new HashMap<>();
  private final Map<Integer, List<String>> replicasByPartition = new TreeMap<>();
  private Messenger messenger;
  private long incarnation;
  private long reportCount;
  private long assignmentVersion;
  private long membershipVersion;

  FakeWorker(FakeCluster cluster, ClusterSpec spec, String name) {
    this.cluster = cluster;
    this.name = name;
    host = cluster.simulator.createHost(name);
    host.startProcess(
        environment -> {
          incarnation++;
          assignmentVersion = 0;
          attemptsByPartition.clear();
          messenger = NetworkMessenger.start(environment, spec, name);
          for (BodyCase type :
              List.of(
                  BodyCase.WORKER_POLL,
                  BodyCase.BATCH_LAUNCH,
                  BodyCase.RECORD_LOOKUP,
                  BodyCase.COPY_QUERY,
                  BodyCase.COMPARISON_COMMAND)) {
            messenger.setHandler(type, this::handleMessage);
          }
        });
  }

  Set<Integer> getPartitions() {
    return attemptsByPartition.keySet();
  }

  <T> List<T> listReceived(Predicate<Envelope> filter, Function<Envelope, T> getBody) {
    return received.stream().filter(filter).map(getBody).toList();
  }

  void sendToLeader(Envelope.Builder envelope) {
    host.callOnEventLoop(
        () -> {
          messenger.sendMessage("c0", envelope);
          return true;
        });
  }

  private void handleMessage(String sender, Envelope envelope) {
    if (dropsMessages) {
      return;
    }
    received.add(envelope);
    if (envelope.hasWorkerPoll()) {
      handlePoll(envelope.getWorkerPoll());
    } else if (envelope.hasBatchLaunch() && !envelope.getBatchLaunch().hasMaxPoisonCount()) {
      BatchHeader header = envelope.getBatchLaunch().getHeader();
      headersByBatch.put(header.getBatch(), header);
      applyBatches();
    } else if (envelope.hasCopyQuery()) {
      RunList ids = RunList.decodeRuns(envelope.getCopyQuery().getRuns());
      List<FrameRange> copies =
          cluster.frames.stream()
              .filter(frame -> blocks.containsInterval(frame.blockIndex(), frame.blockIndex() + 1))
              .filter(frame -> overlapsIds(frame, ids))
              .limit(maxCopyCount)
              .toList();
      sendResendReport(
          ResendReport.newBuilder()
              .setRequestId(envelope.getCopyQuery().getRequestId())
              .setTruncated(copies.size() == maxCopyCount)
              .setCopies(FrameRange.encodeRanges(copies)));
    } else if (envelope.hasComparisonCommand()) {
      compareResends(envelope.getComparisonCommand());
    }
  }

  private static boolean overlapsIds(FrameRange frame, RunList ids) {
    return IntStream.range(0, ids.getRunCount())
        .anyMatch(
            index ->
                ids.getFirstSequence(index) <= frame.getLastSequence()
                    && frame.firstSequence() < ids.getFirstSequence(index) + ids.getCount(index));
  }

  private void compareResends(ComparisonCommand command) {
    ResendReport.Builder report = ResendReport.newBuilder().setRequestId(command.getRequestId());
    Iterator<FrameRange> originals = FrameRange.decodeRanges(command.getOriginals()).iterator();
    for (FrameRange resend : FrameRange.decodeRanges(command.getResends())) {
      report.addComparisonResults(
          ComparisonResult.newBuilder()
              .setRecords(resend.toProto())
              .setOutcome(
                  originals.next().count() > 0 ? Outcome.DUPLICATE : Outcome.UNVERIFIED_DUPLICATE));
    }
    sendResendReport(report);
  }

  private void sendResendReport(ResendReport.Builder report) {
    messenger.sendMessage("c0", Envelope.newBuilder().setResendReport(report));
  }

  private void handlePoll(WorkerPoll poll) {
    if (poll.getEpoch() != lastPoll.getEpoch()) {
      assignmentVersion = 0;
    }
    if (poll.getReplanCount() != lastPoll.getReplanCount()) {
      attemptsByPartition.clear();
      headersByBatch.clear();
    }
    lastPoll = poll;
    membershipVersion = Math.max(membershipVersion, poll.getMembership().getVersion());
    if (poll.hasAssignment()) {
      applyAssignment(poll.getAssignment());
    }
    poll.getCheckpointCommandsList()
        .forEach(
            command -> replicasByPartition.put(command.getPartition(), command.getReplicasList()));
    replicasByPartition
        .entrySet()
        .removeIf(entry -> storeCheckpoint(entry.getKey(), entry.getValue()));
    applyBatches();
    WorkerReport.Builder report =
        WorkerReport.newBuilder()
            .setEpoch(poll.getEpoch())
            .setPollNumber(poll.getPollNumber())
            .setIncarnation(incarnation)
            .setDirectoryVersion(1)
            .setHeartbeat(poll.getHeartbeat())
            .setReportNumber(++reportCount)
            .setAssignmentVersion(assignmentVersion)
            .setMembershipVersion(membershipVersion)
            .setTimelineMark(poll.getTimeline().getMark())
            .setPublishedMark(poll.getTimeline().getPublishedMark())
            .setMaxHeapBytes(1 << 30)
            .setStorage(applyStorageCommands(poll.getStorage()))
            .setHealth(
                HealthReport.newBuilder()
                    .setRunningMillis(cluster.simulator.getNowMillis())
                    .setLoadTestId(poll.getHealth().getLoadTest().getId()));
    attemptsByPartition.values().forEach(report::addAttempts);
    reportChange.accept(report);
    messenger.sendMessage("c0", Envelope.newBuilder().setWorkerReport(report));
  }

  private void applyAssignment(Assignment assignment) {
    assignmentVersion = assignment.getVersion();
    Map<Integer, AttemptProgress.Builder> previous = new HashMap<>(attemptsByPartition);
    attemptsByPartition.clear();
    for (AttemptSpec spec : assignment.getAttemptsList()) {
      AttemptProgress.Builder progress = previous.get(spec.getPartition());
      if (progress == null || progress.getAttempt() != spec.getAttempt()) {
        long batch = spec.getCheckpoint().getBatch();
        progress =
            AttemptProgress.newBuilder()
                .setAttempt(spec.getAttempt())
                .setPartition(spec.getPartition())
                .setAppliedBatch(batch)
                .setCommittedBatch(Math.max(batch, spec.getCommitAfterBatch()))
                .setAwaitingInput(true);
        cluster.ledger.commitBatch(spec.getPartition(), spec.getBootstrap() ? batch : -1);
      }
      attemptsByPartition.put(
          spec.getPartition(),
          progress.setGeneration(spec.getGeneration()).setViewNumber(spec.getViewNumber()));
    }
  }

  private void applyBatches() {
    for (AttemptProgress.Builder progress : attemptsByPartition.values()) {
      while (!stalled && headersByBatch.containsKey(progress.getAppliedBatch() + 1)) {
        long batch = progress.getAppliedBatch() + 1;
        progress
            .setAppliedBatch(batch)
            .setCommittedBatch(Math.max(batch, progress.getCommittedBatch()));
        cluster.ledger.commitBatch(progress.getPartition(), batch);
      }
    }
  }

  /** Returns false while the attempt's batch is unpublished. */
  private boolean storeCheckpoint(int partition, List<String> replicas) {
    AttemptProgress.Builder progress = attemptsByPartition.get(partition);
    BatchHeader header = progress == null ? null : headersByBatch.get(progress.getAppliedBatch());
    if (header != null && header.getBatch() <= lastPoll.getPublishedBatch()) {
      CheckpointRef checkpoint =
          CheckpointRef.newBuilder()
              .setPartition(partition)
              .setBatch(header.getBatch())
              .setImageId(TimelineMarks.createImageId(header.getBranchId(), 1))
              .build();
      cluster.workers.stream()
          .filter(worker -> replicas.contains(worker.name))
          .forEach(worker -> worker.checkpoints.add(checkpoint));
      return true;
    }
    return header == null;
  }

  private StorageInventory applyStorageCommands(StorageCommands commands) {
    commands
        .getReleasedBlocksList()
        .forEach(released -> blocks.removeInterval(released.getStart(), released.getEnd()));
    commands
        .getBlockCopiesList()
        .forEach(
            copy -> blocks.addInterval(copy.getBlocks().getStart(), copy.getBlocks().getEnd()));
    commands.getObsoleteCheckpointsList().forEach(checkpoints::remove);
    commands.getCheckpointCopiesList().forEach(copy -> checkpoints.add(copy.getCheckpoint()));
    StorageInventory.Builder inventory =
        StorageInventory.newBuilder().addAllCheckpoints(checkpoints);
    if (name.equals("w0")) {
      inventory.setOwnSegment(TestCluster.SEGMENT.toProto());
    }
    blocks
        .listIntervals()
        .forEach(held -> inventory.addBlocks(held.toBlockInterval(TestCluster.SEGMENT)));
    for (BlockInterval request : commands.getRunRequestsList()) {
      for (Interval held : blocks.listPresent(request.getStart(), request.getEnd())) {
        RunPage.Builder page =
            RunPage.newBuilder().setBlocks(held.toBlockInterval(TestCluster.SEGMENT));
        for (FrameRange frame : cluster.frames.subList((int) held.start(), (int) held.end())) {
          RunList runs = new RunList();
          runs.addRun(
              frame.siteId(),
              frame.streamId(),
              frame.firstSequence(),
              frame.count(),
              FakeCluster.EVENT_TIME_MILLIS + frame.blockIndex());
          page.addBlockRuns(runs.encodeRuns()).addBlockBytes(cluster.blockBytes);
        }
        inventory.addRunPages(page);
      }
    }
    return inventory.build();
  }
}
