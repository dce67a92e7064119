package io.tallystream.coordinator.log;

import static io.tallystream.coordinator.log.Positions.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.protocol.proto.RaftProbeResponse;
import io.tallystream.protocol.proto.RaftTermState;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RestartGateTest {
  private final RestartGate gate =
      new RestartGate(new RaftGroup("a", List.of("a", "b", "c"), 400), new Random(1));

  @Test
  void staysClosedUntilEveryPeerRespondsToThisStart() {
    deliverResponse("b", 1, createPosition(1, 5));
    deliverResponse("b", 1, createPosition(1, 5));
    long otherNonce = gate.createProbe().getNonce() + 1;
    gate.handleResponse("c", 1, RaftProbeResponse.newBuilder().setNonce(otherNonce).build());
    assertThat(gate.isOpen()).isFalse();
    assertThat(gate.listAwaitedPeers()).containsExactly("c");
    assertThat(allowsCandidate(createPosition(9, 9))).isFalse();
  }

  @Test
  void spendsItsVoteInTheHighestTermOfAnyPeer() {
    deliverResponse("b", 7, createPosition(1, 5));
    deliverResponse("c", 2, createPosition(2, 3));
    assertThat(gate.raiseTermState(createTermState(3, "b"), Positions.ZERO))
        .isEqualTo(createTermState(7, "a"));
    assertThat(gate.raiseTermState(createTermState(7, ""), Positions.ZERO))
        .isEqualTo(createTermState(7, "a"));
    assertThat(gate.raiseTermState(createTermState(7, "b"), Positions.ZERO))
        .isEqualTo(createTermState(7, "b"));
  }

  @Test
  void lowersButNeverRaisesTheFloor() {
    deliverResponse("b", 2, createPosition(1, 9));
    deliverResponse("c", 2, createPosition(2, 5));
    assertThat(allowsCandidate(createPosition(1, 9))).isFalse();
    assertThat(allowsCandidate(createPosition(2, 4))).isFalse();

    deliverResponse("b", 2, createPosition(1, 9));
    deliverResponse("c", 2, createPosition(2, 4));
    assertThat(allowsCandidate(createPosition(2, 4))).isTrue();

    deliverResponse("b", 2, createPosition(2, 8));
    deliverResponse("c", 2, createPosition(2, 8));
    gate.recordLastEntry(createPosition(2, 3));
    assertThat(gate.isCaughtUp()).isFalse();
    gate.recordLastEntry(createPosition(2, 4));
    assertThat(gate.isCaughtUp()).isTrue();
  }

  @Test
  void opensWithoutAbsentPeerOnceTheOthersRespond() {
    assertThat(gate.resumeWithout(List.of("c"))).isEmpty();
    assertThat(gate.isOpen()).isFalse();
    deliverResponse("b", 2, createPosition(2, 5));
    assertThat(allowsCandidate(createPosition(2, 4))).isFalse();
    assertThat(allowsCandidate(createPosition(2, 5))).isTrue();
  }

  @Test
  void refusesToResumeWithoutMajorityOrWithUnknownName() {
    assertThat(gate.resumeWithout(List.of("b", "c"))).get().asString().contains("no majority");
    assertThat(gate.resumeWithout(List.of("a"))).get().asString().contains("name=a");
    assertThat(gate.resumeWithout(List.of("d"))).get().asString().contains("name=d");
    assertThat(gate.listAwaitedPeers()).containsExactly("b", "c");
  }

  private void deliverResponse(String sender, int term, RaftPosition lastEntry) {
    long nonce = gate.createProbe().getNonce();
    gate.handleResponse(
        sender,
        term,
        RaftProbeResponse.newBuilder().setNonce(nonce).setPosition(lastEntry).build());
  }

  private boolean allowsCandidate(RaftPosition lastEntry) {
    return gate.allowsMessage(RaftMessage.newBuilder().setVoteRequest(lastEntry).build());
  }

  private static RaftTermState createTermState(int term, String votedFor) {
    return RaftTermState.newBuilder().setTerm(term).setVotedFor(votedFor).build();
  }
}
