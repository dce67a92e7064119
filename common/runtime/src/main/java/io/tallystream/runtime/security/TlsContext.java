package io.tallystream.runtime.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.Principal.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS state of one node or client: its credential and the newest revocations. Thread-safe. */
public final class TlsContext {
  /** One end of a kind of connection, which determines the credentials that the peer may have. */
  public enum Side {
    NODE_LISTENER(EnumSet.of(Kind.COORDINATOR, Kind.WORKER, Kind.LEDGER)),
    SITE_LISTENER(EnumSet.of(Kind.SITE, Kind.GATEWAY)),
    /** The certificate is optional, and each route has its own rule. */
    HTTP_LISTENER(EnumSet.allOf(Kind.class)),
    NODE_CLIENT(EnumSet.of(Kind.COORDINATOR, Kind.WORKER, Kind.LEDGER)),
    SITE_CLIENT(EnumSet.of(Kind.WORKER));

    @SuppressWarnings("ImmutableEnumChecker") // Never modified.
    private final Set<Kind> peerKinds;

    Side(Set<Kind> peerKinds) {
      this.peerKinds = peerKinds;
    }
  }

  /** An authenticated peer, the authority that issued its certificate, and that one's expiry. */
  public record Peer(Identity identity, X509Certificate issuer, long expiryMillis) {}

  /** Refuses a credential that must not replace the current one. */
  public interface ReplacementCheck {
    void checkReplacement(Credential replacement) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(TlsContext.class);

  private volatile Credential credential;

  private final Object fileLock = new Object();

  /** Identifies the version of the credential's file that was last read. */
  private List<Object> fileVersion = List.of();

  private final Map<Side, SslContext> contexts = new EnumMap<>(Side.class);
  private final ExpiringPeers expiringPeers = new ExpiringPeers();
  private volatile RevocationList revocations = RevocationList.EMPTY;

  /** The latest credential of this context that is known to be revoked. */
  private volatile @Nullable Credential revokedCredential;

  private final RecentClients recentClients = new RecentClients();
  private final CertificateClock clock;
  private volatile boolean acceptingSites = true;

  public TlsContext(Credential credential) {
    this(credential, new CertificateClock());
  }

  public TlsContext(Credential credential, CertificateClock clock) {
    this.credential = credential;
    this.clock = clock;
  }

  /** Returns the current time without a recent step of the wall clock. Call it periodically. */
  public Instant getSteadyTime() {
    return Instant.ofEpochMilli(clock.getSteadyMillis(credential.certificate()));
  }

  public boolean isExpired(long expiryMillis) {
    return clock.isExpired(expiryMillis, credential.certificate());
  }

  public boolean isTrustedAuthority(X509Certificate authority) {
    return credential.listAuthorities().contains(authority) && !revocations.isRetired(authority);
  }

  public boolean isAcceptingSites() {
    return acceptingSites;
  }

  /** While {@code accepting} is false, the site port closes each new connection. */
  public void setAcceptingSites(boolean accepting) {
    acceptingSites = accepting;
  }

  public RecentClients getRecentClients() {
    return recentClients;
  }

  public Credential getCredential() {
    return credential;
  }

  public X509Certificate getAuthorityCertificate() {
    return credential.authorityCertificate();
  }

  public ExpiringPeers getExpiringPeers() {
    return expiringPeers;
  }

  public RevocationList getRevocations() {
    return revocations;
  }

  /**
   * Verifies the signed list {@code text}, and merges it into the current one.
   *
   * @return whether the current list changed
   * @throws io.tallystream.api.data.MalformedDataException if the signature does not match
   */
  public synchronized boolean updateRevocations(String text) {
    RevocationList received = RevocationList.parseList(text, credential);
    if (revocations.includesList(received)) {
      return false;
    }
    revocations = revocations.mergeList(received);
    checkOwnRevocation();
    return true;
  }

  /** Returns whether the credential in use is known to be revoked. It does not block. */
  @SuppressWarnings("ReferenceEquality") // A change replaces the credential.
  public boolean isCredentialRevoked() {
    return revokedCredential == credential;
  }

  /** Records that another node's list covers {@code revoked}, unless that has been replaced. */
  public synchronized void markRevoked(Credential revoked) {
    if (revoked.equals(credential) && !isCredentialRevoked()) {
      revokedCredential = credential;
      LOG.warn("The credential in {} is revoked, so other nodes refuse it", credential.file());
    }
  }

  private void checkOwnRevocation() {
    try {
      if (isRevoked(credential)) {
        markRevoked(credential);
      }
    } catch (CertificateException namesNoRole) {
      // No list covers the authority's own credential.
    }
  }

  private boolean isRevoked(Credential own) throws CertificateException {
    return revocations.isRevoked(Identity.parseCertificate(own.certificate()))
        || revocations.isRetired(own.authorityCertificate());
  }

  /** Creates the engine of an accepted connection. */
  public SSLEngine createServerEngine(Side side) {
    return getContext(side).newEngine(ByteBufAllocator.DEFAULT);
  }

  /**
   * Creates an engine that also requires the certificate of {@code peer} to name its host. A site
   * first reads its credential's file again, if that has changed.
   */
  public SSLEngine createClientEngine(Side side, Endpoint peer) {
    if (side == Side.SITE_CLIENT) {
      reloadCredential(replacement -> {});
    }
    return getContext(side).newEngine(ByteBufAllocator.DEFAULT, peer.host(), peer.port());
  }

