package io.tallystream.simulation.invariant;

import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.simulation.cluster.DurableState;
import io.tallystream.simulation.cluster.LedgerRead;
import io.tallystream.simulation.model.Rows;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.List;
import java.util.Optional;

/** A property that must hold throughout a run. Each method receives one kind of observation. */
interface Invariant {
  /** Receives the plan of a batch before the history has it. */
  default void checkNewPlan(BatchPlan plan) {}

  /** Receives a plan that a coordinator has applied for a batch that the history has. */
  default void checkRepeatedPlan(BatchPlan plan) {}

  /** Receives the plan that a replan gave a batch, before the history has it. */
  default void checkReplacingPlan(BatchPlan plan) {}

  /** Runs when the history has the publish intent of {@code batch}. */
  default void checkIntent(long batch) {}

  /**
   * Receives a plan that the first coordinator to apply it had replaced before its next message.
   */
  default void checkReplacedPlan(BatchPlan plan) {}

  default void checkRelease(long releasedBatch) {}

  default void checkSentMessage(Message message) {}

  default void checkDeliveredMessage(Message message) {}

  default void checkDurableState(DurableState state) {}

  /** Runs when the leader has reported that damaged disks are repaired. */
  default void checkRepairedState(DurableState state) {}

  default void checkLedgerRead(LedgerRead read) {}

  default void checkLeaderStatus(LeaderStatus status) {}

  /** Runs when the cluster is idle and readers see {@code visibleBatch}. */
  default void checkFinalState(long visibleBatch) {}

  /** Throws unless {@code read} returned exactly {@code expectedRows}, in any order. */
  default void checkRows(LedgerRead read, List<List<Object>> expectedRows) {
    Optional<String> difference = Rows.findDifference(read.rows(), expectedRows);
    if (difference.isPresent()) {
      throw createViolation(read + " has " + difference.get());
    }
  }

  /** Returns the error to throw, named after the invariant's class. */
  default AssertionError createViolation(String detail) {
    return new AssertionError(getClass().getSimpleName() + ": " + detail);
  }
}
