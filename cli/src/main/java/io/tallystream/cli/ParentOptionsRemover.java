package io.tallystream.cli;

import java.util.Map;
import java.util.Stack;
import picocli.CommandLine;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * Lets {@code tally PARENT SUBCOMMAND} run without the required options of {@code tally PARENT},
 * which picocli would demand.
 */
final class ParentOptionsRemover implements IParameterPreprocessor {
  @Override
  @SuppressWarnings("JdkObsolete") // The interface passes a Stack.
  public boolean preprocess(
      Stack<String> arguments, CommandSpec root, ArgSpec argument, Map<String, Object> info) {
    CommandLine parent = arguments.size() < 2 ? null : root.subcommands().get(arguments.peek());
    if (parent != null
        && parent.getSubcommands().containsKey(arguments.get(arguments.size() - 2))) {
      CommandSpec command = parent.getCommandSpec();
      command.options().stream().filter(OptionSpec::required).toList().forEach(command::remove);
    }
    return false;
  }
}
