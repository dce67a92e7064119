package io.tallystream.worker.execution;

import io.tallystream.api.sink.PartitionHead;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.changelog.StateReplica;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StateRequest;
import io.tallystream.protocol.proto.StateResponse;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the states of attempts that start from the ledger. It asks the node that the leader named,
 * and the shard's primary if that node does not answer.
 */
final class StateFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateFetcher.class);

  /** Bounds the memory of whole states that have been requested and are not yet loaded. */
  private static final int MAX_CONCURRENT_FETCHES = 8;

  /**
   * Each round of fetches visits every attempt, so many small states are fetched in larger ones.
   */
  private static final int MAX_ROUND_COUNT = 64;

  private record Fetch(String node, Requests.Call call, boolean warm) {}

  private final ExecutorContext context;
  private final AttemptSet attempts;
  private final WarmStates warmStates;
  private final Runnable onProgress;
  private final Map<PartitionAttempt, Fetch> fetches = new LinkedHashMap<>();

  /** The attempts whose named node has failed to answer. */
  private final Set<PartitionAttempt> unansweredAttempts = new HashSet<>();

  /** {@code onProgress} runs after every load. */
  StateFetcher(
      ExecutorContext context, AttemptSet attempts, WarmStates warmStates, Runnable onProgress) {
    this.warmStates = warmStates;
    this.context = context;
    this.attempts = attempts;
    this.onProgress = onProgress;
  }

  /** Cancels the requests that are outdated, and sends those that are missing. */
  void sendRequests() {
    unansweredAttempts.removeIf(attempt -> !needsState(attempt));
    for (PartitionAttempt attempt : List.copyOf(fetches.keySet())) {
      if (attempt.isIdle()
          && (!needsState(attempt)
              || !Objects.requireNonNull(fetches.get(attempt))
                  .node()
                  .equals(chooseNode(attempt)))) {
        Objects.requireNonNull(fetches.remove(attempt)).call().cancelRequest();
      }
    }
    if (attempts.getAttempts().stream().anyMatch(StateFetcher::needsState)) {
      sendMissingRequests(/* background= */ false);
      sendMissingRequests(/* background= */ true);
    }
  }

  /** Each priority has its own limit, so that a recovery never waits for a move. */
  private void sendMissingRequests(boolean background) {
    long coldCount =
        fetches.entrySet().stream()
            .filter(entry -> isBackground(entry.getKey()) == background && !entry.getValue().warm())
            .count();
    int maxColdCount =
        context
            .stateCache()
            .limitLoadCount(
                Math.max(MAX_CONCURRENT_FETCHES, attempts.getAttempts().size() / MAX_ROUND_COUNT));
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      if (needsState(attempt)
          && isBackground(attempt) == background
          && !fetches.containsKey(attempt)
          && !warmStates.isApplying(attempt.partition)
          && (warmStates.findBase(attempt.partition).isPresent() || coldCount++ < maxColdCount)) {
        sendRequest(attempt, chooseNode(attempt));
      }
    }
  }

  private static boolean needsState(PartitionAttempt attempt) {
    return attempt.getPhase() == PartitionAttempt.Phase.LOADING
        && attempt.spec.hasStateSource()
        && !attempt.sourceFailed;
  }

  private static boolean isBackground(PartitionAttempt attempt) {
    return attempt.spec.getStateSource().getBackground();
  }

  private String chooseNode(PartitionAttempt attempt) {
    AttemptSpec target = attempt.getTarget();
    return target.getViewNumber() != attempt.spec.getViewNumber()
            || unansweredAttempts.contains(attempt)
        ? target.getLedgerNode()
        : attempt.spec.getStateSource().getNode();
  }

  private void sendRequest(PartitionAttempt attempt, String node) {
    StateRequest.Builder request =
        StateRequest.newBuilder()
            .setPartition(attempt.partition)
            .setSource(attempt.spec.getStateSource());
    warmStates.findBase(attempt.partition).ifPresent(request::setBase);
    sendRequest(
        attempt,
        node,
        request.build(),
        () -> warmStates.takeReplica(attempt.partition, request.getBase()));
  }

  private void sendRequest(
      PartitionAttempt attempt, String node, StateRequest request, Supplier<StateReplica> replica) {
    Requests.Call call =
        context
            .messenger()
            .getRequests()
            .sendRequest(
                // No other node is asked after the primary, whose reads may be slow.
                new Requests.Target(
                    node,
                    isBackground(attempt) ? Priority.SPARE_COPY : Priority.PUBLICATION,
                    node.equals(attempt.getTarget().getLedgerNode())
                        ? Requests.Deadline.LONG
                        : Requests.Deadline.SHORT),
                Envelope.newBuilder().setStateRequest(request),
                response ->
                    handleResponse(attempt, node, request, replica, response.getStateResponse()),
                () -> {
                  fetches.remove(attempt);
                  unansweredAttempts.add(attempt);
                });
    fetches.put(attempt, new Fetch(node, call, request.hasBase()));
  }

  private void handleResponse(
      PartitionAttempt attempt,
      String node,
      StateRequest request,
      Supplier<StateReplica> replica,
      StateResponse response) {
    if (needsState(attempt) && response.getFound()) {
      loadPage(attempt, node, request, replica.get(), response);
    } else {
      attempt.sourceFailed = true;
      onProgress.run();
    }
  }

  private void loadPage(
      PartitionAttempt attempt,
      String node,
      StateRequest request,
      StateReplica replica,
      StateResponse response) {
    PartitionHead head =
        new PartitionHead(
            attempt.partition, attempt.spec.getStateSource().getBatch(), response.getOutputHash());
    if (replica.hasContent() && request.hasBase()) {
      context
          .getMetric("warm_states_used_total", "Attempts whose worker had kept their state ready.")
          .increment();
    }
    attempt.startTask(PartitionAttempt.Task.LOAD);
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            () -> {
              response
                  .getChunksList()
                  .forEach(chunk -> replica.applyChanges(ByteStrings.toSlice(chunk), null));
              if (!response.hasNextPosition()) {
                attempt.getState().storeState(context.job().adoptReplica(head, replica));
              }
              return response.hasNextPosition();
            },
            hasNextPage -> {
              attempt.finishTask();
              if (hasNextPage) {
                sendRequest(
                    attempt,
                    node,
                    request.toBuilder().clearBase().setPosition(response.getNextPosition()).build(),
                    () -> replica);
                return;
              }
              attempt.markLoaded();
              context
                  .getMetric(
                      "states_restored_total", "Attempts that started from the ledger's state.")
                  .increment();
              onProgress.run();
            },
            failure -> {
              attempt.finishTask();
              LOGGER.warn(
                  "Cannot load partition={} from the ledger: {}",
                  attempt.partition,
                  JobErrorTracker.describeFailure(failure));
              context.jobErrors().recordFailure(failure);
              attempt.sourceFailed = true;
              onProgress.run();
            });
  }
}
