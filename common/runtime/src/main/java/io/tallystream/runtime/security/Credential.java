package io.tallystream.runtime.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tallystream.runtime.Principal;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * A private key, its certificate and the cluster authority's certificate, from one PEM file.
 *
 * @param authorityCertificate the issuer of {@code certificate}
 * @param otherAuthorities also trusted, while the authority is rotated
 * @param file where it was read from, and where a site looks for its successor; null if nowhere
 */
public record Credential(
    PrivateKey privateKey,
    X509Certificate certificate,
    X509Certificate authorityCertificate,
    List<X509Certificate> otherAuthorities,
    @Nullable Path file) {
  private static final String KEY_LABEL = "PRIVATE KEY";
  private static final String CERTIFICATE_LABEL = "CERTIFICATE";
  private static final String HOLDER_SIGNATURE_ALGORITHM = "SHA256withECDSA";

  public Credential(
      PrivateKey privateKey, X509Certificate certificate, X509Certificate authorityCertificate) {
    this(privateKey, certificate, authorityCertificate, List.of(), null);
  }

  /** Returns every trusted authority, starting with the issuer. */
  public List<X509Certificate> listAuthorities() {
    return Stream.concat(Stream.of(authorityCertificate), otherAuthorities.stream()).toList();
  }

  /** Returns a copy that trusts exactly its issuer and {@code authorities}. */
  public Credential withAuthorities(List<X509Certificate> authorities) {
    List<X509Certificate> others =
        authorities.stream().filter(other -> !other.equals(authorityCertificate)).toList();
    return new Credential(privateKey, certificate, authorityCertificate, others, file);
  }

  /** Reads a file that {@code tally cluster init} or {@code tally credentials issue} wrote. */
  public static Credential readFile(Path file) throws IOException {
    if (!Files.isReadable(file)) {
      throw new IOException("the credential file %s is missing or unreadable".formatted(file));
    }
    try {
      String text = Files.readString(file, ISO_8859_1);
      List<byte[]> keys = Pem.parseBlocks(text, KEY_LABEL);
      List<byte[]> certificates = Pem.parseBlocks(text, CERTIFICATE_LABEL);
      if (keys.size() != 1 || certificates.size() < 2) {
        throw new GeneralSecurityException(
            "expected one private key and at least two certificates");
      }
      X509Certificate certificate = parseCertificate(certificates.get(0));
      PrivateKey privateKey =
          KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(keys.get(0)));
      List<X509Certificate> otherAuthorities = new ArrayList<>();
      for (byte[] encoded : certificates.subList(2, certificates.size())) {
        otherAuthorities.add(parseCertificate(encoded));
      }
      return new Credential(
          privateKey,
          certificate,
          parseCertificate(certificates.get(1)),
          List.copyOf(otherAuthorities),
          file);
    } catch (GeneralSecurityException | IllegalArgumentException invalid) {
      throw new IOException(
          "%s is not a credential file: %s".formatted(file, invalid.getMessage()), invalid);
    }
  }

  static X509Certificate parseCertificate(byte[] encoded) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoded));
  }

  /** Returns the content of the credential's file, which includes the private key. */
  public String formatPem() {
    return Pem.formatBlock(KEY_LABEL, privateKey.getEncoded())
        + formatCertificate(certificate)
        + formatAuthorities();
  }

  /** Returns {@link #listAuthorities} as PEM text, which is not secret. */
  public String formatAuthorities() {
    return listAuthorities().stream()
        .map(Credential::formatCertificate)
        .collect(Collectors.joining());
  }

  public static String formatCertificate(X509Certificate certificate) {
    try {
      return Pem.formatBlock(CERTIFICATE_LABEL, certificate.getEncoded());
    } catch (CertificateEncodingException failure) {
      throw new IllegalStateException(
          "cannot encode the certificate of " + certificate.getSubjectX500Principal(), failure);
    }
  }

  public Principal getPrincipal() throws GeneralSecurityException {
    return Identity.parseCertificate(certificate).principal();
  }

  /**
   * Verifies what {@link #readFile} does not: the signature of each certificate, and that the
   * private key belongs to the holder's certificate.
   */
  public void verifyIntegrity() throws GeneralSecurityException {
    try {
      certificate.verify(authorityCertificate.getPublicKey());
      for (X509Certificate authority : listAuthorities()) {
        authority.verify(authority.getPublicKey());
      }
    } catch (GeneralSecurityException invalid) {
      throw new GeneralSecurityException("a certificate has an invalid signature", invalid);
    }
    byte[] message = certificate.getEncoded();
    Signature signature = Signature.getInstance(HOLDER_SIGNATURE_ALGORITHM);
    signature.initSign(privateKey);
    signature.update(message);
    byte[] signatureBytes = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    signature.update(message);
    if (!signature.verify(signatureBytes)) {
      throw new GeneralSecurityException("the private key does not match the certificate");
    }
  }

  /** Returns a key store of {@code type} that holds the key and its certificate chain. */
  public KeyStore createKeyStore(String type, char[] password)
      throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(type);
    store.load(null, null);
    store.setKeyEntry(
        "credential",
        privateKey,
        password,
        new X509Certificate[] {certificate, authorityCertificate});
    return store;
  }

  /** Returns a context for the JDK's HTTPS clients that trusts only this cluster. */
  public SSLContext createSslContext() {
    try {
      // The store exists in memory only, and JKS, unlike PKCS12, does no slow key derivation.
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(createKeyStore("JKS", new char[0]), new char[0]);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keys.getKeyManagers(), createTrustManagerFactory().getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException failure) {
      throw new IllegalStateException("cannot set up TLS: " + failure.getMessage(), failure);
    }
  }

  TrustManagerFactory createTrustManagerFactory() throws GeneralSecurityException, IOException {
    KeyStore anchors = KeyStore.getInstance("JKS");
    anchors.load(null, null);
    for (X509Certificate authority : listAuthorities()) {
      anchors.setCertificateEntry("authority-" + anchors.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(anchors);
    return factory;
  }

  /** Omits the private key. */
  @Override
  public String toString() {
    return "Credential[" + certificate.getSubjectX500Principal() + "]";
  }
}
