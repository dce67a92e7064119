package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cli.common.ExitCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The options, credentials and classpath of {@code tally kafka}. */
class KafkaConfigurationIT extends KafkaTestBase {
  @Test
  void refusesMissingTopicAndUnsafeProperty(@TempDir Path directory) throws IOException {
    Tally.Result missing = kafka.runUntilCaughtUp("absent");
    assertThat(missing.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(missing.errors()).contains("topic=absent does not exist");

    Path properties = Files.writeString(directory.resolve("unsafe"), "enable.auto.commit=true");
    Tally.Result unsafe = kafka.runUntilCaughtUp("absent", "--kafka-config", properties);
    assertThat(unsafe.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(unsafe.errors()).contains("enable.auto.commit=true must be false");
  }

  @Test
  void hasTheLibrariesOfTheOAuthLogin(@TempDir Path directory) throws IOException {
    String token =
        Stream.of(
                "{\"alg\":\"none\"}",
                "{\"sub\":\"source\",\"iat\":1,\"exp\":9999999999}",
                "signature")
            .map(
                part ->
                    Base64.getUrlEncoder()
                        .withoutPadding()
                        .encodeToString(part.getBytes(StandardCharsets.UTF_8)))
            .collect(Collectors.joining("."));
    String tokenUrl = Files.writeString(directory.resolve("token"), token).toUri().toString();
    Path properties =
        Files.write(
            directory.resolve("oauth"),
            List.of(
                "security.protocol=SASL_PLAINTEXT",
                "sasl.mechanism=OAUTHBEARER",
                "sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;",
                "sasl.login.callback.handler.class=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler",
                "sasl.oauthbearer.token.endpoint.url=" + tokenUrl));
    ProcessBuilder command = kafka.createCatchUpCommand("absent", "--kafka-config", properties);
    command
        .environment()
        .put("TALLY_JAVA_OPTS", "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + tokenUrl);
    assertThat(Tally.runProcess(command).errors())
        .as("the login succeeds, and the broker has no SASL")
        .contains("client mechanism OAUTHBEARER");
  }

  @Test
  void continuesIfItCannotWriteItsMetrics(@TempDir Path directory) throws Exception {
    kafka.createAdoptedTopic("metrics", 1, Map.of());
    kafka.sendRecords("metrics", "9", 1);
    Path file = directory.resolve("absent/source.prom");
    Tally.Result result =
        kafka.runUntilCaughtUp("metrics", "--group", "metrics", "--metrics-file", file);
    result.requireSuccess();
    assertThat(result.errors()).containsOnlyOnce("Cannot write --metrics-file=" + file);
    kafka.assertRecordCount("9", 1);
  }

  @Test
  void refusesASiteCredentialAtTheStartAndUsesTheGatewayCredential(@TempDir Path directory)
      throws Exception {
    kafka.broker.createTopic("secured", 1, Map.of());
    kafka.sendRecords("secured", "8", 2);
    kafka.sendMessages("secured", "not a record", "\0\0\0\0\1" + formatIdentified("8", 7, 1, 0));
    try (ClusterFixture secured = new ClusterFixture(directory.resolve("cluster"))) {
      Tally.Result refused = readWithSiteCredential(secured, "secured");
      assertThat(refused.exitCode()).isEqualTo(ExitCode.FAILURE);
      assertThat(refused.errors()).contains("pass a gateway credential");
      assertThat(Tally.runTally("kafka", "status", "-d", secured.directory).requireSuccess())
          .contains("No topic is registered");

      Tally.runTally(
              "kafka",
              "-d",
              secured.directory,
              "--topic=secured",
              "--missing-ids=offset",
              "--until-caught-up",
              "--bootstrap-server=" + kafka.broker.address)
          .requireSuccess();
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(
                          Tally.runTally(
                                  "ledger", "export", "-d", secured.directory, "--format=csv")
                              .output())
                      .contains("8,3,30,3"));
    }
  }

  @Test
  void nodesHaveNoKafkaClientOrHarnessOnTheirClasspath() throws IOException {
    long pid = kafka.cluster.openCluster().findProcess("worker-0").orElseThrow().pid();
    assertThat(Files.readString(Path.of("/proc/" + pid + "/cmdline")))
        .contains("tallystream-worker")
        .doesNotContain("kafka-clients", "tallystream-benchmarks");
  }

  /** Starts {@code secured}, and reads {@code topic} as site 7. */
  private Tally.Result readWithSiteCredential(ClusterFixture secured, String topic) {
    secured.createTlsCluster();
    Tally.runTally("credentials", "issue", "-d", secured.directory, "--site=7").requireSuccess();
    return Tally.runTally(
        "kafka",
        "-d",
        secured.directory,
        "--topic=" + topic,
        "--group=" + topic,
        "--credential=" + secured.directory.resolve("credentials/site/7.pem"),
        "--until-caught-up",
        "--bootstrap-server=" + kafka.broker.address);
  }
}
