package io.tallystream.coordinator.leader.health;

import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Degradation;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Turns one node's findings over time into a state that does not flap. A worker without load has no
 * waits, so it returns only after it has passed a load test. The delay before a test doubles with
 * each failed test and each relapse.
 */
final class DegradationBackoff {
  enum State {
    HEALTHY,
    /** Found slow, but not yet for long enough. */
    PENDING,
    DEGRADED,
    /** Degraded, and asked to run a load test. */
    TESTING
  }

  /** Covers reports that were sent just before a peer resumed. */
  private static final long LINK_CONFIRMATION_MILLIS = Timeouts.FAILURE_MILLIS;

  private static final long MAX_TEST_DELAY_MILLIS = 32_000;

  /** After this long without a finding, the next one is no relapse. */
  private static final long MEMORY_MILLIS = Timeouts.HISTORY_MILLIS;

  private static final int MAX_PEER_COUNT = 8;

  private final long slowMillis;
  private final Set<String> peers = new TreeSet<>();
  private State state = State.HEALTHY;
  private boolean disk;
  private boolean testFailed;
  private long sinceMillis;
  private long lastFindingMillis;
  private long testDelayMillis;
  private long testStartMillis;

  DegradationBackoff(long slowMillis) {
    this.slowMillis = slowMillis;
  }

  State getState() {
    return state;
  }

  boolean isDegraded() {
    return state == State.DEGRADED || state == State.TESTING;
  }

  /**
   * Returns for how long the node is known to have been slow. The time after its last finding
   * counts only once it has failed a test, since a fault that has ended also leaves it degraded for
   * a while.
   */
  long getSlowMillis(long nowMillis) {
    return (testFailed ? nowMillis : lastFindingMillis) - sinceMillis;
  }

  /** Returns all that was found slow since the node was last healthy. */
  Degradation getDegradation() {
    return Degradation.newBuilder().setDisk(disk).addAllPeers(peers).build();
  }

  /** Takes over what an earlier leader had confirmed. */
  void adoptDegradation(Degradation degradation, long nowMillis) {
    recordFinding(degradation, nowMillis);
    enterDegradedState();
  }

  /** {@code testStarted} says whether the worker has started the test of the current state. */
  void advanceState(@Nullable Degradation finding, boolean testStarted, long nowMillis) {
    if (finding != null) {
      recordFinding(finding, nowMillis);
      testFailed |= state == State.TESTING;
      // One slow sync is reported for less than twice slowMillis, and is no reason to move.
      long confirmationMillis = peers.isEmpty() ? 2 * slowMillis : LINK_CONFIRMATION_MILLIS;
      if (state == State.TESTING
          || (state == State.PENDING && nowMillis - sinceMillis >= confirmationMillis)) {
        enterDegradedState();
      }
    } else if (state == State.PENDING) {
      state = State.HEALTHY;
    } else if (state == State.DEGRADED && nowMillis - lastFindingMillis >= testDelayMillis) {
      state = State.TESTING;
      testStartMillis = nowMillis;
    } else if (state == State.TESTING && !testStarted) {
      testStartMillis = nowMillis;
    } else if (state == State.TESTING && nowMillis - testStartMillis >= 2 * slowMillis) {
      state = State.HEALTHY;
    }
  }

  private void recordFinding(Degradation finding, long nowMillis) {
    if (state == State.HEALTHY) {
      state = State.PENDING;
      sinceMillis = nowMillis;
      disk = false;
      testFailed = false;
      peers.clear();
      if (nowMillis - lastFindingMillis > MEMORY_MILLIS) {
        testDelayMillis = 0;
      }
    }
    lastFindingMillis = nowMillis;
    disk |= finding.getDisk();
    for (String peer : finding.getPeersList()) {
      if (peers.size() < MAX_PEER_COUNT) {
        peers.add(peer);
      }
    }
  }

  private void enterDegradedState() {
    state = State.DEGRADED;
    testDelayMillis =
        Math.max(Timeouts.SETTLE_MILLIS, Math.min(MAX_TEST_DELAY_MILLIS, 2 * testDelayMillis));
  }
}
