package io.tallystream.http;

import io.tallystream.runtime.Principal;
import io.tallystream.runtime.Principal.Kind;
import io.tallystream.runtime.security.AdminSecret;

/** The right that a route requires. The server checks it before it reads the request's body. */
public enum Access {
  /** No credential: health checks and static assets. */
  PUBLIC,
  /** Any credential: the identity of the history, which senders and readers store. */
  AUTHENTICATED,

  /** Status, metrics and dashboard data, none of which names a subscriber. */
  MONITOR,
  /** The ledger's content. */
  READ,
  /** Sending records. The handler also checks {@link Principal#maySendForSite}. */
  INGEST,
  /** The job's input fields, which senders and the readers of archived records need. */
  SCHEMA,
  /** Reporting a source's backlog, which holds the watermark of every site. */
  GATEWAY,
  /** Reading and updating the source registry. */
  SOURCES,
  /** Changing the cluster. Without TLS, the request must also carry the {@link AdminSecret}. */
  ADMIN;

  /** Returns whether {@code principal} has this right. */
  public boolean isGrantedTo(Principal principal) {
    Kind kind = principal.kind();
    return kind == Kind.LOCAL
        || switch (this) {
          case PUBLIC -> true;
          case AUTHENTICATED -> kind != Kind.ANONYMOUS;
          case MONITOR -> kind == Kind.MONITOR || kind == Kind.READER || kind == Kind.ADMIN;
          case READ -> kind == Kind.READER;
          case INGEST -> kind == Kind.SITE || kind == Kind.GATEWAY;
          case SCHEMA -> INGEST.isGrantedTo(principal) || READ.isGrantedTo(principal);
          case GATEWAY -> kind == Kind.GATEWAY;
          case SOURCES -> kind == Kind.GATEWAY || kind == Kind.ADMIN;
          case ADMIN -> kind == Kind.ADMIN;
        };
  }
}
