package io.tallystream.cluster.security;

import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.runtime.Principal.Kind;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.ExpiringPeers;
import io.tallystream.runtime.security.ExpiringPeers.Peer;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Finds the certificates that this node or its clients use and that expire within 30 days. */
public record CertificateMonitor(String nodeName, Credential credential, ExpiringPeers peers) {
  private static final AlarmType NODE_EXPIRY =
      new AlarmType(
          "certificate_expiring",
          "Run 'tally credentials issue --node {subject}', and copy the file to the node.");
  private static final AlarmType AUTHORITY_EXPIRY =
      new AlarmType(
          "authority_expiring",
          "Run 'tally credentials rotate-authority start', and follow the steps that it prints.");
  private static final AlarmType CLIENT_EXPIRY =
      new AlarmType(
          "client_certificate_expiring",
          "Issue each credential again, as with 'tally credentials issue --site ID', and replace its holder's file.");
  private static final Duration NOTICE = Duration.ofDays(30);
  private static final int MAX_NAMED_CLIENTS = 10;

  /** Nodes report their own certificates. */
  private static final List<Kind> NODE_KINDS = List.of(Kind.COORDINATOR, Kind.WORKER, Kind.LEDGER);

  /** Call it periodically; a client's use counts from the first call on. */
  public List<Alarm> listAlarms(Instant now) {
    List<Alarm> alarms = new ArrayList<>();
    Instant nodeExpiry = getExpiry(credential.certificate());
    if (now.plus(NOTICE).isAfter(nodeExpiry)) {
      alarms.add(
          NODE_EXPIRY.createAlarm(
              nodeName, "The certificate of %s expires at %s.".formatted(nodeName, nodeExpiry)));
    }
    Instant authorityExpiry = getExpiry(credential.authorityCertificate());
    if (now.plus(NOTICE).isAfter(authorityExpiry)) {
      alarms.add(
          AUTHORITY_EXPIRY.createAlarm(
              "", "The authority's certificate expires at %s.".formatted(authorityExpiry)));
    }
    List<Peer> clients =
        peers.advanceHorizon(now.plus(NOTICE)).stream()
            .filter(peer -> !NODE_KINDS.contains(peer.principal().kind()))
            .toList();
    if (!clients.isEmpty()) {
      alarms.add(CLIENT_EXPIRY.createAlarm(nodeName, describeClients(clients)));
    }
    return alarms;
  }

  private String describeClients(List<Peer> clients) {
    return "The certificates of %d clients of %s expire within 30 days; the earliest: %s."
        .formatted(
            clients.size(),
            nodeName,
            clients.stream()
                .limit(MAX_NAMED_CLIENTS)
                .map(
                    peer ->
                        "%s %s at %s"
                            .formatted(
                                peer.principal().kind().name().toLowerCase(Locale.ROOT),
                                peer.principal().name(),
                                peer.expiry()))
                .collect(Collectors.joining(", ")));
  }

  private static Instant getExpiry(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }
}
