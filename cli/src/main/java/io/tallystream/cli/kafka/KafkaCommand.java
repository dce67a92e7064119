package io.tallystream.cli.kafka;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cli.common.InputSchemas;
import io.tallystream.cli.common.SenderOptions;
import io.tallystream.client.ClientOptions;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.job.SourceBacklogClient;
import io.tallystream.cluster.admin.sources.SourceRegistryClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.monitor.PrometheusFormatter;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.recovery.TimelineClient;
import io.tallystream.kafka.CommandHints;
import io.tallystream.kafka.KafkaSource;
import io.tallystream.kafka.MissingIds;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Principal;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally kafka}. */
@Command(
    name = "kafka",
    description = {
      "Forward Kafka topics of JSON records to the cluster, until stopped.",
      "Reading a message again, after a crash or a rebalance, bills no record twice."
    },
    footer = {
      "  tally kafka --directory my-cluster --bootstrap-server localhost:9092 --topic usage",
      "  tally kafka -d my-cluster --bootstrap-server kafka:9093 --topic usage --kafka-config tls.properties"
    },
    subcommands = {
      KafkaAdoptCommand.class,
      KafkaConfirmEpochCommand.class,
      KafkaStatusCommand.class
    })
public final class KafkaCommand implements Callable<Integer> {
  private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);

  /** A source outlasts any outage of the cluster. */
  private static final Duration REGISTRY_TIMEOUT = Duration.ofDays(3650);

  @Spec private CommandSpec command;

  @Mixin private DirectoryOption directoryOption;

  @Mixin private BrokerOptions brokerOptions;

  @Option(
      names = "--topic",
      required = true,
      paramLabel = "NAME",
      description = "A topic to read. May be repeated.")
  private List<String> topics;

  @Option(
      names = "--consumers",
      paramLabel = "COUNT",
      description = "The number of consumer threads. Default: 2.")
  private int consumerCount = 2;

  @Option(
      names = "--missing-ids",
      paramLabel = "ACTION",
      description =
          "For a record without stream_id and sequence: reject (the default), stop (its partition), or offset (derive an id from its position; a record that is produced twice is billed twice).")
  private MissingIds missingIds = MissingIds.REJECT;

  @Option(
      names = "--allow-compaction",
      description = "Read compacted topics, although Kafka may remove unread messages from them.")
  private boolean compactionAllowed;

  @Option(
      names = "--state-directory",
      paramLabel = "DIR",
      description =
          "Holds a copy of the group's offsets, for alarms. Default: kafka in --directory.")
  private @Nullable Path stateDirectory;

  @Mixin private SenderOptions senderOptions;

  @Option(
      names = "--metrics-file",
      paramLabel = "FILE",
      description = "Replace this file with Prometheus metrics every second.")
  private @Nullable Path metricsFile;

  @Option(
      names = "--until-caught-up",
      description = "Exit once the group has no lag; with 1 after an alarm.")
  private boolean untilCaughtUp;

  @Option(names = "--json", description = "With --until-caught-up, print one JSON object.")
  private boolean json;

  private boolean metricsFailing;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterConfig config = directoryOption.openCluster().getConfig();
    ClientOptions clientOptions = senderOptions.createClientOptions(config);
    NodeHttpClient httpClient =
        new NodeHttpClient(config, Principal.Kind.GATEWAY, clientOptions.credential());
    CurrentConfig currentConfig = new CurrentConfig(config);
    Map<ClusterConfig, InputSchemas> schemasByConfig =
        Collections.synchronizedMap(new IdentityHashMap<>());
    KafkaSource source =
        KafkaSource.startSource(
            brokerOptions.createKafkaOptions(
                config,
                topics,
                consumerCount,
                missingIds,
                compactionAllowed,
                Objects.requireNonNullElse(
                    stateDirectory, directoryOption.getDirectory().resolve("kafka"))),
            new KafkaSource.Target(
                config.spec().clusterId(),
                clientOptions.credential(),
                () ->
                    currentConfig.get().spec().getNodes(Role.WORKER).stream()
                        .map(NodeSpec::getSiteEndpoint)
                        .toList(),
                () ->
                    schemasByConfig
                        .computeIfAbsent(
                            currentConfig.get(),
                            edited -> new InputSchemas(edited, clientOptions.credential()))
                        .findSchema(),
                () -> new TimelineClient(currentConfig.get(), httpClient).readProgress(),
                (sourceId, ageMillis) ->
                    new SourceBacklogClient(currentConfig.get(), httpClient)
                        .sendReport(sourceId, ageMillis),
                new SourceRegistryClient(currentConfig, httpClient, REGISTRY_TIMEOUT),
                JobLoader.loadJob(config.job()).pipeline().window().isPresent(),
                new CommandHints(
                    directoryOption.getDirectory(),
                    senderOptions.getCredentialFile(),
                    brokerOptions.getPropertiesFile())),
            /* continuous= */ !untilCaughtUp);
    KafkaSource.Status status;
    try (source) {
      Runtime.getRuntime().addShutdownHook(new Thread(source::stopConsumers));
      status = source.refreshStatus();
      while (!untilCaughtUp || !source.isCaughtUp()) {
        writeMetrics(source);
        Thread.sleep(STATUS_INTERVAL.toMillis());
        status = source.refreshStatus();
      }
    }
    writeMetrics(source);
    printStatus(status);
    return status.expiredOffsets()
                + status.deletedTopics()
                + status.skippedOffsets()
                + status.blockedPartitions()
                + status.refusedTopics()
            == 0
        ? ExitCode.SUCCESS
        : ExitCode.FAILURE;
  }

  private void writeMetrics(KafkaSource source) {
    if (metricsFile != null) {
      // The node exporter, which reads this file, has the standard process metrics of its own.
      String text =
          PrometheusFormatter.formatMetrics(source.getMetrics())
              .replaceAll("\\b(?=process_)", "tallystream_kafka_");
      Path temporaryFile = Path.of(metricsFile + ".new");
      try {
        Files.writeString(temporaryFile, text);
        Files.move(temporaryFile, metricsFile, StandardCopyOption.ATOMIC_MOVE);
        metricsFailing = false;
      } catch (IOException failure) {
        if (!metricsFailing) {
          LoggerFactory.getLogger(KafkaCommand.class)
              .warn("Cannot write --metrics-file={}: {}", metricsFile, failure.toString());
        }
        metricsFailing = true;
      }
    }
  }

  private void printStatus(KafkaSource.Status status) {
    PrintWriter output = command.commandLine().getOut();
    if (json) {
      output.println(Json.formatJson(status));
    } else {
      output.printf(
          Locale.ROOT,
          "%,d messages acknowledged, %,d of them undecodable; %,d offsets expired unread.%n",
          status.acknowledgedMessages(),
          status.undecodableMessages(),
          status.expiredOffsets());
    }
  }
}
