package io.tallystream.protocol.membership;

import io.tallystream.protocol.config.ClusterDefinition;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.LedgerMembers;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LedgerMemberList;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.MembershipRequest;
import io.tallystream.protocol.proto.MembershipResponse;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.NodeRefusedException;
import io.tallystream.runtime.log.DirectoryIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One node's knowledge of the logged configuration; see journal/logged-configuration.md.
 *
 * <p>The disk may be old, so each start needs a confirmation, from a majority of the coordinators
 * or from confirmed workers of two failure domains. Neither needs a leader. The requests also tell
 * the leader what this node's file says. A node whose file has another {@link ClusterDefinition}
 * halts.
 */
public final class MembershipTracker {
  private static final long MIN_RETRY_INTERVAL_MILLIS = 100;
  private static final long REFRESH_INTERVAL_MILLIS = 1_000;

  private final NodeEnvironment environment;
  private final ClusterSpec cluster;
  private final NodeSpec ownNode;
  private final Messenger messenger;
  private final Map<String, String> definition;
  private final List<String> coordinatorNames;
  private final long nonce;
  private final MembershipProbe probe;
  private final Set<String> respondedCoordinators = new HashSet<>();
  private final Set<String> respondedWorkers = new HashSet<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private Supplier<List<BlockInterval>> heldBlocks = List::of;
  private Consumer<MembershipRequest> requestListener = request -> {};
  private BooleanSupplier suspendsResponses = () -> false;
  private Membership membership = Membership.getDefaultInstance();
  private Membership lastCommitted = Membership.getDefaultInstance();

  /** The new address by the logged entry that announces it. */
  private final Map<WorkerMember, NodeSpec> movingCoordinators = new HashMap<>();

  private long storedVersion;
  private int nextPeerIndex;
  private boolean writing;
  private boolean confirmed;
  private boolean confirmedAtOwnAddress;
  private boolean refreshSkipped;

  /**
   * Whether the membership is from this node's disk, the log or a confirmation. An emptied
   * coordinator neither repeats nor stores what one peer has told it, since that peer may have been
   * cut off, and the two would count as a majority.
   */
  private boolean authoritative;

