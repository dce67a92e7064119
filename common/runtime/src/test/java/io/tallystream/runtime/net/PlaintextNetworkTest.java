package io.tallystream.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Network.Audience;
import io.tallystream.runtime.Principal.Kind;
import io.tallystream.runtime.security.Credential;
import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class PlaintextNetworkTest extends NetworkContract {
  @Override
  Credential getCredential(Kind kind) {
    return null;
  }

  @Test
  void closesOnOversizedLengthPrefix() throws IOException {
    listen(endpoint, Audience.SITES, RecordingHandler::createEchoHandler);
    try (Socket socket = new Socket(endpoint.host(), endpoint.port())) {
      socket.setSoTimeout(10_000);
      socket.getOutputStream().write(new byte[] {1, 0, 0x40, 0});
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void refusesToListenOffLoopback() {
    Endpoint wildcard = new Endpoint("0.0.0.0", endpoint.port());

    assertThatThrownBy(() -> listen(wildcard, Audience.SITES, RecordingHandler::createEchoHandler))
        .hasMessageContaining("requires TLS");
  }
}
