package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.ShardPrimary;
import io.tallystream.protocol.transport.BusyNotifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which node keeps one shard's standby, and when a standby replaces the primary. Time is
 * counted in rounds of fences, so a pause of the leader makes no node look silent. Only the primary
 * is logged; no decision here affects safety. See journal/ledger-failover.md.
 */
public final class ShardReplicas {
  public static final long ROUND_MILLIS = Timeouts.POLL_MILLIS;

  /** A node that has answered within this many rounds may take over. */
  private static final int ANSWERING_ROUNDS = 2;

  /** A standby that is silent for this long is replaced. A restarted process returns sooner. */
  private static final int LOST_COPY_ROUNDS = (int) (Timeouts.RESTART_MILLIS / ROUND_MILLIS);

  /** A standby that lags the primary by this long no longer delays releases. */
  static final int MAX_LAG_ROUNDS = (int) (Timeouts.LOSS_MILLIS / ROUND_MILLIS);

  /**
   * A shared sink that is slow is slow for every node, so only this long a wait moves the shard.
   */
  private static final int SHARED_SINK_ROUNDS = (int) (Timeouts.LOSS_MILLIS / ROUND_MILLIS);

  /** The longest such wait, 85 minutes, exceeds the timeout of a sink's longest statement. */
  private static final int MAX_SHARED_SINK_BACKOFF_SHIFT = 9;

  /** Without a standby, the shard is rebuilt from the workers after this long. */
  private static final int REBUILD_ROUNDS = (int) (3 * Timeouts.LOSS_MILLIS / ROUND_MILLIS);

  /** How long a shard's first node must be current before it takes over again. */
  private static final int FAILBACK_ROUNDS = (int) (Timeouts.LOSS_MILLIS / ROUND_MILLIS);

  /** How long, in each {@link #FAILBACK_ROUNDS}, a handover may delay the next publish intent. */
  private static final int MAX_INTENT_DELAY_ROUNDS = FAILBACK_ROUNDS / 5;

  private static final int MAX_FAILBACK_BACKOFF_SHIFT = 6;

  /** A node that has just started takes over nothing, because the others may be starting too. */
  private static final long MIN_UPTIME_MILLIS = Timeouts.RESTART_MILLIS;

  public final int index;

  /** The active ledger nodes in the order of preference, which starts with the home node. */
  private List<NodeSpec> nodes;

  /** Also has the joining and the draining nodes. */
  private List<NodeSpec> members;

  private String firstPrimaryName;

  private final long failoverRounds;
  private final Map<String, ShardView> viewsByNode = new TreeMap<>();
  private ShardPrimary assignment;
  private ShardView primary;
  private @Nullable ShardView preferredStandby;
  private long releasedBatch;

  /**
   * The rounds since the primary's last status, and its last heartbeat, in which a standby
   * answered.
   */
  private int missedStatusCount;

  private int missedHeartbeatCount;
  private boolean loaded;
  private boolean primaryBusy;
  private boolean primaryBusyInLastRound;
  private int failoverCount;
  private int unprotectedRounds;
  private long highestPublishedBatch;

  /** Each move restarts a shared sink's long write, so it doubles the wait until a publication. */
  private int sharedSinkBackoffShift;

  ShardReplicas(List<NodeSpec> ledgerNodes, ShardPrimary assignment, long failoverMillis) {
    index = assignment.getShardIndex();
    nodes = new ArrayList<>(ledgerNodes);
    Collections.rotate(nodes, -index);
    members = ledgerNodes;
    firstPrimaryName = nodes.get(0).name();
    failoverRounds = failoverMillis / ROUND_MILLIS;
    this.assignment = assignment;
    primary = getView(assignment.getNode());
    primary.viewNumber = assignment.getViewNumber();
  }

  void setNodes(List<NodeSpec> rankedNodes, List<NodeSpec> newMembers) {
    nodes = rankedNodes;
    members = newMembers;
  }

  void setFirstPrimary(String name) {
    firstPrimaryName = name;
  }

