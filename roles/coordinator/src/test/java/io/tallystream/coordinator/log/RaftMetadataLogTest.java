package io.tallystream.coordinator.log;

import static io.tallystream.coordinator.log.SimulatedGroup.LEADER_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.simulation.runtime.InjectedIoException;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Single faults with default settings. All times are simulated. */
class RaftMetadataLogTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void keepsCommittedEntriesThroughPowerLossEverywhere(int memberCount) {
    SimulatedGroup group = SimulatedGroup.startGroup(1, memberCount);
    group.waitForCommits(20);
    int committedCount = group.checker.getCommittedCount();
    group.hosts.forEach(SimulatedHost::cutPower);
    group.hosts.forEach(SimulatedHost::restartProcess);
    group.waitForConvergence();
    assertThat(group.getMember(group.getLeader()).getAppliedCount()).isGreaterThan(committedCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void replacesAKilledLeaderBeforeTheTimeout(int memberCount) {
    SimulatedGroup group = SimulatedGroup.startGroup(2, memberCount);
    group.getLeader().killProcess();
    assertThat(group.waitForNewLeader()).isLessThan(LEADER_TIMEOUT_MILLIS / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void replacesAPausedLeaderWhichResumesAsAFollower(int memberCount) {
    SimulatedGroup group = SimulatedGroup.startGroup(3, memberCount);
    SimulatedHost oldLeader = group.getLeader();
    oldLeader.setPaused(true);
    assertThat(group.waitForNewLeader()).isLessThan(LEADER_TIMEOUT_MILLIS * 3 / 2);
    oldLeader.setPaused(false);
    group.waitForConvergence();
    assertThat(group.getMember(oldLeader).isLeading()).isFalse();
    assertThat(group.getStatus(oldLeader).leader()).contains(group.getLeader().getName());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresAProcessThatReturnsAfterItsReplacement(boolean restartsSurvivor) {
    SimulatedGroup group = SimulatedGroup.startGroup(4, 3);
    SimulatedHost replaced = group.listFollowers().get(0);
    List<Message> sentMessages = new ArrayList<>();
    group.messageFaults.addSendListener(
        message -> {
          if (message.sender().equals(replaced.getName())
              && message.envelope().getRaft().hasPong()) {
            sentMessages.add(message);
          }
        });
    group.waitForCommits(20);
    long replacedNonce = sentMessages.get(0).envelope().getRaft().getStartNonce();
    replaced.killProcess();
    replaced.restartProcess();
    group.waitForConvergence();
    group.waitForCommits(20);

    long epoch = group.checker.getHighestEpoch();
    RaftMessage voteRequest =
        RaftMessage.newBuilder()
            .setStartNonce(replacedNonce)
            .setTerm((int) epoch + 5)
            .setVoteRequest(Positions.createPosition((int) epoch, 1))
            .build();
    SimulatedHost survivor =
        group.listFollowers().stream()
            .filter(host -> !host.equals(replaced))
            .findFirst()
            .orElseThrow();
    if (restartsSurvivor) {
      group.finalizeUpgrade();
      survivor.killProcess();
      survivor.restartProcess();
      group.waitForConvergence();
      group.waitForCommits(20);
    }
    group.getLeader().killProcess();
    replaced.setPaused(true);
    group.simulator.runFor(2 * LEADER_TIMEOUT_MILLIS);
    group.messageFaults.deliverMessage(
        new Message(
            replaced.getName(),
            survivor.getName(),
            Envelope.newBuilder().setRaft(voteRequest).build()));
    group.simulator.runFor(LEADER_TIMEOUT_MILLIS);

    assertThat((long) group.getStatus(survivor).term()).isLessThan(voteRequest.getTerm());
    replaced.setPaused(false);
    group.waitForCommits(20);
  }

  @Test
  void replacesALeaderWhoseDiskIsStalled() {
    SimulatedGroup group = SimulatedGroup.startGroup(4, 3);
    SimulatedHost oldLeader = group.getLeader();
    oldLeader.getDisk().stallDisk(60_000);
    assertThat(group.waitForNewLeader()).isLessThan(3 * LEADER_TIMEOUT_MILLIS);
    group.waitForCommits(20);
    assertThat(group.getMember(oldLeader).isLeading()).isFalse();
    assertThat(group.getStatus(group.getLeader()).laggingMembers())
        .containsExactly(oldLeader.getName());
  }

  @ParameterizedTest
  @ValueSource(strings = {"to one", "from one", "to all", "from all"})
  void commitsWhileLinksOfTheLeaderAreCutInOneDirection(String links) {
    SimulatedGroup group = SimulatedGroup.startGroup(5, 3);
    SimulatedHost leader = group.getLeader();
    for (SimulatedHost follower : group.listFollowers().subList(0, links.endsWith("all") ? 2 : 1)) {
      boolean outgoing = links.startsWith("to");
      group
          .simulator
          .getNetwork()
          .blockLink(outgoing ? leader : follower, outgoing ? follower : leader);
    }
    long epoch = group.checker.getHighestEpoch();
    group.waitForCommits(200);
    assertThat(group.checker.getHighestEpoch() > epoch).isEqualTo(links.endsWith("all"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void haltsAfterAFailedWriteOrSync(boolean failSync) {
    SimulatedGroup group = SimulatedGroup.startGroup(6, 3);
    SimulatedHost leader = group.getLeader();
    List<Throwable> haltCauses = new ArrayList<>();
    leader.setHaltHandler(haltCauses::add);
    leader.getDisk().setFailureProbabilities(failSync ? 0 : 1, failSync ? 1 : 0);
    group.waitForNewLeader();
    assertThat(haltCauses).singleElement().matches(InjectedIoException::isCauseOf);
  }

  @Test
  void haltsWhenTheOnlyCopyIsDamaged() {
    SimulatedGroup group = SimulatedGroup.startGroup(7, 1);
    group.waitForCommits(20);
    SimulatedHost host = group.getLeader();
    List<Throwable> haltCauses = new ArrayList<>();
    host.setHaltHandler(haltCauses::add);
    host.killProcess();
    host.getDisk().flipRandomBit(name -> name.startsWith("metadata-log"));
    host.restartProcess();
    assertThat(haltCauses).hasSize(1);
    assertThat(haltCauses.get(0)).hasStackTraceContaining("no other coordinator has a copy");
  }

  @Test
  void restoresABlankMemberFromASnapshotAndBoundsTheDisk() {
    long intervalBytes = 16 << 10;
    SimulatedGroup group =
        new SimulatedGroup(
            8, 3, Map.of(MetadataLogSettings.SNAPSHOT_INTERVAL_BYTES.name(), intervalBytes));
    group.waitForCommits(2000);
    SimulatedHost follower = group.listFollowers().get(0);
    follower.killProcess();
    follower.getDisk().wipeDisk();
    follower.restartProcess();
    group.waitForConvergence();
    assertThat(group.sumMetrics()).containsEntry("metadata_snapshots_installed_total", 1L);
    assertThat(group.hosts)
        .allSatisfy(
            host -> assertThat(host.getDisk().getUsedBytes()).isLessThan(4 * intervalBytes));
  }

  @Test
  void replacesADeadMemberByABlankMachineWithANewAddress() {
    SimulatedGroup group = SimulatedGroup.startGroup(9, 3);
    SimulatedHost deadHost = group.getLeader();
    deadHost.cutPower();
    group.waitForCommits(20);
    List<SimulatedHost> survivors = new ArrayList<>(group.hosts);
    survivors.remove(deadHost);
    SimulatedHost replacement = group.replaceHost(deadHost);
    for (SimulatedHost survivor : survivors) {
      survivor.killProcess();
      survivor.restartProcess(); // Loads the new address.
      group.waitForCommits(20);
    }
    group.waitForConvergence();
    survivors.get(0).cutPower();
    group.waitForCommits(20);
    assertThat(group.getMember(replacement).getAppliedCount()).isGreaterThan(60);
  }

  @Test
  void waitsForTheOnlyMemberThatKeptACommittedEntry() {
    SimulatedGroup group = SimulatedGroup.startGroup(10, 3);
    SimulatedHost leader = group.getLeader();
    SimulatedHost wiped = group.listFollowers().get(0);
    SimulatedHost lagging = group.listFollowers().get(1);
    group.simulator.getNetwork().blockLink(leader, lagging);
    group.waitForCommits(20);
    leader.cutPower();
    wiped.killProcess();
    wiped.getDisk().wipeDisk();
    wiped.restartProcess();
    group.simulator.runFor(5000);
    assertThat(group.findLeader()).isEmpty();
    assertThat(group.getStatus(wiped))
        .isEqualTo(
            new MetadataLog.Status(
                Optional.empty(),
                0,
                false,
                List.of(leader.getName()),
                List.of(),
                Optional.empty()));
    group.simulator.getNetwork().healNetwork();
    leader.restartProcess();
    group.waitForConvergence();
  }

  @Test
  void sendsALargeEntryOnceWhileItIsInTransit() {
    SimulatedGroup group = SimulatedGroup.startGroup(8, 3);
    SimulatedHost follower = group.listFollowers().get(0);
    group.simulator.getNetwork().setBandwidth(follower, 500_000);
    AtomicInteger sendCount = new AtomicInteger();
    group.messageFaults.addSendListener(
        message -> {
          if (message.recipient().equals(follower.getName())
              && message.envelope().getSerializedSize() > 1 << 20) {
            sendCount.incrementAndGet();
          }
        });
    SimulatedHost leader = group.getLeader();

    leader
        .getEnvironment()
        .getEventLoop()
        .execute(() -> group.getMember(leader).appendEntry(1 << 20));
    group.simulator.runFor(1_500);

    assertThat(sendCount).hasValue(1);
    group.waitForConvergence();
  }

  @Test
  void finishesASnapshotTransferThatOutlastsTheSnapshotInterval() {
    SimulatedGroup group =
        new SimulatedGroup(
            8, 3, Map.of(MetadataLogSettings.SNAPSHOT_INTERVAL_BYTES.name(), 4_096L));
    for (int index = 0; index < 100; index++) {
      group.checker.retainedChunks.add(ByteSlice.wrap(new byte[5_000]));
    }
    group.waitForCommits(2_000); // Until a snapshot has reused those chunks.
    SimulatedHost follower = group.listFollowers().get(0);
    follower.killProcess();
    follower.getDisk().wipeDisk();
    group.simulator.getNetwork().setBandwidth(follower, 100_000);
    follower.restartProcess();

    group.simulator.runFor(40_000);

    group.waitForConvergence();
    assertThat(group.sumMetrics().get("metadata_snapshots_installed_total")).isPositive();
  }

  @Test
  void admitsARestartedMemberThroughABarrierWhileAnotherIsDown() {
    SimulatedGroup group = SimulatedGroup.startGroup(11, 5);
    SimulatedHost restarted = group.listFollowers().get(0);
    group.listFollowers().get(1).cutPower();
    restarted.killProcess();
    restarted.getDisk().wipeDisk();
    restarted.restartProcess();
    group.simulator.runUntil("the gate opens", 2000, () -> group.getStatus(restarted).caughtUp());
    assertThat(group.sumMetrics()).containsEntry("metadata_gate_barriers_total", 1L);
    group.getLeader().cutPower();
    group.waitForCommits(20);
  }
}
