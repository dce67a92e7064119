package io.tallystream.simulation.invariant;

import io.tallystream.coordinator.ClusterStatus.LeaderStatus;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.simulation.cluster.DurableState;
import io.tallystream.simulation.cluster.LedgerRead;
import io.tallystream.simulation.runtime.MessageFaults.Message;

/** A property that must hold throughout a run. Each method receives one kind of observation. */
interface Invariant {
  /** Receives the plan of a batch before the history has it. */
  default void checkNewPlan(BatchPlan plan) {}

  /** Receives a plan that a coordinator has applied for a batch that the history has. */
  default void checkRepeatedPlan(BatchPlan plan) {}

  default void checkRelease(long releasedBatch) {}

  default void checkSentMessage(Message message) {}

  default void checkDeliveredMessage(Message message) {}

  default void checkDurableState(DurableState state) {}

  default void checkLedgerRead(LedgerRead read) {}

  default void checkLeaderStatus(LeaderStatus status) {}

  /** Runs when the cluster is idle and readers see {@code visibleBatch}. */
  default void checkFinalState(long visibleBatch) {}

  /** Returns the error to throw, named after the invariant's class. */
  default AssertionError createViolation(String detail) {
    return new AssertionError(getClass().getSimpleName() + ": " + detail);
  }
}
