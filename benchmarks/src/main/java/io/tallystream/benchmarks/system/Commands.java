package io.tallystream.benchmarks.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Runs external commands. */
public final class Commands {
  private Commands() {}

  /** Runs {@code command} with {@code input}, and throws with its output if it fails. */
  public static void runCommand(List<String> command, String input)
      throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (OutputStream standardInput = process.getOutputStream()) {
      standardInput.write(input.getBytes(UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.waitFor() != 0) {
      throw new IOException(
          "%s exited with status=%d: %s".formatted(command.get(0), process.exitValue(), output));
    }
  }

  /** Returns the prefix that confines a command to the CPU list {@code cpus}, if not empty. */
  public static List<String> createPinningPrefix(String cpus) {
    return cpus.isEmpty() ? List.of() : List.of("taskset", "--cpu-list", cpus);
  }
}
