package io.tallystream.cli.kafka;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.kafka.KafkaOptions;
import io.tallystream.kafka.MissingIds;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a Kafka cluster and a consumer group. */
final class BrokerOptions {
  @Option(
      names = "--bootstrap-server",
      required = true,
      paramLabel = "HOST:PORT",
      description = "One or more brokers, separated by commas.")
  private String bootstrapServers;

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description = "The consumer group. Default: tallystream- and the cluster's id.")
  private @Nullable String group;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "A properties file for the Kafka client, for example with TLS or SASL.")
  private @Nullable Path propertiesFile;

  @Nullable Path getPropertiesFile() {
    return propertiesFile;
  }

  static Map<String, String> readProperties(@Nullable Path file) throws IOException {
    Map<String, String> values = new HashMap<>();
    if (file != null) {
      Properties properties = new Properties();
      try (Reader reader = Files.newBufferedReader(file)) {
        properties.load(reader);
      }
      properties.forEach((name, value) -> values.put((String) name, (String) value));
    }
    return values;
  }

  KafkaOptions createKafkaOptions(
      ClusterConfig config,
      List<String> topics,
      int consumerCount,
      MissingIds missingIds,
      boolean compactionAllowed,
      Path stateDirectory)
      throws IOException {
    Map<String, String> values = readProperties(propertiesFile);
    String defaultGroup =
        values.getOrDefault("group.id", "tallystream-" + config.spec().clusterId());
    try {
      return new KafkaOptions(
          bootstrapServers,
          topics,
          Objects.requireNonNullElse(group, defaultGroup),
          consumerCount,
          missingIds,
          compactionAllowed,
          stateDirectory,
          values);
    } catch (IllegalArgumentException invalid) {
      throw new ConfigurationException(String.valueOf(invalid.getMessage()), invalid);
    }
  }
}
