package io.tallystream.cli.audit;

import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.cluster.job.JobLoader;
import java.util.Optional;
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
    Optional<EventOutput> output = schemas.findEventOutput(name);
    if (output.isEmpty()) {
      throw new ParameterException(
          command.commandLine(),
          "--output-name=%s must be one of the job's named outputs %s"
              .formatted(name, schemas.eventOutputs().stream().map(EventOutput::name).toList()));
    }
    return output;
  }
}
