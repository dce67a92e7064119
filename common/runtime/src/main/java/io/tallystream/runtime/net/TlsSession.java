package io.tallystream.runtime.net;

import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.Identity;
import io.tallystream.runtime.security.RecentClients;
import io.tallystream.runtime.security.RecentClients.ReconnectRequest;
import io.tallystream.runtime.security.RevocationList;
import io.tallystream.runtime.security.TlsContext;
import io.tallystream.runtime.security.TlsContext.Peer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Tracks who is at the other end of one TLS connection, for as long as its credential is valid. */
@SuppressWarnings("ReferenceEquality") // A change replaces the list, credential or request.
public final class TlsSession {
  private final TlsContext context;
  private final TlsContext.Side side;
  private @Nullable Peer peer;
  private @Nullable RevocationList checkedList;
  private @Nullable Credential checkedCredential;
  private boolean reconnectRequired;

  /** A request to reconnect applies only after the first message, before which a client is new. */
  private boolean used;

  private @Nullable ReconnectRequest initialRequest;
  private long recordedHorizonMillis;
  private long recordedIntervalNumber = -1;

  public TlsSession(TlsContext context, TlsContext.Side side) {
    this.context = context;
    this.side = side;
  }

  /** Identifies the peer after a successful handshake. */
  public void authenticatePeer(SSLEngine engine) throws SSLException {
    peer = context.authenticatePeer(engine, side);
    context.getExpiringPeers().recordUse(peer.identity().principal(), peer.expiryMillis());
    recordUse(peer);
  }

  /** Returns the peer, or {@link Principal#ANONYMOUS} if it is unidentified or has lost access. */
  public Principal getPrincipal() {
    checkPeer();
    if (peer == null) {
      return Principal.ANONYMOUS;
    }
    if (!used) {
      used = true;
      initialRequest = context.getRecentClients().getReconnectRequest();
    }
    recordUse(peer);
    return peer.identity().principal();
  }

  /**
   * Returns whether the certificate of the handshake has expired or is superseded by a rotation, so
   * that the peer may have a valid one for a new connection.
   */
  public boolean isReconnectRequired() {
    checkPeer();
    return reconnectRequired;
  }

  private void checkPeer() {
    if (peer == null) {
      return;
    }
    RevocationList list = context.getRevocations();
    Credential credential = context.getCredential();
    boolean changed = list != checkedList || credential != checkedCredential;
    checkedList = list;
    checkedCredential = credential;
    reconnectRequired =
        context.isExpired(peer.expiryMillis())
            || (changed && !context.isTrustedAuthority(peer.issuer()))
            || isReconnectRequested(peer);
    if (reconnectRequired || (changed && list.isRevoked(peer.identity()))) {
      peer = null;
    }
  }

  private boolean isReconnectRequested(Peer current) {
    ReconnectRequest request = context.getRecentClients().getReconnectRequest();
    return used
        && request != null
        && request != initialRequest
        && !current.identity().principal().kind().isNode()
        && !request.expectedIssuer().equals(current.issuer().getSubjectX500Principal());
  }

  private void recordUse(Peer current) {
    Identity identity = current.identity();
    long horizonMillis = context.getExpiringPeers().getHorizonMillis();
    if (current.expiryMillis() < horizonMillis && horizonMillis != recordedHorizonMillis) {
      recordedHorizonMillis = horizonMillis;
      context.getExpiringPeers().recordUse(identity.principal(), current.expiryMillis());
    }
    RecentClients clients = context.getRecentClients();
    if (recordedIntervalNumber != clients.getIntervalNumber()
        && !identity.principal().kind().isNode()) {
      recordedIntervalNumber = clients.getIntervalNumber();
      clients.recordUse(identity, current.issuer().getSubjectX500Principal());
    }
  }
}
