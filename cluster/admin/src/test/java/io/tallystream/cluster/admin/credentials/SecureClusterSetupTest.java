package io.tallystream.cluster.admin.credentials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.cluster.security.CertificateMonitor;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.ExpiringPeers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecureClusterSetupTest {
  @TempDir Path directory;
  private Path file;

  @BeforeEach
  void initializeCluster() throws IOException {
    file = Files.createDirectory(directory.resolve("cluster")).resolve("cluster.conf");
    Path jar = Files.writeString(directory.resolve("job.jar"), "code");
    Path password = Files.writeString(directory.resolve("password"), "secret");
    ClusterTemplate template =
        new ClusterTemplate()
            .setTls(true)
            .setHostResolver(name -> "host-" + name.charAt(name.length() - 1))
            .setJob(new JobConfig("com.example.Job", Map.of(), List.of(jar)))
            .setLedgerDatabase(
                ClusterConfig.parseDatabase("jdbc:postgresql://127.0.0.1/billing", password));
    SecureClusterSetup.copyInputFiles(template.createConfig(file), template);
    Files.writeString(file, template.formatConfig());
    writeBundles();
  }

  @Test
  void bundlesHaveJarAndOnlyLedgerHostHasPassword() {
    ClusterConfig ledgerHost = readBundle("host-0");
    ClusterConfig otherHost = readBundle("host-1");

    assertThat(otherHost.job().classpath().get(0))
        .startsWith(otherHost.file().getParent())
        .hasContent("code");
    assertThat(ledgerHost.ledgerDatabase().passwordFile())
        .startsWith(ledgerHost.file().getParent())
        .hasContent("secret");
    assertThat(otherHost.ledgerDatabase().passwordFile()).doesNotExist();
  }

  @Test
  void reissuesOnlyCertificatesOfChangedHost() throws IOException {
    Credential unchanged = readCredential("host-1", "worker-1");
    Files.writeString(file, Files.readString(file).replace("host-2", "host-9"));

    writeBundles();

    assertThat(CredentialStore.namesHost(readCredential("host-9", "worker-2"), "host-9")).isTrue();
    assertThat(readCredential("host-1", "worker-1").certificate())
        .isEqualTo(unchanged.certificate());
  }

  @Test
  void raisesAlarmThirtyDaysBeforeExpiry() {
    Credential credential = readCredential("host-1", "worker-1");
    CertificateMonitor monitor =
        new CertificateMonitor("worker-1", credential, new ExpiringPeers());
    Instant expiry = credential.certificate().getNotAfter().toInstant();

    assertThat(monitor.listAlarms(expiry.minus(Duration.ofDays(31)))).isEmpty();
    assertThat(monitor.listAlarms(expiry.minus(Duration.ofDays(29))))
        .extracting(Alarm::getCode)
        .containsExactly("certificate_expiring");
  }

  @Test
  void namesAnExpiringSiteUntilItPresentsALaterCertificate() {
    ExpiringPeers peers = new ExpiringPeers();
    Credential credential = readCredential("host-1", "worker-1");
    CertificateMonitor monitor = new CertificateMonitor("worker-1", credential, peers);
    Instant now = credential.certificate().getNotBefore().toInstant();
    Instant expiry = now.plus(Duration.ofDays(29));
    Principal site = new Principal(Principal.Kind.SITE, "60");
    assertThat(monitor.listAlarms(now)).isEmpty();

    peers.recordUse(site, expiry.toEpochMilli());
    peers.recordUse(new Principal(Principal.Kind.WORKER, "worker-2"), expiry.toEpochMilli());
    assertThat(monitor.listAlarms(now))
        .extracting(Alarm::getCause)
        .containsExactly(
            "The certificates of 1 clients of worker-1 expire within 30 days; the earliest: site 60 at "
                + expiry
                + ".");

    peers.recordUse(site, now.plus(Duration.ofDays(31)).toEpochMilli());
    assertThat(monitor.listAlarms(now)).isEmpty();

    // A second host of the site still has the earlier one.
    peers.recordUse(site, expiry.toEpochMilli());
    peers.recordUse(site, now.plus(Duration.ofDays(31)).toEpochMilli());
    assertThat(monitor.listAlarms(now)).hasSize(1);
  }

  @Test
  void refusesARevocationThatWouldPreventLaterOnes() throws IOException {
    CredentialStore store = ClusterConfig.readFile(file).getCredentialStore();
    List<Principal> sites =
        LongStream.range(0, 200_000)
            .mapToObj(
                index -> new Principal(Principal.Kind.SITE, Long.toString(Long.MAX_VALUE - index)))
            .toList();

    assertThatThrownBy(() -> store.revokePrincipals(sites))
        .hasMessageContaining("nothing was revoked");
    assertThat(
            store
                .revokePrincipals(sites.subList(0, 40_000))
                .getText()
                .lines()
                .filter(line -> line.startsWith("SITE:"))
                .count())
        .isEqualTo(40_000);
  }

  private void writeBundles() throws IOException {
    ClusterConfig config = ClusterConfig.readFile(file);
    SecureClusterSetup.createMissingCredentials(config);
    SecureClusterSetup.writeHostBundles(config);
  }

  private ClusterConfig readBundle(String host) {
    return ClusterConfig.readFile(file.resolveSibling("hosts/" + host + "/cluster.conf"));
  }

  private Credential readCredential(String host, String nodeName) {
    ClusterConfig config = readBundle(host);
    return config.readCredential(CredentialStore.getPrincipal(config.getNode(nodeName)));
  }

  @Test
  void issuesCertificateForNewHostOnlyIfCurrentOneIsValid(@TempDir Path clusterDirectory)
      throws IOException {
    ClusterConfig config =
        new ClusterTemplate().setTls(true).createConfig(clusterDirectory.resolve("cluster.conf"));
    SecureClusterSetup.createMissingCredentials(config);
    CredentialStore store = config.getCredentialStore();
    NodeSpec moved = new NodeSpec("worker-0", Role.WORKER, "domain", "127.0.0.9", 1, 2, 3);
    List<Principal> principals = List.of(CredentialStore.getPrincipal(moved));
    store.revokePrincipals(principals);
    for (boolean reissued : List.of(false, true)) {
      store.issueInitialCredentials(
          principals,
          config
              .spec()
              .withNodes(
                  config.spec().nodes().stream()
                      .map(node -> node.name().equals(moved.name()) ? moved : node)
                      .toList()));
      assertThat(CredentialStore.namesHost(store.readCredential(principals.get(0)), moved.host()))
          .isEqualTo(reissued);
      store.issueCredentials(principals, config.spec(), CredentialStore.DEFAULT_VALIDITY);
    }
  }
}
