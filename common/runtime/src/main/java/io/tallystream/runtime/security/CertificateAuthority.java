package io.tallystream.runtime.security;

import io.netty.util.NetUtil;
import io.tallystream.runtime.Principal;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Issues and revokes the credentials of one cluster. Thread-safe. Only commands use it, so nodes
 * and clients never load Bouncy Castle.
 *
 * @param credential the authority's own key and self-signed certificate
 */
public record CertificateAuthority(Credential credential) {
  /** RSA, because nodes verify it in Java for every site's handshake; see journal/security.md. */
  static final String SIGNATURE_ALGORITHM = "SHA256withRSA";

  private static final int AUTHORITY_KEY_BITS = 3072;
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);

  /** A new certificate is also valid on a machine whose clock is this far behind. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(30);

  public static CertificateAuthority createAuthority(String clusterId)
      throws GeneralSecurityException, IOException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
    generator.initialize(AUTHORITY_KEY_BITS);
    KeyPair keys = generator.generateKeyPair();
    X500Principal subject =
        new X500Principal("CN=Tallystream " + clusterId.replaceAll("[^A-Za-z0-9._-]", "_"));
    X509v3CertificateBuilder builder =
        startCertificate(subject, subject, keys.getPublic(), 0, AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    X509Certificate certificate = signCertificate(builder, keys.getPrivate());
    return new CertificateAuthority(new Credential(keys.getPrivate(), certificate, certificate));
  }

  /**
   * Creates a key and a certificate for {@code identity}.
   *
   * @param hosts the names and addresses at which a node serves; empty for any other principal
   */
  public Credential issueCredential(Identity identity, List<String> hosts, Duration validity)
      throws GeneralSecurityException, IOException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    KeyPair keys = generator.generateKeyPair();
    X509Certificate issuer = credential.certificate();
    KeyPurposeId[] purposes =
        hosts.isEmpty()
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
    X509v3CertificateBuilder builder =
        startCertificate(
                issuer.getSubjectX500Principal(),
                identity.formatSubject(),
                keys.getPublic(),
                identity.generation(),
                validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey()));
    if (!hosts.isEmpty()) {
      GeneralName[] names =
          hosts.stream().map(CertificateAuthority::toGeneralName).toArray(GeneralName[]::new);
      builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    return new Credential(
            keys.getPrivate(), signCertificate(builder, credential.privateKey()), issuer)
        .withAuthorities(credential.listAuthorities());
  }

  /** Returns the successor of {@code current} that also revokes {@code principals}. */
  public RevocationList revokePrincipals(RevocationList current, Collection<Principal> principals)
      throws GeneralSecurityException {
    return extendList(current, principals, List.of(), 0);
  }

  /**
   * Returns a successor of {@code current}, with a version of at least {@code minVersion}, that
   * also revokes {@code principals} and retires {@code retiredAuthorities}.
   */
  public RevocationList extendList(
      RevocationList current,
      Collection<Principal> principals,
      Collection<X509Certificate> retiredAuthorities,
      long minVersion)
      throws GeneralSecurityException {
    return current.addEntries(principals, retiredAuthorities, minVersion, credential.privateKey());
  }

  private static GeneralName toGeneralName(String host) {
    boolean literal = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(literal ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Principal issuer,
      X500Principal subject,
      PublicKey key,
      long generation,
      Duration validity)
      throws GeneralSecurityException, IOException {
    BigInteger serialNumber =
        BigInteger.valueOf(generation)
            .shiftLeft(Identity.RANDOM_SERIAL_BITS)
            .or(new BigInteger(Identity.RANDOM_SERIAL_BITS, new SecureRandom()));
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            serialNumber,
            Date.from(now.minus(CLOCK_TOLERANCE)),
            Date.from(now.plus(validity)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException, IOException {
    try {
      return Credential.parseCertificate(
          builder.build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(key)).getEncoded());
    } catch (OperatorCreationException failure) {
      throw new GeneralSecurityException(failure);
    }
  }
}
