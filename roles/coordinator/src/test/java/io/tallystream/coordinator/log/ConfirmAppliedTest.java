package io.tallystream.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.simulation.runtime.MessageFaults.Interceptor;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A follower confirms a ledger view only if no later one can be in its log, or missing from it. */
class ConfirmAppliedTest {
  private final SimulatedGroup group = SimulatedGroup.startGroup(1, 5);
  private final SimulatedHost follower = group.listFollowers().get(0);

  @Test
  void abstainsWhileItStoresMatchingEntryThatIsNotCommitted() {
    List<SimulatedHost> others = group.listFollowers().subList(1, 4);
    others.forEach(SimulatedHost::killProcess);
    group.simulator.runFor(SimulatedGroup.LEADER_TIMEOUT_MILLIS / 2);
    assertThat(confirmApplied(entry -> true)).isFalse();
    assertThat(confirmApplied(entry -> false)).isTrue();

    group.setAppending(false);
    others.forEach(SimulatedHost::restartProcess);
    group.simulator.runFor(10 * SimulatedGroup.LEADER_TIMEOUT_MILLIS);
    assertThat(confirmApplied(entry -> true)).isTrue();
  }

  @Test
  void abstainsOnEmptyDiskUntilItHasCaughtUp() {
    follower.killProcess();
    follower.getDisk().wipeDisk();
    Interceptor appendLoss =
        message ->
            message.recipient().equals(follower.getName())
                && message.envelope().getRaft().hasAppend();
    group.messageFaults.addInterceptor(appendLoss);
    follower.restartProcess();
    group.simulator.runFor(4 * SimulatedGroup.LEADER_TIMEOUT_MILLIS);
    assertThat(confirmApplied(entry -> false)).isFalse();

    group.messageFaults.removeInterceptor(appendLoss);
    group.waitForConvergence();
    assertThat(confirmApplied(entry -> false)).isTrue();
  }

  private boolean confirmApplied(Predicate<ByteSlice> filter) {
    List<Boolean> results = new ArrayList<>();
    follower
        .getEnvironment()
        .getEventLoop()
        .execute(() -> group.getMember(follower).getLog().confirmApplied(filter, results::add));
    group.simulator.runUntil("an answer", 1_000, () -> !results.isEmpty());
    return results.get(0);
  }
}
