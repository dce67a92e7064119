package io.tallystream.cli.audit;

import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.cluster.job.JobLoader;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code --output-name} option. */
final class OutputNameOption {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--output-name",
      paramLabel = "NAME",
      description = "Read this output of the job instead of its default output.")
  private @Nullable String name;

  /** Returns the selected output if it has events. An unknown name is a usage error. */
  Optional<EventOutput> findEventOutput(LedgerConnection ledger) {
    if (name == null) {
      return Optional.empty();
    }
    JobSchemas schemas = JobLoader.loadJob(ledger.getConfig().job()).getSchemas();
    List<String> names =
        Stream.concat(
                schemas.listTableNames().stream(),
                schemas.eventOutputs().stream().map(EventOutput::name))
            .toList();
    if (!names.contains(name)) {
      throw new ParameterException(
          command.commandLine(),
          "--output-name=%s must be one of the job's named outputs %s".formatted(name, names));
    }
    return schemas.findEventOutput(name);
  }

  /** Call it only if {@link #findEventOutput} has returned empty. */
  List<String> listKeyNames(LedgerConnection ledger) {
    JobSchemas schemas = JobLoader.loadJob(ledger.getConfig().job()).getSchemas();
    JobSchemas selected = name == null ? schemas : schemas.findTableOutput(name).orElseThrow();
    return selected.getKeySchema().fields().stream().map(Field::name).toList();
  }

  /** Returns the empty string for the default output. */
  String getName() {
    return Objects.requireNonNullElse(name, "");
  }

  String addParameter(String path) {
    return name == null
        ? path
        : path + (path.contains("?") ? "&" : "?") + "read.output_name=" + name;
  }
}
