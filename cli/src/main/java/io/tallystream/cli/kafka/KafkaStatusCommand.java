package io.tallystream.cli.kafka;

import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.process.Json;
import io.tallystream.kafka.registry.RegisteredTopics;
import io.tallystream.protocol.sources.SourceStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally kafka status}. */
@Command(
    name = "status",
    description = "List the registered topics, with their admitted and received offsets.",
    footer = "  tally kafka status --directory my-cluster")
final class KafkaStatusCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Mixin private RegistryOptions registryOptions;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    SourceStore store = registryOptions.openConnection().store();
    List<TopicStatus> topics =
        RegisteredTopics.readTopics(store).listTopics().stream()
            .map(topic -> TopicStatus.readStatus(store, topic))
            .sorted(Comparator.comparing(TopicStatus::name))
            .toList();
    PrintWriter output = command.commandLine().getOut();
    if (json) {
      output.println(Json.formatJson(Map.of("topics", topics)));
    } else if (topics.isEmpty()) {
      output.println("No topic is registered.");
    } else {
      topics.forEach(topic -> topic.printText(output));
    }
    return ExitCode.SUCCESS;
  }
}
