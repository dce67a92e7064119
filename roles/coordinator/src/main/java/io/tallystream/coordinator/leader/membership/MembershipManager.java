package io.tallystream.coordinator.leader.membership;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.membership.ConfigurationPolicy.Change;
import io.tallystream.coordinator.leader.membership.ConfigurationPolicy.Decision;
import io.tallystream.coordinator.leader.membership.ConfigurationPolicy.Refusal;
import io.tallystream.coordinator.leader.state.BlockDirectory;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.config.LedgerMembers;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.MembershipRequest;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.proto.WorkerMember.State;
import io.tallystream.runtime.FeatureLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Logs the configuration, adds and drains workers, and removes a drained worker once nothing
 * depends on it. Requests are idempotent.
 */
public final class MembershipManager {

  /** About 10 s of the leader's ticks. */
  private static final long MOVE_TIMEOUT_TICKS = 2 * Timeouts.LOSS_MILLIS / Timeouts.POLL_MILLIS;

  private final LeaderContext context;
  private final ClusterState state;
  private final ConfigurationPolicy policy;
  private final Map<String, Long> storedVersionsByCoordinator = new TreeMap<>();
  private final Consumer<String> joinListener;

  /** The unreachable, draining workers whose data an operator has given up. */
  private final Set<WorkerView> lostWorkers = new TreeSet<>();

  /**
   * The latest request of each coordinator and ledger node whose file has the logged definition.
   */
  private final Map<String, MembershipRequest> requestsByNode = new HashMap<>();

  /** When a coordinator first reported another address, or its move was last requested. */
  private final Map<String, Long> moveTicksByCoordinator = new HashMap<>();

  private final LedgerResizer ledgerNodes;
  private long tickCount;
  private long checkedVersion = -1;
  private long incompleteMillis;
  private boolean appending;

  /** {@code joinListener} receives the name of each worker that is proposed as a new member. */
  public MembershipManager(
      LeaderContext context, ClusterState state, Consumer<String> joinListener) {
    ledgerNodes = new LedgerResizer(state, context.metadata, this);
    this.joinListener = joinListener;
    this.context = context;
    this.state = state;
    policy = new ConfigurationPolicy(context.cluster);
    incompleteMillis = state.startMillis;
    context
        .cluster
        .getNodes(Role.COORDINATOR)
        .forEach(node -> storedVersionsByCoordinator.put(node.name(), 0L));
  }

  /** Applies or refuses what a node's configuration file says about it. */
  public void handleRequest(MembershipRequest request) {
    Membership logged = context.metadata.getMembership();
    if (!canChange() || isFromLaterRestore(request.getVersion())) {
      return;
    }
    String name = request.getNode().getName();
    storedVersionsByCoordinator.replace(name, request.getStoredVersion());
    if (state.workers.findWorker(name) == null
        && request.getDefinitionMap().equals(logged.getDefinitionMap())) {
      requestsByNode.put(name, request);
    }
    boolean hasOnlyCopies = holdsUnknownBlocks(request);
    WorkerView sender = state.workers.findWorker(name);
    if (hasOnlyCopies && sender != null && sender.isDraining() && !sender.isLive()) {
      // A worker that is refused for its file sends no inventory, so repair cannot see its blocks.
      incompleteMillis = context.getMonotonicMillis();
    }
    Decision decision = policy.planRequest(logged, request, hasOnlyCopies);
    if (decision instanceof Refusal refusal) {
      if (!mayBeMoving(request.getNode(), refusal)) {
        context.alarms.raiseAlarm(refusal.alarm());
      }
      return;
    }
    moveTicksByCoordinator.remove(name);
    context.alarms.clearAlarm(ConfigurationPolicy.DEFINITION_MISMATCH, name);
    context.alarms.clearAlarm(ConfigurationPolicy.EDIT_REFUSED, name);
    if (decision instanceof Change change) {
      if (!Members.indexMembers(logged).containsKey(name)) {
        joinListener.accept(name);
      }
      appendEntry(MetadataEntry.newBuilder().setMembership(change.next()));
    }
  }

