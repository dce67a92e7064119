package io.tallystream.runtime.security;

import static io.tallystream.runtime.security.TestAuthority.OWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.Principal.Kind;
import io.tallystream.runtime.net.TlsSession;
import io.tallystream.runtime.security.TlsContext.Side;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the clocks, credential and revocations of a worker that has a site's connection. */
class TlsSessionTest {
  private static final Principal SITE = TestAuthority.getPrincipal(Kind.SITE);
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration YEAR = Duration.ofDays(365);

  private static TestAuthority next;
  private static List<X509Certificate> bothAuthorities;

  private long wallMillis = System.currentTimeMillis();
  private long monotonicMillis;
  private Path file;
  private TlsContext worker;

  @BeforeAll
  static void createNextAuthority() throws Exception {
    next = new TestAuthority(CertificateAuthority.createAuthority("next"));
    bothAuthorities = List.of(getCertificate(OWN), getCertificate(next));
  }

  @BeforeEach
  void createWorker(@TempDir Path directory) throws IOException {
    file = directory.resolve("worker.pem");
    OwnerOnlyFiles.writeText(file, issueWorker(OWN).withAuthorities(bothAuthorities).formatPem());
    worker =
        new TlsContext(
            Credential.readFile(file),
            new CertificateClock(() -> wallMillis, () -> monotonicMillis));
  }

  @Test
  void expiryEndsAccessOfOpenConnection() throws Exception {
    TlsSession session = openSession(OWN.issueCredential(Kind.SITE));
    advanceTime(Duration.ofHours(23));
    assertThat(session.getPrincipal()).isEqualTo(SITE);

    advanceTime(Duration.ofHours(2));

    assertThat(session.getPrincipal()).isEqualTo(Principal.ANONYMOUS);
    assertThat(session.isReconnectRequired()).isTrue();
  }

  @Test
  void removalOfAuthorityEndsAccessOfItsConnections() throws Exception {
    TlsSession previous = openSession(OWN.issueCredential(Kind.SITE));
    TlsSession current = openSession(next.issueCredential(Kind.SITE));
    assertThat(previous.getPrincipal()).isEqualTo(SITE);

    reloadCredential(issueWorker(next));

    assertThat(previous.getPrincipal()).isEqualTo(Principal.ANONYMOUS);
    assertThat(current.getPrincipal()).isEqualTo(SITE);
  }

  @Test
  void retirementEndsAccessWhileFileStillTrustsAuthority() throws Exception {
    TlsSession session = openSession(OWN.issueCredential(Kind.SITE));

    worker.updateRevocations(
        next.authority()
            .extendList(RevocationList.EMPTY, List.of(), List.of(getCertificate(OWN)), 0)
            .getText());

    assertThat(session.getPrincipal()).isEqualTo(Principal.ANONYMOUS);
    assertThatThrownBy(() -> openSession(OWN.issueCredential(Kind.SITE)))
        .isInstanceOf(SSLException.class);
  }

  @Test
  void stepOfWallClockRefusesNoValidCertificate() throws Exception {
    TlsSession session = openSession(OWN.issueCredential(Kind.SITE));
    for (Duration step : List.of(Duration.ofDays(-40), YEAR.multipliedBy(10))) {
      wallMillis += step.toMillis();
      advanceTime(CertificateClock.ADOPTION_DELAY.multipliedBy(2));

      assertThat(session.getPrincipal()).isEqualTo(SITE);
      assertThat(openSession(OWN.issueCredential(Kind.SITE)).getPrincipal()).isEqualTo(SITE);
    }
  }

  @Test
  void plausibleStepOfWallClockAppliesAfterDelay() throws Exception {
    TlsSession session = openSession(OWN.issueCredential(Kind.SITE));
    wallMillis += DAY.multipliedBy(2).toMillis();
    assertThat(session.getPrincipal()).isEqualTo(SITE);

    advanceTime(CertificateClock.ADOPTION_DELAY);

    assertThat(session.getPrincipal()).isEqualTo(Principal.ANONYMOUS);
  }

