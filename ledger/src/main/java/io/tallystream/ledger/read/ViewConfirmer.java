package io.tallystream.ledger.read;

import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LedgerView;
import io.tallystream.protocol.proto.LedgerViewMessage;
import io.tallystream.protocol.proto.ShardHolder;
import io.tallystream.runtime.NodeEnvironment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Asks a majority of the coordinators which nodes hold the shards. One round runs at a time, and
 * serves only the callers that arrived before it started, so no answer is cached.
 */
final class ViewConfirmer {
  private static final long ROUND_TIMEOUT_MILLIS = 1_000;

  private final NodeEnvironment environment;
  private final Messenger messenger;
  private final List<String> coordinatorNames;
  private final Runnable onChanged;
  private final Set<String> responders = new HashSet<>();
  private List<Consumer<Optional<LedgerView>>> roundWaiters = List.of();
  private List<Consumer<Optional<LedgerView>>> nextWaiters = new ArrayList<>();
  private LedgerView view = LedgerView.getDefaultInstance();
  private LedgerView roundView = LedgerView.getDefaultInstance();
  private long requestId;
  private long roundMillis;

  /** {@code onChanged} runs when a round has found another view than the previous one. */
  ViewConfirmer(
      NodeEnvironment environment, ClusterSpec cluster, Messenger messenger, Runnable onChanged) {
    this.environment = environment;
    this.messenger = messenger;
    this.onChanged = onChanged;
    coordinatorNames = cluster.getNodes(Role.COORDINATOR).stream().map(NodeSpec::name).toList();
    messenger.setHandler(
        Envelope.BodyCase.LEDGER_VIEW,
        (sender, envelope) -> handleResponse(sender, envelope.getLedgerView()));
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
    if (!roundWaiters.isEmpty() || nextWaiters.isEmpty()) {
      return;
    }
    roundWaiters = nextWaiters;
    nextWaiters = new ArrayList<>();
    roundView = LedgerView.getDefaultInstance();
    responders.clear();
    requestId = environment.getRandom().nextLong();
    roundMillis = environment.getEventLoop().getMonotonicMillis();
    sendRequests();
  }

  private void sendRequests() {
    Envelope.Builder request =
        Envelope.newBuilder().setLedgerView(LedgerViewMessage.newBuilder().setRequestId(requestId));
    for (String name : coordinatorNames) {
      if (!responders.contains(name)) {
        messenger.sendMessage(name, request);
      }
    }
  }

  private void handleResponse(String sender, LedgerViewMessage response) {
    if (roundWaiters.isEmpty()
        || response.getRequestId() != requestId
        || !coordinatorNames.contains(sender)) {
      return;
    }
    responders.add(sender);
    for (ShardHolder holder : response.getView().getHoldersList()) {
      roundView = LedgerViews.mergeHolder(roundView, holder);
    }
    if (2 * responders.size() > coordinatorNames.size()) {
      if (!roundView.equals(view)) {
        view = roundView;
        environment.getEventLoop().execute(onChanged);
      }
      finishRound(Optional.of(view));
    }
  }

  private void finishRound(Optional<LedgerView> result) {
    List<Consumer<Optional<LedgerView>>> waiters = roundWaiters;
    roundWaiters = List.of();
    startRoundIfDue();
    waiters.forEach(waiter -> waiter.accept(result));
  }
}
