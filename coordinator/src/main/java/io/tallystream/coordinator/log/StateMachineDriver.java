package io.tallystream.coordinator.log;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.ByteStrings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Calls the state machine in the order that {@link MetadataLog} promises, on the main loop. */
final class StateMachineDriver {
  private final MetadataLog.StateMachine stateMachine;
  private final LogMetrics metrics;
  private final Map<Long, Consumer<Boolean>> pendingRequests = new LinkedHashMap<>();
  private long nextRequestId;
  private int leadingEpoch;
  private int highestTerm;

  StateMachineDriver(MetadataLog.StateMachine stateMachine, LogMetrics metrics) {
    this.stateMachine = stateMachine;
    this.metrics = metrics;
  }

  /** Returns the epoch that the state machine leads, or 0. */
  int getLeadingEpoch() {
    return leadingEpoch;
  }

  /** Returns a callback that forwards to {@code onResult}, unless leadership ends first. */
  Consumer<Boolean> registerRequest(Consumer<Boolean> onResult) {
    long requestId = nextRequestId++;
    pendingRequests.put(requestId, onResult);
    return result -> {
      if (pendingRequests.remove(requestId) != null) {
        onResult.accept(result);
      }
    };
  }

  /** Runs a step's effects after any end of leadership and before any start. */
  void completeStep(ReplicaView view, Runnable runEffects) {
    if (view.leadingEpoch() != leadingEpoch) {
      stopLeading();
    }
    runEffects.run();
    if (leadingEpoch == 0 && view.leadingEpoch() > 0 && view.leadingEpoch() >= highestTerm) {
      leadingEpoch = view.leadingEpoch();
      metrics.leaderTerms.increment();
      stateMachine.startLeading(leadingEpoch);
    }
  }

  /** Ends an older leadership at once, even while the Raft loop is blocked on its disk. */
  void recordLeaderTerm(int term) {
    highestTerm = Math.max(highestTerm, term);
    if (leadingEpoch < highestTerm) {
      stopLeading();
    }
  }

  void applyEntry(ByteString payload) {
    stateMachine.applyEntry(ByteStrings.toSlice(payload));
  }

  /** Returns the image's chunks and an empty terminator, since Raft needs at least one chunk. */
  List<ByteString> writeSnapshot() {
    List<ByteString> chunks = new ArrayList<>();
    stateMachine.writeSnapshot().forEach(chunk -> chunks.add(ByteStrings.wrapSlice(chunk)));
    chunks.add(ByteString.EMPTY);
    return chunks;
  }

  void restoreSnapshot(List<ByteString> chunks) {
    stateMachine.restoreSnapshot(
        chunks.subList(0, chunks.size() - 1).stream().map(ByteStrings::toSlice).toList());
  }

  private void stopLeading() {
    if (leadingEpoch == 0) {
      return;
    }
    leadingEpoch = 0;
    List<Consumer<Boolean>> callbacks = List.copyOf(pendingRequests.values());
    pendingRequests.clear();
    stateMachine.stopLeading();
    callbacks.forEach(callback -> callback.accept(false));
  }
}
