package io.tallystream.ledger.copy;

import io.tallystream.api.sink.Sink;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.ledger.store.StorageTasks;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StateRequest;
import io.tallystream.protocol.proto.StateResponse;
import io.tallystream.protocol.proto.StateSource;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Sends workers the published states from which their attempts start. A published batch is final
 * and the request names its plan, so any node that has it may answer, whatever its role or epoch.
 * Runs on the main event loop.
 */
public final class StateServer {
  private final Sink sink;
  private final StorageTasks.Lane tasks;
  private final Messenger messenger;

  /** The attempts whose state is being read. A repeated request starts no second read. */
  private final Set<Long> runningAttempts = new HashSet<>();

  public StateServer(Sink sink, StorageTasks.Lane tasks, Messenger messenger) {
    this.sink = sink;
    this.tasks = tasks;
    this.messenger = messenger;
  }

  /** Answers for a shard that is not open on this node. */
  public static void refuseRequest(Messenger messenger, String sender, StateRequest request) {
    sendResponse(messenger, sender, createResponse(request, StateResponse.Outcome.UNAVAILABLE));
  }

  public void handleRequest(String sender, StateRequest request) {
    if (runningAttempts.add(request.getAttempt())) {
      tasks.submitTask(
          () -> readState(request),
          response -> {
            runningAttempts.remove(request.getAttempt());
            sendResponse(messenger, sender, response);
          },
          () -> refuseRequest(messenger, sender, request));
    }
  }

  private StateResponse.Builder readState(StateRequest request) throws IOException {
    StateSource source = request.getSource();
    Optional<StateSink.PublishedState> found =
        sink instanceof StateSink states
            ? states.readState(source.getBatch(), source.getPlanHash(), request.getPartition())
            : Optional.empty();
    return found
        .map(
            state ->
                createResponse(request, StateResponse.Outcome.FOUND)
                    .setOutputHash(state.outputHash())
                    .addAllChunks(state.chunks().stream().map(ByteStrings::wrapSlice).toList()))
        .orElseGet(() -> createResponse(request, StateResponse.Outcome.GONE));
  }

  private static StateResponse.Builder createResponse(
      StateRequest request, StateResponse.Outcome outcome) {
    return StateResponse.newBuilder()
        .setPartition(request.getPartition())
        .setAttempt(request.getAttempt())
        .setOutcome(outcome);
  }

  private static void sendResponse(
      Messenger messenger, String recipient, StateResponse.Builder response) {
    messenger.sendMessage(recipient, Envelope.newBuilder().setStateResponse(response));
  }
}