  public MembershipResult addWorker(NodeSpec node) {
    if (!Members.isLogged(context.metadata.getMembership())) {
      return MembershipResult.PENDING;
    }
    WorkerMember expected = Members.toMember(node, State.ACTIVE);
    WorkerMember current = getMembers().get(node.name());
    if (context.getLedgerMembers().stream().anyMatch(member -> member.getName().equals(node.name()))
        || context
            .cluster
            .findNode(node.name())
            .filter(configured -> configured.role() != Role.WORKER)
            .isPresent()) {
      return MembershipResult.refuse(
          "name=%s belongs to a node of another role".formatted(node.name()));
    }
    if (current != null
        && current.getState() != State.REMOVED
        && !Members.toNode(current).equals(node)) {
      return MembershipResult.refuse(
          "%s is a member with another address or domain; restart the coordinators and then that worker with the edited file, or remove it first"
              .formatted(node.name()));
    }
    if (!expected.equals(current)) {
      if (current == null || current.getState() == State.REMOVED) {
        joinListener.accept(node.name());
      }
      appendChange(expected);
      return MembershipResult.PENDING;
    }
    WorkerView worker = state.workers.findWorker(node.name());
    return worker != null && worker.isLive()
        ? MembershipResult.DONE
        : getPendingResult(node.name());
  }

  /** {@code acceptLoss} holds in this epoch, until the worker reports or its drain ends. */
  public MembershipResult removeWorker(String name, boolean acceptLoss) {
    Map<String, WorkerMember> members = getMembers();
    WorkerMember member = members.remove(name);
    if (member == null) {
      return MembershipResult.refuse("the cluster has no worker named " + name);
    }
    if (member.getState() == State.ACTIVE) {
      long domainCount =
          members.values().stream()
              .filter(other -> other.getState() == State.ACTIVE)
              .map(WorkerMember::getDomain)
              .distinct()
              .count();
      if (domainCount < context.cluster.getDurableDomainCount()) {
        return MembershipResult.refuse(
            "without %s the workers would span %d failure domains, and at least %d are required"
                .formatted(name, domainCount, context.cluster.getDurableDomainCount()));
      }
      appendChange(member.toBuilder().setState(State.DRAINING).build());
    }
    WorkerView worker = state.workers.findWorker(name);
    if (acceptLoss && worker != null && worker.isDraining() && !worker.isLive()) {
      lostWorkers.add(worker);
      state.discardInventory(worker);
    }
    return member.getState() == State.REMOVED ? MembershipResult.DONE : MembershipResult.PENDING;
  }

  public LedgerResizer getLedgerNodes() {
    return ledgerNodes;
  }

  /**
   * Logs the address of the coordinator {@code node}, once a process with its name runs there.
   *
   * @param prepareOnly whether to log it only as the next address, which needs no process
   */
  public MembershipResult moveCoordinator(NodeSpec node, boolean prepareOnly) {
    if (!storedVersionsByCoordinator.containsKey(node.name())) {
      return MembershipResult.refuse("the cluster has no coordinator named " + node.name());
    }
    moveTicksByCoordinator.replace(node.name(), tickCount);
    if (!canChange()) {
      return MembershipResult.PENDING;
    }
    Membership logged = context.metadata.getMembership();
    WorkerMember current = Objects.requireNonNull(Members.indexMembers(logged).get(node.name()));
    WorkerMember expected =
        prepareOnly
            ? current.toBuilder().setNextAddress(node.getNodeEndpoint().toString()).build()
            : Members.inheritAddresses(current, Members.toMember(node, State.ACTIVE))
                .setMoved(true)
                .build();
    if (expected.equals(current)) {
      return isStoredByMajority(logged.getVersion())
          ? MembershipResult.DONE
          : MembershipResult.PENDING;
    }
    // A ledger node reads from its file which audit replicas are outside its domain.
    if (!node.domain().equals(current.getDomain())
        && state.shards.getNodes().stream()
            .anyMatch(ledger -> ledger.domain().equals(node.domain()))) {
      return MembershipResult.refuse(
          "domain=%s has a ledger node; choose another domain for %s, or restart every node with the edited file"
              .formatted(node.domain(), node.name()));
    }
    if (prepareOnly || isRunning(node)) {
      appendEntry(
          MetadataEntry.newBuilder()
              .setMembership(Members.replaceMembers(logged, List.of(expected))));
    }
    return MembershipResult.PENDING;
  }

