package io.tallystream.protocol.membership;

import io.tallystream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Shows that a worker's membership is current, and was not replaced while the worker was cut off. A
 * round needs answers from a majority of the coordinators, or else from all workers and ledger
 * nodes. Checks share a round only if it starts after them.
 */
final class MembershipProbe {
  private static final long RETRY_MILLIS = 200;
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final EventLoop loop;
  private final List<String> coordinatorNames;
  private final Supplier<List<String>> peerNames;
  private final ObjLongConsumer<String> sendRequest;
  private final Set<String> respondedNames = new HashSet<>();
  private List<Consumer<Boolean>> roundCallbacks = new ArrayList<>();
  private List<Consumer<Boolean>> nextCallbacks = new ArrayList<>();
  private long nonce;

  /**
   * Creates a probe whose nonces follow {@code startNonce}.
   *
   * @param peerNames gets the other nodes that must all answer if the coordinators do not
   */
  MembershipProbe(
      EventLoop loop,
      List<String> coordinatorNames,
      Supplier<List<String>> peerNames,
      ObjLongConsumer<String> sendRequest,
      long startNonce) {
    this.loop = loop;
    this.coordinatorNames = coordinatorNames;
    this.peerNames = peerNames;
    this.sendRequest = sendRequest;
    nonce = startNonce;
  }

  /** {@code onResult} receives false if too few nodes answer. */
  void addCheck(Consumer<Boolean> onResult) {
    nextCallbacks.add(onResult);
    startRoundIfIdle();
  }

  boolean isCurrentNonce(long responseNonce) {
    return !roundCallbacks.isEmpty() && responseNonce == nonce;
  }

  /** Call it after the response's membership is applied. */
  void recordResponse(String sender) {
    respondedNames.add(sender);
    if (2 * coordinatorNames.stream().filter(respondedNames::contains).count()
            > coordinatorNames.size()
        || (!coordinatorNames.contains(sender) && respondedNames.containsAll(peerNames.get()))) {
      finishRound(true);
    }
  }

  private void startRoundIfIdle() {
    if (roundCallbacks.isEmpty() && !nextCallbacks.isEmpty()) {
      roundCallbacks = nextCallbacks;
      nextCallbacks = new ArrayList<>();
      respondedNames.clear();
      runAttempt(++nonce, 0);
    }
  }

  private void runAttempt(long roundNonce, int attemptIndex) {
    if (!isCurrentNonce(roundNonce)) {
      return;
    }
    List<String> peers = attemptIndex == 0 ? List.of() : peerNames.get();
    if (attemptIndex == MAX_ATTEMPT_COUNT || (attemptIndex > 0 && peers.isEmpty())) {
      finishRound(peers.isEmpty());
      return;
    }
    Stream.concat(coordinatorNames.stream(), peers.stream())
        .filter(name -> !respondedNames.contains(name))
        .forEach(name -> sendRequest.accept(name, roundNonce));
    loop.schedule(RETRY_MILLIS, () -> runAttempt(roundNonce, attemptIndex + 1));
  }

  private void finishRound(boolean answered) {
    List<Consumer<Boolean>> finished = roundCallbacks;
    roundCallbacks = new ArrayList<>();
    finished.forEach(callback -> callback.accept(answered));
    startRoundIfIdle();
  }
}
