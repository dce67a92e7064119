package io.tallystream.runtime.security;

import io.tallystream.runtime.Principal;
import io.tallystream.runtime.Principal.Kind;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;

/** Issues credentials for tests, from two authorities that are each created once. */
public record TestAuthority(CertificateAuthority authority) {
  public static final TestAuthority OWN = createAuthority();

  /** Has the same name as {@link #OWN}, and another key. */
  public static final TestAuthority FOREIGN = createAuthority();

  private static TestAuthority createAuthority() {
    try {
      return new TestAuthority(CertificateAuthority.createAuthority("test"));
    } catch (GeneralSecurityException | IOException failure) {
      throw new AssertionError(failure);
    }
  }

  /** Returns a context that trusts the authority of {@code credential} and presents nothing. */
  public static SSLContext createAnonymousContext(Credential credential)
      throws GeneralSecurityException, IOException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, credential.createTrustManagerFactory().getTrustManagers(), null);
    return context;
  }

  public static Principal getPrincipal(Kind kind) {
    return new Principal(kind, "17");
  }

  public Credential issueCredential(Kind kind) {
    return issueCredential(kind, 0, "127.0.0.1", Duration.ofDays(1));
  }

  public Credential issueCredential(Kind kind, long generation, String host, Duration validity) {
    try {
      return authority.issueCredential(
          new Identity(getPrincipal(kind), generation),
          kind.isNode() ? List.of(host) : List.of(),
          validity);
    } catch (GeneralSecurityException | IOException failure) {
      throw new AssertionError(failure);
    }
  }

  /** Returns version 1 of the list, which revokes the generation 0 credential of {@code kind}. */
  public String createRevocation(Kind kind) throws GeneralSecurityException {
    return authority.revokePrincipals(RevocationList.EMPTY, List.of(getPrincipal(kind))).getText();
  }
}