  /** A coordinator starts at its new address before the move is logged. */
  private boolean mayBeMoving(WorkerMember node, Refusal refusal) {
    return storedVersionsByCoordinator.containsKey(node.getName())
        && refusal.alarm().getCode().equals(ConfigurationPolicy.EDIT_REFUSED.code())
        && tickCount - moveTicksByCoordinator.computeIfAbsent(node.getName(), name -> tickCount)
            < MOVE_TIMEOUT_TICKS;
  }

  boolean canChange() {
    return !appending && checkedVersion == context.metadata.getMembership().getVersion();
  }

  boolean isConnected(String name) {
    return context.findSupportedLevel(name).isPresent();
  }

  /**
   * Returns whether the latest request with this name came from a process configured as {@code
   * node}.
   */
  boolean isRunning(NodeSpec node) {
    MembershipRequest request = requestsByNode.get(node.name());
    return request != null && request.getNode().equals(Members.toMember(node, State.ACTIVE));
  }

  /** Returns the result of an addition whose node has not joined yet. */
  MembershipResult getPendingResult(String name) {
    return context
        .alarms
        .findAlarm(ConfigurationPolicy.DEFINITION_MISMATCH, name)
        .map(alarm -> MembershipResult.refuse(alarm.getCause() + " " + alarm.getNextStep()))
        .orElse(MembershipResult.PENDING);
  }

  boolean hasStoredMembership(String name) {
    return requestsByNode
            .getOrDefault(name, MembershipRequest.getDefaultInstance())
            .getStoredVersion()
        == context.metadata.getMembership().getVersion();
  }

  /** Proposes {@code changed} with the next version. */
  void appendMembership(Membership changed) {
    appendEntry(
        MetadataEntry.newBuilder()
            .setMembership(changed.toBuilder().setVersion(changed.getVersion() + 1)));
  }

  /** Logs the feature level {@code level}, if every member supports it. */
  public MembershipResult finalizeUpgrade(int level) {
    Membership logged = context.metadata.getMembership();
    if (Members.getFeatureLevel(logged) == level) {
      return MembershipResult.DONE;
    }
    if (Members.getFeatureLevel(logged) > level) {
      return MembershipResult.refuse(
          "the cluster has feature_level=%d, which cannot decrease to %d; run this command with the release that the nodes run"
              .formatted(Members.getFeatureLevel(logged), level));
    }
    if (!canChange()) {
      return MembershipResult.PENDING;
    }
    List<String> obstacles =
        UpgradePolicy.listObstacles(logged, level, context::findSupportedLevel);
    if (obstacles.isEmpty()) {
      appendMembership(createFinalizedMembership(logged, level));
    } else if (context.getMonotonicMillis() - state.startMillis > Timeouts.SETTLE_MILLIS) {
      return MembershipResult.refuse(
          "every member must support feature_level=%d, but %s; start those nodes with the new release, or remove them"
              .formatted(level, String.join(", ", obstacles)));
    }
    return MembershipResult.PENDING;
  }

  /** Adds what a restore and the invoices could not log below level 5. */
  private Membership createFinalizedMembership(Membership logged, int level) {
    Membership.Builder finalized = logged.toBuilder().setFeatureLevel(level);
    if (Members.getFeatureLevel(logged) < FeatureLevel.LEVEL_5) {
      int generation = context.metadata.getTimeline().getResolution().getHistoryNumber();
      finalized
          .setVersion(Math.max(logged.getVersion(), Members.getBaseVersion(generation)))
          .setHasBatchesBelowLevel5(context.metadata.getPlannedBatch() > 0);
    }
    return finalized.build();
  }

