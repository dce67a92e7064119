package io.tallystream.runtime.net;

import static io.tallystream.runtime.security.TestAuthority.OWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Principal.Kind;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.TlsContext;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.time.Duration;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

/** Connects two codecs in memory, with the JDK's engine. */
class TlsCodecTest {
  private final SharedBuffers buffers = new SharedBuffers();
  private final ByteArrayOutputStream received = new ByteArrayOutputStream();

  @Test
  void sendsMessageOfSeveralRecords() throws Exception {
    transferMessage(OWN.issueCredential(Kind.SITE), new byte[50_000]);
    assertThat(received.size()).isEqualTo(Integer.BYTES + 50_000);
  }

  @Test
  void refusesExpiredCredentialThatNoTrustManagerHasChecked() {
    Credential expired = OWN.issueCredential(Kind.SITE, 0, "", Duration.ofDays(-1));
    assertThatThrownBy(() -> transferMessage(expired, new byte[1]))
        .hasCauseInstanceOf(CertificateException.class);
    assertThat(received.size()).isZero();
  }

  /** The server's engine accepts every certificate, as it does when it resumes a session. */
  private void transferMessage(Credential site, byte[] message) throws Exception {
    Credential worker = OWN.issueCredential(Kind.WORKER);
    SSLEngine serverEngine =
        SslContextBuilder.forServer(worker.privateKey(), worker.certificate())
            .sslProvider(SslProvider.JDK)
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .clientAuth(ClientAuth.REQUIRE)
            .build()
            .newEngine(ByteBufAllocator.DEFAULT);
    SSLEngine clientEngine = site.createSslContext().createSSLEngine();
    clientEngine.setUseClientMode(true);
    TlsCodec client =
        new TlsCodec(
            clientEngine,
            new TlsSession(new TlsContext(site), TlsContext.Side.SITE_CLIENT),
            buffers);
    TlsCodec server =
        new TlsCodec(
            serverEngine,
            new TlsSession(new TlsContext(worker), TlsContext.Side.SITE_LISTENER),
            buffers);
    MessageQueue messages = new MessageQueue();
    messages.addMessage(ByteSlice.wrap(message));
    for (int flightIndex = 0; flightIndex < 3; flightIndex++) {
      transferRecords(client, messages, server);
      transferRecords(server, new MessageQueue(), client);
    }
  }

  private void transferRecords(TlsCodec sender, MessageQueue messages, TlsCodec recipient)
      throws SSLException {
    ByteBuffer records = ByteBuffer.allocate(SharedBuffers.CAPACITY);
    recipient.restoreInput(records);
    sender.encryptMessages(messages, records);
    recipient.decryptRecords(
        records.flip(),
        plaintext -> received.writeBytes(SharedBuffers.copyRemaining(plaintext)),
        () -> {});
  }
}
