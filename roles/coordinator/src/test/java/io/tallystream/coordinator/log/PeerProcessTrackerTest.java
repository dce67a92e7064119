package io.tallystream.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.RaftLogOrigin;
import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.protocol.proto.RaftProbe;
import io.tallystream.protocol.proto.RaftProbeResponse;
import org.junit.jupiter.api.Test;

class PeerProcessTrackerTest {
  private static final long EARLIER_NONCE = 11;
  private static final long LATER_NONCE = 12;
  private static final long OWN_NONCE = 21;
  private static final long GATE_PROBE_NONCE = 0x5eed_0000_0001L;

  private final PeerProcessTracker tracker = new PeerProcessTracker(new ReplacedProcesses());

  @Test
  void refusesEarlierProcessOnceTheLaterOneHasAnswered() {
    deliverMessage(EARLIER_NONCE);
    assertThat(tracker.findProbeNonce()).isEmpty();
    deliverMessage(LATER_NONCE);
    answerProbe(LATER_NONCE, tracker.findProbeNonce().orElseThrow());

    assertThat(deliverMessage(EARLIER_NONCE)).isFalse();
    RaftMessage messageWithoutProbe = RaftMessage.newBuilder().setStartNonce(EARLIER_NONCE).build();
    assertThat(tracker.admitMessage(messageWithoutProbe, OWN_NONCE)).isFalse();
    assertThat(deliverMessage(LATER_NONCE)).isTrue();
    assertThat(tracker.findProbeNonce()).isEmpty();
  }

  @Test
  void delayedMessagesOfAnEarlierProcessReplaceNothing() {
    deliverMessage(LATER_NONCE);
    deliverMessage(EARLIER_NONCE);
    long probeNonce = tracker.findProbeNonce().orElseThrow();
    answerProbe(EARLIER_NONCE, probeNonce + 1);
    answerProbe(LATER_NONCE, probeNonce);

    assertThat(deliverMessage(LATER_NONCE)).isTrue();
  }

  @Test
  void delayedResponseToAPredecessorReplacesNothing() {
    deliverMessage(LATER_NONCE);
    deliverMessage(EARLIER_NONCE);
    answerProbe(EARLIER_NONCE, tracker.findProbeNonce().orElseThrow(), OWN_NONCE - 1);

    assertThat(deliverMessage(LATER_NONCE)).isTrue();
  }

  @Test
  void unknownVerifiedProcessReplacesNothing() {
    deliverMessage(LATER_NONCE);
    tracker.admitMessage(
        RaftMessage.newBuilder()
            .setStartNonce(EARLIER_NONCE)
            .setLogOrigin(RaftLogOrigin.RAFT_LOG_ORIGIN_VERIFIED)
            .build(),
        OWN_NONCE);

    assertThat(tracker.findProbeNonce()).isEmpty();
  }

  @Test
  void unknownRunningProcessAtLevel4ReplacesNothing() {
    deliverMessage(LATER_NONCE);
    tracker.admitMessage(
        RaftMessage.newBuilder().setStartNonce(EARLIER_NONCE).setPing(1).build(), OWN_NONCE);
    deliverProbe(EARLIER_NONCE, /* probeNonce= */ 1);

    assertThat(tracker.findProbeNonce()).isEmpty();
  }

  private boolean deliverMessage(long startNonce) {
    return deliverProbe(startNonce, GATE_PROBE_NONCE);
  }

  private boolean deliverProbe(long startNonce, long probeNonce) {
    return tracker.admitMessage(
        RaftMessage.newBuilder()
            .setStartNonce(startNonce)
            .setProbe(RaftProbe.newBuilder().setNonce(probeNonce))
            .build(),
        OWN_NONCE);
  }

  private void answerProbe(long startNonce, long probeNonce) {
    answerProbe(startNonce, probeNonce, OWN_NONCE);
  }

  private void answerProbe(long startNonce, long probeNonce, long probeStartNonce) {
    tracker.admitMessage(
        RaftMessage.newBuilder()
            .setStartNonce(startNonce)
            .setProbeResponse(
                RaftProbeResponse.newBuilder()
                    .setNonce(probeNonce)
                    .setProbeStartNonce(probeStartNonce))
            .build(),
        OWN_NONCE);
  }
}
