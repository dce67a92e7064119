package io.tallystream.cli;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cli.audit.AuditCommand;
import io.tallystream.cli.audit.LedgerCommand;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cli.kafka.DeliverCommand;
import io.tallystream.cli.kafka.KafkaCommand;
import io.tallystream.cli.send.SendCommand;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.process.JvmDefaults;
import io.tallystream.protocol.AlarmCommands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The root command. It turns expected failures into one line and an {@link ExitCode}. */
@Command(
    name = "tally",
    description = "A micro-batch stream processor that never loses or double-counts a record.",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    versionProvider = TallyCommand.VersionProvider.class,
    sortOptions = false,
    usageHelpWidth = 100,
    footerHeading = "%nExamples:%n",
    footer = {
      "  tally demo",
      "  tally cluster start --directory my-cluster",
      "  tally send usage.csv --directory my-cluster",
      "  tally cluster stop --directory my-cluster",
      "",
      "Exit codes: 0 success, 1 failure, 2 invalid option or configuration, 3 invalid input data."
    },
    preprocessor = ParentOptionsRemover.class,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      CredentialsCommand.class,
      RunNodeCommand.class,
      SendCommand.class,
      FilesCommand.class,
      SpoolCommand.class,
      KafkaCommand.class,
      DeliverCommand.class,
      LedgerCommand.class,
      AuditCommand.class,
      ArchiveCommand.class,
      RecordsCommand.class,
      JobCommand.class,
      PeriodCommand.class,
      TimeCommand.class,
      BenchCommand.class,
      FeedCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class TallyCommand {
  /** A quoted command in an error, unless the value of one of its options has quotes too. */
  private static final Pattern ADVISED_COMMAND = Pattern.compile("(['`])tally ([^'`]*+)(?<!=)\\1");

  private TallyCommand() {}

  public static void main(String[] arguments) {
    JvmDefaults.setLocaleAndZone();
    CommandLine commandLine = createCommandLine();
    int exitCode = commandLine.execute(arguments);
    commandLine.getOut().flush();
    if (System.out.checkError()) {
      System.err.println("tally: the command ran, but writing to standard output failed");
      exitCode = exitCode == ExitCode.SUCCESS ? ExitCode.FAILURE : exitCode;
    }
    System.exit(exitCode);
  }

  static CommandLine createCommandLine() {
    return createCommandLine(new TallyCommand());
  }

  static CommandLine createCommandLine(Object rootCommand) {
    return new CommandLine(rootCommand)
        .registerConverter(Duration.class, new DurationConverter())
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((failure, arguments) -> reportUsageError(failure))
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> reportFailure(failure, command));
  }

  private static int reportUsageError(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    if (!command.getSubcommands().isEmpty()
        && !(command.getCommand() instanceof Callable)
        && !(failure instanceof UnmatchedArgumentException)) {
      command.usage(command.getErr());
    } else {
      String name = command.getCommandSpec().qualifiedName();
      List<String> suggestions =
          failure instanceof UnmatchedArgumentException unmatched
              ? unmatched.getSuggestions()
              : List.of();
      String hint =
          suggestions.isEmpty()
              ? ""
              : "; did you mean %s?".formatted(String.join(" or ", suggestions));
      command.getErr().printf("tally: %s%s (see '%s --help')%n", failure.getMessage(), hint, name);
    }
    return ExitCode.USAGE;
  }

  /** Any other exception is a defect, and keeps its stack trace. */
  private static int reportFailure(Exception thrown, CommandLine command) throws Exception {
    Exception failure =
        thrown instanceof UncheckedIOException unchecked
            ? Objects.requireNonNull(unchecked.getCause())
            : thrown;
    int exitCode;
    if (failure instanceof ConfigurationException || failure instanceof NoSuchFileException) {
      exitCode = ExitCode.USAGE;
    } else if (failure instanceof MalformedDataException) {
      exitCode = ExitCode.INVALID_INPUT;
    } else if (failure instanceof ClusterException || failure instanceof IOException) {
      exitCode = ExitCode.FAILURE;
    } else {
      throw failure;
    }
    String description = describeFailure(failure).replaceAll("\\R\\s*", " ");
    command.getErr().println("tally: " + addDirectory(description, command));
    return exitCode;
  }

  /** Gives the advised commands in {@code description} the directory of the failed one. */
  private static String addDirectory(String description, CommandLine command) {
    Object directory = command.getParseResult().matchedOptionValue("--directory", null);
    // The directory of a restore is that of the new cluster, and its advice concerns the former
    // one.
    return directory == null || command.getCommand() instanceof RestoreCommand
        ? description
        : ADVISED_COMMAND
            .matcher(description)
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        lacksDirectory(match.group(2), command)
                            ? AlarmCommands.addDirectory(match.group(), directory.toString())
                            : match.group()));
  }

  /** Returns whether {@code arguments} name a command that needs the directory of a cluster. */
  private static boolean lacksDirectory(String arguments, CommandLine failedCommand) {
    List<String> words = List.of(arguments.split(" ", -1));
    CommandLine advised = failedCommand.getCommandSpec().root().commandLine();
    for (String word : words) {
      advised = advised.getSubcommands().getOrDefault(word, advised);
    }
    return advised.getCommandSpec().findOption("--directory") != null
        && !(advised.getCommand() instanceof RestoreCommand)
        && !words.contains("--directory");
  }

  private static String describeFailure(Exception failure) {
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    if (failure instanceof NoSuchFileException) {
      return message + ": no such file";
    }
    return failure instanceof AccessDeniedException ? message + ": permission denied" : message;
  }

  /** Reads the version from the JAR's manifest. */
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = TallyCommand.class.getPackage().getImplementationVersion();
      return new String[] {"tally " + Objects.requireNonNullElse(version, "unpackaged")};
    }
  }
}
