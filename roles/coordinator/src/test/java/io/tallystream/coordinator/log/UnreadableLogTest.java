package io.tallystream.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts of all members with bad sectors. The group's checker detects a lost committed entry. */
class UnreadableLogTest {
  private static final int PAGE_BYTES = 4096;
  private static final int TAIL_PAGE_INDEX = 30;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void ignoresBadSectorsThatTheSnapshotsCover(int memberCount) {
    SimulatedGroup group =
        new SimulatedGroup(
            1, memberCount, Map.of(MetadataLogSettings.SNAPSHOT_INTERVAL_ENTRIES.name(), 20L));
    group.waitForCommits(70);
    stopAppending(group);
    group.hosts.forEach(SimulatedHost::cutPower);
    group.hosts.forEach(host -> setUnreadablePages(host, pageIndex -> pageIndex == 0));

    group.hosts.forEach(SimulatedHost::restartProcess);

    assertRecovery(group);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void electsLeaderIfTheLongestLogHasAnUnreadableTail(int memberCount) {
    SimulatedGroup group = SimulatedGroup.startGroup(2, memberCount);
    group.waitForCommits(10);
    stopAppending(group);
    SimulatedHost leader = group.getLeader();
    group.listFollowers().forEach(SimulatedHost::cutPower);
    appendTail(group, leader);
    leader.cutPower();
    setUnreadablePages(leader, pageIndex -> pageIndex >= TAIL_PAGE_INDEX);

    group.hosts.forEach(SimulatedHost::restartProcess);

    assertRecovery(group);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsUnreadableCommittedEntryThatNoIntactLogHas(boolean wipesFollower) {
    SimulatedGroup group = SimulatedGroup.startGroup(3, 3);
    stopAppending(group);
    SimulatedHost leader = group.getLeader();
    SimulatedHost follower = group.listFollowers().get(0);
    group.listFollowers().get(1).cutPower();
    appendTail(group, leader);
    for (SimulatedHost host : List.of(leader, follower)) {
      host.cutPower();
      setUnreadablePages(host, pageIndex -> pageIndex >= TAIL_PAGE_INDEX);
    }
    if (wipesFollower) {
      follower.getDisk().wipeDisk();
    }

    group.hosts.forEach(SimulatedHost::restartProcess);
    group.simulator.runFor(10_000);

    assertThat(group.findLeader()).isEmpty();
    assertThat(group.getStatus(leader).readFailure()).get().asString().contains("metadata-log");
    leader.killProcess();
    setUnreadablePages(leader, pageIndex -> false);
    leader.restartProcess();
    follower.killProcess();
    setUnreadablePages(follower, pageIndex -> false);
    follower.restartProcess();
    assertRecovery(group);
  }

  /** MicroRaft commits on two of four members, so the other two need not have the entry. */
  @Test
  void keepsUnreadableEntryThatHalfOfTheMembersCommitted() {
    SimulatedGroup group = SimulatedGroup.startGroup(3, 4);
    stopAppending(group);
    SimulatedHost leader = group.getLeader();
    List<SimulatedHost> holders = List.of(leader, group.listFollowers().get(0));
    group.listFollowers().subList(1, 3).forEach(SimulatedHost::cutPower);
    int committedCount = group.checker.getCommittedCount();
    appendTail(group, leader);
    assertThat(group.checker.getCommittedCount()).isEqualTo(committedCount + 2);
    holders.forEach(SimulatedHost::cutPower);
    holders.forEach(host -> setUnreadablePages(host, pageIndex -> pageIndex >= TAIL_PAGE_INDEX));

    group.hosts.forEach(SimulatedHost::restartProcess);
    group.simulator.runFor(10_000);

    assertThat(group.findLeader()).isEmpty();
    holders.forEach(SimulatedHost::killProcess);
    holders.forEach(host -> setUnreadablePages(host, pageIndex -> false));
    holders.forEach(SimulatedHost::restartProcess);
    assertRecovery(group);
  }

  @Test
  void recoversUnreadableCommittedEntryFromItsOnlyOtherCopy() {
    SimulatedGroup group = SimulatedGroup.startGroup(4, 3);
    stopAppending(group);
    SimulatedHost leader = group.getLeader();
    group.listFollowers().get(0).cutPower();
    appendTail(group, leader);
    group.hosts.forEach(SimulatedHost::cutPower);
    setUnreadablePages(leader, pageIndex -> pageIndex >= TAIL_PAGE_INDEX);

    group.hosts.forEach(SimulatedHost::restartProcess);

    assertRecovery(group);
  }

  /** Appends one entry before {@link #TAIL_PAGE_INDEX}, and one that extends past it. */
  private static void appendTail(SimulatedGroup group, SimulatedHost leader) {
    for (int byteCount : List.of(100, (TAIL_PAGE_INDEX + 1) * PAGE_BYTES)) {
      leader
          .getEnvironment()
          .getEventLoop()
          .execute(() -> group.getMember(leader).appendEntry(byteCount));
      group.simulator.runFor(100);
    }
  }

  private static void stopAppending(SimulatedGroup group) {
    group.setAppending(false);
    group.simulator.runFor(1_000);
  }

  private static void setUnreadablePages(SimulatedHost host, LongPredicate filter) {
    SimulatedDisk disk = host.getDisk();
    List<String> names = disk.listFiles();
    disk.setUnreadablePages(
        (name, pageIndex) ->
            name.startsWith("metadata-log") && names.contains(name) && filter.test(pageIndex));
  }

  private static void assertRecovery(SimulatedGroup group) {
    int committedCount = group.checker.getCommittedCount();
    group.setAppending(true);
    group.waitForConvergence();
    assertThat(group.getMember(group.getLeader()).getAppliedCount()).isGreaterThan(committedCount);
  }
}