  /** Returns the last home node that has held the shard. */
  String getReachedHomeName() {
    return assignment.getHomeNode().isEmpty() ? firstPrimaryName : assignment.getHomeNode();
  }

  /** Returns the node that holds the shard while none has failed. */
  public NodeSpec getHomeNode() {
    return nodes.get(0);
  }

  /** Returns the entry that makes {@code successor} the primary. */
  public ShardPrimary createAssignment(ShardView successor) {
    ShardPrimary.Builder next =
        assignment.toBuilder()
            .setViewNumber(assignment.getViewNumber() + 1)
            .setNode(successor.name);
    if (isMoving() && successor.name.equals(getHomeNode().name())) {
      next.setHomeNode(successor.name);
    }
    return next.build();
  }

  /**
   * Returns whether a change of the ledger nodes has given the shard a home that it has not
   * reached.
   */
  public boolean isMoving() {
    String homeName = getHomeNode().name();
    return !primary.name.equals(homeName) && !homeName.equals(getReachedHomeName());
  }

  /** Returns whether the primary and its preferred standby are current, and on active nodes. */
  public boolean isIndependentOfDrainingNodes() {
    return isActive(primary)
        && isAnswering(primary)
        && primary.fenced
        && isHot(primary)
        && (nodes.size() == 1
            || (preferredStandby != null
                && isAnswering(preferredStandby)
                && isCaughtUp(preferredStandby)
                && !isFallbackStandby(preferredStandby)));
  }

  private boolean isCaughtUp(ShardView view) {
    return isCurrent(view) && (view.sharesSink || view.caughtUp);
  }

  /** Returns whether the addition or the removal of a node needs this shard to move. */
  private boolean isOperatorWaiting() {
    return isMoving() || !isActive(primary);
  }

  private boolean isActive(ShardView view) {
    return nodes.stream().anyMatch(node -> node.name().equals(view.name));
  }

  private Optional<NodeSpec> findMember(String name) {
    return members.stream().filter(node -> node.name().equals(name)).findAny();
  }

  public ShardPrimary getAssignment() {
    return assignment;
  }

  public ShardView getPrimary() {
    return primary;
  }

  /** Returns the primary and every standby. */
  public Collection<ShardView> getViews() {
    return viewsByNode.values();
  }

  public Optional<ShardView> findView(String name) {
    return Optional.ofNullable(viewsByNode.get(name));
  }

  /** Returns the view of the ledger node {@code name}, which is tracked from now on. */
  public ShardView getView(String name) {
    return viewsByNode.computeIfAbsent(name, absent -> new ShardView(name, index));
  }

  void adoptSilence(long silenceMillis) {
    int roundCount = (int) Math.min(failoverRounds, silenceMillis / ROUND_MILLIS);
    primary.silentRounds = roundCount;
    primary.statusSilentRounds = roundCount;
    missedHeartbeatCount = roundCount;
    missedStatusCount = roundCount;
  }

  void applyAssignment(ShardPrimary next) {
    if (next.getViewNumber() == assignment.getViewNumber()) {
      return;
    }
    failoverCount += next.getNode().equals(nodes.get(0).name()) ? 0 : 1;
    if (missedStatusCount >= SHARED_SINK_ROUNDS) {
      sharedSinkBackoffShift = Math.min(sharedSinkBackoffShift + 1, MAX_SHARED_SINK_BACKOFF_SHIFT);
    }
    assignment = next;
    primary = getView(next.getNode());
    primary.viewNumber = next.getViewNumber();
    primary.requestedBatch = -1;
    // Only a rebuild during its own term makes a primary hand over for the row timeline.
    primary.bootstrapped = false;
    missedStatusCount = 0;
    missedHeartbeatCount = 0;
    for (ShardView view : getViews()) {
      view.fenced = false;
      view.currentRounds = 0;
    }
    selectStandby();
  }

