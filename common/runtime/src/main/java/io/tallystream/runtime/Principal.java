package io.tallystream.runtime;

/**
 * The authenticated party at the other end of a connection or request.
 *
 * @param name a node's name, a site's id in decimal, or the label of another credential
 */
public record Principal(Kind kind, String name) {
  /** The peer of a loopback listener that runs without credentials. It has every right. */
  public static final Principal LOCAL = new Principal(Kind.LOCAL, "local");

  /** The peer of a TLS connection that has no credential, or a revoked one. */
  public static final Principal ANONYMOUS = new Principal(Kind.ANONYMOUS, "anonymous");

  /** The kind of credential. */
  public enum Kind {
    LOCAL,
    ANONYMOUS,
    COORDINATOR,
    WORKER,
    LEDGER,
    /** Administers the cluster. */
    ADMIN,
    /** Reads the ledger. */
    READER,
    /** Reads status, metrics and the dashboard, which hold no subscriber data. */
    MONITOR,
    /** Sends the records of any site. */
    GATEWAY,
    /** Sends the records of one site. */
    SITE;

    public boolean isNode() {
      return this == COORDINATOR || this == WORKER || this == LEDGER;
    }
  }

  /** Returns whether this party may send records whose {@code site_id} is {@code siteId}. */
  public boolean maySendForSite(long siteId) {
    return kind == Kind.LOCAL
        || kind == Kind.GATEWAY
        || (kind == Kind.SITE && Long.parseLong(name) == siteId);
  }
}