  /**
   * Reads the stored membership.
   *
   * @throws NodeRefusedException if it has another definition than {@code cluster}
   */
  public MembershipTracker(
      NodeEnvironment environment, ClusterSpec cluster, String nodeName, Messenger messenger) {
    this.environment = environment;
    this.cluster = cluster;
    this.messenger = messenger;
    ownNode = cluster.findNode(nodeName).orElseThrow();
    definition = ClusterDefinition.fromSpec(cluster).values();
    coordinatorNames = cluster.getNodes(Role.COORDINATOR).stream().map(NodeSpec::name).toList();
    nonce = environment.getRandom().nextLong();
    probe =
        new MembershipProbe(
            environment.getEventLoop(),
            coordinatorNames,
            this::listProbedPeers,
            (name, probeNonce) -> messenger.sendMessage(name, createRequest(probeNonce)),
            nonce);
    nextPeerIndex = cluster.getNodes(Role.WORKER).indexOf(ownNode) + 1;
    Membership stored = MembershipFile.readMembership(environment.getDisk());
    if (Members.isLogged(stored)) {
      Optional<NodeRefusedException> refusal = findRefusal(stored);
      if (refusal.isPresent()) {
        throw refusal.get();
      }
      storedVersion = stored.getVersion();
      applyMembership(stored);
    } else {
      // Release 0.1 stored only the changed workers. Any logged membership replaces them.
      membership = stored.toBuilder().clearVersion().build();
    }
    try {
      raiseLevel(
          DirectoryIdentity.raiseFormatVersion(
              environment.getDisk(), Members.getFeatureLevel(stored)));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Starts to send and to answer requests. */
  public void start() {
    messenger.setHandler(
        Envelope.BodyCase.MEMBERSHIP_REQUEST,
        (sender, envelope) -> handleRequest(sender, envelope.getMembershipRequest()));
    messenger.setHandler(
        Envelope.BodyCase.MEMBERSHIP_RESPONSE,
        (sender, envelope) -> handleResponse(sender, envelope.getMembershipResponse()));
    if (ownNode.role() == Role.COORDINATOR) {
      messenger.setHandler(
          Envelope.BodyCase.LEDGER_MEMBERS,
          (sender, envelope) -> handleLedgerMembers(envelope.getLedgerMembers()));
    }
    runTick();
  }

  /** Returns the latest known membership, whose version is 0 unless it {@link Members#isLogged}. */
  public Membership getMembership() {
    return membership;
  }

  public boolean isConfirmed() {
    return confirmed;
  }

  /**
   * Asks other nodes for the membership. {@code onResult} receives whether the known one is now at
   * least as new as the one that held at this call.
   */
  public void refreshMembership(Consumer<Boolean> onResult) {
    probe.addCheck(onResult);
  }

  /** Adds a listener for a new membership and for the confirmation. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void setRequestListener(Consumer<MembershipRequest> listener) {
    requestListener = listener;
  }

  /**
   * Answers no request while {@code condition} holds. A restored coordinator and one that was cut
   * off would otherwise count as a majority for the membership from before a removal.
   */
  public void suspendResponsesWhile(BooleanSupplier condition) {
    suspendsResponses = condition;
  }

  public void setHeldBlocks(Supplier<List<BlockInterval>> supplier) {
    heldBlocks = supplier;
  }

  /** Omits the next refresh, because a leader keeps this node informed. */
  public void skipRefresh() {
    refreshSkipped = true;
  }

  /** Adopts the changes of the ledger nodes that {@code reported} has and this node lacks. */
  public void mergeLedgerMembers(List<WorkerMember> reported) {
    Membership merged = LedgerMembers.mergeMembers(membership, reported);
    if (Members.isLogged(membership) && !merged.equals(membership)) {
      membership = merged;
      updatePeers();
    }
  }

  /** Adopts {@code committed} if it is newer than the known membership. */
  public void applyMembership(Membership committed) {
    adoptMembership(committed);
    if (Members.isLogged(committed) && committed.getVersion() >= membership.getVersion()) {
      markAuthoritative();
    }
  }

  private void markAuthoritative() {
    if (!authoritative) {
      authoritative = true;
      storeMembership();
    }
  }

  private void adoptMembership(Membership committed) {
    if (!Members.isLogged(committed) || committed.equals(lastCommitted)) {
      return;
    }
    lastCommitted = committed;
    boolean sharesGeneration = Members.getGeneration(committed.getVersion()) == getGeneration();
    if (committed.getVersion() <= membership.getVersion()) {
      if (sharesGeneration) {
        mergeLedgerMembers(LedgerMembers.listMembers(cluster, committed));
      }
      return;
    }
    Optional<NodeRefusedException> refusal = findRefusal(committed);
    if (refusal.isPresent()) {
      environment.haltNode(refusal.get());
      return;
    }
    // A restored log may have lost changes of the ledger nodes, which the leader learns from these.
    membership =
        Members.isLogged(membership) && sharesGeneration
            ? LedgerMembers.mergeMembers(committed, LedgerMembers.listMembers(cluster, membership))
            : committed;
    updatePeers();
    storeMembership();
    notifyListeners();
  }

  /** Records that the known membership is no older than the one that held at this start. */
  public void confirmMembership() {
    if (!confirmed && Members.isLogged(membership)) {
      confirmed = true;
      markAuthoritative();
      notifyListeners();
    }
  }

  private int getGeneration() {
    return Members.getGeneration(membership.getVersion());
  }

  private void handleLedgerMembers(LedgerMemberList list) {
    if (list.getGeneration() >= getGeneration()) {
      mergeLedgerMembers(list.getMembersList());
    }
  }

  private Optional<NodeRefusedException> findRefusal(Membership logged) {
    return ClusterDefinition.describeDifferences(definition, logged.getDefinitionMap())
        .map(
            differences ->
                new NodeRefusedException(
                    "the configuration file of %s has %s; these values cannot change, so correct the file"
                        .formatted(ownNode.name(), differences)))
        .or(
            () ->
                environment
                    .getFeatureLevel()
                    .findRefusal(ownNode.name(), logged.getFeatureLevel()));
  }

  private void raiseLevel(int storedLevel) {
    FeatureLevel level = environment.getFeatureLevel();
    level.raiseLevel(storedLevel);
    environment
        .getMetrics()
        .getMetric("feature_level", "The feature level in force on this node.")
        .set(level.getActiveLevel());
    environment
        .getMetrics()
        .getMetric("supported_feature_level", "The highest feature level of this node's release.")
        .set(level.getSupportedLevel());
  }

  private void notifyListeners() {
    listeners.forEach(Runnable::run);
    WorkerMember own = Members.indexMembers(membership).get(ownNode.name());
    if (!confirmed || own == null || ownNode.role() == Role.COORDINATOR) {
      return;
    }
    if (ownNode.role() == Role.LEDGER && own.getState() == WorkerMember.State.REMOVED) {
      environment.haltNode(
          new NodeRefusedException(
              "%s was removed from the cluster; add a ledger node with another name on an empty data directory"
                  .formatted(ownNode.name())));
    } else if (Members.hasAddress(own, ownNode)) {
      confirmedAtOwnAddress = true;
    } else if (confirmedAtOwnAddress) {
      environment.haltNode(
          new NodeRefusedException(
              "%s was replaced by the node at %s"
                  .formatted(ownNode.name(), Members.toNode(own).getNodeEndpoint())));
    }
  }

  private void followMove(NodeSpec running) {
    WorkerMember logged = Members.indexMembers(membership).get(running.name());
    if (logged != null && logged.getNextAddress().equals(running.getNodeEndpoint().toString())) {
      movingCoordinators.put(logged, running);
      messenger.addPeer(running);
    }
  }

  private void updatePeers() {
    messenger.setLedgerMembers(LedgerMembers.listMembers(cluster, membership));
    if (Members.isRelocated(cluster, membership)) {
      return;
    }
    Map<String, WorkerMember> members = Members.indexMembers(membership);
    for (NodeSpec configured : cluster.getNodes(Role.COORDINATOR)) {
      // Any other address in the file is newer than the log, as after the loss of all coordinators.
      WorkerMember logged = members.remove(configured.name());
      NodeSpec settled =
          logged != null && Members.isMovedFrom(logged, configured)
              ? Members.toNode(logged, Role.COORDINATOR)
              : configured;
      messenger.addPeer(movingCoordinators.getOrDefault(logged, settled));
    }
    members.values().removeIf(member -> member.getHost().isEmpty());
    members.values().forEach(member -> messenger.addPeer(Members.toNode(member)));
  }

  private void storeMembership() {
    if (writing
        || storedVersion == membership.getVersion()
        || (ownNode.role() == Role.COORDINATOR && !authoritative)) {
      return;
    }
    writing = true;
    Membership written = membership;
    environment
        .getComputeExecutor()
        .submitTask(
            () -> {
              MembershipFile.writeMembership(environment.getDisk(), written);
              DirectoryIdentity.raiseFormatVersion(
                  environment.getDisk(), Members.getFeatureLevel(written));
              return written.getVersion();
            },
            version -> {
              writing = false;
              storedVersion = version;
              raiseLevel(Members.getFeatureLevel(written));
              storeMembership();
            });
  }

  private void runTick() {
    boolean urgent = !confirmed || (!refreshSkipped && hasPendingEdit());
    if (!confirmed || !refreshSkipped) {
      sendRequests();
    }
    refreshSkipped = false;
    // Keeps the requests of all starting workers to one coordinator near 1,000 per second.
    long retryMillis = Math.max(MIN_RETRY_INTERVAL_MILLIS, cluster.nodes().size());
    environment
        .getEventLoop()
        .schedule(urgent ? retryMillis : REFRESH_INTERVAL_MILLIS, this::runTick);
  }

  /**
   * A new leader learns of an edit only from a request, and reports a healthy cluster until then.
   */
  private boolean hasPendingEdit() {
    WorkerMember logged = Members.indexMembers(membership).get(ownNode.name());
    return logged != null
        && Members.describeDifferences(Members.toMember(ownNode, WorkerMember.State.ACTIVE), logged)
            .isPresent();
  }

  /** Release 0.4 accepts no response from a ledger node. */
  private List<String> listProbedPeers() {
    return Stream.concat(
            Members.listActiveWorkers(cluster, membership).stream().map(NodeSpec::name),
            environment.getFeatureLevel().getActiveLevel() >= 5
                ? messenger.listLedgerNames().stream()
                : Stream.empty())
        .filter(name -> !name.equals(ownNode.name()))
        .toList();
  }

  private Envelope.Builder createRequest(long requestNonce) {
    MembershipRequest.Builder request =
        MembershipRequest.newBuilder()
            .setNonce(requestNonce)
            .setVersion(membership.getVersion())
            .setStoredVersion(storedVersion)
            .setNode(Members.toMember(ownNode, WorkerMember.State.ACTIVE))
            .putAllDefinition(definition)
            .addAllHeldBlocks(heldBlocks.get());
    return Envelope.newBuilder().setMembershipRequest(request);
  }

  private void sendRequests() {
    Envelope.Builder envelope = createRequest(nonce);
    coordinatorNames.forEach(name -> messenger.sendMessage(name, envelope));
    if (ownNode.role() == Role.LEDGER && hasChangedLedgerNodes()) {
      Envelope.Builder list =
          Envelope.newBuilder()
              .setLedgerMembers(
                  LedgerMemberList.newBuilder()
                      .setGeneration(getGeneration())
                      .addAllMembers(messenger.getLedgerMembers()));
      coordinatorNames.forEach(name -> messenger.sendMessage(name, list));
    }
    if (!confirmed && ownNode.role() == Role.WORKER) {
      List<NodeSpec> peers = Members.listActiveWorkers(cluster, membership);
      messenger.sendMessage(
          peers.get(Math.floorMod(nextPeerIndex++, peers.size())).name(), envelope);
    }
  }

  private boolean hasChangedLedgerNodes() {
    List<WorkerMember> members = messenger.getLedgerMembers();
    return Members.isLogged(membership)
        && (members.stream().anyMatch(member -> member.getState() != WorkerMember.State.ACTIVE)
            || !messenger.listLedgerNames().equals(cluster.listFirstLedgerNames()));
  }

  private void handleRequest(String sender, MembershipRequest request) {
    if (!Messenger.getNodeName(sender).equals(request.getNode().getName())) {
      return;
    }
    if (coordinatorNames.contains(request.getNode().getName())) {
      followMove(Members.toNode(request.getNode(), Role.COORDINATOR));
    }
    requestListener.accept(request);
    if ((ownNode.role() == Role.COORDINATOR ? !authoritative : !confirmed)
        || suspendsResponses.getAsBoolean()) {
      return;
    }
    MembershipResponse.Builder response =
        MembershipResponse.newBuilder().setNonce(request.getNonce());
    if (request.getVersion() < membership.getVersion()) {
      response.setMembership(membership);
    } else if (!request.getDefinitionMap().equals(definition)) {
      return;
    }
    messenger.sendMessage(sender, Envelope.newBuilder().setMembershipResponse(response));
  }

  private void handleResponse(String sender, MembershipResponse response) {
    boolean fromCoordinator = coordinatorNames.contains(sender);
    // A node that has joined keeps running beside a coordinator that logged another definition.
    boolean foreign =
        Members.isLogged(membership)
            && response.hasMembership()
            && !response.getMembership().getDefinitionMap().equals(definition);
    boolean answersProbe = probe.isCurrentNonce(response.getNonce());
    if ((response.getNonce() != nonce && !answersProbe)
        || foreign
        || (!fromCoordinator && ownNode.role() != Role.WORKER)) {
      return;
    }
    adoptMembership(response.getMembership());
    if (answersProbe) {
      probe.recordResponse(sender);
      return;
    }
    (fromCoordinator ? respondedCoordinators : respondedWorkers).add(sender);
    if (!confirmed
        && (respondedCoordinators.size() > coordinatorNames.size() / 2 || hasRespondedDomains())) {
      confirmMembership();
    }
  }

  /**
   * One worker may have been removed while it was cut off. Of two in different domains, the one
   * that stayed longer knows of the other's removal, because a drain waits for it.
   */
  private boolean hasRespondedDomains() {
    return Members.listActiveWorkers(cluster, membership).stream()
            .filter(worker -> respondedWorkers.contains(worker.name()))
            .map(NodeSpec::domain)
            .distinct()
            .count()
        >= cluster.getDurableDomainCount();
  }
}
