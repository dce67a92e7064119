package io.tallystream.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.protocol.proto.Handshake;
import org.junit.jupiter.api.Test;

class HandshakesTest {
  @Test
  void agreesOnOwnVersionWithLaterRelease() {
    assertThat(Handshakes.negotiateVersion(createHandshake(3, 5))).isEqualTo(3);
  }

  @Test
  void refusesReleaseWithoutCommonVersion() {
    assertThatThrownBy(() -> Handshakes.negotiateVersion(createHandshake(1, 0)))
        .hasMessage("handshake has protocol_version=1 to 1, expected 3 to 3");
    assertThatThrownBy(() -> Handshakes.negotiateVersion(createHandshake(2, 2)))
        .hasMessage("handshake has protocol_version=2 to 2, expected 3 to 3");
    assertThatThrownBy(() -> Handshakes.negotiateVersion(createHandshake(4, 5)))
        .hasMessage("handshake has protocol_version=4 to 5, expected 3 to 3");
  }

  private static Handshake createHandshake(int minimum, int maximum) {
    return Handshake.newBuilder()
        .setProtocolVersion(minimum)
        .setMaxProtocolVersion(maximum)
        .build();
  }
}
