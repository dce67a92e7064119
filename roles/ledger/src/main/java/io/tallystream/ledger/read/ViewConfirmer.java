package io.tallystream.ledger.read;

import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.LedgerProcessClaim;
import io.tallystream.protocol.proto.LedgerView;
import io.tallystream.protocol.proto.LedgerViewMessage;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.runtime.NodeEnvironment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Asks a majority of the coordinators which nodes hold the shards. One round runs at a time, and
 * serves only the callers that arrived before it started, so no answer is cached.
 *
 * <p>A provisional answer may come from an old disk. It counts only if every ledger node adds the
 * latest view that it knows, which includes each one in which it was fenced as a primary.
 *
 * <p>If all coordinators have restarted, they may have been restored to before this process was
 * replaced. A round therefore also needs one that has run since an earlier round, or a leader that
 * has compared the log with the workers.
 *
 * <p>If a majority has restarted, it may have caught up with a coordinator that was cut off
 * together with this node. Without such a leader, their answers count like provisional ones.
 */
final class ViewConfirmer {
  private static final long ROUND_TIMEOUT_MILLIS = 1_000;
  private static final long NEVER_MILLIS = Long.MIN_VALUE / 2;

  /** After a round with this many callers, the next one waits, so that more of them share it. */
  private static final int BUSY_WAITER_COUNT = 8;

  private static final long BUSY_PAUSE_MILLIS = 1;

  private final NodeEnvironment environment;
  private final Messenger messenger;
  private final List<String> coordinatorNames;
  private final String nodeName;
  private final ProcessIdentity identity;
  private final Runnable onChanged;
  private final Set<String> responders = new HashSet<>();
  private final Set<String> provisionalResponders = new HashSet<>();

  /** The {@link #responders} that have one of {@link #currentNonces}. */
  private final Set<String> currentResponders = new HashSet<>();

  private final Set<String> respondingPeers = new HashSet<>();

  /** When each other ledger node was last heard from. */
  private final Map<String, Long> heardMillisByPeer = new TreeMap<>();

  private final Map<String, Long> noncesByCoordinator = new TreeMap<>();

  /** The values of {@link #noncesByCoordinator} at the last successful round. */
  private Set<Long> verifiedNonces = Set.of();

  /** As {@link #verifiedNonces}, for the last round that needed no other ledger node. */
  private Set<Long> currentNonces = Set.of();

  /** Whether a leader has answered with {@code timeline_verified} since this process started. */
  private boolean hasSeenVerifiedLeader;

  private boolean hasVerifiedResponder;
  private boolean hasVerifiedLeader;
  private LedgerView fencedView = LedgerView.getDefaultInstance();
  private long confirmedMillis = NEVER_MILLIS;
  private List<Consumer<Optional<LedgerView>>> roundWaiters = List.of();
  private List<Consumer<Optional<LedgerView>>> nextWaiters = new ArrayList<>();
  private LedgerView view = LedgerView.getDefaultInstance();
  private LedgerView roundView = LedgerView.getDefaultInstance();
  private long requestId;
  private long roundMillis;
  private boolean paused;

  /** {@code onChanged} runs when a round has found another view than the previous one. */
  ViewConfirmer(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger messenger,
      Runnable onChanged) {
    this.nodeName = nodeName;
    identity = new ProcessIdentity(environment, nodeName);

    this.environment = environment;
    this.messenger = messenger;
    this.onChanged = onChanged;
    coordinatorNames = cluster.getNodes(Role.COORDINATOR).stream().map(NodeSpec::name).toList();
    messenger.setHandler(
        Envelope.BodyCase.LEDGER_VIEW,
        (sender, envelope) -> handleMessage(sender, envelope.getLedgerView()));
    environment.getEventLoop().scheduleRepeating(Timeouts.RETRY_MILLIS, this::refreshView);
  }

  LedgerProcessClaim getProcessClaim() {
    return identity.getClaim();
  }

  void handleFence(Fence fence) {
    identity.handleLoggedProcess(fence.getLoggedProcess());
    fencedView = LedgerViews.mergePrimary(fencedView, fence.getPrimary());
  }

  boolean hasRecentView() {
    return environment.getEventLoop().getMonotonicMillis() - confirmedMillis
            < Timeouts.MAX_PAUSE_MILLIS
        && allowsReads();
  }

  /**
   * A single node serves no shard after its start until a leader has compared the log with the
   * workers. Beside a peer that has run since before a restore, it could forward to that peer, or
   * take over its shards.
   */
  private boolean allowsReads() {
    return hasSeenVerifiedLeader || listPeers().isEmpty();
  }

  /** Returns the other ledger nodes. */
  List<String> listPeers() {
    return messenger.listLedgerNames().stream().filter(name -> !name.equals(nodeName)).toList();
  }

  List<String> listSilentPeers() {
    long nowMillis = environment.getEventLoop().getMonotonicMillis();
    return listPeers().stream()
        .filter(
            peer ->
                nowMillis - heardMillisByPeer.computeIfAbsent(peer, added -> nowMillis)
                    > Timeouts.SETTLE_MILLIS)
        .toList();
  }

  private void refreshView() {
    listPeers().forEach(peer -> sendMessage(peer, LedgerViewMessage.newBuilder()));
    if (roundWaiters.isEmpty()) {
      confirmView(unused -> {});
    }
  }

  /** Returns the view of the last successful round, which is only a hint for routing. */
  LedgerView getLastView() {
    return view;
  }

  /**
   * Delivers a view that is no older than any in which a read was answered before this call, or
   * nothing if no majority answers.
   */
  void confirmView(Consumer<Optional<LedgerView>> onResult) {
    nextWaiters.add(onResult);
    startRoundIfDue();
  }

