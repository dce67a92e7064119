package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.protocol.ByteStrings;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the states of attempts that start from the ledger. It asks the node that the leader named,
 * and the shard's holder if that node does not answer.
 */
final class StateFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateFetcher.class);

  /** Bounds the memory of states that have been requested and are not yet loaded. */
  private static final int MAX_CONCURRENT_FETCHES = 8;

  private record Fetch(String node, Requests.Call call) {}

  private final ExecutorContext context;
  private final AttemptSet attempts;
  private final Runnable onProgress;
  private final Map<PartitionAttempt, Fetch> fetches = new LinkedHashMap<>();

  /** The attempts whose named node has failed to answer. */
  private final Set<PartitionAttempt> unansweredAttempts = new HashSet<>();

  /** {@code onProgress} runs after every load. */
  StateFetcher(ExecutorContext context, AttemptSet attempts, Runnable onProgress) {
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
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      if (needsState(attempt)
          && fetches.size() < MAX_CONCURRENT_FETCHES
          && !fetches.containsKey(attempt)) {
        sendRequest(attempt, chooseNode(attempt));
      }
    }
  }

  private static boolean needsState(PartitionAttempt attempt) {
    return attempt.getPhase() == PartitionAttempt.Phase.LOADING
        && attempt.spec.hasStateSource()
        && !attempt.sourceFailed;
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
    Requests.Call call =
        context
            .messenger()
            .getRequests()
            .sendRequest(
                // No other node is asked after the holder, whose reads may be slow.
                new Requests.Target(
                    node,
                    attempt.spec.getStateSource().getBackground()
                        ? Priority.SPARE_COPY
                        : Priority.PUBLICATION,
                    node.equals(attempt.getTarget().getLedgerNode())
                        ? Requests.Deadline.LONG
                        : Requests.Deadline.SHORT),
                Envelope.newBuilder().setStateRequest(request),
                response -> handleResponse(attempt, response.getStateResponse()),
                () -> {
                  fetches.remove(attempt);
                  unansweredAttempts.add(attempt);
                });
    fetches.put(attempt, new Fetch(node, call));
  }

  private void handleResponse(PartitionAttempt attempt, StateResponse response) {
    if (needsState(attempt) && response.getChunksCount() > 0) {
      loadState(attempt, response);
    } else {
      attempt.sourceFailed = true;
      onProgress.run();
    }
  }

  private void loadState(PartitionAttempt attempt, StateResponse response) {
    PartitionHead head =
        new PartitionHead(
            attempt.partition, attempt.spec.getStateSource().getBatch(), response.getOutputHash());
    List<ByteSlice> chunks = response.getChunksList().stream().map(ByteStrings::toSlice).toList();
    attempt.startTask(PartitionAttempt.Task.LOAD);
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            () -> context.job().readChangelog(head, chunks),
            state -> {
              attempt.finishTask();
              attempt.setLoadedState(state);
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
                  failure.toString());
              context.jobErrors().recordFailure(failure);
              attempt.sourceFailed = true;
              onProgress.run();
            });
  }
}
