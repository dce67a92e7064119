package io.tallystream.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.Principal.Kind;
import io.tallystream.runtime.process.ProcessEnvironment;
import io.tallystream.runtime.security.CertificateAuthority;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.Identity;
import io.tallystream.runtime.security.RevocationList;
import io.tallystream.runtime.security.TlsContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Consumer;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loads the revocation files that each release wrote; see docs/formats.md. */
class StoredRevocationsTest {
  private static final Path RELEASES = Path.of("src/test/resources/stored-revocations");
  private static final Principal SITE = new Principal(Kind.SITE, "17");
  private static final Principal READER = new Principal(Kind.READER, "default");

  /** Delivers nothing, so that the node cannot fetch the list from a coordinator. */
  private static final class DisconnectedMessenger implements Messenger {
    @Override
    public void sendMessage(String nodeName, Priority priority, Envelope envelope) {}

    @Override
    public Requests getRequests() {
      throw new UnsupportedOperationException("revocations use no requests");
    }

    @Override
    public void setHandler(Envelope.BodyCase type, Handler handler) {}

    @Override
    public void addDisconnectListener(Consumer<String> listener) {}
  }

  @ParameterizedTest
  @CsvSource({"0.1.0, 2, 3", "0.5.0, 1799596080847, 1799596084740"})
  void enforcesAndExtendsStoredList(
      String release, long siteVersion, long readerVersion, @TempDir Path directory)
      throws Exception {
    Path storedFiles = RELEASES.resolve(release);
    CertificateAuthority newAuthority = CertificateAuthority.createAuthority("test");
    Credential signer = newAuthority.credential();
    X509Certificate storedAuthority =
        certifyPublicKey(storedFiles.resolve("authority.pub"), signer);
    TlsContext tls =
        new TlsContext(new Credential(signer.privateKey(), signer.certificate(), storedAuthority));
    ClusterConfig config =
        new ClusterTemplate().setTls(true).createConfig(directory.resolve("cluster.conf"));
    Files.copy(storedFiles.resolve("revocations"), directory.resolve("revocations"));

    try (ProcessEnvironment environment =
        ProcessEnvironment.createEnvironment(
            new ProcessEnvironment.Options("worker-0", directory, 1, false, null))) {
      environment.callOnEventLoop(
          () ->
              RevocationService.start(
                  environment, tls, config, "worker-0", new DisconnectedMessenger()));
    }

    RevocationList nodeList = tls.getRevocations();
    List<RevocationList> lists =
        List.of(
            nodeList,
            new CredentialStore(storedFiles).readRevocations(tls.getCredential()),
            newAuthority.revokePrincipals(nodeList, List.of(new Principal(Kind.SITE, "18"))));
    assertThat(lists)
        .map(RevocationList::getVersion)
        .containsExactly(readerVersion, readerVersion, readerVersion + 1);
    for (RevocationList list : lists) {
      assertThat(list.isRevoked(new Identity(SITE, siteVersion - 1))).isTrue();
      assertThat(list.isRevoked(new Identity(SITE, siteVersion))).isFalse();
      assertThat(list.isRevoked(new Identity(READER, readerVersion - 1))).isTrue();
      assertThat(list.isRevoked(new Identity(READER, readerVersion))).isFalse();
    }
  }

  /** Returns a certificate like that of {@code signer}, for the key in {@code publicKeyFile}. */
  private static X509Certificate certifyPublicKey(Path publicKeyFile, Credential signer)
      throws Exception {
    JcaX509CertificateHolder template = new JcaX509CertificateHolder(signer.certificate());
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(publicKeyFile))) {
      X509v3CertificateBuilder builder =
          new X509v3CertificateBuilder(
              template.getIssuer(),
              template.getSerialNumber(),
              template.getNotBefore(),
              template.getNotAfter(),
              template.getSubject(),
              (SubjectPublicKeyInfo) parser.readObject());
      return new JcaX509CertificateConverter()
          .getCertificate(
              builder.build(
                  new JcaContentSignerBuilder("SHA256withRSA").build(signer.privateKey())));
    }
  }
}
