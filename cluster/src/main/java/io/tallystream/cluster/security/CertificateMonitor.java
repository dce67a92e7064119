package io.tallystream.cluster.security;

import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.security.Credential;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Reports to the leader that a certificate which this node uses expires within 30 days. */
public record CertificateMonitor(String nodeName, Credential credential) {
  private static final AlarmType NODE_EXPIRY =
      new AlarmType(
          "certificate_expiring",
          "Run 'tally credentials issue --node NAME', copy the file to the node and restart it. Renew the credentials of sites and clients that were issued with it too.");
  private static final AlarmType AUTHORITY_EXPIRY =
      new AlarmType(
          "authority_expiring",
          "Stop the cluster, move its credentials directory away, run 'tally cluster init', and replace every credential.");
  private static final Duration NOTICE = Duration.ofDays(30);
  private static final long INTERVAL_MILLIS = 5_000;

  /** Starts the checks. Call on the main event loop. */
  public void start(NodeEnvironment environment, ClusterSpec spec, Messenger messenger) {
    environment
        .getEventLoop()
        .scheduleRepeating(
            INTERVAL_MILLIS,
            () -> {
              for (Alarm alarm :
                  listAlarms(Instant.ofEpochMilli(environment.getWallClockMillis()))) {
                Envelope.Builder envelope = Envelope.newBuilder().setNodeAlarm(alarm);
                spec.getNodes(Role.COORDINATOR)
                    .forEach(coordinator -> messenger.sendMessage(coordinator.name(), envelope));
              }
            });
  }

  List<Alarm> listAlarms(Instant now) {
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
    return alarms;
  }

  private static Instant getExpiry(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }
}
