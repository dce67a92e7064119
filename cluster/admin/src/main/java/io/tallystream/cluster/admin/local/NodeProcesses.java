package io.tallystream.cluster.admin.local;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.config.ClusterConfig;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Starts background processes and finds them again through {@code run/NAME.pid}. Thread-safe. */
final class NodeProcesses {
  /** Starts a new session, so that the terminal's signals do not reach the node. */
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private static final int LOG_TAIL_BYTES = 64 << 10;

  private final Path directory;
  private final ClusterConfig config;

  /** A child's command line is briefly unreadable during each exec, so children are kept. */
  private final Map<String, Process> childrenByName = new ConcurrentHashMap<>();

  NodeProcesses(Path directory, ClusterConfig config) {
    this.directory = directory;
    this.config = config;
  }

  Path getLogFile(String nodeName) {
    return directory.resolve("logs").resolve(nodeName + ".log");
  }

  /** Returns whether the node was ever started from this directory. */
  boolean hasPidFile(String nodeName) {
    return Files.exists(getPidFile(nodeName));
  }

  Optional<ProcessHandle> findProcess(String nodeName) {
    Process child = childrenByName.get(nodeName);
    if (child != null && child.isAlive()) {
      return Optional.of(child.toHandle());
    }
    try {
      // A zombie has no command line, so it counts as stopped.
      String marker = NodeCommand.getProcessMarker(config, nodeName);
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile(nodeName)).strip()))
          .filter(process -> process.info().commandLine().orElse("").contains(marker))
          .filter(process -> !belongsToOtherDirectory(process));
    } catch (NoSuchFileException | NumberFormatException neverStartedOrTornByPowerLoss) {
      return Optional.empty();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * A copy of a directory has the original's cluster id and pid files. A node's last two arguments
   * are its configuration file, which no longer exists if the directory was moved, and its name.
   */
  private boolean belongsToOtherDirectory(ProcessHandle process) {
    try {
      // ProcessHandle truncates a long command line.
      List<String> arguments =
          List.of(Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")).split("\0"));
      return arguments.size() > 1
          && !Files.isSameFile(
              Path.of(arguments.get(arguments.size() - 2)).resolveSibling("."), directory);
    } catch (IOException movedOrExited) {
      return false;
    }
  }

  /**
   * Returns whether {@code process} has released its ports and locks. An exiting process loses its
   * command line earlier, and a zombie counts as alive until its parent waits for it.
   */
  static boolean hasExited(ProcessHandle process) {
    try {
      List<String> status = Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"));
      return !process.isAlive() || status.containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
    } catch (IOException exited) {
      return true;
    }
  }

  void startProcess(String nodeName, List<String> command) {
    List<String> detachedCommand = new ArrayList<>(command);
    if (Files.isExecutable(SETSID)) {
      detachedCommand.add(0, SETSID.toString());
    }
    try {
      Files.createDirectories(getLogFile(nodeName).getParent());
      ProcessBuilder builder =
          new ProcessBuilder(detachedCommand)
              .directory(directory.toFile())
              .redirectInput(new File("/dev/null"))
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(nodeName).toFile()));
      // By default glibc keeps eight arenas per core, and their free memory stays resident.
      builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
      Process child = builder.start();
      childrenByName.put(nodeName, child);
      writePidFile(nodeName, child);
    } catch (IOException failure) {
      throw new ClusterException("cannot start %s: %s".formatted(nodeName, failure), failure);
    }
  }

  /**
   * Overwrites the file in place, which needs no free space. Kills a child that it cannot record.
   */
  private void writePidFile(String nodeName, Process child) throws IOException {
    byte[] content = (child.pid() + "\n").getBytes(StandardCharsets.US_ASCII);
    try (RandomAccessFile file = new RandomAccessFile(getPidFile(nodeName).toFile(), "rw")) {
      file.write(content);
      file.setLength(content.length);
    } catch (IOException failure) {
      child.destroyForcibly().onExit().join();
      throw failure;
    }
  }

  /** Describes why a node is not running, with the last line of its log outside a stack trace. */
  String describeExit(String nodeName) {
    Path logFile = getLogFile(nodeName);
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES));
      String lastLine =
          new String(input.readAllBytes(), StandardCharsets.UTF_8)
              .lines()
              .filter(line -> !line.isBlank() && !line.startsWith("\t"))
              .reduce("no output", (earlier, later) -> later);
      return "%s exited: %s (log: %s)".formatted(nodeName, lastLine, logFile);
    } catch (IOException unreadable) {
      return "%s is not running, and %s is unreadable".formatted(nodeName, logFile);
    }
  }

  private Path getPidFile(String nodeName) {
    return directory.resolve(LocalCluster.RUN_DIRECTORY_NAME).resolve(nodeName + ".pid");
  }
}
