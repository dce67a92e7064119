package io.tallystream.runtime.security;

import io.tallystream.runtime.Principal;
import java.math.BigInteger;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/**
 * What a certificate says about its holder. The subject is {@code CN=name,OU=KIND}.
 *
 * @param generation the revocation list's version when the certificate was issued, stored in the
 *     serial number. It orders issue and revocation, even if a clock is wrong.
 */
public record Identity(Principal principal, long generation) {
  static final int RANDOM_SERIAL_BITS = 96;

  private static final String NAME_PATTERN = "[A-Za-z0-9][A-Za-z0-9._-]{0,63}";
  private static final Pattern SUBJECT =
      Pattern.compile(
          "CN=(%s),OU=(COORDINATOR|WORKER|LEDGER|ADMIN|READER|MONITOR|GATEWAY|SITE)"
              .formatted(NAME_PATTERN));

  public static Identity parseCertificate(X509Certificate certificate) throws CertificateException {
    Matcher subject = SUBJECT.matcher(certificate.getSubjectX500Principal().getName());
    if (!subject.matches()) {
      throw new CertificateException("the certificate's subject names no role");
    }
    return new Identity(
        new Principal(Principal.Kind.valueOf(subject.group(2)), subject.group(1)),
        certificate.getSerialNumber().shiftRight(RANDOM_SERIAL_BITS).longValue());
  }

  /** Refuses a principal that a certificate cannot name. */
  public static void checkPrincipal(Principal principal) {
    if (!SUBJECT.matcher("CN=%s,OU=%s".formatted(principal.name(), principal.kind())).matches()) {
      throw new IllegalArgumentException(
          "name=%s of a %s credential must match %s"
              .formatted(principal.name(), principal.kind(), NAME_PATTERN));
    }
    if (principal.kind() == Principal.Kind.SITE
        && !(principal.name().matches("0|[1-9][0-9]*")
            && new BigInteger(principal.name()).bitLength() < Long.SIZE)) {
      throw new IllegalArgumentException(
          "site_id=%s must be an integer from 0 to %d, without leading zeros"
              .formatted(principal.name(), Long.MAX_VALUE));
    }
  }

  X500Principal formatSubject() {
    checkPrincipal(principal);
    return new X500Principal("CN=%s,OU=%s".formatted(principal.name(), principal.kind()));
  }
}
