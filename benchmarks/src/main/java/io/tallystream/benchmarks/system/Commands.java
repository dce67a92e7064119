package io.tallystream.benchmarks.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs external commands. */
public final class Commands {
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private Commands() {}

  /** Returns the command that runs {@code mainClass} with this JVM's runtime and class path. */
  public static List<String> createJavaCommand(Class<?> mainClass, List<String> jvmOptions) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    return command;
  }

  /** Returns the prefix that starts a command in a new session, where the system can. */
  public static List<String> createSessionPrefix() {
    return Files.isExecutable(SETSID) ? List.of(SETSID.toString()) : List.of();
  }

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
