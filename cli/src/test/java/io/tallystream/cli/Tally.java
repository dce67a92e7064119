package io.tallystream.cli;

import io.tallystream.cli.common.ExitCode;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs the packaged {@code bin/tally} as a user would. */
final class Tally {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  record Result(int exitCode, String output, String errors) {
    /** Returns the standard output, or fails unless the exit code is 0. */
    String requireSuccess() {
      if (exitCode != ExitCode.SUCCESS) {
        throw new AssertionError("tally failed: " + this);
      }
      return output;
    }
  }

  private Tally() {}

  static ProcessBuilder createProcess(Object... arguments) {
    List<String> command = new ArrayList<>(List.of(System.getProperty("tallystream.launcher")));
    Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
    return new ProcessBuilder(command).redirectInput(new File("/dev/null"));
  }

  static boolean isInstalled(String program) {
    return runProcess(new ProcessBuilder("sh", "-c", "command -v " + program)).exitCode() == 0;
  }

  static void sendSignal(String signal, ProcessHandle process) {
    runProcess(new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + process.pid()))
        .requireSuccess();
  }

  /** {@link Process#onExit} would wait for whichever process has reused an exited one's PID. */
  static void killProcess(Process process) {
    try {
      process.destroyForcibly().waitFor();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while killing " + process, interruption);
    }
  }

  static Result runTally(Object... arguments) {
    return runProcess(createProcess(arguments));
  }

  static Result runProcess(ProcessBuilder builder) {
    try {
      Path output = Files.createTempFile("tally", ".out");
      Path errors = Files.createTempFile("tally", ".err");
      Process process =
          builder.redirectOutput(output.toFile()).redirectError(errors.toFile()).start();
      try {
        if (!process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
          throw new AssertionError(builder.command() + " timed out: " + Files.readString(errors));
        }
        return new Result(process.exitValue(), Files.readString(output), Files.readString(errors));
      } finally {
        process.destroyForcibly();
        Files.delete(output);
        Files.delete(errors);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (InterruptedException interruption) {
      throw new AssertionError(interruption);
    }
  }
}