  /** Returns the peer of a completed handshake, if it has a credential that {@code side} takes. */
  public Peer authenticatePeer(SSLEngine engine, Side side) throws SSLException {
    try {
      return checkPeer((X509Certificate) engine.getSession().getPeerCertificates()[0], side);
    } catch (CertificateException refused) {
      throw new SSLException(refused.getMessage(), refused);
    }
  }

  /** Like {@link #authenticatePeer}, for a certificate whose signature has been verified. */
  public Peer checkPeer(X509Certificate certificate, Side side) throws CertificateException {
    // A resumed session skips the trust manager.
    checkValidity(certificate);
    Identity identity = Identity.parseCertificate(certificate);
    Principal peer = identity.principal();
    if (!side.peerKinds.contains(peer.kind())) {
      throw new CertificateException(
          "the credential has kind=%s, expected one of %s".formatted(peer.kind(), side.peerKinds));
    }
    if (revocations.isRevoked(identity)) {
      throw new CertificateException(
          "the %s credential %s is revoked".formatted(peer.kind(), peer.name()));
    }
    // The trust manager has verified the signature, and each authority has a subject of its own.
    X509Certificate issuer =
        credential.listAuthorities().stream()
            .filter(
                authority ->
                    authority.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())
                        && !revocations.isRetired(authority))
            .findFirst()
            .orElseThrow(
                () ->
                    new CertificateException(
                        "a retired authority issued the %s credential %s"
                            .formatted(peer.kind(), peer.name())));
    return new Peer(identity, issuer, certificate.getNotAfter().toInstant().toEpochMilli());
  }

  private void checkValidity(X509Certificate certificate) throws CertificateException {
    certificate.checkValidity(clock.selectValidationTime(certificate, credential.certificate()));
  }

  private void checkUsable(Credential replacement) throws IOException {
    try {
      replacement.verifyIntegrity();
      checkValidity(replacement.certificate());
      if (isRevoked(replacement)) {
        throw new GeneralSecurityException("it is revoked, or its authority is retired");
      }
    } catch (GeneralSecurityException invalid) {
      throw new IOException(
          "cannot use %s: %s".formatted(replacement.file(), invalid.getMessage()), invalid);
    }
  }

  /**
   * Reads the credential's file for later connections, if it has changed. The current credential
   * stays while the file is missing or invalid, as during a copy, or {@code check} refuses it.
   */
  public void reloadCredential(ReplacementCheck check) {
    // Not the lock of getContext, so that a slow disk delays no handshake.
    synchronized (fileLock) {
      readChangedFile(check);
    }
  }

  private synchronized void replaceCredential(Credential replacement) {
    credential = replacement;
    contexts.clear();
    checkOwnRevocation();
  }

  private void readChangedFile(ReplacementCheck check) {
    Path file = credential.file();
    if (file == null) {
      return;
    }
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      List<Object> version =
          List.of(
              attributes.lastModifiedTime(),
              attributes.size(),
              String.valueOf(attributes.fileKey()));
      if (!version.equals(fileVersion)) {
        Credential current = Credential.readFile(file);
        if (!current.equals(credential)) {
          checkUsable(current);
          check.checkReplacement(current);
          replaceCredential(current);
          LOG.info("Using the new credential in {}", file);
        }
        fileVersion = version;
      }
    } catch (IOException failure) {
      if (!fileVersion.equals(List.of(failure.toString()))) {
        fileVersion = List.of(failure.toString());
        LOG.warn("Keeping the previous credential: {}", failure.toString());
      }
    }
  }

  private synchronized SslContext getContext(Side side) {
    return contexts.computeIfAbsent(side, this::createContext);
  }

  private SslContext createContext(Side side) {
    try {
      ChainValidator chainValidator = new ChainValidator(credential, clock);
      SslContextBuilder builder;
      if (side == Side.NODE_CLIENT || side == Side.SITE_CLIENT) {
        builder =
            SslContextBuilder.forClient()
                .keyManager(credential.privateKey(), credential.certificate())
                .trustManager(chainValidator)
                .endpointIdentificationAlgorithm("HTTPS");
      } else {
        builder =
            SslContextBuilder.forServer(credential.privateKey(), credential.certificate())
                .trustManager(new ListenerTrustManager(chainValidator, side))
                .clientAuth(side == Side.HTTP_LISTENER ? ClientAuth.OPTIONAL : ClientAuth.REQUIRE);
      }
      return builder.protocols("TLSv1.3").option(OpenSslContextOption.USE_TASKS, false).build();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("cannot set up TLS for " + side, failure);
    }
  }

  /** Refuses a client during the handshake, so that it receives an alert and not a bare close. */
  private final class ListenerTrustManager implements X509TrustManager {
    private final X509TrustManager chainValidator;
    private final Side side;

    ListenerTrustManager(X509TrustManager chainValidator, Side side) {
      this.chainValidator = chainValidator;
      this.side = side;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      chainValidator.checkClientTrusted(chain, authType);
      // HTTP answers a revoked credential with a 401, which is clearer than an alert.
      if (side != Side.HTTP_LISTENER) {
        checkPeer(chain[0], side);
      }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      throw new CertificateException("a listener has no server to verify");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return chainValidator.getAcceptedIssuers();
    }
  }
}