  @Test
  void listsClientOfPreviousAuthorityUntilItReconnectsWithNewCredential() throws Exception {
    RecentClients clients = worker.getRecentClients();
    TlsSession session = openSession(OWN.issueCredential(Kind.SITE));
    assertThat(session.getPrincipal()).isEqualTo(SITE);
    TlsSession secondHost = openSession(OWN.issueCredential(Kind.SITE));

    clients.requestReconnects(getCertificate(next).getSubjectX500Principal());

    assertThat(session.isReconnectRequired()).isTrue();
    assertThat(secondHost.getPrincipal()).isEqualTo(SITE);
    assertThat(clients.findOutdatedClients().orElseThrow()).hasSize(1);
    openSession(next.issueCredential(Kind.SITE));
    assertThat(clients.findOutdatedClients().orElseThrow()).isEmpty();
    clients.startInterval();
    assertThat(secondHost.getPrincipal()).isEqualTo(SITE);
    assertThat(clients.findOutdatedClients().orElseThrow()).hasSize(1);
  }

  @Test
  void keepsCredentialIfReplacementIsDamagedOrRevoked() throws Exception {
    X509Certificate original = worker.getCredential().certificate();
    Credential valid = issueWorker(OWN);
    byte[] damaged = valid.certificate().getEncoded();
    damaged[damaged.length - 1] ^= 1;
    X509Certificate issuer = valid.authorityCertificate();

    reloadCredential(
        new Credential(valid.privateKey(), Credential.parseCertificate(damaged), issuer));
    assertThat(worker.getCredential().certificate()).isEqualTo(original);
    reloadCredential(new Credential(issueWorker(OWN).privateKey(), valid.certificate(), issuer));
    assertThat(worker.getCredential().certificate()).isEqualTo(original);
    worker.updateRevocations(OWN.createRevocation(Kind.WORKER));
    reloadCredential(valid);
    assertThat(worker.getCredential().certificate()).isEqualTo(original);

    Credential reissued = OWN.issueCredential(Kind.WORKER, 1, "127.0.0.1", YEAR);
    reloadCredential(reissued);
    assertThat(worker.getCredential().certificate()).isEqualTo(reissued.certificate());
  }

  private static X509Certificate getCertificate(TestAuthority authority) {
    return authority.authority().credential().certificate();
  }

  private static Credential issueWorker(TestAuthority authority) {
    return authority.issueCredential(Kind.WORKER, 0, "127.0.0.1", YEAR);
  }

  private void reloadCredential(Credential credential) throws IOException {
    OwnerOnlyFiles.writeText(file, credential.formatPem());
    worker.reloadCredential(replacement -> {});
  }

  private void advanceTime(Duration duration) {
    wallMillis += duration.toMillis();
    monotonicMillis += duration.toMillis();
  }

  /** Runs a handshake in memory, and returns the worker's end. */
  private TlsSession openSession(Credential site) throws SSLException {
    SSLEngine client =
        new TlsContext(site.withAuthorities(bothAuthorities))
            .createClientEngine(Side.SITE_CLIENT, new Endpoint("127.0.0.1", 1));
    SSLEngine server = worker.createServerEngine(Side.SITE_LISTENER);
    TlsSession session = new TlsSession(worker, Side.SITE_LISTENER);
    for (int flightIndex = 0; flightIndex < 10; flightIndex++) {
      transferRecords(client, server);
      transferRecords(server, client);
    }
    session.authenticatePeer(server);
    return session;
  }

  private static void transferRecords(SSLEngine sender, SSLEngine recipient) throws SSLException {
    ByteBuffer records = ByteBuffer.allocate(1 << 16);
    sender.wrap(ByteBuffer.allocate(0), records);
    records.flip();
    do {
      for (Runnable task = recipient.getDelegatedTask();
          task != null;
          task = recipient.getDelegatedTask()) {
        task.run();
      }
    } while (recipient.unwrap(records, ByteBuffer.allocate(1 << 16)).bytesConsumed() > 0);
  }
}
