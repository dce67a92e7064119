package io.tallystream.coordinator.log;

import io.tallystream.protocol.proto.RaftFinalState;
import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.protocol.proto.RaftPosition;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the final state of one peer's stopped process for its direct successor, which then passes
 * its {@link RestartGate} without the third member.
 *
 * <p>The state is valid only if no other process of that peer has passed its gate in between. In a
 * group of three, that takes this member's response, a barrier in this member's log, or an
 * operator. A final state does not count, because it is sent to one witness only.
 */
final class FinalStateWitness {
  /** Bounds the time in which an operator can have resumed the others without this member. */
  private static final long VALIDITY_MILLIS = 120_000;

  private final PeerProcessTracker processes;

  /** The process that has answered this one, so that all its successors start later than this. */
  private OptionalLong respondedNonce = OptionalLong.empty();

  private @Nullable RaftFinalState state;
  private long stoppedNonce;
  private OptionalLong successorNonce = OptionalLong.empty();
  private long expiryMillis;

  FinalStateWitness(PeerProcessTracker processes) {
    this.processes = processes;
  }

  /** Receives the start nonce of a response to a probe of this start. */
  void recordResponse(long startNonce) {
    respondedNonce = OptionalLong.of(startNonce);
  }

  /** Receives each message that {@link PeerProcessTracker} has admitted. */
  void recordMessage(RaftMessage message, long nowMillis) {
    long nonce = message.getStartNonce();
    if (message.hasFinalState()
        && processes.isLatest(nonce)
        && respondedNonce.equals(OptionalLong.of(nonce))) {
      state = message.getFinalState();
      stoppedNonce = nonce;
      successorNonce = OptionalLong.empty();
      expiryMillis = nowMillis + VALIDITY_MILLIS;
    } else if (nonce != stoppedNonce) {
      if (successorNonce.orElse(nonce) != nonce) {
        state = null;
      }
      successorNonce = OptionalLong.of(nonce);
    }
  }

  /**
   * Returns the final state of the process before {@code startNonce}, if it is valid.
   *
   * @param lastEntry that of this member
   * @param ledTerm the latest term that this member has led, whose barriers it knows
   */
  Optional<RaftFinalState> findPredecessor(
      long startNonce, RaftPosition lastEntry, int ledTerm, long nowMillis) {
    if (state == null
        || !successorNonce.equals(OptionalLong.of(startNonce))
        || nowMillis > expiryMillis) {
      return Optional.empty();
    }
    RaftPosition finalEntry = state.getLastEntry();
    boolean mayHaveUnknownBarrier =
        Positions.isBefore(finalEntry, lastEntry)
            && (lastEntry.getTerm() != finalEntry.getTerm() || lastEntry.getTerm() != ledTerm);
    return mayHaveUnknownBarrier ? Optional.empty() : Optional.of(state);
  }
}