  /**
   * Starts a round.
   *
   * @param latestReleasedBatch the batch up to which lineage cannot restore a shard's commits
   */
  void startRound(long latestReleasedBatch) {
    releasedBatch = latestReleasedBatch;
    getViews().removeIf(view -> view != primary && findMember(view.name).isEmpty());
    int increment = !primaryBusy && streamCopies().anyMatch(ShardReplicas::isAnswering) ? 1 : 0;
    primaryBusyInLastRound = primaryBusy;
    primaryBusy = false;
    missedStatusCount = primary.statusSilentRounds == 0 ? 0 : missedStatusCount + increment;
    missedHeartbeatCount = primary.silentRounds == 0 ? 0 : missedHeartbeatCount + increment;
    long primaryBatch = primary.status.getPublishedBatch();
    if (primaryBatch > highestPublishedBatch) {
      highestPublishedBatch = primaryBatch;
      sharedSinkBackoffShift = 0;
    }
    for (ShardView view : getViews()) {
      view.silentRounds++;
      view.statusSilentRounds++;
      view.lagRounds++;
      if (!view.status.getRebuilding()
          && view.status.getPublishedBatch() >= Math.min(view.awaitedBatch, primaryBatch)) {
        view.awaitedBatch = primaryBatch;
        view.checkedLagBatches = primaryBatch - view.status.getPublishedBatch();
        if (view.checkedLagBatches <= 1) {
          view.caughtUp = true;
          view.fallingBehind = false;
        }
        view.lagRounds = 0;
      }
      view.bootstrapped |= view.status.getRebuilding() || reportsRecentBootstrap(view);
      view.caughtUp &= isAnswering(view);
      view.currentRounds =
          isCaughtUp(view) && (view.sharesSink || !view.slow || isOperatorWaiting())
              ? view.currentRounds + 1
              : 0;
    }
    unprotectedRounds = hasCurrentStandby() ? 0 : unprotectedRounds + 1;
    selectStandby();
  }

  /** Keeps the current round from counting as silence of the primary, if that is {@code name}. */
  public void recordBusyNotice(String name) {
    primaryBusy |=
        primary.name.equals(name)
            && primary.statusSilentRounds * ROUND_MILLIS < BusyNotifier.MAX_BUSY_MILLIS;
  }

  /** Sets whether the cluster is near its capacity. */
  public void setLoaded(boolean newLoaded) {
    loaded = newLoaded;
  }

  boolean isLoaded() {
    return loaded;
  }

  boolean wasPrimaryBusy() {
    return primaryBusyInLastRound;
  }

  public Fence.Role getRole(ShardView view) {
    if (view == primary) {
      return Fence.Role.PRIMARY;
    }
    return view.selected ? Fence.Role.COPY : Fence.Role.SPARE_COPY;
  }

  /** Stops tracking the standbys that the preferred one makes unnecessary, and returns them. */
  public List<ShardView> removeSurplusStandbys() {
    if (preferredStandby == null || !isCurrent(preferredStandby) || !primary.fenced) {
      return List.of();
    }
    List<ShardView> surplus =
        streamCopies()
            .filter(view -> !view.selected && (view.fenced || view.sharesSink || isLost(view)))
            .toList();
    surplus.forEach(view -> viewsByNode.remove(view.name));
    return surplus;
  }

