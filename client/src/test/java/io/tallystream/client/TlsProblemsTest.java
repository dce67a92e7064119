package io.tallystream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallystream.runtime.Principal;
import io.tallystream.runtime.Principal.Kind;
import io.tallystream.runtime.process.ProcessEnvironment;
import io.tallystream.runtime.security.CertificateAuthority;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.Identity;
import io.tallystream.runtime.security.RevocationList;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TlsProblemsTest {
  private static final Principal SITE = new Principal(Kind.SITE, "7");
  private static CertificateAuthority authority;
  private static CertificateAuthority foreignAuthority;

  @BeforeAll
  static void createAuthorities() throws Exception {
    authority = CertificateAuthority.createAuthority("own");
    foreignAuthority = CertificateAuthority.createAuthority("foreign");
  }

  @ParameterizedTest
  @CsvSource({
    "revoked site,   refused this site's credential",
    "expired site,   refused this site's credential",
    "other host,     does not name this address",
    "expired worker, this machine's clock is wrong",
    "foreign worker, not from the cluster",
  })
  void namesTheCause(String fault, String expectedProblem) throws Exception {
    Credential worker =
        (fault.equals("foreign worker") ? foreignAuthority : authority)
            .issueCredential(
                new Identity(new Principal(Kind.WORKER, "worker-0"), 0),
                List.of(fault.equals("other host") ? "127.0.0.9" : "127.0.0.1"),
                Duration.ofDays(fault.equals("expired worker") ? -1 : 1));
    Credential site =
        authority.issueCredential(
            new Identity(SITE, 0),
            List.of(),
            Duration.ofDays(fault.equals("expired site") ? -1 : 1));
    try (ProcessEnvironment server = ProcessEnvironment.createForClient("receiver", worker)) {
      if (fault.equals("revoked site")) {
        server
            .getTlsContext()
            .updateRevocations(
                authority.revokePrincipals(RevocationList.EMPTY, List.of(SITE)).getText());
      }
      ClientOptions options =
          ClientOptions.forReceivers(List.of(new FakeReceiver().listenOnFreePort(server)))
              .withCredential(site);
      try (TallyClient client = TallyClient.connect(options)) {
        await()
            .atMost(Duration.ofSeconds(20))
            .untilAsserted(() -> assertThat(client.getLastProblem()).contains(expectedProblem));
      }
    }
  }
}
