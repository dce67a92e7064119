package io.tallystream.cluster.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a process's files under {@code /proc}. */
public final class ProcessFiles {
  private ProcessFiles() {}

  public static Path getFile(ProcessHandle process, String fileName) {
    return Path.of("/proc", Long.toString(process.pid()), fileName);
  }

  /** Returns the number on the line that starts with {@code label}, or 0 if it is unreadable. */
  public static long readValue(ProcessHandle process, String fileName, String label) {
    try {
      return Files.readAllLines(getFile(process, fileName)).stream()
          .filter(line -> line.startsWith(label))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException exited) {
      return 0;
    }
  }
}
