package io.tallystream.cli.kafka;

import io.tallystream.cli.common.ExitCode;
import io.tallystream.kafka.MissingIds;
import io.tallystream.kafka.TopicAdopter;
import io.tallystream.kafka.registry.Adoption;
import io.tallystream.kafka.registry.Adoption.DefaultStart;
import io.tallystream.protocol.proto.KafkaTopic;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code tally kafka adopt}. */
@Command(
    name = "adopt",
    description = {
      "Register the offsets from which a topic is billed.",
      "With --replaces, the same step ends the billing of the original."
    },
    footer = {
      "  tally kafka adopt -d my-cluster --bootstrap-server kafka:9092 --topic usage --from-committed",
      "  tally kafka adopt -d my-cluster --bootstrap-server mirror:9092 --topic primary.usage --offsets 0=980,1=1020 --replaces usage --end-offsets 0=1000,1=1040"
    })
final class KafkaAdoptCommand implements Callable<Integer> {
  private static final Pattern PARTITION_OFFSET = Pattern.compile("(\\d{1,9})=(\\d{1,18})");

  @Spec private CommandSpec command;

  @Mixin private RegistryOptions registryOptions;

  @Mixin private BrokerOptions brokerOptions;

  @Option(
      names = "--topic",
      required = true,
      paramLabel = "NAME",
      description = "The topic to adopt.")
  private String topic;

  @Option(names = "--from-beginning", description = "Bill every message, as of a new topic.")
  private boolean fromBeginning;

  @Option(
      names = "--from-committed",
      description = "Bill from the group's offsets, as after an upgrade.")
  private boolean fromCommitted;

  @Option(
      names = "--offsets",
      split = ",",
      paramLabel = "PARTITION=OFFSET",
      description =
          "The first unbilled message of each partition. Overrides a --from option for the listed partitions.")
  private List<String> startOffsets = new ArrayList<>();

  @Option(
      names = "--replaces",
      paramLabel = "TOPIC",
      description =
          "The name or id of the topic that this one mirrors. Its brokers are not contacted.")
  private @Nullable String replacedTopic;

  @Option(
      names = "--end-offsets",
      split = ",",
      paramLabel = "PARTITION=OFFSET",
      description = "The offsets that the messages at --offsets have in the replaced topic.")
  private List<String> endOffsets = new ArrayList<>();

  @Option(
      names = "--independent",
      description =
          "State that the topic copies no topic that is billed from another Kafka cluster.")
  private boolean independent;

  @Option(
      names = "--skip-verification",
      description =
          "With --replaces, accept offsets that cannot be checked. Unconfirmed records before --end-offsets are never read, and wrong --offsets skip messages or bill them twice.")
  private boolean skipsVerification;

  @Override
  public Integer call() throws IOException {
    Adoption.Request request = createRequest();
    RegistryOptions.Connection cluster = registryOptions.openConnection();
    List<KafkaTopic> changes =
        TopicAdopter.adoptTopic(
            brokerOptions.createKafkaOptions(
                cluster.config(),
                List.of(topic),
                1,
                MissingIds.STOP,
                /* compactionAllowed= */ true,
                Path.of("")),
            request,
            !skipsVerification,
            cluster.store(),
            cluster::awaitHistory);
    PrintWriter output = command.commandLine().getOut();
    output.println(
        changes.isEmpty()
            ? "topic=%s is already adopted.".formatted(topic)
            : "Adopted topic=%s.".formatted(topic));
    changes.forEach(entry -> TopicStatus.readStatus(cluster.store(), entry).printText(output));
    return ExitCode.SUCCESS;
  }

  private Adoption.Request createRequest() {
    checkUsage(
        !fromBeginning || !fromCommitted, "pass only one of --from-beginning and --from-committed");
    checkUsage(
        fromBeginning || fromCommitted || !startOffsets.isEmpty(),
        "pass --from-beginning, --from-committed or --offsets");
    checkUsage(replacedTopic != null || endOffsets.isEmpty(), "--end-offsets needs --replaces");
    checkUsage(replacedTopic != null || !skipsVerification, "--skip-verification needs --replaces");
    checkUsage(
        replacedTopic == null || !independent, "pass only one of --replaces and --independent");
    checkUsage(
        replacedTopic == null || !(fromCommitted || fromBeginning),
        "--replaces needs --offsets for every partition, and no --from option: a mirror starts with copies, and its group's offsets are inexact");
    DefaultStart defaultStart = fromBeginning ? DefaultStart.BEGINNING : DefaultStart.NONE;
    return new Adoption.Request(
        parseOffsets("--offsets", startOffsets),
        fromCommitted ? DefaultStart.COMMITTED : defaultStart,
        replacedTopic,
        parseOffsets("--end-offsets", endOffsets),
        independent);
  }

  private Map<Integer, Long> parseOffsets(String optionName, List<String> pairs) {
    Map<Integer, Long> offsets = new TreeMap<>();
    for (String pair : pairs) {
      Matcher matcher = PARTITION_OFFSET.matcher(pair);
      checkUsage(
          matcher.matches(), "%s has '%s' instead of PARTITION=OFFSET".formatted(optionName, pair));
      Long previous =
          offsets.put(Integer.valueOf(matcher.group(1)), Long.valueOf(matcher.group(2)));
      checkUsage(
          previous == null, "%s repeats partition=%s".formatted(optionName, matcher.group(1)));
    }
    return offsets;
  }

  private void checkUsage(boolean valid, String message) {
    if (!valid) {
      throw new ParameterException(command.commandLine(), message);
    }
  }
}
