package io.tallystream.coordinator.log;

import static io.tallystream.coordinator.log.SimulatedGroup.LEADER_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.RaftAppendRejected;
import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.simulation.runtime.MessageFaults;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One scenario for each correction to MicroRaft, which fails without it. */
class MicroRaftFixesTest {
  @Test
  void rewindsAFollowerThatRestartedOnAnOldDisk() {
    SimulatedGroup group = SimulatedGroup.startGroup(1, 3);
    SimulatedHost follower = group.listFollowers().get(0);
    SimulatedDisk.Image oldImage = follower.getDisk().copyImage();
    group.waitForCommits(20);
    long epoch = group.checker.getHighestEpoch();
    follower.killProcess();
    follower.getDisk().restoreImage(oldImage);
    follower.restartProcess();
    group.waitForConvergence();
    assertThat(group.checker.getHighestEpoch()).isEqualTo(epoch);
  }

  @Test
  void adoptsAHigherTermFromARefusedPreVote() {
    SimulatedGroup group = SimulatedGroup.startGroup(2, 3);
    SimulatedHost leader = group.getLeader();
    long term = group.getStatus(leader).term();
    // The followers miss the leader's last entry and then raise their terms in failed elections.
    MessageFaults.Interceptor dropVotes = message -> message.envelope().getRaft().hasVoteResponse();
    group.messageFaults.addInterceptor(dropVotes);
    group.messageFaults.addInterceptor(
        message ->
            message.sender().equals(leader.getName())
                && message.envelope().getRaft().getTerm() == term);
    MessageFaults.Interceptor isolateLeader =
        message -> message.recipient().equals(leader.getName());
    group.messageFaults.addInterceptor(isolateLeader);
    SimulatedHost lost = group.listFollowers().get(0);
    SimulatedHost survivor = group.listFollowers().get(1);
    group.simulator.runUntil(
        "the followers pass two terms", 20_000, () -> group.getStatus(survivor).term() > term + 2);
    lost.cutPower();
    group.simulator.runFor(100);
    group.messageFaults.removeInterceptor(isolateLeader);
    group.messageFaults.removeInterceptor(dropVotes);
    group.waitForNewLeader();
    assertThat(group.getLeader()).isEqualTo(leader);
  }

  @Test
  void keepsTheLeaderThroughAnFsyncLongerThanTheTimeout() {
    SimulatedGroup group = SimulatedGroup.startGroup(3, 3);
    long epoch = group.checker.getHighestEpoch();
    for (int round = 0; round < 10; round++) {
      (round % 2 == 0 ? List.of(group.getLeader()) : group.listFollowers())
          .forEach(host -> host.getDisk().stallDisk(LEADER_TIMEOUT_MILLIS * 3 / 2));
      group.waitForCommits(40);
    }
    assertThat(group.checker.getHighestEpoch()).isEqualTo(epoch);
  }

  @Test
  void sendsAnEntryAppendedDuringAConfirmationWithoutAHeartbeat() {
    SimulatedGroup group =
        new SimulatedGroup(4, 3, Map.of(MetadataLogSettings.LEADER_TIMEOUT_MILLIS.name(), 10_000L));
    group.waitForCommits(1);
    group.setAppending(false);
    SimulatedHost leader = group.getLeader();
    HistoryChecker.Member member = group.getMember(leader);
    for (int round = 0; round < 10; round++) {
      group.simulator.runFor(700);
      leader
          .getEnvironment()
          .getEventLoop()
          .execute(
              () -> {
                member.confirmLeadership();
                member.appendEntry(0);
              });
      long startMillis = group.simulator.getNowMillis();
      group.waitForCommits(1);
      assertThat(group.simulator.getNowMillis() - startMillis).isLessThan(200);
    }
  }

  @Test
  void respondsToASnapshotBelowTheCommitIndex() {
    SimulatedGroup group =
        new SimulatedGroup(
            5, 3, Map.of(MetadataLogSettings.SNAPSHOT_INTERVAL_ENTRIES.name(), 400L));
    group.waitForCommits(410);
    group.setAppending(false);
    group.simulator.runFor(500);
    SimulatedHost leader = group.getLeader();
    SimulatedHost follower = group.listFollowers().get(0);
    // Repeats the rejection that the follower would have sent when its disk was empty.
    MessageFaults.Interceptor rejectOnce =
        new MessageFaults.Interceptor() {
          private boolean done;

          @Override
          public boolean interceptMessage(MessageFaults.Message message) {
            RaftMessage raft = message.envelope().getRaft();
            if (done || !raft.hasAppendAccepted() || !message.sender().equals(follower.getName())) {
              return false;
            }
            done = true;
            RaftMessage.Builder rejection =
                raft.toBuilder()
                    .setAppendRejected(
                        RaftAppendRejected.newBuilder().setNextIndex(raft.getAppendAccepted() + 1));
            group.messageFaults.deliverMessage(
                new MessageFaults.Message(
                    follower.getName(),
                    leader.getName(),
                    Envelope.newBuilder().setRaft(rejection).build()));
            return true;
          }
        };
    group.messageFaults.addInterceptor(rejectOnce);
    group.simulator.runFor(500);
    assertThat(group.sumMetrics()).containsEntry("metadata_follower_rewinds_total", 1L);
    group.setAppending(true);
    group.waitForConvergence();
  }

  @Test
  void electsALeaderWhenVotesTakeLongerThanTheElectionTimeout() {
    SimulatedGroup group = SimulatedGroup.startGroup(6, 3);
    SimulatedHost oldLeader = group.getLeader();
    group.messageFaults.addInterceptor(
        message -> {
          boolean delayed = message.envelope().getRaft().hasVoteResponse();
          if (delayed) {
            group.simulator.schedule(
                LEADER_TIMEOUT_MILLIS * 3 / 4, () -> group.messageFaults.deliverMessage(message));
          }
          return delayed;
        });
    oldLeader.cutPower();
    group.waitForNewLeader();
    assertThat(group.getLeader()).isNotEqualTo(oldLeader);
  }
}
