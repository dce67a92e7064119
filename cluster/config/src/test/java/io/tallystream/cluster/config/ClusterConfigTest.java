package io.tallystream.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.typesafe.config.ConfigFactory;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterConfigTest {
  @TempDir Path directory;

  private ClusterConfig readConfig(String text) throws IOException {
    return ClusterConfig.readFile(Files.writeString(directory.resolve("cluster.conf"), text));
  }

  @Test
  void readsGeneratedFile() throws IOException {
    JobConfig job =
        new JobConfig("my.Job", Map.of("time.zone", "a \"b\""), List.of(Path.of("/a b.jar")));
    ClusterTemplate template =
        new ClusterTemplate()
            .setPartitionCount(8)
            .setBatchInterval(Duration.ofMillis(250))
            .setJob(job);

    ClusterConfig config = readConfig(template.formatConfig());

    assertThat(config.job()).isEqualTo(job);
    assertThat(config.spec().partitionCount()).isEqualTo(8);
    assertThat(config.spec().batchIntervalMillis()).isEqualTo(250);
    assertThat(config.getDataDirectory("worker-2")).isEqualTo(directory.resolve("data/worker-2"));
    assertThat(config.getNode("worker-2").sitePort()).isEqualTo(7400 + template.getPortCount() - 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"BODY", "BODY# comment", "{\nBODY}"})
  void addsFormatVersionOnceAndRefusesALaterOne(String layout) throws IOException {
    String generated = new ClusterTemplate().formatConfig();
    ClusterConfig earlier =
        readConfig(layout.replace("BODY", generated.replace("format_version = 4\n", "")));

    ConfigVersion.raiseVersion(earlier.file());
    ConfigVersion.raiseVersion(earlier.file());

    assertThat(Files.readString(earlier.file())).containsOnlyOnce("format_version");
    assertThat(ConfigFactory.parseFile(earlier.file().toFile()).getInt("format_version"))
        .isEqualTo(4);
    assertThat(ClusterConfig.readFile(earlier.file())).isEqualTo(earlier);
    assertThatThrownBy(
            () -> readConfig(generated.replace("format_version = 4", "format_version = 5")))
        .hasMessageContaining("format_version=5");
  }

  @Test
  void raisesAnEarlierFormatVersion() throws IOException {
    String generated = new ClusterTemplate().formatConfig();
    ClusterConfig earlier =
        readConfig(generated.replace("format_version = 4", "format_version = 3"));

    ConfigVersion.raiseVersion(earlier.file());

    assertThat(Files.readString(earlier.file())).isEqualTo(generated);
  }

  /** Only parses the URLs. */
  @Test
  void requiresAnSslModeForARemoteDatabaseUnderTls() throws IOException {
    String text =
        new ClusterTemplate().formatConfig()
            + "credentials = credentials\nledger.url = \"jdbc:postgresql://ADDRESS\"\n";
    assertThatThrownBy(() -> readConfig(text.replace("ADDRESS", "db.invalid/db")))
        .hasMessageContaining("has no sslmode");
    for (String address :
        List.of("localhost/db", "db.invalid/db?sslmode=prefer", "db.invalid/db?ssl=true")) {
      assertThat(readConfig(text.replace("ADDRESS", address)).ledgerDatabase()).isNotNull();
    }
  }

  @Test
  void failureDomainIsNodeOnOneHost() throws IOException {
    assertThat(readConfig(new ClusterTemplate().formatConfig()).spec().getNodes(Role.WORKER))
        .extracting(NodeSpec::domain)
        .containsExactly("worker-0", "worker-1", "worker-2");
  }

  @Test
  void failureDomainIsHostOnSeveralHosts() throws IOException {
    ClusterTemplate template =
        new ClusterTemplate()
            .setHostResolver(name -> name.endsWith("2") ? "127.0.0.2" : "127.0.0.1");
    assertThat(readConfig(template.formatConfig()).spec().getNodes(Role.WORKER))
        .extracting(NodeSpec::domain)
        .containsExactly("127.0.0.1", "127.0.0.1", "127.0.0.2");
  }

  @Test
  void oneWorkerRequiresSingleCopy() throws IOException {
    ClusterTemplate template = new ClusterTemplate().setWorkerCount(1);
    assertThatThrownBy(() -> readConfig(template.formatConfig()))
        .hasMessageContaining("single_copy");
    assertThat(readConfig(template.setSingleCopy(true).formatConfig()).spec().singleCopy())
        .isTrue();
  }

  @Test
  void readsFileWithEverySettingOfFirstRelease() throws IOException {
    String settings = Files.readString(Path.of("src/test/resources/settings-0.1.0.conf"));
    String text =
        new ClusterTemplate().formatConfig().replace("settings {", "settings {\n" + settings);
    assertThat(readConfig(text).spec().settings())
        .containsEntry("worker_timeout_millis", 300L)
        .doesNotContainKeys("max_block_bytes", "postgresql_merge_connections");
  }

  @Test
  void appliesTestOnlyLimitInClusterForTests() throws IOException {
    ClusterTemplate template = new ClusterTemplate().putSettings(Map.of("log_file_bytes", 4_096L));
    assertThat(readConfig(template.formatConfig()).spec().settings()).isEmpty();
    assertThat(readConfig(template.setForTests(true).formatConfig()).spec().settings())
        .containsEntry("log_file_bytes", 4_096L);
  }

  @Test
  void ignoresSettingThatWasRemoved() throws IOException {
    String text =
        new ClusterTemplate()
            .formatConfig()
            .replace("settings {", "settings { retained_slice_bytes = 5");
    assertThat(readConfig(text).spec().settings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          partitions = 1000 | partitons = 8          | unknown key partitons
          partitions = 1000 | partitions = 0         | partitions=0 must be between 1 and
          partitions = 1000 | partitions = 1.5       | partitions=1.5 must be an integer
          partitions = 1000 | partitions = many      | partitions has type STRING
          settings {        | settings { typo = 1    | unknown setting typo
          http_port = 7401  | htp_port = 7401        | unknown key htp_port
          http_port = 7401  | http_port = 7402       | both listen on 127.0.0.1:7402
          name = worker-1   | name = worker-0        | two nodes are named worker-0
          name = worker-1   | name = "../worker"     | name="../worker" must match
          role = ledger     | role = leader          | role=leader must be one of
          role = ledger     | role = coordinator     | ledger shards=0
          """)
  void refusesInvalidFile(String original, String replacement, String expectedMessage) {
    String text = new ClusterTemplate().formatConfig().replace(original, replacement);
    assertThatThrownBy(() -> readConfig(text))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("cluster.conf", expectedMessage);
  }

  @Test
  void jobDefinitionHasOptionsAndJarContentButNoPath(@TempDir Path jars) throws IOException {
    Map<String, String> options = Map.of("time_zone", "Europe/Berlin");
    List<Map<String, String>> definitions = new ArrayList<>();
    for (String content : List.of("code", "code", "other code")) {
      Path jar = Files.writeString(jars.resolve(definitions.size() + ".jar"), content);
      definitions.add(new JobConfig("Job", options, List.of(jar)).readDefinition());
    }

    assertThat(definitions.get(0))
        .containsEntry("job_options.time_zone", "Europe/Berlin")
        .isEqualTo(definitions.get(1))
        .isNotEqualTo(definitions.get(2));
  }
}
