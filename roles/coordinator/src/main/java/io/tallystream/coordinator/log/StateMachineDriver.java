package io.tallystream.coordinator.log;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** Ends a leadership of any epoch but {@code epoch}. */
  void stopUnlessLeading(int epoch) {
    if (epoch != leadingEpoch) {
      stopLeading();
    }
  }

  /** Starts to lead {@code epoch}, unless it is 0, already led, or older than a known leader's. */
  void startIfLeading(int epoch) {
    if (leadingEpoch == 0 && epoch > 0 && epoch >= highestTerm) {
      leadingEpoch = epoch;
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

  void handleLeaderSilence() {
    stateMachine.handleLeaderSilence();
  }

  StepQueue.Effect createApplyEffect(ByteString payload) {
    ByteSlice entry = ByteStrings.toSlice(payload);
    return new StepQueue.Effect() {
      @Override
      public Optional<Runnable> findPreparation() {
        return stateMachine.prepareEntry(entry);
      }

      @Override
      public void run() {
        stateMachine.applyEntry(entry);
      }
    };
  }

  /** The work yields the image's chunks and an empty terminator, since Raft needs a chunk. */
  Supplier<List<ByteString>> captureSnapshot() {
    Supplier<List<ByteSlice>> image = stateMachine.captureSnapshot();
    return () -> appendTerminator(image.get());
  }

  static List<ByteString> appendTerminator(List<ByteSlice> image) {
    return Stream.concat(image.stream().map(ByteStrings::wrapSlice), Stream.of(ByteString.EMPTY))
        .toList();
  }

  StepQueue.Effect createRestoreEffect(List<ByteString> chunks) {
    List<ByteSlice> image =
        chunks.subList(0, chunks.size() - 1).stream().map(ByteStrings::toSlice).toList();
    return new StepQueue.Effect() {
      private @Nullable Runnable replaceState;

      @Override
      public Optional<Runnable> findPreparation() {
        return Optional.of(() -> replaceState = stateMachine.loadSnapshot(image));
      }

      @Override
      public void run() {
        Objects.requireNonNull(replaceState).run();
      }
    };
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