  /** Repeats the requests of the running round, or ends it. Call it regularly. */
  void checkTimeout() {
    if (roundWaiters.isEmpty()) {
      return;
    }
    if (environment.getEventLoop().getMonotonicMillis() - roundMillis > ROUND_TIMEOUT_MILLIS) {
      finishRound(Optional.empty());
    } else {
      sendRequests();
    }
  }

  private void startRoundIfDue() {
    if (paused || !roundWaiters.isEmpty() || nextWaiters.isEmpty()) {
      return;
    }
    roundWaiters = nextWaiters;
    nextWaiters = new ArrayList<>();
    roundView = LedgerView.getDefaultInstance();
    responders.clear();
    provisionalResponders.clear();
    currentResponders.clear();
    respondingPeers.clear();
    // After a start, allowsReads() waits for the comparison instead.
    hasVerifiedLeader = confirmedMillis == NEVER_MILLIS;
    hasVerifiedResponder = hasVerifiedLeader;
    requestId = environment.getRandom().nextLong() | 1;
    roundMillis = environment.getEventLoop().getMonotonicMillis();
    sendRequests();
  }

  private void sendRequests() {
    coordinatorNames.stream()
        .filter(name -> !hasVerifiedResponder || !currentResponders.contains(name))
        .forEach(this::sendRequest);
    if (!provisionalResponders.isEmpty() || responders.size() > currentResponders.size()) {
      listPeers().forEach(this::sendRequest);
    }
  }

  private void sendRequest(String recipient) {
    sendMessage(recipient, LedgerViewMessage.newBuilder().setRequestId(requestId));
  }

  private void sendMessage(String recipient, LedgerViewMessage.Builder message) {
    messenger.sendMessage(recipient, Envelope.newBuilder().setLedgerView(message));
  }

  /** Another ledger node's message with the request id 0 is only a heartbeat. */
  private void handleMessage(String sender, LedgerViewMessage message) {
    boolean fromPeer = messenger.listLedgerNames().contains(sender);
    if (fromPeer) {
      heardMillisByPeer.put(sender, environment.getEventLoop().getMonotonicMillis());
    }
    if (coordinatorNames.contains(sender)) {
      noncesByCoordinator.put(sender, message.getStartNonce());
      hasSeenVerifiedLeader |= message.getTimelineVerified();
    }
    if (fromPeer && !message.hasView()) {
      if (message.getRequestId() != 0 && confirmedMillis != NEVER_MILLIS) {
        sendMessage(
            sender,
            message.toBuilder()
                .setView(LedgerViews.mergeViews(view, fencedView))
                .setLedgerMemberCount(messenger.getLedgerMembers().size()));
      }
    } else if (!roundWaiters.isEmpty()
        && message.getRequestId() == requestId
        && (fromPeer || coordinatorNames.contains(sender))) {
      roundView = LedgerViews.mergeViews(roundView, message.getView());
      hasVerifiedLeader |= !fromPeer && message.getTimelineVerified();
      hasVerifiedResponder |=
          hasVerifiedLeader || (!fromPeer && verifiedNonces.contains(message.getStartNonce()));
      if (fromPeer) {
        // A node that this one does not know may have been fenced in a later view.
        if (message.getLedgerMemberCount() <= messenger.getLedgerMembers().size()) {
          respondingPeers.add(sender);
        }
      } else if (!message.getProvisional()) {
        boolean isFirstAnswer = responders.add(sender);
        if (currentNonces.contains(message.getStartNonce())) {
          currentResponders.add(sender);
        } else if (isFirstAnswer && !hasVerifiedLeader) {
          listPeers().forEach(this::sendRequest);
        }
      } else if (provisionalResponders.add(sender)) {
        listPeers().forEach(this::sendRequest);
      }
      finishRoundIfConfirmed();
    }
  }

  private void finishRoundIfConfirmed() {
    long answerCount =
        Stream.concat(responders.stream(), provisionalResponders.stream()).distinct().count();
    boolean hasMajority = 2 * responders.size() > coordinatorNames.size();
    if (hasMajority) {
      identity.handleLoggedProcess(LedgerViews.getProcess(roundView, nodeName));
    }
    if (hasMajority
        && (hasVerifiedLeader || 2 * currentResponders.size() > coordinatorNames.size())) {
      currentNonces = Set.copyOf(noncesByCoordinator.values());
      acceptView(roundView);
    } else if (2 * answerCount > coordinatorNames.size()
        && hasVerifiedResponder
        && confirmedMillis != NEVER_MILLIS
        && respondingPeers.containsAll(listPeers())) {
      acceptView(LedgerViews.mergeViews(LedgerViews.mergeViews(view, fencedView), roundView));
    }
  }

  private void acceptView(LedgerView confirmed) {
    if (!confirmed.equals(view)) {
      view = confirmed;
      environment.getEventLoop().execute(onChanged);
    }
    confirmedMillis = environment.getEventLoop().getMonotonicMillis();
    verifiedNonces = Set.copyOf(noncesByCoordinator.values());
    finishRound(allowsReads() ? Optional.of(view) : Optional.empty());
  }

  private void finishRound(Optional<LedgerView> result) {
    List<Consumer<Optional<LedgerView>>> waiters = roundWaiters;
    roundWaiters = List.of();
    if (waiters.size() >= BUSY_WAITER_COUNT) {
      paused = true;
      environment
          .getEventLoop()
          .schedule(
              BUSY_PAUSE_MILLIS,
              () -> {
                paused = false;
                startRoundIfDue();
              });
    }
    startRoundIfDue();
    waiters.forEach(waiter -> waiter.accept(result));
  }
}
