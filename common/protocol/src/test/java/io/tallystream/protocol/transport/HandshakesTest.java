package io.tallystream.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.protocol.proto.Handshake;
import org.junit.jupiter.api.Test;

class HandshakesTest {
  @Test
  void agreesOnOwnVersionWithLaterRelease() {
    assertThat(Handshakes.negotiateVersion(createHandshake(4, 6))).isEqualTo(4);
  }

  @Test
  void refusesReleaseWithoutCommonVersion() {
    assertThatThrownBy(() -> Handshakes.negotiateVersion(createHandshake(1, 0)))
        .hasMessage("handshake has protocol_version=1 to 1, expected 4 to 4");
    assertThatThrownBy(() -> Handshakes.negotiateVersion(createHandshake(3, 3)))
        .hasMessage("handshake has protocol_version=3 to 3, expected 4 to 4");
    assertThatThrownBy(() -> Handshakes.negotiateVersion(createHandshake(5, 6)))
        .hasMessage("handshake has protocol_version=5 to 6, expected 4 to 4");
  }

  private static Handshake createHandshake(int minimum, int maximum) {
    return Handshake.newBuilder()
        .setProtocolVersion(minimum)
        .setMaxProtocolVersion(maximum)
        .build();
  }
}
