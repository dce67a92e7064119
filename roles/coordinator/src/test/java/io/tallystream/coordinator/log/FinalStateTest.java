package io.tallystream.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.simulation.runtime.MessageFaults.Interceptor;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Restarts beside a dead member. The group's checker fails if a committed entry is lost. */
class FinalStateTest {
  private static final long STALL_MILLIS = 5_000;

  enum DiskState {
    CURRENT,
    OLD,
    EMPTY
  }

  private SimulatedGroup group;
  private DiskState diskState;
  private SimulatedDisk.Image oldImage;

  static Stream<Arguments> listCases() {
    return LongStream.rangeClosed(1, 5)
        .boxed()
        .flatMap(seed -> Stream.of(DiskState.values()).map(state -> Arguments.of(seed, state)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void followerRejoinsBesideDeadMember(long seed, DiskState state) {
    startGroup(seed, state);
    List<SimulatedHost> followers = group.listFollowers();
    oldImage = followers.get(0).getDisk().copyImage();
    followers.get(1).killProcess();
    group.waitForCommits(20);

    stopMember(followers.get(0));
    startMember(followers.get(0));
    group.waitForCommits(20);

    followers.get(1).restartProcess();
    group.waitForConvergence();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void leaderRejoinsBesideDeadMember(long seed, DiskState state) {
    startGroup(seed, state);
    SimulatedHost leader = group.getLeader();
    SimulatedHost dead = group.listFollowers().get(0);
    oldImage = leader.getDisk().copyImage();
    dead.killProcess();
    group.waitForCommits(20);
    group.setAppending(false);
    group.simulator.runFor(1_000);

    stopMember(leader);
    group.setAppending(true);
    startMember(leader);
    group.waitForCommits(20);

    dead.restartProcess();
    group.waitForConvergence();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void rejoinsThroughAWitnessThatMissedThePreviousRestart(long seed, DiskState state) {
    startGroup(seed, state);
    group.finalizeUpgrade();
    SimulatedHost third = group.getLeader();
    SimulatedHost witness = group.listFollowers().get(0);
    SimulatedHost restarted = group.listFollowers().get(1);
    oldImage = restarted.getDisk().copyImage();
    setLinksBlocked(witness, restarted, true);
    setLinksBlocked(witness, third, true);
    stopMember(restarted);
    restarted.restartProcess();
    group.waitForCommits(20);
    group.markLeaderVerified();
    group.simulator.runFor(1_000);
    setLinksBlocked(witness, restarted, false);
    setLinksBlocked(witness, third, false);
    group.waitForConvergence();
    third.killProcess();
    group.waitForNewLeader();
    group.waitForCommits(20);
    group.setAppending(false);
    group.simulator.runFor(1_000);

    stopMember(restarted);
    group.setAppending(true);
    startMember(restarted);
    group.waitForCommits(20);

    third.restartProcess();
    group.waitForConvergence();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void electsNoWitnessThatLacksEntriesOfTheStoppedMember(long seed, DiskState state) {
    startGroup(seed, state);
    SimulatedHost leader = group.getLeader();
    SimulatedHost dead = group.listFollowers().get(1);
    oldImage = leader.getDisk().copyImage();
    dead.killProcess();
    group.waitForCommits(20);
    // Pings still arrive, so the witness counts as current until the leader stops.
    Interceptor appendFilter = message -> message.envelope().getRaft().hasAppend();
    group.messageFaults.addInterceptor(appendFilter);
    group.simulator.runFor(150);
    stopMember(leader);
    group.messageFaults.removeInterceptor(appendFilter);

    startMember(leader);
    if (state == DiskState.CURRENT) {
      group.waitForCommits(20);
    } else {
      assertStalled();
    }

    dead.restartProcess();
    group.waitForConvergence();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void ignoresFinalStateAfterAProcessThatJoinedThroughABarrier(long seed, DiskState state) {
    startGroup(seed, state);
    SimulatedHost witness = group.getLeader();
    SimulatedHost restarted = group.listFollowers().get(0);
    SimulatedHost third = group.listFollowers().get(1);
    oldImage = restarted.getDisk().copyImage();
    stopMember(restarted);
    // The third member becomes the leader, and serves the barrier.
    group.setAppending(false);
    group.simulator.runFor(1_000);
    group.startElection(third);
    group.waitForNewLeader();
    assertThat(group.getLeader()).isEqualTo(third);
    group.setAppending(true);
    setLinksBlocked(witness, restarted, true);
    restarted.restartProcess();
    group.simulator.runUntil(
        "the gate opens", STALL_MILLIS, () -> group.getStatus(restarted).caughtUp());
    setLinksBlocked(witness, third, true);
    group.waitForCommits(20);

    third.killProcess();
    restarted.killProcess();
    setLinksBlocked(witness, restarted, false);
    startMember(restarted);
    assertStalled();

    setLinksBlocked(witness, third, false);
    third.restartProcess();
    group.waitForConvergence();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void ignoresFinalStateAfterASuccessorThatWasKilled(long seed, DiskState state) {
    startGroup(seed, state);
    SimulatedHost witness = group.getLeader();
    SimulatedHost restarted = group.listFollowers().get(0);
    SimulatedHost third = group.listFollowers().get(1);
    oldImage = restarted.getDisk().copyImage();
    stopMember(restarted);
    restarted.restartProcess();
    group.waitForConvergence();
    setLinksBlocked(witness, restarted, true);
    setLinksBlocked(witness, third, true);
    group.waitForNewLeader();
    group.waitForCommits(20);

    third.killProcess();
    restarted.killProcess();
    setLinksBlocked(witness, restarted, false);
    startMember(restarted);
    assertStalled();

    setLinksBlocked(witness, third, false);
    third.restartProcess();
    group.waitForConvergence();
  }

  private void startGroup(long seed, DiskState state) {
    group = SimulatedGroup.startGroup(seed, 3);
    diskState = state;
    group.waitForCommits(20);
  }

  private void stopMember(SimulatedHost host) {
    group.stopMember(host, () -> {});
    group.simulator.runUntil("the exit", STALL_MILLIS, () -> !host.isRunning());
  }

  private void startMember(SimulatedHost host) {
    switch (diskState) {
      case CURRENT -> {}
      case OLD -> host.getDisk().restoreImage(oldImage);
      case EMPTY -> host.getDisk().wipeDisk();
    }
    host.restartProcess();
  }

  private void assertStalled() {
    long epoch = group.checker.getHighestEpoch();
    group.simulator.runFor(STALL_MILLIS);
    assertThat(group.checker.getHighestEpoch()).isEqualTo(epoch);
  }

  private void setLinksBlocked(SimulatedHost first, SimulatedHost second, boolean blocked) {
    if (blocked) {
      group.simulator.getNetwork().blockLink(first, second);
      group.simulator.getNetwork().blockLink(second, first);
    } else {
      group.simulator.getNetwork().unblockLink(first, second);
      group.simulator.getNetwork().unblockLink(second, first);
    }
  }
}
