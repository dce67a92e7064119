package io.tallystream.coordinator;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.leader.Leader;
import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.sources.SourceController;
import io.tallystream.coordinator.log.LogHistory;
import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.coordinator.log.RaftMetadataLog;
import io.tallystream.coordinator.logcopy.ReplicatedMetadata;
import io.tallystream.coordinator.metadata.HistoryView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.time.SteadyTime;
import io.tallystream.protocol.HistoryMarks;
import io.tallystream.protocol.HistoryStatus;
import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.MembershipTracker;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ClockMessage;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.HistoryMark;
import io.tallystream.protocol.proto.JobJar;
import io.tallystream.protocol.proto.StoredMarks;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.protocol.transport.LinkMonitor;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.NodeEnvironment;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator: applies the metadata log, and runs a {@link Leader} while it leads. Used on the
 * main event loop.
 */
public final class Coordinator implements MetadataLog.StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);

  private final NodeEnvironment environment;
  private final ClusterSpec cluster;
  private final Messenger messenger;
  private final MetadataLog log;
  private final MembershipTracker membership;
  private final LinkMonitor links;
  private final String nodeName;
  private final SteadyTime steadyTime = new SteadyTime();
  private ReplicatedMetadata state = new ReplicatedMetadata();
  private @Nullable Leader leader;
  private long leadingTerm;

  private Coordinator(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger messenger,
      MetadataLog log,
      MembershipTracker membership) {
    this.membership = membership;
    this.environment = environment;
    this.cluster = cluster;
    this.nodeName = nodeName;
    this.messenger = messenger;
    this.log = log;
    links = LinkMonitor.start(environment.getEventLoop(), cluster, Role.COORDINATOR, messenger);
  }

  public static Coordinator start(
      NodeEnvironment environment, ClusterSpec cluster, String nodeName, Messenger messenger) {
    MembershipTracker membership = new MembershipTracker(environment, cluster, nodeName, messenger);
    MetadataLog log = new RaftMetadataLog(environment, cluster, nodeName, messenger);
    Coordinator coordinator =
        new Coordinator(environment, cluster, nodeName, messenger, log, membership);
    LeaderWatchdog watchdog =
        new LeaderWatchdog(environment, cluster, log, coordinator.links, coordinator::listWorkers);
    messenger.setHandler(
        Envelope.BodyCase.WORKER_REPORT,
        (sender, envelope) ->
            coordinator
                .getLeader()
                .ifPresent(leader -> leader.handleReport(sender, envelope.getWorkerReport())));
    messenger.setHandler(
        Envelope.BodyCase.SHARD_STATUS,
        (sender, envelope) ->
            coordinator
                .getLeader()
                .ifPresent(leader -> leader.handleShardStatus(sender, envelope.getShardStatus())));
    messenger.setHandler(
        Envelope.BodyCase.SILENT_COORDINATOR,
        (sender, envelope) ->
            coordinator
                .getLeader()
                .ifPresentOrElse(
                    leader ->
                        leader.handleSilentCoordinator(
                            sender, envelope.getSilentCoordinator().getName()),
                    () -> watchdog.handleReport(sender, envelope.getSilentCoordinator())));
    messenger.setHandler(
        Envelope.BodyCase.RESEND_REPORT,
        (sender, envelope) ->
            coordinator
                .getLeader()
                .ifPresent(
                    leader -> leader.handleResendReport(sender, envelope.getResendReport())));
    messenger.addDisconnectListener(
        peer -> coordinator.getLeader().ifPresent(leader -> leader.handleDisconnect(peer)));
    messenger.setHandler(
        Envelope.BodyCase.JAR_REQUEST, (sender, envelope) -> coordinator.sendJar(sender, envelope));
    messenger.setHandler(
        Envelope.BodyCase.NODE_ALARM,
        (sender, envelope) ->
            coordinator
                .getLeader()
                .ifPresent(leader -> leader.raiseAlarm(envelope.getNodeAlarm())));
    membership.setRequestListener(
        request ->
            coordinator.getLeader().ifPresent(leader -> leader.handleMembershipRequest(request)));
    membership.start();
    messenger.setHandler(
        Envelope.BodyCase.CLOCK,
        (sender, envelope) -> coordinator.handleClockMessage(sender, envelope.getClock()));
    messenger.setHandler(
        Envelope.BodyCase.HISTORY_REPORT,
        (sender, envelope) ->
            coordinator
                .getLeader()
                .ifPresent(
                    leader -> leader.handleHistoryReport(sender, envelope.getHistoryReport())));
    messenger.setHandler(
        Envelope.BodyCase.LEDGER_VIEW,
        new LedgerViewServer(
                environment,
                messenger,
                log,
                () -> coordinator.getMetadata().getLedgerView(),
                () -> coordinator.getLeader().filter(Leader::hasVerifiedHistory).isPresent())
            ::handleRequest);
    log.start(coordinator);
    messenger.setHandler(Envelope.BodyCase.HISTORY_VERIFICATION, coordinator::sendLogMark);
    environment
        .getEventLoop()
        .scheduleRepeating(Timeouts.REPORT_MILLIS, coordinator::reportHistory);
    return coordinator;
  }

  public ClusterStatus getStatus() {
    return new ClusterStatus(
        log.getStatus(),
        getMetadata().getPlannedBatch(),
        getMetadata().getReleasedBatch(),
        getLeader().map(Leader::getStatus));
  }

  public boolean isLeading() {
    return leader != null;
  }

  /** Returns the stored records that are not yet published, if this node leads. */
  public Optional<PendingRecords> findPendingRecords() {
    return getLeader().map(Leader::getPendingRecords);
  }

  /** Describes why the job keeps the next batch from being published, if so and this node leads. */
  public Optional<String> findJobStall() {
    return getLeader().flatMap(Leader::findJobStall);
  }

  /** Returns the type of each command that this node, as the leader, may still plan. */
  public List<String> listPendingCommands() {
    return getLeader().map(Leader::listPendingCommands).orElse(List.of());
  }

  /** Returns the access to the source registry, if this node leads. */
  public Optional<SourceController> findSources() {
    return getLeader().map(Leader::getSources);
  }

  /** Returns the cluster's time, if this node leads. */
  public Optional<TimeStatus> findTimeStatus() {
    return getLeader().map(Leader::getTimeStatus);
  }

  /** Returns how long an acknowledged record may have been unplanned, or {@link Long#MAX_VALUE}. */
  public long getPlanningDelayMillis() {
    return getLeader().map(Leader::getPlanningDelayMillis).orElse(Long.MAX_VALUE);
  }

  /**
   * Has the watermark wait for a source. Returns false if this node does not lead, or has too many.
   */
  public boolean recordSourceBacklog(String sourceId, OptionalLong backlogAgeMillis) {
    return getLeader()
        .map(current -> current.recordSourceBacklog(sourceId, backlogAgeMillis))
        .orElse(false);
  }

  /** Returns the leader's ratio of the job's state to the size at which input is refused, or 0. */
  public double computeStateMemoryUsage() {
    return getLeader().map(Leader::computeStateMemoryUsage).orElse(0.0);
  }

  /** Returns the leader's estimate of that size, or 0. */
  public long computeStateCapacityBytes() {
    return getLeader().map(Leader::computeStateCapacityBytes).orElse(0L);
  }

  /** Returns the leader's size of the job's state, or 0. */
  public long getStateBytes() {
    return getLeader().map(Leader::getStateBytes).orElse(0L);
  }

  /** Returns the applied metadata, which the caller must not modify. */
  public Metadata getMetadata() {
    return state.getMetadata();
  }

  /**
   * Puts {@code command} into the next batch. {@code onResult} receives that batch once it is
   * planned, or nothing if this node does not lead or is busy; the command may then be sent again.
   */
  public void submitCommand(ControlCommand command, Consumer<OptionalLong> onResult) {
    getLeader()
        .ifPresentOrElse(
            current -> current.submitCommand(command, onResult),
            () -> onResult.accept(OptionalLong.empty()));
  }

  /** Makes the running worker {@code node} a member. The result is pending on a follower. */
  public void addWorker(NodeSpec node, Consumer<MembershipResult> onResult) {
    changeMembership(current -> current.addWorker(node), onResult);
  }

  /**
   * Drains the worker {@code name}, live or not, and then removes it. The result is pending on a
   * follower.
   */
  public void removeWorker(String name, Consumer<MembershipResult> onResult) {
    changeMembership(current -> current.removeWorker(name, /* acceptLoss= */ false), onResult);
  }

  /** Like {@link #removeWorker}, and gives up unplanned records that only this worker holds. */
  public void removeLostWorker(String name, Consumer<MembershipResult> onResult) {
    changeMembership(current -> current.removeWorker(name, /* acceptLoss= */ true), onResult);
  }

  /** Returns whether this node leads, and has stopped the cluster at a fork. */
  public boolean isForked() {
    return getLeader().filter(Leader::isForked).isPresent();
  }

  /** Passes whether a quorum confirms this node as the leader. A deposed one may lack changes. */
  public void confirmLeadership(Consumer<Boolean> onResult) {
    log.confirmLeadership(confirmed -> onResult.accept(confirmed && isLeading()));
  }

  /** Passes the history once a quorum has confirmed this leader; otherwise nothing. */
  public void readHistory(Consumer<Optional<HistoryStatus>> onResult) {
    log.confirmLeadership(
        leading ->
            onResult.accept(
                getLeader().filter(current -> leading).flatMap(Leader::findHistoryStatus)));
  }

  /**
   * Abandons every copy that disagrees with the log, if this node leads the forked history {@code
   * historyNumber}.
   */
  public void resolveFork(int historyNumber) {
    resolveFork(historyNumber, ForkResolution.getDefaultInstance());
  }

  /** Like {@link #resolveFork(int)}, with the hold and the superseded blocks of {@code request}. */
  public void resolveFork(int historyNumber, ForkResolution request) {
    getLeader().ifPresent(current -> current.resolveFork(historyNumber, request));
  }

  /**
   * Proposes the end of a resolution's hold. Returns whether this node leads and billing is not
   * held.
   */
  public boolean endHold() {
    return getLeader().map(current -> current.endHold(/* keepsWindowsOpen= */ false)).orElse(false);
  }

  /** Like {@link #endHold}, but only the next abandoned command stops waiting for resends. */
  public boolean skipMissingIds() {
    return getLeader().map(Leader::skipMissingIds).orElse(false);
  }

  /** Like {@link #endHold}, but the watermark and the expiry time stay fixed. */
  public boolean resumeBilling() {
    return getLeader().map(current -> current.endHold(/* keepsWindowsOpen= */ true)).orElse(false);
  }

  /**
   * Has the workers reread their data, once for each {@code scrubId}. Returns whether this node
   * leads and the cluster is fully replicated after that.
   */
  public boolean requestScrub(long scrubId) {
    return getLeader().map(current -> current.requestScrub(scrubId)).orElse(false);
  }

  /** See {@link MetadataLog#resumeWithout}. */
  public Optional<String> resumeWithout(List<String> coordinatorNames) {
    return log.resumeWithout(coordinatorNames);
  }

  @Override
  public Optional<Runnable> prepareEntry(ByteSlice entry) {
    return state.prepareEntry(entry);
  }

  @Override
  public void applyEntry(ByteSlice entry) {
    int historyNumber = getMetadata().getHistory().getResolution().getHistoryNumber();
    state.applyEntry(entry);
    getLeader().ifPresent(Leader::handleAppliedEntry);
    // A resolution starts a new epoch in the same term.
    if (isLeading()
        && getMetadata().getHistory().getResolution().getHistoryNumber() != historyNumber) {
      stopLeading();
      startLeading(leadingTerm);
    }
    membership.applyMembership(getMetadata().getMembership());
  }

  @Override
  public Supplier<List<ByteSlice>> captureSnapshot() {
    return state.captureSnapshot();
  }

  @Override
  public Runnable loadSnapshot(List<ByteSlice> chunks) {
    ReplicatedMetadata loaded = ReplicatedMetadata.readSnapshot(chunks);
    return () -> {
      stopLeading();
      state = loaded;
      membership.applyMembership(getMetadata().getMembership());
    };
  }

  @Override
  public void startLeading(long term) {
    leadingTerm = term;
    long epoch = term + getMetadata().getHistory().getResolution().getEpochOffset();
    LOGGER.info("Leading epoch={} from plannedBatch={}", epoch, getMetadata().getPlannedBatch());
    leader =
        Leader.start(
            new LeaderContext(
                environment,
                cluster,
                messenger,
                log,
                getMetadata(),
                state.getCommittedLog(),
                epoch),
            nodeName,
            steadyTime,
            links::getSilenceMillis);
  }

  /**
   * Probes the other nodes during the election timeout. A new leader then has its connections, and
   * knows which nodes were lost with the previous one.
   */
  @Override
  public void handleLeaderSilence() {
    cluster.getNodes(Role.LEDGER).forEach(node -> links.probePeer(node.name()));
    listWorkers().forEach(member -> links.probePeer(member.getName()));
  }

  private List<WorkerMember> listWorkers() {
    return Members.mergeWorkers(cluster, getMetadata().getMembership()).values().stream()
        .filter(member -> member.getState() != WorkerMember.State.REMOVED)
        .toList();
  }

  @Override
  public LogHistory createLogHistory() {
    return new MetadataHistory(
        this::getMetadata,
        (name, mark) -> getLeader().ifPresent(current -> current.handleCommittedMark(name, mark)));
  }

  @Override
  public void stopLeading() {
    if (leader != null) {
      LOGGER.info("Stopped leading at plannedBatch={}", getMetadata().getPlannedBatch());
      leader.stop();
      leader = null;
    }
  }

  /**
   * Passes a final result to {@code onResult} only after a quorum has confirmed this leader,
   * because a deposed one may not know of later changes.
   */
  private void changeMembership(
      Function<Leader, MembershipResult> change, Consumer<MembershipResult> onResult) {
    MembershipResult result = getLeader().map(change).orElse(MembershipResult.PENDING);
    if (result.equals(MembershipResult.PENDING)) {
      onResult.accept(result);
    } else {
      log.confirmLeadership(
          leading -> onResult.accept(leading ? result : MembershipResult.PENDING));
    }
  }

  private void handleClockMessage(String sender, ClockMessage message) {
    if (message.getAnswer()) {
      getLeader().ifPresent(current -> current.handleClockAnswer(sender, message));
    } else {
      ClockMessage answer =
          steadyTime.answerRequest(
              message,
              environment.getWallClockMillis(),
              environment.getEventLoop().getMonotonicMillis());
      messenger.sendMessage(sender, Envelope.newBuilder().setClock(answer));
    }
  }

  /** Lets the leader find out if this node has applied entries that the log has lost. */
  private void reportHistory() {
    log.getStatus()
        .leader()
        .filter(name -> !isLeading())
        .ifPresent(
            name ->
                messenger.sendMessage(
                    name,
                    Envelope.newBuilder()
                        .setHistoryReport(
                            WorkerReport.newBuilder()
                                .setHistoryMark(new HistoryView(getMetadata()).getMark()))));
  }

  /** Lets a started worker find out, without a leader, that its data directory is restored. */
  private void sendLogMark(String worker, Envelope request) {
    HistoryMark applied = HistoryMarks.createMark(getMetadata().getLastHeader());
    HistoryMark recovered = log.getRecoveredAllocationMark();
    StoredMarks.Builder marks =
        StoredMarks.newBuilder()
            .setLogMark(applied.getBatch() >= recovered.getBatch() ? applied : recovered);
    messenger.sendMessage(
        worker,
        Envelope.newBuilder()
            .setHistoryVerification(
                request.getHistoryVerification().toBuilder().setStoredMarks(marks)));
  }

  private void sendJar(String worker, Envelope request) {
    Optional<Requests.Responder> responder = messenger.getRequests().acceptRequest(worker, request);
    if (!isLeading()) {
      responder.ifPresent(Requests.Responder::sendFailure);
      return;
    }
    JobJar.Builder answer = request.getJarRequest().toBuilder().clearContent();
    getMetadata().getJobRegistry().findJar(answer.getJarHash()).ifPresent(answer::setContent);
    responder.ifPresent(value -> value.sendResponse(Envelope.newBuilder().setJarResponse(answer)));
  }

  private Optional<Leader> getLeader() {
    return Optional.ofNullable(leader);
  }
}
