package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.LogCopyRequest;
import io.tallystream.protocol.proto.TimelineFence;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StalledLogCopyTest {
  private final LedgerFixture fixture = new LedgerFixture(1, 2, Map.of());
  private int heartbeatCount;

  @Test
  void nodeWithASharedSinkIsSilentWhileItsDiskHangs() {
    fixture.externalSinks =
        spec -> {
          throw new IOException("only a holder opens a shared sink");
        };
    fixture.getHost("ledger-0").killProcess();
    fixture.getHost("ledger-0").restartProcess();
    fixture.messageFaults.addSendListener(
        message -> heartbeatCount += message.envelope().getShardStatus().hasHeartbeat() ? 1 : 0);
    fixture.simulator.runFor(5_000);
    assertThat(answersFence()).isTrue();

    fixture.getHost("ledger-0").getDisk().stallDisk(20_000);
    fixture.sendControl(
        0,
        Envelope.newBuilder()
            .setLogCopyRequest(
                LogCopyRequest.newBuilder().setFence(TimelineFence.newBuilder().setTimeline(1))));
    fixture.simulator.runFor(4_000);
    assertThat(answersFence()).isFalse();

    fixture.simulator.runFor(20_000);
    assertThat(answersFence()).isTrue();
  }

  private boolean answersFence() {
    int previousCount = heartbeatCount;
    fixture.sendControl(
        0, Envelope.newBuilder().setFence(Fence.newBuilder().setRole(Fence.Role.COPY)));
    fixture.simulator.runFor(1_000);
    return heartbeatCount > previousCount;
  }
}
