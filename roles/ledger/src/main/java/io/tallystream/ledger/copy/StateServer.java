package io.tallystream.ledger.copy;

import io.tallystream.api.sink.Sink;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.ledger.store.StorageTasks;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StateRequest;
import io.tallystream.protocol.proto.StateResponse;
import io.tallystream.protocol.proto.StateSource;
import io.tallystream.protocol.transport.Requests;
import java.io.IOException;
import java.util.Optional;

/**
 * Sends workers the published states from which their attempts start. A published batch is final
 * and the request names its plan, so any node that has it may answer, whatever its role or epoch.
 * Runs on the main event loop.
 */
public record StateServer(Sink sink, StorageTasks.Lane tasks) {
  public void handleRequest(StateRequest request, Requests.Responder responder) {
    tasks.submitTask(
        () -> readState(request),
        response -> responder.sendResponse(Envelope.newBuilder().setStateResponse(response)),
        responder::sendFailure);
  }

  private StateResponse readState(StateRequest request) throws IOException {
    if (!(sink instanceof StateSink states)) {
      return StateResponse.getDefaultInstance();
    }
    StateSource source = request.getSource();
    StateSource base = request.getBase();
    Optional<StateSink.PublishedState> state =
        request.hasBase()
            ? states.readChanges(
                base.getBatch(),
                base.getPlanHash(),
                source.getBatch(),
                source.getPlanHash(),
                request.getPartition())
            : Optional.empty();
    if (state.isEmpty()) {
      state =
          states.readState(
              source.getBatch(),
              source.getPlanHash(),
              request.getPartition(),
              request.getPosition());
    }
    StateResponse.Builder response = StateResponse.newBuilder().setFound(state.isPresent());
    if (state.isPresent()) {
      response.setOutputHash(state.get().outputHash());
      state.get().chunks().forEach(chunk -> response.addChunks(ByteStrings.wrapSlice(chunk)));
      state.get().nextPosition().ifPresent(response::setNextPosition);
    }
    return response.build();
  }
}
