package io.tallystream.cli.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads from Linux's {@code /proc} which commands follow a process in a shell pipeline. */
final class ShellPipeline {
  private static final int STANDARD_INPUT = 0;
  private static final int STANDARD_OUTPUT = 1;

  private ShellPipeline() {}

  /** Returns the reader of {@code writer}'s output, unless it is the pipeline's last command. */
  static Optional<ProcessHandle> findFilter(ProcessHandle writer) {
    // The commands of one pipeline have one parent, unlike whatever collects the last one's output.
    return findReaders(writer)
        .filter(reader -> !inheritsOutput(reader))
        .filter(
            reader -> findReaders(reader).anyMatch(next -> next.parent().equals(reader.parent())))
        .findFirst();
  }

  /** After {@code exec > >(tee log)}, a child of the shell reads the shell's own output. */
  private static boolean inheritsOutput(ProcessHandle process) {
    return findPipe(process, STANDARD_OUTPUT)
        .equals(process.parent().flatMap(parent -> findPipe(parent, STANDARD_OUTPUT)));
  }

  private static Stream<ProcessHandle> findReaders(ProcessHandle writer) {
    Optional<Path> pipe = findPipe(writer, STANDARD_OUTPUT);
    return pipe.isEmpty()
        ? Stream.empty()
        : ProcessHandle.allProcesses()
            .filter(process -> findPipe(process, STANDARD_INPUT).equals(pipe));
  }

  private static Optional<Path> findPipe(ProcessHandle process, int descriptor) {
    try {
      return Optional.of(
              Files.readSymbolicLink(Path.of("/proc/" + process.pid() + "/fd/" + descriptor)))
          .filter(target -> target.toString().startsWith("pipe:"));
    } catch (IOException unreadable) {
      // The process has exited, or belongs to another user.
      return Optional.empty();
    }
  }
}