  /**
   * Returns the node that should replace the primary now, if any.
   *
   * @param unreachableDomain tells whether all workers of a failure domain have timed out
   */
  public Optional<ShardView> findSuccessor(long intentBatch, Predicate<String> unreachableDomain) {
    Optional<ShardView> best =
        streamCopies()
            .filter(view -> isAnswering(view) && (view.fenced || view.sharesSink))
            .filter(view -> view.uptimeMillis >= MIN_UPTIME_MILLIS)
            .max(
                Comparator.comparing(this::isCurrent)
                    .thenComparing(view -> isCurrent(view) && !view.bootstrapped)
                    .thenComparingLong(view -> view.status.getPublishedBatch()));
    boolean failed =
        best.filter(view -> view.sharesSink).isPresent()
            ? (primary.silentRounds > 0 && isTimeout(missedHeartbeatCount, unreachableDomain))
                || missedStatusCount >= SHARED_SINK_ROUNDS << sharedSinkBackoffShift
            : (primary.statusSilentRounds > 0 && isTimeout(missedStatusCount, unreachableDomain))
                || (primary.fenced && !isHot(primary));
    if (failed) {
      return best.filter(view -> isCurrent(view) || missedStatusCount >= REBUILD_ROUNDS);
    }
    if (primary.degraded || primary.isolated) {
      return best.filter(view -> isCurrent(view) && !view.degraded && !view.isolated);
    }
    return findView(nodes.get(0).name())
        .filter(first -> first != primary)
        .filter(first -> isHandoverDue(first, intentBatch))
        .or(
            () ->
                best.filter(
                    standby ->
                        (primary.slow || hasLongerTimeline(standby) || mustLeavePrimary())
                            && isHandoverDue(standby, intentBatch)));
  }

  /**
   * Returns whether the next publish intent must wait for a handover that an operator has asked
   * for. A standby fetches only published batches, so under load it never reaches the latest
   * intent.
   */
  public boolean delaysIntent() {
    return isOperatorWaiting()
        && findSuccessor(/* intentBatch= */ 0, domain -> false)
            .filter(standby -> standby.currentRounds % FAILBACK_ROUNDS < MAX_INTENT_DELAY_ROUNDS)
            .filter(standby -> isHandoverDue(standby, /* intentBatch= */ 0))
            .isPresent();
  }

  /** Returns whether the primary has been silent for longer than a restart takes. */
  public boolean isPrimaryLost() {
    return isLost(primary);
  }

  /** A standby is in another domain, so a move within one domain takes two handovers. */
  private boolean mustLeavePrimary() {
    return !isActive(primary)
        || (isMoving()
            && !isOutsidePrimaryDomain(getHomeNode().name())
            && nodes.stream().anyMatch(node -> isOutsidePrimaryDomain(node.name())));
  }

  /** A standby may have been the rebuilt primary of the previous view. */
  private boolean reportsRecentBootstrap(ShardView view) {
    return view.status.hasBootstrapViewNumber()
        && view.status.getBootstrapViewNumber() >= primary.viewNumber - (view == primary ? 0 : 1);
  }

  private boolean hasLongerTimeline(ShardView standby) {
    return primary.bootstrapped && !standby.bootstrapped && !standby.sharesSink;
  }

  /** Returns the primary and then the standbys, without those that have not answered lately. */
  public List<ShardView> listAnsweringViews() {
    return Stream.concat(Stream.of(primary), streamCopies())
        .filter(ShardReplicas::isAnswering)
        .toList();
  }

  /**
   * Returns whether the loss of the primary's domain would cost no rebuild, as far as the layout
   * allows.
   */
  boolean hasCurrentStandby() {
    return (nodes.size() == 1 && isActive(primary))
        || streamCopies().anyMatch(view -> isCurrent(view) && !isFallbackStandby(view));
  }

  private boolean isFallbackStandby(ShardView view) {
    return !isOutsidePrimaryDomain(view.name)
        && nodes.stream().anyMatch(node -> isOutsidePrimaryDomain(node.name()));
  }

  /**
   * Returns whether a standby will replace a primary that has lost its data, or may once it has
   * started. A rebuild of the primary would discard the standby's row timeline.
   */
  public boolean isAwaitingStandby() {
    return !isHot(primary)
        && streamCopies()
            .filter(view -> !view.sharesSink && !isLost(view))
            .anyMatch(
                view ->
                    isCurrent(view)
                        || (unprotectedRounds < MAX_LAG_ROUNDS
                            && (view.status.getStatusNumber() == 0 || isHot(view))));
  }

  public long getUnprotectedMillis() {
    return unprotectedRounds * ROUND_MILLIS;
  }

  /** Returns the last batch of the standby, which no release may pass; without one, no limit. */
  long getStandbyBatch() {
    // Until it has answered, a node may be the standby of an earlier leader.
    return findStandbyBatch(
        view -> (view.status.getStatusNumber() == 0 && !isFallbackStandby(view)) || isHot(view));
  }

