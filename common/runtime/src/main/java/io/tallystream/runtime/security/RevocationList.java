package io.tallystream.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.runtime.Principal;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The revoked principals, signed by the cluster's authority, so that any party may pass the list
 * on. Revoking a principal invalidates every credential issued to it until then.
 *
 * <pre>
 * tallystream-revocations 1
 * version 2
 * SITE:17 2                  (credentials of site 17 with a generation below 2)
 * AUTHORITY:5f3a 2           (the authority with this serial number is retired)
 * -----BEGIN SIGNATURE-----
 * </pre>
 *
 * <p>Lists that two copies of the authority signed are concatenated until it signs their union.
 */
public final class RevocationList {
  public static final RevocationList EMPTY = new RevocationList(0, Map.of(), "");

  private static final String FORMAT_LINE = "tallystream-revocations 1";
  private static final String SIGNATURE_LABEL = "SIGNATURE";

  private final long version;
  private final Map<String, Long> minimumGenerations;
  private final String text;
  private final int digest;

  private RevocationList(long version, Map<String, Long> minimumGenerations, String text) {
    this.version = version;
    this.minimumGenerations = minimumGenerations;
    this.text = text;
    digest = new TreeMap<>(minimumGenerations).toString().hashCode();
  }

  /**
   * Throws {@link MalformedDataException} unless an authority that {@code verifier} trusts signed
   * {@code text}.
   */
  public static RevocationList parseList(String text, Credential verifier) {
    return Arrays.stream(text.split("(?<=-----\n)(?=" + FORMAT_LINE + ")", -1))
        .map(part -> parseSignedPart(part, verifier.listAuthorities()))
        .reduce(EMPTY, RevocationList::mergeList);
  }

  private static RevocationList parseSignedPart(String text, List<X509Certificate> authorities) {
    String body = text.substring(0, Math.max(0, text.indexOf("-----BEGIN")));
    try {
      List<byte[]> blocks = Pem.parseBlocks(text, SIGNATURE_LABEL);
      if (blocks.size() != 1 || !verifySignature(body, blocks.get(0), authorities)) {
        throw new GeneralSecurityException("signature mismatch");
      }
    } catch (GeneralSecurityException | IllegalArgumentException invalid) {
      throw new MalformedDataException(
          "the revocation list is not signed by this cluster's authority", invalid);
    }
    if (!body.startsWith(FORMAT_LINE + "\n")) {
      throw new MalformedDataException("expected a list that starts with " + FORMAT_LINE);
    }
    List<String> lines = body.lines().toList();
    Map<String, Long> minimumGenerations = new TreeMap<>();
    for (String line : lines.subList(2, lines.size())) {
      minimumGenerations.put(line.substring(0, line.indexOf(' ')), parseNumber(line));
    }
    return new RevocationList(parseNumber(lines.get(1)), minimumGenerations, text);
  }

  private static boolean verifySignature(
      String body, byte[] signatureBytes, List<X509Certificate> authorities)
      throws GeneralSecurityException {
    Signature signature = Signature.getInstance(CertificateAuthority.SIGNATURE_ALGORITHM);
    for (X509Certificate authority : authorities) {
      signature.initVerify(authority.getPublicKey());
      signature.update(body.getBytes(UTF_8));
      if (signature.verify(signatureBytes)) {
        return true;
      }
    }
    return false;
  }

  private static long parseNumber(String line) {
    return Long.parseLong(line.substring(line.indexOf(' ') + 1));
  }

  /** Returns a number that grows with every change. */
  public long getVersion() {
    return version;
  }

  /** Returns the signed form. */
  public String getText() {
    return text;
  }

  public boolean isRevoked(Identity identity) {
    return identity.generation() < minimumGenerations.getOrDefault(toKey(identity.principal()), 0L);
  }

  /** Returns whether a rotation has ended the trust in {@code authority}. */
  public boolean isRetired(X509Certificate authority) {
    return minimumGenerations.containsKey(toKey(authority));
  }

  /** Like {@link #isRetired}, for a {@code text} whose signature the caller cannot verify. */
  public static boolean hasRetirementEntry(String text, X509Certificate authority) {
    return text.lines().anyMatch(line -> line.startsWith(toKey(authority) + " "));
  }

  /** Returns a hash that is equal for lists with equal entries. */
  public int getDigest() {
    return digest;
  }

  /** Returns whether this list has at least the version and every revocation of {@code other}. */
  public boolean includesList(RevocationList other) {
    return version >= other.version
        && other.minimumGenerations.entrySet().stream()
            .allMatch(
                entry -> minimumGenerations.getOrDefault(entry.getKey(), 0L) >= entry.getValue());
  }

  /** Returns a list that includes this one and {@code other}. */
  public RevocationList mergeList(RevocationList other) {
    if (includesList(other)) {
      return this;
    }
    if (other.includesList(this)) {
      return other;
    }
    Map<String, Long> union = new TreeMap<>(minimumGenerations);
    other.minimumGenerations.forEach((key, minimum) -> union.merge(key, minimum, Math::max));
    return new RevocationList(
        Math.max(version, other.version), union, text.strip() + "\n" + other.text);
  }

  /** Returns a later version, at least {@code minVersion}, that also has the given entries. */
  RevocationList addEntries(
      Collection<Principal> principals,
      Collection<X509Certificate> retiredAuthorities,
      long minVersion,
      PrivateKey authorityKey)
      throws GeneralSecurityException {
    long nextVersion = Math.max(version + 1, minVersion);
    Map<String, Long> extended = new TreeMap<>(minimumGenerations);
    principals.forEach(Identity::checkPrincipal);
    principals.forEach(principal -> extended.put(toKey(principal), nextVersion));
    retiredAuthorities.forEach(authority -> extended.put(toKey(authority), nextVersion));
    StringBuilder body = new StringBuilder(FORMAT_LINE + "\nversion " + nextVersion + "\n");
    extended.forEach((key, minimum) -> body.append(key).append(' ').append(minimum).append('\n'));
    Signature signature = Signature.getInstance(CertificateAuthority.SIGNATURE_ALGORITHM);
    signature.initSign(authorityKey);
    signature.update(body.toString().getBytes(UTF_8));
    return new RevocationList(
        nextVersion, extended, body + Pem.formatBlock(SIGNATURE_LABEL, signature.sign()));
  }

  private static String toKey(X509Certificate authority) {
    return "AUTHORITY:" + authority.getSerialNumber().toString(16);
  }

  private static String toKey(Principal principal) {
    return principal.kind() + ":" + principal.name();
  }
}
