package io.tallystream.coordinator.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.membership.CopyDetector;
import io.tallystream.protocol.proto.BusyNotice;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.RaftFinalState;
import io.tallystream.protocol.proto.RaftLogOrigin;
import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.protocol.proto.RaftPong;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.protocol.proto.RaftProbe;
import io.tallystream.protocol.proto.RaftProbeResponse;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.transport.BusyNotifier;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.ThrottledWarning;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The metadata log on Raft. This class is the part on the main loop: the restart gate, and the
 * pings that prevent an election during an fsync. {@link RaftReplica} runs the consensus.
 *
 * <p>A leader's entries commit in the order of the calls. An append fails only after {@link
 * StateMachine#stopLeading}, so no later entry of that epoch commits without it.
 */
public final class RaftMetadataLog implements MetadataLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftMetadataLog.class);
  private static final int MIN_BULK_MESSAGE_BYTES = 64 << 10;
  private static final int FINAL_STATE_LEVEL = 5;
  private static final long MAX_QUEUED_BYTES = 32 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 1024;
  private static final long UNREADABLE_LOG_TIMEOUT_MILLIS = 60_000;

  /** The leader timeouts in which the other members can elect a deposed leader's successor. */
  private static final int DEPOSED_TIMEOUT_COUNT = 5;

  private final NodeEnvironment environment;
  private final ClusterSpec spec;
  private final Messenger messenger;
  private final EventLoop loop;
  private final RaftGroup group;
  private final LogMetrics metrics;
  private final RestartGate gate;
  private final PeerMonitor peerMonitor;
  private final LogOriginTracker origins;
  private final CopyDetector copies;
  private final ThrottledWarning replacedProcessWarning;
  private final ReplacedProcesses replacedProcesses = new ReplacedProcesses();
  private final Map<String, PeerProcessTracker> processesByPeer = new LinkedHashMap<>();
  private final Map<String, FinalStateWitness> witnessesByPeer = new LinkedHashMap<>();
  private final RepeatFilter repeats = new RepeatFilter();
  private final Set<String> peersAwaitingBarrier = new HashSet<>();

  /** The latest probe responses, while the recovered log has unreadable entries. */
  private final Map<String, RaftProbeResponse> responsesByPeer = new LinkedHashMap<>();

  private ReplicaView view = new ReplicaView(0, Optional.empty(), Positions.ZERO, 0, 0);
  private @Nullable StateMachineDriver driver;
  private @Nullable LogTimeline timeline;
  private @Nullable TimelineGuard guard;

  /** Set from the start until the gate opens. */
  private LogStore.@Nullable Recovered recovered;

  /** Set once the gate is open. */
  private @Nullable RaftReplica replica;

  /** Whether the start recovered entries and detected no loss of any. */
  private boolean recoveredIntact;

  /** The latest term in which this member was a verified leader. */
  private long verifiedTerm = -1;

  /** The latest term that this member has led since its start. */
  private int ledTerm = -1;

  private long queuedBytes;

  /** A deposed leader has the longest log, and would otherwise often win the next election. */
  private long earliestCandidacyMillis = Long.MIN_VALUE;

  /** When the leader's next ping is overdue; never, before the first and after the report. */
  private long pingDeadlineMillis = Long.MAX_VALUE;

  /** The heartbeats since the pending responsiveness check of the Raft loop began, or 0. */
  private int pendingCheckHeartbeats;

  private @Nullable BusyNotifier notifier;

  public RaftMetadataLog(
      NodeEnvironment environment, ClusterSpec spec, String nodeName, Messenger messenger) {
    this.environment = environment;
    this.spec = spec;
    this.messenger = messenger;
    loop = environment.getEventLoop();
    group = RaftGroup.fromSpec(spec, nodeName);
    metrics = new LogMetrics(environment.getMetrics());
    gate = new RestartGate(group, environment.getRandom());
    peerMonitor = new PeerMonitor(group);
    origins = new LogOriginTracker(group);
    replacedProcessWarning = new ThrottledWarning(LOGGER, loop);
    group
        .listPeerNames()
        .forEach(name -> processesByPeer.put(name, new PeerProcessTracker(replacedProcesses)));
    processesByPeer.forEach(
        (name, processes) -> witnessesByPeer.put(name, new FinalStateWitness(processes)));
    copies = new CopyDetector(environment);
  }

  @Override
  public void start(StateMachine stateMachine) {
    driver = new StateMachineDriver(stateMachine, metrics);
    timeline = stateMachine.createLogTimeline();
    openLog();
    messenger.setHandler(
        Envelope.BodyCase.RAFT, (sender, envelope) -> handleMessage(sender, envelope.getRaft()));
    messenger.addDisconnectListener(this::handleDisconnect);
    startReplicaIfOpen();
    if (!group.listPeerNames().isEmpty()) {
      notifier =
          BusyNotifier.start(
              environment, spec, group.localName(), messenger, group.getHeartbeatMillis());
      runHeartbeat();
      loop.scheduleRepeating(group.getHeartbeatMillis(), this::runHeartbeat);
    }
  }

  @Override
  public void appendEntry(ByteSlice entry, Consumer<Boolean> onResult) {
    if (replica == null || getDriver().getLeadingEpoch() == 0) {
      loop.execute(() -> onResult.accept(false));
      return;
    }
    getGuard().recordEntry(entry);
    Consumer<Boolean> request = getDriver().registerRequest(onResult);
    replica.appendOperation(
        getDriver().getLeadingEpoch(),
        ByteStrings.wrapSlice(entry),
        index -> request.accept(index != null));
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> onResult) {
    if (replica == null || getDriver().getLeadingEpoch() == 0) {
      loop.execute(() -> onResult.accept(false));
      return;
    }
    replica.confirmLeadership(getDriver().getLeadingEpoch(), getDriver().registerRequest(onResult));
  }

  @Override
  public void confirmApplied(Predicate<ByteSlice> filter, Consumer<Boolean> onResult) {
    if (replica == null || !gate.isCaughtUp()) {
      loop.execute(() -> onResult.accept(false));
    } else {
      replica.confirmApplied(filter, onResult);
    }
  }

  @Override
  public void startElection() {
    if (replica != null && gate.isCaughtUp()) {
      view.leader()
          .filter(group::isPeer)
          .ifPresent(leader -> sendMessage(leader, createMessage().setDeposition(true).build()));
      replica.startElection();
    }
  }

  @Override
  public Optional<String> resumeWithout(List<String> peerNames) {
    if (!gate.isCaughtUp() && origins.needsAbsentMembers(peerNames)) {
      return Optional.of(
          "%s started on an empty or damaged metadata log, so %s may have the only copies of committed entries; start every coordinator, on an empty data directory only if its disk is lost"
              .formatted(group.localName(), peerNames));
    }
    Optional<String> refusal = gate.resumeWithout(peerNames);
    if (refusal.isEmpty()) {
      LOGGER.warn("Resuming without {}, as the operator asked", peerNames);
    }
    return refusal;
  }

  /**
   * Prepares the exit of the process. If its successor may need a {@link FinalStateWitness}, this
   * member leaves Raft for good, and sends its final state.
   *
   * @param onFinished receives whether the state was sent
   */
  public void prepareExit(Consumer<Boolean> onFinished) {
    Optional<String> witness = findWitness();
    if (replica == null || witness.isEmpty()) {
      onFinished.accept(false);
      return;
    }
    replica.stop(
        () -> {
          RaftFinalState.Builder state =
              RaftFinalState.newBuilder().setTerm(view.term()).setLastEntry(view.lastEntry());
          sendMessage(witness.get(), createMessage().setFinalState(state).build());
          onFinished.accept(true);
        });
  }

  /** A leader with two current followers exits at once, so that they elect the next one sooner. */
  private Optional<String> findWitness() {
    if (group.memberNames().size() != 3
        || !gate.isCaughtUp()
        || environment.getFeatureLevel().getActiveLevel() < FINAL_STATE_LEVEL) {
      return Optional.empty();
    }
    if (!view.isLedBy(group.localName())) {
      return view.leader();
    }
    List<String> currentPeers = new ArrayList<>(group.listPeerNames());
    currentPeers.removeAll(peerMonitor.listLaggingPeers(loop.getMonotonicMillis()));
    return currentPeers.size() == 1 ? Optional.of(currentPeers.get(0)) : Optional.empty();
  }

  /** Returns whether the data directory is a copy whose log may still lack committed entries. */
  public boolean isCopyCatchingUp() {
    return copies.isCopied() && !gate.isCaughtUp();
  }

  private FinalStateWitness getWitness(String peerName) {
    return Objects.requireNonNull(witnessesByPeer.get(peerName));
  }

  @Override
  public RaftLogOrigin getMajorityOrigin() {
    return origins.getMajorityOrigin(getDriver().getLeadingEpoch());
  }

  @Override
  public void markVerified() {
    if (getDriver().getLeadingEpoch() > 0) {
      verifiedTerm = getDriver().getLeadingEpoch();
      markOriginVerified();
    }
  }

  @Override
  public TimelineMark getRecoveredAllocationMark() {
    return getGuard().getRecoveredAllocationMark();
  }

  @Override
  public Status getStatus() {
    boolean leading = driver != null && driver.getLeadingEpoch() > 0;
    List<String> awaitedPeers = gate.listAwaitedPeers();
    // An open gate awaits every peer between two rounds of probes.
    boolean betweenRounds = gate.isOpen() && awaitedPeers.equals(group.listPeerNames());
    return new Status(
        view.leader().filter(name -> leading || !name.equals(group.localName())),
        view.term(),
        gate.isCaughtUp(),
        betweenRounds ? List.of() : awaitedPeers,
        leading ? peerMonitor.listLaggingPeers(loop.getMonotonicMillis()) : List.of(),
        findReadFailure().map(IOException::getMessage));
  }

  private Optional<IOException> findReadFailure() {
    return Optional.ofNullable(recovered).flatMap(LogStore.Recovered::readFailure);
  }

  private StateMachineDriver getDriver() {
    return Objects.requireNonNull(driver, "start was not called");
  }

  private TimelineGuard getGuard() {
    return Objects.requireNonNull(guard, "start was not called");
  }

  private void openLog() {
    LogStore.Recovered stored = recoverStore();
    if (stored.damaged()) {
      metrics.damagedRecoveries.increment();
      LOGGER.warn("The metadata log is damaged; the leader will send the lost entries");
    }
    recovered = stored;
    recoveredIntact = !stored.damaged() && stored.getLastEntry().getIndex() > 0;
    RaftLogOrigin intactOrigin =
        copies.isCopied()
            ? RaftLogOrigin.RAFT_LOG_ORIGIN_COPIED
            : RaftLogOrigin.RAFT_LOG_ORIGIN_RECOVERED;
    origins.setOwnOrigin(recoveredIntact ? intactOrigin : RaftLogOrigin.RAFT_LOG_ORIGIN_LOST);
    stored
        .readFailure()
        .ifPresent(
            failure -> loop.schedule(UNREADABLE_LOG_TIMEOUT_MILLIS, () -> haltUnlessOpen(failure)));
    int term = gate.raiseTermState(stored.termState(), stored.getLastEntry()).getTerm();
    view = new ReplicaView(term, Optional.empty(), stored.getLastEntry(), 0, 0);
    guard =
        new TimelineGuard(
            group, Objects.requireNonNull(timeline), stored, environment.getRandom().nextLong());
  }

  private void abandonLog(int historyNumber) {
    String reason =
        "The other coordinators continue history_number=%d, which this metadata log lacks"
            .formatted(historyNumber);
    if (replica != null) {
      environment.haltNode(
          new IllegalStateException(reason + "; start this node again, and it joins them"));
      return;
    }
    LOGGER.warn("{}; its files are renamed to abandoned-*, and can be deleted", reason);
    try {
      LogStore.abandonFiles(environment.getDisk());
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot rename the abandoned metadata log", failure);
    }
    openLog();
  }

  private LogStore.Recovered recoverStore() {
    try {
      return LogStore.recoverStore(
          environment.getDisk(),
          spec.getSetting(MetadataLogSettings.SNAPSHOT_INTERVAL_BYTES),
          !group.listPeerNames().isEmpty(),
          environment.getRandom().nextLong());
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "Cannot recover the metadata log: " + failure.getMessage(), failure);
    }
  }

  /** The next start reads the log again, which may succeed. */
  private void haltUnlessOpen(IOException failure) {
    if (!gate.isOpen()) {
      environment.haltNode(
          new IOException(
              "No leader can replace the unreadable metadata log: " + failure.getMessage(),
              failure));
    }
  }

  private void startReplicaIfOpen() {
    LogStore.Recovered stored = recovered;
    if (stored == null || !gate.isOpen()) {
      return;
    }
    recovered = null;
    replica =
        new RaftReplica(
            environment,
            spec,
            group,
            stored,
            gate.raiseTermState(stored.termState(), stored.getLastEntry()),
            getDriver(),
            new ReplicaListener());
  }

  private void runHeartbeat() {
    sendProbes();
    if (replica != null && pendingCheckHeartbeats++ == 0) {
      replica.checkResponsiveness(() -> pendingCheckHeartbeats = 0);
    }
    updateNotifier();
    if (loop.getMonotonicMillis() > pingDeadlineMillis) {
      pingDeadlineMillis = Long.MAX_VALUE;
      getDriver().handleLeaderSilence();
    }
    if (!view.isLedBy(group.localName())) {
      return;
    }
    if (isReplicaStalled()) {
      metrics.suppressedPings.increment();
      return;
    }
    for (String peerName : group.listPeerNames()) {
      sendMessage(peerName, createMessage().setPing(view.commitIndex()).build());
    }
  }

  private void sendProbes() {
    RaftProbe gateProbe = gate.createProbe();
    Map<String, RaftProbe> probesByPeer = new LinkedHashMap<>();
    gate.listProbeTargets().forEach(name -> probesByPeer.put(name, gateProbe));
    getGuard()
        .listProbeTargets()
        .forEach(name -> probesByPeer.putIfAbsent(name, RaftProbe.getDefaultInstance()));
    probesByPeer.forEach((name, probe) -> sendProbe(name, probe.toBuilder()));
    processesByPeer.forEach(
        (name, processes) ->
            processes
                .findProbeNonce()
                .ifPresent(nonce -> sendProbe(name, RaftProbe.newBuilder().setNonce(nonce))));
  }

  private void sendProbe(String peerName, RaftProbe.Builder probe) {
    sendMessage(
        peerName, createMessage().setProbe(probe.setMark(getGuard().getCommittedMark())).build());
  }

  /** A member whose Raft loop is blocked for a whole timeout stops its pings and pongs. */
  private boolean isReplicaStalled() {
    return pendingCheckHeartbeats > RaftGroup.HEARTBEATS_PER_TIMEOUT;
  }

  private void updateNotifier() {
    if (notifier != null) {
      notifier.setRaftTerm(view.leader().isPresent() && !isReplicaStalled() ? view.term() : 0);
    }
  }

  /** Counts the notice of another member like its ping or pong. */
  public void handleBusyNotice(String sender, BusyNotice notice) {
    if (replica != null && group.isPeer(sender) && notice.getRaftTerm() == view.term()) {
      replica.recordContact(sender, view.term());
    }
  }

  private void handleDisconnect(String peerName) {
    peerMonitor.markLagging(peerName);
    if (replica != null && view.isLedBy(peerName) && !isReplicaStalled()) {
      replica.handleDisconnect(peerName);
    }
  }

  private void handleMessage(String sender, RaftMessage message) {
    try {
      if (!group.isPeer(sender)) {
        throw new MalformedDataException("the sender is not another coordinator");
      }
      RaftCodec.checkMessage(message);
      if (!Objects.requireNonNull(processesByPeer.get(sender))
          .admitMessage(message, getGuard().getStartNonce())) {
        handleReplacedProcess(sender, message);
        return;
      }
      getWitness(sender).recordMessage(message, loop.getMonotonicMillis());
      origins.recordMessage(sender, message);
      if (!getGuard().admitMessage(sender, message)) {
        return;
      }
      if (replica != null) {
        message
            .getAppend()
            .getEntriesList()
            .forEach(entry -> getGuard().recordEntry(ByteStrings.toSlice(entry.getPayload())));
      }
    } catch (MalformedDataException failure) {
      metrics.droppedMessages.increment();
      LOGGER.warn("Dropped a Raft message from {}: {}", sender, failure.getMessage());
      return;
    }
    switch (message.getBodyCase()) {
      case PROBE -> handleProbe(sender, message);
      case PROBE_RESPONSE -> handleProbeResponse(sender, message);
      case PING -> handlePing(sender, message);
      case PONG -> handlePong(sender, message);
      case FINAL_STATE -> peerMonitor.markLagging(sender);
      case DEPOSITION ->
          earliestCandidacyMillis =
              loop.getMonotonicMillis() + DEPOSED_TIMEOUT_COUNT * group.leaderTimeoutMillis();
      default -> forwardToReplica(sender, message);
    }
  }

  /**
   * Answers only probes, from which a process of an abandoned timeline learns that it must exit.
   */
  private void handleReplacedProcess(String sender, RaftMessage message) {
    replacedProcessWarning.logWarning(
        () ->
            "Ignoring a process of %s that a later one has replaced; if it still runs, stop it, or restart it if it is the only one"
                .formatted(sender));
    if (message.hasProbe()) {
      sendProbeResponse(sender, message, false, view.lastEntry());
    }
  }

  private void handleProbe(String sender, RaftMessage message) {
    RaftProbe probe = message.getProbe();
    if (probe.getNonce() != 0) {
      peerMonitor.markLagging(sender);
    }
    sendProbeResponse(sender, message, false, view.lastEntry());
    int epoch = view.leadingEpoch();
    if (replica != null && probe.getBarrier() && epoch > 0 && peersAwaitingBarrier.add(sender)) {
      replica.appendOperation(
          epoch,
          RaftCodec.NoOperation.INSTANCE,
          index -> {
            peersAwaitingBarrier.remove(sender);
            if (index != null) {
              sendProbeResponse(sender, message, true, Positions.createPosition(epoch, index));
            }
          });
    }
  }

  private void sendProbeResponse(
      String peerName, RaftMessage probe, boolean barrier, RaftPosition position) {
    RaftProbeResponse.Builder response =
        getGuard()
            .answerProbe(peerName, probe)
            .setLeading(getDriver().getLeadingEpoch() > 0)
            .setNonce(probe.getProbe().getNonce())
            .setBarrier(barrier)
            .setLogIntact(recoveredIntact || gate.isCaughtUp())
            .setPosition(position);
    if (probe.getProbe().getBarrier() && gate.isCaughtUp() && response.getContainsMark()) {
      getWitness(peerName)
          .findPredecessor(
              probe.getStartNonce(), view.lastEntry(), ledTerm, loop.getMonotonicMillis())
          .ifPresent(response::setPredecessor);
    }
    sendMessage(peerName, createMessage().setProbeResponse(response).build());
  }

  private void handleProbeResponse(String sender, RaftMessage message) {
    RaftProbeResponse response = message.getProbeResponse();
    if (response.getProbeStartNonce() != getGuard().getStartNonce()) {
      return;
    }
    getWitness(sender).recordResponse(message.getStartNonce());
    if (getGuard().handleResponse(sender, message, replica != null)
        && view.lastEntry().getIndex() > 0) {
      abandonLog(response.getHistoryNumber());
      return;
    }
    if (findReadFailure().isPresent() && !response.getBarrier()) {
      responsesByPeer.put(sender, response);
      if (!canDiscardUnreadableEntries()) {
        return;
      }
    }
    if (getGuard().hasLaterTimeline(sender) && view.lastEntry().getIndex() > 0) {
      // Only the third member's response can decide whether this log is abandoned.
      response = response.toBuilder().clearPredecessor().build();
    }
    boolean wasOpen = gate.isOpen();
    // A log that lacks this member's committed entries is behind it or of another timeline.
    gate.handleResponse(
        sender,
        message.getTerm(),
        response.getContainsMark() ? response : response.toBuilder().clearPosition().build());
    if (!wasOpen && gate.isOpen() && message.getProbeResponse().getBarrier()) {
      metrics.barriers.increment();
    }
    startReplicaIfOpen();
  }

  /**
   * Returns whether peers with intact logs are a majority or all peers, so that one of them has
   * each committed entry. Half of four or more members do not suffice: MicroRaft commits on the
   * other half. If none has this member's committed mark, their disks are stale.
   */
  private boolean canDiscardUnreadableEntries() {
    List<RaftProbeResponse> intactPeers =
        responsesByPeer.values().stream().filter(RaftProbeResponse::getLogIntact).toList();
    int memberCount = group.memberNames().size();
    return (2 * intactPeers.size() > memberCount || intactPeers.size() == memberCount - 1)
        && intactPeers.stream().anyMatch(RaftProbeResponse::getContainsMark);
  }

  private void markOriginVerified() {
    origins.setOwnOrigin(RaftLogOrigin.RAFT_LOG_ORIGIN_VERIFIED);
    copies.acceptDirectory();
  }

  private void handlePing(String sender, RaftMessage ping) {
    getDriver().recordLeaderTerm(ping.getTerm());
    if (replica == null || ping.getTerm() < view.term() || isReplicaStalled()) {
      return;
    }
    replica.recordContact(sender, ping.getTerm());
    if (ping.getLeaderVerified() && gate.isCaughtUp()) {
      markOriginVerified();
    }
    pingDeadlineMillis = loop.getMonotonicMillis() + group.getHeartbeatMillis() * 5 / 4;
    RaftPong.Builder pong =
        RaftPong.newBuilder()
            .setReachedFloor(gate.isCaughtUp())
            .setReachedCommitIndex(view.lastEntry().getIndex() >= ping.getPing());
    sendMessage(sender, RaftMessage.newBuilder().setTerm(ping.getTerm()).setPong(pong).build());
  }

  private void handlePong(String sender, RaftMessage pong) {
    if (replica != null && pong.getTerm() == view.term()) {
      replica.recordContact(sender, pong.getTerm());
      peerMonitor.recordPong(sender, pong.getPong(), loop.getMonotonicMillis());
    }
  }

  private void forwardToReplica(String sender, RaftMessage message) {
    if (replica == null || !countIfBlocked(gate.allowsIncoming(message))) {
      return;
    }
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      metrics.droppedMessages.increment();
      return;
    }
    long byteCount = (long) message.getSerializedSize() + MESSAGE_OVERHEAD_BYTES;
    queuedBytes += byteCount;
    replica.handleMessage(sender, message, () -> queuedBytes -= byteCount);
  }

  private boolean countIfBlocked(boolean allowed) {
    if (!allowed) {
      metrics.blockedVotes.increment();
    }
    return allowed;
  }

  private RaftMessage.Builder createMessage() {
    return RaftMessage.newBuilder().setTerm(view.term());
  }

  private void sendMessage(String peerName, RaftMessage message) {
    boolean bulk = message.getSerializedSize() >= MIN_BULK_MESSAGE_BYTES;
    if (bulk
        && !repeats.admitMessage(
            peerName,
            message,
            messenger.getLinkState(peerName, Priority.SPARE_COPY),
            loop.getMonotonicMillis())) {
      return;
    }
    RaftMessage.Builder sent = message.toBuilder().setStartNonce(getGuard().getStartNonce());
    if (environment.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_5)) {
      sent.setLogOrigin(origins.getOwnOrigin())
          .setLeaderVerified(message.getTerm() == verifiedTerm);
      if (message.hasPing() || message.hasPong()) {
        sent.addAllReplacedNonces(replacedProcesses.listLatestNonces());
      }
    }
    messenger.sendMessage(
        peerName,
        bulk ? Priority.SPARE_COPY : Priority.CONTROL,
        Envelope.newBuilder().setRaft(sent).build());
  }

  private final class ReplicaListener implements RaftReplica.Listener {
    @Override
    public void updateView(ReplicaView newView) {
      view = newView;
      if (view.isLedBy(group.localName())) {
        ledTerm = view.term();
      }
      updateNotifier();
      gate.recordLastEntry(view.lastEntry());
    }

    @Override
    public void sendMessage(String peerName, RaftMessage message) {
      if (message.hasPreVoteRequest() && loop.getMonotonicMillis() < earliestCandidacyMillis) {
        return;
      }
      if (countIfBlocked(gate.allowsMessage(message))) {
        RaftMetadataLog.this.sendMessage(peerName, message);
      }
    }
  }
}
