package io.tallystream.cli.kafka;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.EventOutput;
import io.tallystream.cli.audit.LedgerEvents;
import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.sources.SourceRegistryClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.kafka.delivery.EventDelivery;
import io.tallystream.protocol.events.EventConsumers;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.runtime.Principal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code tally deliver}. */
@Command(
    name = "deliver",
    description = {
      "Write a job's events to a Kafka topic, until stopped.",
      "A read_committed consumer sees each event once, also after a crash or an outage."
    },
    footer = {
      "  tally deliver -d my-cluster --output-name alerts --bootstrap-server kafka:9092 --topic alerts",
      "  tally deliver -d my-cluster --list"
    })
public final class DeliverCommand implements Callable<Integer> {
  /** A delivery outlasts any outage of the cluster. */
  private static final Duration DELIVERY_TIMEOUT = Duration.ofDays(3650);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Option(
      names = "--output-name",
      paramLabel = "NAME",
      description = "The event output. Default: the job's only one.")
  private @Nullable String outputName;

  @Option(
      names = "--bootstrap-server",
      paramLabel = "HOST:PORT",
      description = "One or more brokers, separated by commas.")
  private @Nullable String bootstrapServers;

  @Option(
      names = "--topic",
      paramLabel = "NAME",
      description = "An existing topic. The cursor is stored in the topic NAME-cursors.")
  private @Nullable String topic;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "A properties file for the Kafka client, for example with TLS or SASL.")
  private @Nullable Path propertiesFile;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Identifies the delivery in the cluster. Default: OUTPUT/TOPIC.")
  private @Nullable String name;

  @Option(names = "--until-caught-up", description = "Exit once all visible events are delivered.")
  private boolean untilCaughtUp;

  @Option(
      names = "--reset-after-batch",
      paramLabel = "N",
      description =
          "Move the cursor to the end of batch N, and exit. This repeats or skips events.")
  private @Nullable Long resetBatch;

  @Option(names = "--list", description = "Print each delivery with its logged cursor, and exit.")
  private boolean listsDeliveries;

  @Option(
      names = "--remove",
      paramLabel = "NAME",
      description = "Stop retaining events for this delivery, and exit.")
  private @Nullable String removedName;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Stream.of(untilCaughtUp, resetBatch != null, listsDeliveries, removedName != null)
            .filter(isSet -> isSet)
            .count()
        > 1) {
      throw createUsageError(
          "--until-caught-up, --reset-after-batch, --list and --remove exclude each other");
    }
    ClusterConfig config = directoryOption.openRunningCluster().getConfig();
    if (listsDeliveries) {
      openRegistry(config, REQUEST_TIMEOUT)
          .listValues(EventConsumers.KEY_PREFIX)
          .forEach(this::printDelivery);
    } else if (removedName != null) {
      removeDelivery(
          openRegistry(config, REQUEST_TIMEOUT), EventConsumers.KEY_PREFIX + removedName);
    } else if (resetBatch != null) {
      createDelivery(config, REQUEST_TIMEOUT).resetCursor(resetBatch);
    } else {
      createDelivery(config, untilCaughtUp ? REQUEST_TIMEOUT : DELIVERY_TIMEOUT)
          .deliverEvents(untilCaughtUp);
    }
    return ExitCode.SUCCESS;
  }

  private void printDelivery(String key, ByteString value) {
    command
        .commandLine()
        .getOut()
        .printf(
            "%s: delivered through batch %d%n",
            key.substring(EventConsumers.KEY_PREFIX.length()), EventConsumers.decodeBatch(value));
  }

  private void removeDelivery(SourceStore registry, String key) {
    if (registry.readValue(key).isEmpty()) {
      throw createUsageError(
          "--remove=%s must be a name that --list prints".formatted(removedName));
    }
    while (!registry.compareAndSet(key, registry.readValue(key), ByteString.EMPTY)) {}
  }

  private EventDelivery createDelivery(ClusterConfig config, Duration timeout) throws IOException {
    if (bootstrapServers == null || topic == null) {
      throw createUsageError("--bootstrap-server and --topic are required");
    }
    List<EventOutput> outputs = JobLoader.loadJob(config.job()).getSchemas().eventOutputs();
    List<EventOutput> selected =
        outputs.stream()
            .filter(output -> outputName == null || output.name().equals(outputName))
            .toList();
    if (selected.size() != 1) {
      throw createUsageError(
          "--output-name must be one of the job's event outputs "
              + outputs.stream().map(EventOutput::name).toList());
    }
    EventOutput output = selected.get(0);
    String deliveryName = Objects.requireNonNullElse(name, output.name() + "/" + topic);
    Map<String, String> properties = BrokerOptions.readProperties(propertiesFile);
    properties.put("bootstrap.servers", bootstrapServers);
    String transactionalId =
        "tallystream-" + config.spec().clusterId() + "/" + output.name() + "/" + topic;
    return new EventDelivery(
        deliveryName,
        new EventDelivery.Destination(output.name(), topic, transactionalId, properties),
        new LedgerEvents(new CurrentConfig(config), timeout, output),
        openRegistry(config, timeout));
  }

  private static SourceStore openRegistry(ClusterConfig config, Duration timeout) {
    return new SourceRegistryClient(
        new CurrentConfig(config), new NodeHttpClient(config, Principal.Kind.GATEWAY), timeout);
  }

  private ParameterException createUsageError(String message) {
    return new ParameterException(command.commandLine(), message);
  }
}
