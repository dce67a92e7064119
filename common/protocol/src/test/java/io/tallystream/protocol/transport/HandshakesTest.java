package io.tallystream.protocol.transport;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.protocol.proto.Handshake;
import io.tallystream.runtime.FeatureLevel;
import org.junit.jupiter.api.Test;

class HandshakesTest {
  @Test
  void agreesOnOwnVersionWithLaterRelease() {
    assertThatCode(() -> checkVersion(createHandshake(4, 6))).doesNotThrowAnyException();
  }

  @Test
  void refusesReleaseWithoutCommonVersion() {
    assertThatThrownBy(() -> checkVersion(createHandshake(1, 0)))
        .hasMessage("handshake of sender=worker-1 has protocol_version=1 to 1, expected 4 to 4");
    assertThatThrownBy(() -> checkVersion(createHandshake(3, 3)))
        .hasMessage("handshake of sender=worker-1 has protocol_version=3 to 3, expected 4 to 4");
    assertThatThrownBy(() -> checkVersion(createHandshake(5, 6)))
        .hasMessage("handshake of sender=worker-1 has protocol_version=5 to 6, expected 4 to 4");
  }

  private static void checkVersion(Handshake handshake) {
    Handshakes.checkVersion(handshake, new FeatureLevel(4));
  }

  private static Handshake createHandshake(int minimum, int maximum) {
    return Handshake.newBuilder()
        .setSender("worker-1")
        .setProtocolVersion(minimum)
        .setMaxProtocolVersion(maximum)
        .build();
  }
}