  /** Like {@link #getStandbyBatch}, but ignores a node that has not answered this leader. */
  long getReportedStandbyBatch() {
    return findStandbyBatch(view -> view.status.getStatusNumber() > 0 && isHot(view));
  }

  private long findStandbyBatch(Predicate<ShardView> filter) {
    return streamCopies()
        .filter(view -> !view.sharesSink && !isLost(view) && view.lagRounds < MAX_LAG_ROUNDS)
        .filter(filter)
        .mapToLong(view -> view.status.getPublishedBatch())
        .max()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Selects the first node that answers and keeps up, and those before it, which are preferred if
   * they recover. A node of the primary's domain is selected only if every other is lost.
   */
  private void selectStandby() {
    getViews().forEach(view -> view.selected = false);
    preferredStandby = null;
    selectStandbyAmong(this::isOutsidePrimaryDomain);
    if (streamCopies().filter(view -> view.selected).allMatch(ShardReplicas::isLost)) {
      selectStandbyAmong(name -> !name.equals(primary.name) && !isOutsidePrimaryDomain(name));
    }
  }

  private void selectStandbyAmong(Predicate<String> nameFilter) {
    for (NodeSpec node : nodes) {
      if (nameFilter.test(node.name())) {
        ShardView view = getView(node.name());
        view.selected = true;
        if (!isLost(view) && !view.fallingBehind) {
          preferredStandby = view;
          return;
        }
      }
    }
  }

  private boolean isOutsidePrimaryDomain(String name) {
    return !getDomain(name).equals(getPrimaryDomain());
  }

  private String getPrimaryDomain() {
    return getDomain(primary.name);
  }

  /** A restored log may name a removed node as the primary. */
  private String getDomain(String name) {
    return findMember(name).map(NodeSpec::domain).orElse("");
  }

  /** A closed connection, or the loss of the workers beside it, confirms a short silence. */
  private boolean isTimeout(int missedCount, Predicate<String> unreachableDomain) {
    return missedCount >= failoverRounds
        || (missedCount >= ANSWERING_ROUNDS
            && (primary.disconnected || unreachableDomain.test(getPrimaryDomain())));
  }

  /** Returns whether {@code standby} may replace a primary that has not failed. */
  private boolean isHandoverDue(ShardView standby, long intentBatch) {
    // A bootstrapped standby lacks the rows of earlier batches, which readers of the changes may
    // still
    // need.
    int shift =
        standby.bootstrapped
            ? MAX_FAILBACK_BACKOFF_SHIFT
            : Math.min(Math.max(0, failoverCount - 1), MAX_FAILBACK_BACKOFF_SHIFT);
    int requiredRounds = isOperatorWaiting() ? FAILBACK_ROUNDS : FAILBACK_ROUNDS << shift;
    return standby == preferredStandby
        && !standby.degraded
        && !standby.isolated
        && !standby.besideDegradedWorker
        && standby.currentRounds >= requiredRounds
        && isAnswering(standby)
        && primary.fenced
        && !primary.status.getScanning()
        && (standby.sharesSink ? primary : standby).status.getPublishedBatch() >= intentBatch;
  }

  boolean isCurrent(ShardView view) {
    return !isLost(view)
        && (view.sharesSink || (view.fenced && isHot(view) && view.lagRounds < MAX_LAG_ROUNDS));
  }

  private boolean isHot(ShardView view) {
    return !view.status.getRebuilding() && view.status.getPublishedBatch() >= releasedBatch;
  }

  Stream<ShardView> streamCopies() {
    return getViews().stream().filter(view -> view != primary);
  }

  private static boolean isAnswering(ShardView view) {
    return view.uptimeMillis > 0 && view.silentRounds <= ANSWERING_ROUNDS;
  }

  private static boolean isLost(ShardView view) {
    return view.silentRounds >= LOST_COPY_ROUNDS;
  }
}
