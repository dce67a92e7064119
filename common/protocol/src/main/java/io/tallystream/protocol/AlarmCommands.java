package io.tallystream.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Completes the quoted {@code tally} commands in an alarm's next step, so that a shell runs them.
 */
public final class AlarmCommands {
  private static final Pattern QUOTED_COMMAND = Pattern.compile("(['`])(tally .*?)\\1");
  private static final Pattern PLAIN_ARGUMENT = Pattern.compile("[\\w./:@+-]+");

  private AlarmCommands() {}

  /** Returns {@code nextStep} with each command in backticks, and with its --directory option. */
  public static String addDirectory(String nextStep, String directory) {
    return QUOTED_COMMAND
        .matcher(nextStep)
        .replaceAll(
            command ->
                Matcher.quoteReplacement(
                    "`%s --directory %s`".formatted(command.group(2), quoteArgument(directory))));
  }

  /** Returns {@code text} as one argument for a POSIX shell. */
  public static String quoteArgument(String text) {
    return PLAIN_ARGUMENT.matcher(text).matches() ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
