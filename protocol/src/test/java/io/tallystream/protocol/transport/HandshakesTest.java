package io.tallystream.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.protocol.proto.Handshake;
import org.junit.jupiter.api.Test;

class HandshakesTest {
  @Test
  void agreesOnOwnVersionWithLaterRelease() {
    assertThat(Handshakes.negotiateVersion(createHandshake(2, 5))).isEqualTo(2);
  }

  @Test
  void refusesReleaseWithoutCommonVersion() {
    assertThatThrownBy(() -> Handshakes.negotiateVersion(createHandshake(1, 0)))
        .hasMessage("handshake has protocol_version=1 to 1, expected 2 to 2");
    assertThatThrownBy(() -> Handshakes.negotiateVersion(createHandshake(3, 4)))
        .hasMessage("handshake has protocol_version=3 to 4, expected 2 to 2");
  }

  private static Handshake createHandshake(int minimum, int maximum) {
    return Handshake.newBuilder()
        .setProtocolVersion(minimum)
        .setMaxProtocolVersion(maximum)
        .build();
  }
}