  /**
   * Applies committed changes to the leader's views, and proposes the removal of a drained worker.
   */
  public void reconcileMembers() {
    tickCount++;
    Membership logged = context.metadata.getMembership();
    if (checkedVersion != logged.getVersion()) {
      policy
          .planLeaderChange(logged)
          .ifPresentOrElse(
              next -> appendEntry(MetadataEntry.newBuilder().setMembership(next)),
              () -> checkedVersion = logged.getVersion());
    } else {
      raiseVersionIfBehind(logged);
      Membership merged = LedgerMembers.mergeMembers(logged, context.getLedgerMembers());
      if (merged.equals(logged)) {
        ledgerNodes.advanceMembers();
      } else {
        appendMembership(merged);
      }
    }
    updateUpgradeAlarm(logged);
    state.applyMembership(logged, context.getMonotonicMillis());
    lostWorkers.removeIf(
        worker ->
            worker.isLive()
                || !worker.isDraining()
                || state.workers.findWorker(worker.name) != worker);
    Optional<WorkerView> drained =
        DrainPolicy.findDrainedWorker(state, context.metadata, lostWorkers);
    if (drained.isEmpty()) {
      incompleteMillis = context.getMonotonicMillis();
    } else if (context.getMonotonicMillis() - incompleteMillis
            > Timeouts.SETTLE_MILLIS + 4 * state.workers.getPollIntervalMillis()
        && isStoredByMajority(logged.getVersion())) {
      // By then, repair has seen the last replicas that were sent to the worker.
      appendChange(Members.toMember(drained.get().node, State.REMOVED));
    }
  }

  /** A new cluster has {@link Timeouts#LOSS_MILLIS} to be finalized without an alarm. */
  private void updateUpgradeAlarm(Membership logged) {
    int level = Members.getFeatureLevel(logged);
    int supportedLevel = context.environment.getFeatureLevel().getSupportedLevel();
    if (level >= supportedLevel) {
      context.alarms.clearAlarm(UpgradePolicy.UPGRADE_UNFINALIZED, "");
    } else if (context.getMonotonicMillis() - state.startMillis > Timeouts.LOSS_MILLIS) {
      context.alarms.raiseAlarm(
          UpgradePolicy.UPGRADE_UNFINALIZED,
          "",
          "The cluster has feature_level=%d, so the fixes that need level %d are not in force."
              .formatted(level, supportedLevel));
    }
  }

  /** A worker with the membership of an abandoned timeline ignores every lower version. */
  private void raiseVersionIfBehind(Membership logged) {
    long maxVersion =
        state.workers.getWorkers().stream()
            .mapToLong(worker -> worker.getReport().getMembershipVersion())
            .filter(version -> !isFromLaterRestore(version))
            .max()
            .orElse(0);
    if (maxVersion > logged.getVersion()) {
      appendEntry(
          MetadataEntry.newBuilder().setMembership(logged.toBuilder().setVersion(maxVersion + 1)));
    }
  }

  /** The membership of a restored cluster must stay above that of the former one. */
  private boolean isFromLaterRestore(long version) {
    return Members.getGeneration(version)
        > context.metadata.getTimeline().getResolution().getHistoryNumber();
  }

  private Map<String, WorkerMember> getMembers() {
    return Members.mergeWorkers(context.cluster, context.metadata.getMembership());
  }

  /** Any majority that confirms a starting worker then includes one that knows of the drain. */
  private boolean isStoredByMajority(long version) {
    return storedVersionsByCoordinator.values().stream().filter(stored -> stored >= version).count()
        > storedVersionsByCoordinator.size() / 2;
  }

  /** Is false at first, while the members have yet to report their blocks to this leader. */
  private boolean holdsUnknownBlocks(MembershipRequest request) {
    if (context.getMonotonicMillis() - state.startMillis < Timeouts.SETTLE_MILLIS) {
      return false;
    }
    for (BlockInterval held : request.getHeldBlocksList()) {
      BlockDirectory.SegmentView segment = state.blocks.getSegment(held);
      IntervalSet planned = context.metadata.getPlans().getPlannedBlocks().getBlocks(segment.id);
      IntervalSet heldByMembers = new IntervalSet();
      segment
          .listSpans(planned)
          .forEach(span -> heldByMembers.addInterval(span.start(), span.end()));
      if (planned.listAbsent(held.getStart(), held.getEnd()).stream()
          .anyMatch(absent -> !heldByMembers.containsInterval(absent.start(), absent.end()))) {
        return true;
      }
    }
    return false;
  }

  private void appendChange(WorkerMember member) {
    appendEntry(MetadataEntry.newBuilder().setWorkerChange(member));
  }

  /** Logs one change at a time, so that each was checked against the previous one's result. */
  private void appendEntry(MetadataEntry.Builder entry) {
    if (!appending) {
      appending = true;
      context
          .getMetric(
              "membership_changes_total",
              "Changes of the logged configuration that this node proposed.")
          .increment();
      context.appendEntry(
          entry,
          () -> {
            appending = false;
            reconcileMembers();
          });
    }
  }
}
