package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.CSV_HEADER;
import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.admin.local.LaunchOptions;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.admin.local.Ports;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.Identity;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A TLS cluster on three loopback addresses, each of which has only its own host's files. */
@EnabledOnOs(OS.LINUX)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SecurityIT {
  private static final List<String> HOSTS = List.of("127.0.0.2", "127.0.0.3", "127.0.0.4");
  private static final String SUBSCRIBER_ID = "262019876543210";
  private static final String ANONYMOUS = "anonymous";
  private static final int HANDSHAKE_FAILED = -1;

  private final Map<String, HttpClient> clientsByCredential = new HashMap<>();
  private Path directory;
  private ClusterConfig config;

  @BeforeAll
  void startCluster(@TempDir Path parent) {
    directory = parent.resolve("admin");
    runTally(
            "cluster",
            "init",
            "-d",
            directory,
            "--hosts",
            String.join(",", HOSTS),
            "--partitions=8",
            "--batch-interval=100ms",
            "--base-port=" + Ports.findFreeRange(200))
        .requireSuccess();
    runTally("credentials", "issue", "-d", directory, "--site", "1-3", "--reader", "billing")
        .requireSuccess();
    config = ClusterConfig.readFile(directory.resolve(ClusterConfig.FILE_NAME));
    config.spec().nodes().forEach(node -> openHost(node.host()).startNode(node.name()));
    for (NodeSpec node : config.spec().nodes()) {
      waitUpToTimeout().until(() -> getStatus(ANONYMOUS, node.name(), "/ready") == 200);
    }
  }

  @AfterAll
  void stopCluster() {
    HOSTS.forEach(host -> openHost(host).stopCluster());
  }

  @Test
  void runningNodeAdoptsItsRenewedCredentialAndNoOther() throws Exception {
    Path host = directory.resolve("hosts/127.0.0.2");
    Path installed = host.resolve("credentials/nodes/ledger-0.pem");
    Credential original = Credential.readFile(installed);

    Files.write(installed, Files.readAllBytes(getCredentialFile("nodes/coordinator-0")));
    waitUpToTimeout()
        .untilAsserted(
            () ->
                assertThat(host.resolve("logs/ledger-0.log"))
                    .content()
                    .contains("Keeping the previous credential", "it was issued to"));
    assertThat(fetchCertificate("ledger-0")).isEqualTo(original.certificate());

    runTally("credentials", "issue", "-d", directory, "--node", "ledger-0").requireSuccess();
    Files.write(installed, Files.readAllBytes(getCredentialFile("nodes/ledger-0")));
    waitUpToTimeout()
        .untilAsserted(
            () ->
                assertThat(fetchCertificate("ledger-0"))
                    .isEqualTo(readCredential("nodes/ledger-0").certificate())
                    .isNotEqualTo(original.certificate()));
  }

  private Certificate fetchCertificate(String nodeName) throws Exception {
    Endpoint endpoint = config.getNode(nodeName).getHttpEndpoint();
    try (SSLSocket socket =
        (SSLSocket)
            createAnonymousContext()
                .getSocketFactory()
                .createSocket(endpoint.host(), endpoint.port())) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  @Test
  void filesAreOwnerOnlyAndHostsGetNoOtherSecrets() throws IOException {
    Path bundle = directory.resolve("hosts/127.0.0.3/credentials");
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".pem")).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .isEqualTo("rw-------");
      }
    }
    try (Stream<Path> files = Files.walk(bundle)) {
      assertThat(files.filter(Files::isRegularFile).map(file -> bundle.relativize(file).toString()))
          .containsExactlyInAnyOrder(
              "ca.crt",
              "revocations.txt",
              "monitor/default.pem",
              "nodes/coordinator-1.pem",
              "nodes/ledger-1.pem",
              "nodes/worker-1.pem");
    }
  }

  @Test
  void eachRouteAcceptsOnlyItsRight() throws Exception {
    List<String> credentials =
        List.of(
            ANONYMOUS,
            "site/1",
            "gateway/default",
            "monitor/default",
            "reader/default",
            "admin/default",
            "nodes/worker-0");
    Map<List<String>, List<Integer>> expectedStatuses =
        Map.of(
            List.of("worker-1", "/health"), List.of(200, 200, 200, 200, 200, 200, 200),
            List.of("worker-1", "/metrics"), List.of(401, 403, 403, 200, 200, 200, 403),
            List.of("coordinator-1", "/v1/status"), List.of(401, 403, 403, 200, 200, 200, 403),
            List.of("ledger-0", "/v1/status"), List.of(401, 403, 403, 200, 200, 200, 403),
            List.of("ledger-0", "/v1/totals"), List.of(401, 403, 403, 403, 200, 403, 403),
            List.of("ledger-0", "/v1/batches/999999/rejects"),
                List.of(401, 403, 403, 403, 404, 403, 403),
            List.of("worker-1", "/v1/schema-version"), List.of(401, 200, 200, 403, 200, 403, 403),
            List.of("worker-1", "/v1/revocations"), List.of(401, 403, 403, 403, 403, 200, 403));
    waitUpToTimeout().until(() -> getStatus("site/1", "worker-1", "/v1/schema-version") == 200);
    for (var route : expectedStatuses.entrySet()) {
      for (int index = 0; index < credentials.size(); index++) {
        assertThat(getStatus(credentials.get(index), route.getKey().get(0), route.getKey().get(1)))
            .as("%s with %s", route.getKey(), credentials.get(index))
            .isEqualTo(route.getValue().get(index));
      }
    }
    for (String credential : List.of("monitor/default", "reader/default", "admin/default")) {
      assertThat(postRecord(credential, "worker-0", 9, 0)).isEqualTo(403);
    }
    assertThat(postRecord(ANONYMOUS, "worker-0", 9, 0)).isEqualTo(401);
  }

  @Test
  void onlyAGatewayReportsASourceBacklog() throws Exception {
    HttpRequest.Builder report =
        createRequest("coordinator-0", "/v1/time/sources/test")
            .PUT(HttpRequest.BodyPublishers.ofString("finished"));

    assertThat(sendRequest("site/1", report)).isEqualTo(403);
    // A follower answers 503.
    assertThat(sendRequest("gateway/default", report)).isIn(200, 503);
  }

  @Test
  void everyHttpPortRefusesPlaintextAndAnotherClustersCredential() throws Exception {
    Path otherDirectory = directory.resolveSibling("other");
    runTally("cluster", "init", "-d", otherDirectory).requireSuccess();
    Credential foreign =
        Credential.readFile(otherDirectory.resolve("credentials/admin/default.pem"));
    Credential trusting =
        new Credential(
            foreign.privateKey(),
            foreign.certificate(),
            readCredential("admin/default").authorityCertificate());
    Files.writeString(getCredentialFile("foreign"), trusting.formatPem());

    for (NodeSpec node : config.spec().nodes()) {
      assertThat(getStatus("foreign", node.name(), "/metrics")).isIn(401, HANDSHAKE_FAILED);
      URI plaintext = URI.create("http://" + node.getHttpEndpoint() + "/health");
      assertThat(sendRequest(ANONYMOUS, HttpRequest.newBuilder(plaintext)))
          .isEqualTo(HANDSHAKE_FAILED);
    }
    Files.delete(getCredentialFile("foreign"));
  }

  @Test
  void onlyGatewaysAndAdministratorsUseTheSourceRegistry() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("without-ids.csv"),
            "subscriber_id,event_time,uplink_bytes,downlink_bytes\n9,2027-01-01T00:00:00Z,1,1\n");
    // The row is declared billed, so that the other tests' totals do not change.
    Function<String, Tally.Result> registerFile =
        credential ->
            runTally(
                "send",
                file,
                "--assign-ids",
                "--source-name=north",
                "--billed-rows=1",
                "-d",
                directory,
                "--credential",
                getCredentialFile(credential));

    assertThat(registerFile.apply("site/1").errors()).contains("source registry with status=403");
    registerFile.apply("gateway/default").requireSuccess();
    assertThat(runTally("files", "list", "-d", directory).requireSuccess()).contains("north");
  }

  @Test
  void siteSendsOnlyItsOwnIdAndLogsHoldNoSubscriberId() throws Exception {
    waitUpToTimeout().until(() -> postRecord("site/1", "worker-0", 1, 0) == 200);
    assertThat(postRecord("site/1", "worker-0", 2, 0)).isEqualTo(403);
    sendFile("site/1", 1, 1).requireSuccess();
    assertThat(sendFile("site/1", 2, 1).errors()).contains("does not cover site_id=2");
    sendFile("gateway/default", 2, 2).requireSuccess();

    HttpRequest totals =
        createRequest("ledger-0", "/v1/totals?subscriber_id=" + SUBSCRIBER_ID).build();
    waitUpToTimeout()
        .untilAsserted(
            () ->
                assertThat(
                        getClient("reader/default")
                            .send(totals, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .contains("\"record_count\":3"));
    for (NodeSpec node : config.spec().nodes()) {
      assertThat(Files.readString(openHost(node.host()).getLogFile(node.name())))
          .doesNotContain(SUBSCRIBER_ID, "PRIVATE KEY");
    }
  }

  @Test
  void revocationReachesRunningAndStoppedNodesAndAllowsReissue() throws Exception {
    assertThat(getStatus("reader/billing", "ledger-0", "/v1/totals")).isEqualTo(200);
    waitUpToTimeout().until(() -> postRecord("site/3", "worker-0", 3, 0) == 200);
    openHost(HOSTS.get(2)).stopNode("worker-2");

    Tally.Result revocation =
        runTally("credentials", "revoke", "-d", directory, "--site", "3", "--reader", "billing");

    assertThat(revocation.exitCode()).isEqualTo(1);
    assertThat(revocation.errors()).contains("not confirmed by worker-2");
    assertThat(getStatus("reader/billing", "ledger-0", "/v1/totals")).isEqualTo(401);
    assertThat(postRecord("site/3", "worker-0", 3, 0)).isEqualTo(401);
    assertThat(sendFile("site/3", 3, 0, "--timeout=3s").exitCode()).isNotZero();
    openHost(HOSTS.get(2)).startNode("worker-2");
    waitUpToTimeout().until(() -> postRecord("site/3", "worker-2", 3, 0) == 401);

    runTally("credentials", "issue", "-d", directory, "--site", "3").requireSuccess();
    clientsByCredential.remove("site/3");
    waitUpToTimeout().until(() -> postRecord("site/3", "worker-2", 3, 0) == 200);
  }

  @Test
  void refusesToRevokeAMistypedName() {
    Tally.Result result = runTally("credentials", "revoke", "-d", directory, "--reader", "biling");

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errors()).contains("nothing was revoked", "name=biling");
    runTally("credentials", "revoke", "-d", directory, "--reader", "biling", "--unknown-holder")
        .requireSuccess();
  }

  @Test
  void keepsTheCredentialOfAWorkerThatHasNotConfirmedItsRemoval(@TempDir Path parent)
      throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(parent.resolve("cluster"))) {
      cluster.createTlsCluster();
      cluster.openCluster().stopNode("worker-2");

      Tally.Result result = cluster.runClusterCommand("remove-worker", "worker-2", "--accept-loss");

      result.requireSuccess();
      CredentialStore store = cluster.openCluster().getConfig().getCredentialStore();
      Principal removed = new Principal(Principal.Kind.WORKER, "worker-2");
      assertThat(
              store
                  .readRevocations(store.readCredential(removed))
                  .isRevoked(new Identity(removed, 0)))
          .isFalse();
      assertThat(result.output() + result.errors())
          .contains("tally credentials revoke --node worker-2");
    }
  }

  @Test
  void revokesTheCredentialOfARemovedWorker(@TempDir Path parent) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(parent.resolve("cluster"))) {
      cluster.createTlsCluster();
      cluster.runClusterCommand("remove-worker", "worker-2").requireSuccess();

      CredentialStore store = cluster.openCluster().getConfig().getCredentialStore();
      Principal removed = new Principal(Principal.Kind.WORKER, "worker-2");
      assertThat(
              store
                  .readRevocations(store.readCredential(removed))
                  .isRevoked(new Identity(removed, 0)))
          .isTrue();
      runTally("credentials", "revoke", "-d", cluster.directory, "--node", "worker-2")
          .requireSuccess();
      assertThat(
              runTally("credentials", "revoke", "-d", cluster.directory, "--node", "wroker-2")
                  .errors())
          .contains("no node named wroker-2");
      cluster.runClusterCommand("add-worker").requireSuccess();
      assertThat(cluster.getStatus().findValuesAsText("name")).contains("worker-3");
    }
  }

  @Test
  void revokesTheAdministratorFromAnOldCopyOfTheDirectory(@TempDir Path parent) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(parent.resolve("cluster"))) {
      cluster.createTlsCluster();
      Path copy = Files.createDirectory(parent.resolve("copy"));
      Tally.runProcess(
              new ProcessBuilder("cp", "-a", "cluster.conf", "credentials", copy.toString())
                  .directory(cluster.directory.toFile()))
          .requireSuccess();
      runTally("credentials", "revoke", "-d", cluster.directory, "--admin", "default")
          .requireSuccess();
      runTally("job", "status", "-d", cluster.directory).requireSuccess();

      runTally("credentials", "revoke", "-d", copy, "--admin", "default").requireSuccess();

      assertThat(runTally("job", "status", "-d", cluster.directory).errors())
          .contains("unrevoked client certificate");
    }
  }

  private LocalCluster openHost(String host) {
    return LocalCluster.openCluster(
        directory.resolve("hosts").resolve(host), LaunchOptions.DEFAULT);
  }

  private Tally.Result sendFile(String credential, int siteId, int sequence) throws IOException {
    return sendFile(credential, siteId, sequence, "--timeout=60s");
  }

  private Tally.Result sendFile(String credential, int siteId, int sequence, String timeoutOption)
      throws IOException {
    Path file = Files.writeString(directory.resolve("input.csv"), formatCsv(siteId, sequence));
    return runTally(
        "send",
        file,
        "-d",
        directory,
        "--credential",
        getCredentialFile(credential),
        timeoutOption);
  }

  /** Site 3 has a subscriber of its own, so that the tests' totals are independent. */
  private static String formatCsv(int siteId, int sequence) {
    return CSV_HEADER
        + "%s,1,%s,%s,2027-01-01T00:00:00Z,1,1\n"
            .formatted(siteId, sequence, siteId == 3 ? "3" : SUBSCRIBER_ID);
  }

  private int postRecord(String credential, String nodeName, int siteId, int sequence)
      throws Exception {
    return sendRequest(
        credential,
        createRequest(nodeName, "/v1/records")
            .header("Content-Type", "text/csv")
            .POST(HttpRequest.BodyPublishers.ofString(formatCsv(siteId, sequence))));
  }

  private int getStatus(String credential, String nodeName, String path) throws Exception {
    return sendRequest(credential, createRequest(nodeName, path));
  }

  private HttpRequest.Builder createRequest(String nodeName, String path) {
    return HttpRequest.newBuilder(URI.create(config.getHttpUrl(config.getNode(nodeName)) + path))
        .timeout(Duration.ofMinutes(1));
  }

  private int sendRequest(String credential, HttpRequest.Builder request) throws Exception {
    HttpClient client = getClient(credential);
    try {
      return client.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    } catch (IOException closed) {
      return HANDSHAKE_FAILED;
    }
  }

  /** A client keeps its connections, so a revocation is tested on an open one. */
  private HttpClient getClient(String credential) throws IOException, GeneralSecurityException {
    if (!clientsByCredential.containsKey(credential)) {
      SSLContext context =
          credential.equals(ANONYMOUS)
              ? createAnonymousContext()
              : readCredential(credential).createSslContext();
      clientsByCredential.put(
          credential,
          HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(context).build());
    }
    return clientsByCredential.get(credential);
  }

  private SSLContext createAnonymousContext() throws IOException, GeneralSecurityException {
    KeyStore anchors = KeyStore.getInstance("JKS");
    anchors.load(null, null);
    anchors.setCertificateEntry("ca", readCredential("monitor/default").authorityCertificate());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(anchors);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  private Credential readCredential(String name) throws IOException {
    return Credential.readFile(getCredentialFile(name));
  }

  private Path getCredentialFile(String name) {
    return directory.resolve("credentials/" + name + ".pem");
  }
}
