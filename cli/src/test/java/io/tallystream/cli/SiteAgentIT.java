package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.NetUtil;
import io.tallystream.client.ClientOptions;
import io.tallystream.client.RecordBatch;
import io.tallystream.client.SpoolOptions;
import io.tallystream.client.TallyClient;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.security.Credential;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs sites with spools against real clusters. */
class SiteAgentIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int HALT_STATUS = 9;

  /** Claimed; sending and spooled, twice; deleted; acknowledged. */
  private static final int STEP_COUNT = 7;

  private static final int ROWS_PER_FILE = 1500;

  /** Runs the example, and halts the JVM when it logs its Nth step. */
  private static final String HALTING_AGENT =
      """
      class HaltingAgent {
        static int remainingStepCount = Integer.getInteger("haltStep");

        public static void main(String[] arguments) throws Exception {
          FileAgent.runAgent(arguments, step -> {
            if (--remainingStepCount == 0) Runtime.getRuntime().halt(9);
          });
        }
      }
      """;

  @TempDir Path directory;

  @Test
  void exampleAgentIsExactWhenKilledAtEachStep() throws Exception {
    String classpath = System.getProperty("java.class.path") + ":" + directory;
    Path source = Files.writeString(directory.resolve("HaltingAgent.java"), HALTING_AGENT);
    String[] compilerArguments = {
      "-proc:none",
      "-cp",
      classpath,
      "-d",
      directory.toString(),
      source.toString(),
      "../examples/agent/FileAgent.java"
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, compilerArguments))
        .isZero();
    Path input = Files.createDirectory(directory.resolve("input"));
    String content =
        "subscriber_id,event_time,uplink_bytes,downlink_bytes\n"
            + ("0012," + Instant.now() + ",1,2\n").repeat(ROWS_PER_FILE);
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster();
      for (int haltStep = 1; haltStep <= STEP_COUNT; haltStep++) {
        Files.writeString(input.resolve("usage.csv"), content);
        assertThat(runAgent(cluster, classpath, haltStep).exitCode()).isEqualTo(HALT_STATUS);
        // A new file with the same name and content arrives while the agent is down.
        Files.writeString(input.resolve("usage.csv"), content);
        runAgent(cluster, classpath, 0).requireSuccess();
        assertThat(input).isEmptyDirectory();
      }
      cluster.waitForEmptyBacklog();
      long recordCount = 2L * STEP_COUNT * ROWS_PER_FILE;
      cluster.waitForTotals("0012", recordCount, 2 * recordCount, recordCount);

      // This name is too long to take the claim's suffix.
      Files.writeString(input.resolve("a".repeat(240) + ".csv"), content.replace("0012,", "0013,"));
      runAgent(cluster, classpath, 0).requireSuccess();
      cluster.waitForTotals("0013", ROWS_PER_FILE, 2L * ROWS_PER_FILE, ROWS_PER_FILE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void siteUsesAnotherAddressOfItsEndpointsHost(boolean firstAddressListens) throws Exception {
    Path hostsFile =
        Files.writeString(directory.resolve("hosts"), "127.0.0.2 workers\n127.0.0.1 workers\n");
    Path input = Files.createDirectory(directory.resolve("input"));
    Files.writeString(
        input.resolve("usage.csv"),
        "subscriber_id,event_time,uplink_bytes,downlink_bytes\n0012," + Instant.now() + ",1,2\n");
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster();

      int port = listReceivers(cluster).get(0).port();
      try (ServerSocket silentSocket = new ServerSocket()) {
        if (firstAddressListens) {
          silentSocket.bind(
              new InetSocketAddress(
                  NetUtil.createInetAddressFromIpAddressString("127.0.0.2"), port));
        }
        Tally.runProcess(
                new ProcessBuilder(
                    System.getProperty("java.home") + "/bin/java",
                    "-Djdk.net.hosts.file=" + hostsFile,
                    "-cp",
                    System.getProperty("java.class.path"),
                    "../examples/agent/FileAgent.java",
                    "7",
                    input.toString(),
                    directory.resolve("spool").toString(),
                    "workers:" + port))
            .requireSuccess();
      }

      cluster.waitForTotals("0012", 1, 2, 1);
    }
  }

  @Test
  void siteUsesExtraTlsNameSurvivesRevocationAndExportsRefusals() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createTlsCluster();
      runCredentials(cluster, "issue", "--site=7");
      ClientOptions options =
          ClientOptions.forReceivers(
                  List.of(new Endpoint("localhost", listReceivers(cluster).get(0).port())))
              .withSchema(UsageRecord.SCHEMA)
              .withCredential(
                  Credential.readFile(cluster.directory.resolve("credentials/site/7.pem")));
      Path spool = directory.resolve("spool");
      try (TallyClient client = TallyClient.connect(options, new SpoolOptions(spool, 1 << 20))) {
        waitForProblem(client, "certificate does not name this address");
        runCredentials(cluster, "issue", "--node=worker-0", "--tls-name=localhost");
        ProcessHandle worker = cluster.openCluster().findProcess("worker-0").orElseThrow();
        worker.destroyForcibly();
        waitUpToTimeout().until(() -> cluster.openCluster().findProcess("worker-0").isEmpty());
        cluster.runClusterCommand("start").requireSuccess();
        client.sendRecords(client.assignIds(7, createBatch())).join();
        client.flush(TIMEOUT);

        runCredentials(cluster, "revoke", "--site=7");
        client.sendRecords(client.assignIds(7, createBatch())).join();
        waitForProblem(client, "refused this site's credential");
        assertThat(client.getStatus().pendingRecordCount()).isEqualTo(1);
        runCredentials(cluster, "issue", "--site=7");
        client.flush(TIMEOUT);

        client.sendRecords(client.assignIds(8, createBatch())).join();
        assertThatThrownBy(() -> client.flush(TIMEOUT)).hasMessageContaining("site_id=8");
        assertThat(runTally("spool", "status", spool).errors()).contains("in use");
      }

      assertThat(runTally("spool", "status", spool).requireSuccess())
          .contains("Refused records: 1", "does not cover site_id=8");
      Path exported = directory.resolve("refused.jsonl");
      runTally("spool", "export", spool, "--output", exported, "--remove").requireSuccess();
      assertThat(runTally("spool", "status", spool).requireSuccess())
          .contains("Refused records: 0");
      cluster.sendFile(exported).requireSuccess();
      cluster.waitForEmptyBacklog();
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(
                          runTally("ledger", "export", "-d", cluster.directory, "--format=csv")
                              .output())
                      .contains("0012,3,6,3"));
    }
  }

  private static void waitForProblem(TallyClient client, String expectedText) {
    waitUpToTimeout()
        .untilAsserted(() -> assertThat(client.getStatus().lastProblem()).contains(expectedText));
  }

  private static void runCredentials(ClusterFixture cluster, String... arguments) {
    List<Object> command = new ArrayList<>(List.of("credentials"));
    command.addAll(List.of(arguments));
    command.add("--directory=" + cluster.directory);
    runTally(command.toArray()).requireSuccess();
  }

  private static RecordBatch createBatch() {
    return new RecordBatch(UsageRecord.SCHEMA)
        .addRecord(
            Map.of(
                "subscriber_id",
                "0012",
                "event_time",
                Instant.now(),
                "uplink_bytes",
                1,
                "downlink_bytes",
                2));
  }

  private static List<Endpoint> listReceivers(ClusterFixture cluster) {
    return cluster.openCluster().getConfig().spec().getNodes(Role.WORKER).stream()
        .map(NodeSpec::getSiteEndpoint)
        .toList();
  }

  private Tally.Result runAgent(ClusterFixture cluster, String classpath, int haltStep) {
    return Tally.runProcess(
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx128m",
            "-XX:TieredStopAtLevel=1",
            "-DhaltStep=" + haltStep,
            "-cp",
            classpath,
            "HaltingAgent",
            "7",
            directory.resolve("input").toString(),
            directory.resolve("spool").toString(),
            listReceivers(cluster).get(0).toString()));
  }
}
