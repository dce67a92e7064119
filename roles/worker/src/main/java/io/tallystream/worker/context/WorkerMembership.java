package io.tallystream.worker.context;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.membership.MembershipTracker;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.proto.WorkerMember.State;
import io.tallystream.runtime.Endpoint;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The workers as the metadata log has them, and whether this one may acknowledge input. */
public final class WorkerMembership {
  /**
   * The blocking reason of every worker between its start and the confirmation of its membership.
   */
  public static final String UNCONFIRMED =
      "this worker's membership is not confirmed yet; that needs a majority of the coordinators, or running workers of two failure domains";

  public static final String DRAINING_REASON = "this worker is leaving the cluster";
  public static final String REMOVED_REASON = "this worker was removed from the cluster";

  private final ClusterSpec cluster;
  private final NodeSpec ownNode;
  private final MembershipTracker tracker;
  private Map<String, WorkerMember> workersByName = Map.of();
  private List<NodeSpec> activeWorkers = List.of();
  private @Nullable String blockingReason;

  WorkerMembership(ClusterSpec cluster, NodeSpec ownNode, MembershipTracker tracker) {
    this.cluster = cluster;
    this.ownNode = ownNode;
    this.tracker = tracker;
    updateWorkers();
    tracker.addListener(this::updateWorkers);
  }

  /** Asks for the confirmation. A removed worker also tells the leader of {@code heldBlocks}. */
  public void start(Supplier<List<BlockInterval>> heldBlocks) {
    tracker.setHeldBlocks(() -> isDraining() ? heldBlocks.get() : List.of());
    tracker.start();
  }

  public MembershipTracker getTracker() {
    return tracker;
  }

  public long getVersion() {
    return tracker.getMembership().getVersion();
  }

  /** Returns why this worker may not accept input, or null if it is a confirmed, active member. */
  public @Nullable String findRefusalReason() {
    return blockingReason;
  }

  /** Applies the membership of a leader's poll, which is empty unless this worker's differs. */
  public void applyMembership(Membership membership) {
    tracker.applyMembership(membership);
    if (blockingReason == null) {
      tracker.skipRefresh();
    }
  }

  public List<NodeSpec> getActiveWorkers() {
    return activeWorkers;
  }

  /** Returns the workers to announce to sites, without addresses from before a relocation. */
  public List<Endpoint> listSiteEndpoints() {
    Membership membership = tracker.getMembership();
    if (Members.isLogged(membership) && Members.isRelocated(cluster, membership)) {
      return List.of();
    }
    return activeWorkers.stream()
        .filter(worker -> !worker.host().isEmpty())
        .map(NodeSpec::getSiteEndpoint)
        .toList();
  }

  public void addListener(Runnable listener) {
    tracker.addListener(listener);
  }

  /** Returns whether this worker is leaving or has left the cluster, or never joined it. */
  public boolean isDraining() {
    return getState(ownNode.name()) != State.ACTIVE;
  }

  /** Returns whether {@code workerName} is known to be draining or removed. */
  public boolean isLeaving(String workerName) {
    return workersByName.containsKey(workerName) && getState(workerName) != State.ACTIVE;
  }

  /** One copy suffices only if this worker's file and the log both allow it. */
  public int getDurableDomainCount() {
    return tracker.getMembership().getSingleCopy() ? cluster.getDurableDomainCount() : 2;
  }

  /**
   * Returns whether a block's copies are on current members in enough logged domains. The own copy
   * counts during a drain, which ends only after the leader has replaced it.
   */
  public boolean isDurable(boolean syncedLocally, Collection<String> syncedPeers) {
    WorkerMember own = workersByName.get(ownNode.name());
    String firstDomain =
        syncedLocally && own != null && own.getState() != State.REMOVED ? own.getDomain() : null;
    for (String name : syncedPeers) {
      WorkerMember peer = workersByName.get(name);
      if (peer != null && peer.getState() == State.ACTIVE) {
        if (firstDomain != null && !firstDomain.equals(peer.getDomain())) {
          return true;
        }
        firstDomain = peer.getDomain();
      }
    }
    return firstDomain != null && getDurableDomainCount() == 1;
  }

  private State getState(String workerName) {
    WorkerMember member = workersByName.get(workerName);
    return member == null ? State.REMOVED : member.getState();
  }

  private void updateWorkers() {
    workersByName = Members.mergeWorkers(cluster, tracker.getMembership());
    activeWorkers = Members.listActiveWorkers(cluster, tracker.getMembership());
    blockingReason = describeReleaseStall();
  }

  private @Nullable String describeReleaseStall() {
    WorkerMember own = workersByName.get(ownNode.name());
    if (own != null && own.getState() != State.ACTIVE) {
      return own.getState() == State.DRAINING ? DRAINING_REASON : REMOVED_REASON;
    }
    if (!tracker.isConfirmed()) {
      return UNCONFIRMED;
    }
    if (own == null) {
      return "this worker is not a member; run 'tally cluster add-worker %s'"
          .formatted(ownNode.name());
    }
    return Members.describeDifferences(Members.toMember(ownNode, State.ACTIVE), own)
        .map(differences -> "this worker's configuration file has " + differences)
        .orElse(null);
  }

  /** Returns the workers that may run attempts, which include draining ones. */
  public List<String> listWorkerNames() {
    return workersByName.keySet().stream().sorted().toList();
  }
}
