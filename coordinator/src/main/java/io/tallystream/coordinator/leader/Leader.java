package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.ClusterStatus.LeaderStatus;
import io.tallystream.coordinator.MembershipResult;
import io.tallystream.coordinator.PendingRecords;
import io.tallystream.coordinator.TimeStatus;
import io.tallystream.coordinator.time.SteadyTime;
import io.tallystream.protocol.HistoryStatus;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.ClockMessage;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.MembershipRequest;
import io.tallystream.protocol.proto.ResendReport;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Leads one epoch. Events only update views; {@link #reconcile} then compares the views with the
 * metadata and sends whatever is missing, so a lost message and a failover need no code of their
 * own.
 */
public final class Leader {
  private static final long TICK_MILLIS = 50;

  private final LeaderContext context;
  private final WorkerRegistry workers;
  private final BlockDirectory blocks = new BlockDirectory();
  private final CheckpointDirectory checkpoints;
  private final ShardRegistry shards;
  private final Publisher publisher;
  private final RunCollector runs;
  private final MemoryGuard memory;
  private final IndexGuard index;
  private final WorkerPoller poller;
  private final CommandQueue commands;
  private final ReplanProposer replans;
  private final TimePlanner timePlanner;
  private final ResendVerifier verifier;
  private final AdmissionController admission;
  private final BatchCutter cutter;
  private final AttemptTable attempts;
  private final AttemptScheduler attemptScheduler;
  private final MapScheduler mapScheduler;
  private final CheckpointScheduler checkpointScheduler;
  private final Rebalancer rebalancer;
  private final HealthTracker health;
  private final Evacuator evacuator;
  private final Repairer repairer;
  private final MembershipManager members;
  private final SiteBalancer siteBalancer;
  private final Timelines timelines;
  private final LoadShareController loadShares;
  private final StatusReporter statusReporter;
  private boolean reconcileScheduled;
  private boolean reportsChanged;

  private Leader(LeaderContext context, String nodeName, SteadyTime steadyTime) {
    this.context = context;
    timelines = new Timelines(context);
    workers = new WorkerRegistry(context);
    checkpoints = new CheckpointDirectory(context.cluster.partitionCount());
    shards = new ShardRegistry(context);
    publisher = new Publisher(context, shards, workers, timelines);
    runs = new RunCollector(context, blocks);
    memory = new MemoryGuard(context, workers);
    index = new IndexGuard(context, workers);
    poller =
        new WorkerPoller(
            context, workers, runs, publisher, shards.getRefusedSites(), memory, index);
    commands = new CommandQueue(context.metadata);

    timePlanner = new TimePlanner(context, workers, blocks, nodeName, steadyTime);
    verifier = new ResendVerifier(context, workers, blocks);
    admission = new AdmissionController(context, workers, publisher, runs);
    cutter =
        new BatchCutter(
            context,
            workers,
            admission,
            poller,
            publisher,
            new CutBuilder(context, blocks, runs),
            commands,
            verifier,
            timelines,
            timePlanner);
    attempts = new AttemptTable(context, shards);
    AttemptPlacer placer =
        new AttemptPlacer(context.metadata, workers, checkpoints, shards, attempts, memory);
    replans =
        new ReplanProposer(
            context,
            publisher,
            commands,
            workers,
            attempts,
            new PoisonSearch(context, workers, blocks, attempts, placer));
    attemptScheduler =
        new AttemptScheduler(context, workers, shards, publisher, attempts, placer, timelines);
    health = new HealthTracker(context, workers, shards);
    evacuator = new Evacuator(context, workers, publisher, attempts, placer, timelines);
    mapScheduler = new MapScheduler(context, workers, blocks, timelines);
    checkpointScheduler =
        new CheckpointScheduler(context, workers, checkpoints, shards, publisher, attempts);
    rebalancer =
        new Rebalancer(
            context, workers, publisher, attempts, placer, checkpoints, checkpointScheduler);
    repairer = new Repairer(context, workers, blocks, checkpoints);
    members = new MembershipManager(context, workers, repairer, blocks, checkpoints, attempts);
    loadShares = new LoadShareController(context, workers);
    siteBalancer = new SiteBalancer(context, workers);
    statusReporter =
        new StatusReporter(
            context,
            workers,
            shards,
            publisher,
            attempts,
            runs,
            repairer,
            checkpointScheduler,
            timelines,
            timePlanner);
  }

  public static Leader start(LeaderContext context, String nodeName, SteadyTime steadyTime) {
    Leader leader = new Leader(context, nodeName, steadyTime);
    context.getMetric("epochs_led_total", "Times that this node became the leader.").increment();
    leader.timePlanner.requestClocks();
    leader.cutter.scheduleCuts(context.getMonotonicMillis(), leader::reconcile);
    leader.runTick();
    return leader;
  }

  public void stop() {
    context.stop();
    commands.failAll();
    verifier.stop();
    admission.stop();
  }

  public PendingRecords getPendingRecords() {
    return statusReporter.getPendingRecords();
  }

  public LeaderStatus getStatus() {
    return statusReporter.getStatus();
  }

  public TimeStatus getTimeStatus() {
    return timePlanner.getStatus();
  }

  public void handleClockAnswer(String sender, ClockMessage answer) {
    timePlanner.handleClockAnswer(sender, answer);
  }

  public Optional<String> findJobStall() {
    return publisher.findJobStall();
  }

  public void submitCommand(ControlCommand command, Consumer<OptionalLong> onResult) {
    commands.submitCommand(command, onResult);
    replans.proposeIfDue(this::reconcile);
  }

  public MembershipResult addWorker(NodeSpec node) {
    return members.addWorker(node);
  }

  public MembershipResult removeWorker(String name) {
    return members.removeWorker(name);
  }

  public void raiseAlarm(Alarm alarm) {
    context.alarms.raiseAlarm(alarm);
  }

  public void handleMembershipRequest(MembershipRequest request) {
    members.handleRequest(request);
  }

  /** Returns the history, once it has been compared with the ledger or is known to have forked. */
  public Optional<HistoryStatus> findHistoryStatus() {
    return publisher.hasFencedAll() || context.forks.isForked()
        ? Optional.of(new ForkResolver(context, shards).getStatus())
        : Optional.empty();
  }

  public boolean isForked() {
    return context.forks.isForked();
  }

  public void resolveFork(int historyNumber) {
    new ForkResolver(context, shards).resolveFork(historyNumber);
  }

  public void handleHistoryReport(String sender, WorkerReport report) {
    WorkerView worker = workers.findWorker(sender);
    if (worker != null) {
      context.forks.checkIgnoredPoll(worker, report);
    } else if (context
        .cluster
        .findNode(sender)
        .filter(node -> node.role() == Role.COORDINATOR)
        .isPresent()) {
      context.forks.checkCoordinator(sender, report.getHistoryMark());
    }
  }

  public void handleReport(String sender, WorkerReport report) {
    WorkerView worker = workers.findWorker(sender);
    if (worker == null) {
      return;
    }
    health.handleReport(worker, report);
    if (report.getBrief()) {
      workers.acceptBriefReport(worker, report);
      return;
    }
    WorkerReport filtered = context.forks.filterReport(worker, report);
    if (filtered != null) {
      handleFullReport(worker, filtered);
    }
  }

  private void handleFullReport(WorkerView worker, WorkerReport report) {
    String sender = worker.name;
    reportsChanged = true;
    WorkerReport previous = worker.report;
    boolean wasLive = worker.live;
    if (!workers.acceptReport(worker, report)) {
      return;
    }
    if (!report.getJobError().isEmpty()) {
      context.alarms.raiseAlarm(
          Alarms.JOB_ERROR,
          sender,
          "A task of the job failed on %s with %s.".formatted(sender, report.getJobError()));
    }
    report.getAlarmsList().forEach(context.alarms::raiseAlarm);
    StorageInventory inventory = report.getStorage();
    blocks.replaceInventory(worker, previous.getStorage(), inventory);
    checkpoints.replaceInventory(
        worker, previous.getStorage().getCheckpointsList(), inventory.getCheckpointsList());
    inventory.getRunPagesList().forEach(runs::addPage);
    if (previous.getReportNumber() == 0 || previous.getIncarnation() != report.getIncarnation()) {
      attempts.adoptAttempts(worker);
      admission.handleFirstReport(report);
      repairer.invalidate();
    } else {
      attempts.updateProgress(worker);
    }
    memory.handleReport(worker);
    report.getRecordLookupsList().forEach(lookup -> mapScheduler.forwardLookup(worker, lookup));
    report.getStageTimesList().forEach(timelines::recordWorkerTimes);
    poller.handleReport(worker);
    if (!wasLive || report.getPollNumber() == previous.getPollNumber()) {
      scheduleReconcile();
    }
  }

  public void handleResendReport(String sender, ResendReport report) {
    if (workers.findWorker(sender) != null) {
      verifier.handleReport(sender, report);
    }
  }

  public void handleShardStatus(String sender, ShardStatus status) {
    status.getAlarmsList().forEach(context.alarms::raiseAlarm);
    shards.handleStatus(sender, status);
    publisher.advancePublication(this::reconcile);
    cutter.cutIfDue(this::reconcile);
  }

  public void handleSilentCoordinator(String sender, String coordinator) {
    health.handleSilentCoordinator(sender, coordinator);
  }

  public void handleDisconnect(String peer) {
    shards.handleDisconnect(peer);
    WorkerView worker = workers.findWorker(peer);
    if (worker != null && !worker.disconnected) {
      workers.handleDisconnect(worker);
      scheduleReconcile();
    }
  }

  private void runTick() {
    // A tick counts as its nominal length, so a pause of this node does not make workers look
    // silent.
    workers.detectFailures(TICK_MILLIS, admission.getUtilization(), admission.getLineageMillis());
    admission.updateLimits();
    context.forks.reportFork();
    health.evaluateIfDue();
    shards.fenceIfDue();
    repairer.repairIfDue(poller.getLastFullRoundMillis());
    checkpointScheduler.checkpointIfDue();
    rebalancer.rebalanceIfDue();
    members.reconcileMembers();
    loadShares.adjustSharesIfDue();
    siteBalancer.balanceIfDue();
    verifier.advanceRound();
    memory.checkIfDue();
    index.checkIndex();
    boolean steady = isSteady();
    poller.pollIfDue(steady);
    if (!steady || reportsChanged) {
      reportsChanged = false;
      reconcile();
    }
    context.schedule(TICK_MILLIS, this::runTick);
  }

  /** Returns whether batches are on time and no recovery, repair, move or resize is under way. */
  private boolean isSteady() {
    return workers.isStable()
        && !context.forks.isForked()
        && repairer.isComplete()
        && publisher.isLedgerCaughtUp()
        && (publisher.getPublishedBatch() == context.metadata.getPlannedBatch()
            || publisher.getWaitMillis() < timelines.getStragglerTimeoutMillis() * 3 / 4)
        && !rebalancer.isMoving()
        && workers.getWorkers().stream()
            .allMatch(
                worker ->
                    !worker.draining
                        && worker.report.getAssignmentVersion() == worker.assignmentVersion);
  }

  private void scheduleReconcile() {
    if (!reconcileScheduled) {
      reconcileScheduled = true;
      context.schedule(
          2 + workers.getWorkers().size() / 25,
          () -> {
            reconcileScheduled = false;
            reconcile();
          });
    }
  }

  private void reconcile() {
    runs.removePlanned();
    replans.proposeIfDue(this::reconcile);
    publisher.advancePublication(this::reconcile);
    evacuator.replaceAttempts();
    attemptScheduler.scheduleAttempts();
    poller.sendChangedAssignments();
    if (publisher.hasFencedAll()) {
      mapScheduler.scheduleMaps();
    }
    cutter.cutIfDue(this::reconcile);
  }
}
