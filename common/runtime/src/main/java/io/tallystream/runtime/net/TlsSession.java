package io.tallystream.runtime.net;

import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.Identity;
import io.tallystream.runtime.security.RevocationList;
import io.tallystream.runtime.security.TlsContext;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Tracks who is at the other end of one TLS connection, as revocations arrive. */
public final class TlsSession {
  private final TlsContext context;
  private final TlsContext.Side side;
  private @Nullable Identity identity;
  private @Nullable RevocationList checkedList;
  private long expiryMillis;
  private long recordedHorizonMillis;

  public TlsSession(TlsContext context, TlsContext.Side side) {
    this.context = context;
    this.side = side;
  }

  /** Identifies the peer after a successful handshake. */
  public void authenticatePeer(SSLEngine engine) throws SSLException {
    identity = context.authenticatePeer(engine, side);
    expiryMillis =
        ((X509Certificate) engine.getSession().getPeerCertificates()[0])
            .getNotAfter()
            .toInstant()
            .toEpochMilli();
    context.getExpiringPeers().recordUse(identity.principal(), expiryMillis);
  }

  /** Returns the peer, or {@link Principal#ANONYMOUS} if it is unidentified or revoked. */
  @SuppressWarnings("ReferenceEquality") // Lists are immutable.
  public Principal getPrincipal() {
    RevocationList currentList = context.getRevocations();
    if (identity != null && currentList != checkedList) {
      checkedList = currentList;
      identity = currentList.isRevoked(identity) ? null : identity;
    }
    if (identity == null) {
      return Principal.ANONYMOUS;
    }
    long horizonMillis = context.getExpiringPeers().getHorizonMillis();
    if (expiryMillis < horizonMillis && horizonMillis != recordedHorizonMillis) {
      recordedHorizonMillis = horizonMillis;
      context.getExpiringPeers().recordUse(identity.principal(), expiryMillis);
    }
    return identity.principal();
  }
}
