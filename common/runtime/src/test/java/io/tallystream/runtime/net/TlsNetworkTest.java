package io.tallystream.runtime.net;

import static io.tallystream.runtime.security.TestAuthority.FOREIGN;
import static io.tallystream.runtime.security.TestAuthority.OWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.Network.Audience;
import io.tallystream.runtime.Principal.Kind;
import io.tallystream.runtime.process.ProcessEnvironment;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.TestAuthority;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TlsNetworkTest extends NetworkContract {
  private static final Duration DAY = Duration.ofDays(1);

  @Override
  Credential getCredential(Kind kind) {
    return OWN.issueCredential(kind);
  }

  @ParameterizedTest
  @EnumSource
  void acceptsOnlyTheKindsOfItsAudience(Audience audience) {
    listen(endpoint, audience, RecordingHandler::createEchoHandler);

    for (Kind kind : Kind.values()) {
      if (kind != Kind.LOCAL && kind != Kind.ANONYMOUS) {
        boolean expected =
            audience == Audience.NODES ? kind.isNode() : kind == Kind.SITE || kind == Kind.GATEWAY;
        assertThat(isEchoed(OWN.issueCredential(kind), audience))
            .as("%s", kind)
            .isEqualTo(expected);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void refusesMissingForeignExpiredAndRevokedCredentials(Audience audience)
      throws GeneralSecurityException {
    listen(endpoint, audience, RecordingHandler::createEchoHandler);
    Kind kind = audience == Audience.NODES ? Kind.LEDGER : Kind.SITE;
    Credential valid = OWN.issueCredential(kind);
    Credential foreign = FOREIGN.issueCredential(kind);
    Credential foreignTrustingCluster =
        new Credential(foreign.privateKey(), foreign.certificate(), valid.authorityCertificate());

    assertThat(isEchoed(valid, audience)).isTrue();
    assertThat(isEchoed(null, audience)).isFalse();
    assertThat(isEchoed(foreignTrustingCluster, audience)).isFalse();
    assertThat(isEchoed(OWN.issueCredential(kind, 0, "127.0.0.1", DAY.negated()), audience))
        .isFalse();
    server.getTlsContext().updateRevocations(OWN.createRevocation(kind));
    assertThat(isEchoed(valid, audience)).isFalse();
    assertThat(isEchoed(OWN.issueCredential(kind, 1, "127.0.0.1", DAY), audience)).isTrue();
    assertThat(server.getMetrics().getMetric("network_tls_failures_total", "").value()).hasValue(4);
  }

  @Test
  void revocationEndsOpenConnection() throws GeneralSecurityException {
    RecordingHandler serverHandler = new RecordingHandler();
    AtomicReference<Connection> accepted = new AtomicReference<>();
    listen(
        endpoint,
        Audience.SITES,
        connection -> {
          accepted.set(connection);
          return serverHandler;
        });
    Connection connection =
        sendMessages(Audience.SITES, List.of(new byte[1]), new RecordingHandler());
    await().until(() -> serverHandler.messages.size() == 1);
    assertThat(server.callOnEventLoop(accepted.get()::getPrincipal))
        .isEqualTo(TestAuthority.getPrincipal(Kind.SITE));

    server.getTlsContext().updateRevocations(OWN.createRevocation(Kind.SITE));
    site.getEventLoop().execute(() -> connection.sendMessage(ByteSlice.EMPTY));

    await().until(() -> serverHandler.closeCount.get() == 1);
    assertThat(serverHandler.messages).hasSize(1);
  }

  @Test
  void siteSendsNothingToServerThatIsNotWorkerOfItsHost() {
    for (Credential wrong :
        List.of(
            OWN.issueCredential(Kind.LEDGER),
            OWN.issueCredential(Kind.WORKER, 0, "127.0.0.9", DAY),
            FOREIGN.issueCredential(Kind.WORKER))) {
      Credential trustingSite =
          new Credential(
              wrong.privateKey(), wrong.certificate(), OWN.authority().credential().certificate());
      try (ProcessEnvironment other = ProcessEnvironment.createForClient("other", trustingSite)) {
        RecordingHandler serverHandler = new RecordingHandler();
        other.callOnEventLoop(
            () -> {
              other.getNetwork().listen(endpoint, Audience.SITES, connection -> serverHandler);
              return true;
            });

        sendMessages(Audience.SITES, List.of(new byte[1]), new RecordingHandler());

        await().until(() -> serverHandler.closeCount.get() == 1);
        assertThat(serverHandler.messages).isEmpty();
      }
    }
  }

  @Test
  void interoperatesWithJdkClientAndRequiresItsCertificate() throws Exception {
    listen(endpoint, Audience.SITES, RecordingHandler::createEchoHandler);
    Credential credential = OWN.issueCredential(Kind.SITE);

    assertThat(isEchoedToJdkClient(credential.createSslContext())).isTrue();
    assertThat(isEchoedToJdkClient(TestAuthority.createAnonymousContext(credential))).isFalse();
  }

  private boolean isEchoedToJdkClient(SSLContext context) {
    try (Socket socket =
        context.getSocketFactory().createSocket(endpoint.host(), endpoint.port())) {
      socket.getOutputStream().write(new byte[] {1, 0, 0, 0, 42});
      return socket.getInputStream().readNBytes(5).length == 5;
    } catch (IOException refused) {
      return false;
    }
  }

  private boolean isEchoed(Credential credential, Audience audience) {
    RecordingHandler handler = new RecordingHandler();
    try (ProcessEnvironment peer = ProcessEnvironment.createForClient("peer", credential)) {
      peer.getEventLoop()
          .execute(
              () ->
                  peer.getNetwork()
                      .connect(endpoint, audience, handler)
                      .sendMessage(ByteSlice.wrap(new byte[100])));
      await().until(() -> !handler.messages.isEmpty() || handler.closeCount.get() > 0);
      return !handler.messages.isEmpty();
    }
  }
}
