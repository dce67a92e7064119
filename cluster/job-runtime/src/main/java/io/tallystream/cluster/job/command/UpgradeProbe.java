package io.tallystream.cluster.job.command;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.process.ChildJvm;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.process.JvmDefaults;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Validates an upgrade in a child process first, so that code which does not return or exhausts the
 * heap never runs in a coordinator. Not thread-safe.
 */
public final class UpgradeProbe {
  /** Enough to decode a request with two JARs of the largest size. */
  private static final long MIN_HEAP_BYTES = 192L << 20;

  /** The first part of the child's standard input. The arguments of the validation follow. */
  record ConfiguredJob(String name, Map<String, String> options, List<String> classpath) {}

  private final JobConfig job;
  private final Duration timeout;
  private final long heapMebibytes;
  private String lastCommandId = "";
  private Optional<String> lastProblem = Optional.empty();

  public UpgradeProbe(JobConfig job, Duration timeout, long heapBytes) {
    heapMebibytes = Math.max(MIN_HEAP_BYTES, heapBytes) >> 20;
    this.job = job;
    this.timeout = timeout;
  }

  /**
   * The entry point of the child process, which exits with 0 if the job's code returns or throws an
   * exception.
   */
  public static void main(String[] arguments) throws IOException {
    JvmDefaults.setLocaleAndZone();
    Optional<?> unused =
        ProcessHandle.current()
            .parent()
            .map(coordinator -> coordinator.onExit().thenRun(() -> Runtime.getRuntime().halt(1)));
    CodedInputStream input = CodedInputStream.newInstance(System.in);
    ConfiguredJob job = Json.convertJson(Json.parseJson(input.readString()), ConfiguredJob.class);
    ControlCommand command = ControlCommand.parseFrom(input.readBytes());
    JobVersion version = JobVersion.parseFrom(input.readBytes());
    ByteSlice jar = ByteSlice.wrap(input.readByteArray());
    JobLoader loader =
        new JobLoader(
            new JobConfig(
                job.name(), job.options(), job.classpath().stream().map(Path::of).toList()));
    try {
      // The child knows no loaded tables, and would stop at one to drop.
      ControlCommand upgrade =
          JobCommands.createUpgrade(
              command.getId(),
              JobCommands.parseUpgrade(command).toBuilder().clearDroppedTableNames().build());
      new CommandValidator(loader, 1)
          .validateCommand(
              upgrade, version, jar, List.of(), System.currentTimeMillis(), Long.MIN_VALUE);
    } catch (RuntimeException invalid) {
      // The coordinator's own validation reports it.
    }
    Runtime.getRuntime().halt(0);
  }

  /**
   * Throws {@link ConfigurationException} unless the validation of {@code command} ends. A
   * repetition reuses the result.
   */
  public void checkUpgrade(ControlCommand command, JobVersion version, ByteSlice jar)
      throws IOException, InterruptedException {
    if (!command.getId().equals(lastCommandId)) {
      lastProblem = runChild(command, version, jar);
      lastCommandId = command.getId();
    }
    if (lastProblem.isPresent()) {
      throw new ConfigurationException(
          "nothing was changed, because the new version's initializers, definePipeline or checkParameterChange "
              + lastProblem.get());
    }
  }

  private Optional<String> runChild(ControlCommand command, JobVersion version, ByteSlice jar)
      throws IOException, InterruptedException {
    Process child =
        ChildJvm.createCommand(UpgradeProbe.class, heapMebibytes << 20)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      try (OutputStream input = child.getOutputStream()) {
        writeRequest(CodedOutputStream.newInstance(input), command, version, jar);
      }
      if (!child.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
        return Optional.of("did not return within %d s".formatted(timeout.toSeconds()));
      }
      return child.exitValue() == 0
          ? Optional.empty()
          : Optional.of(
              "exhausted a heap of %d MiB or threw an Error; see the leader's log"
                  .formatted(heapMebibytes));
    } finally {
      child.destroyForcibly();
    }
  }

  /** Writes length-prefixed parts, so that neither JAR is copied in the coordinator's heap. */
  private void writeRequest(
      CodedOutputStream output, ControlCommand command, JobVersion version, ByteSlice jar)
      throws IOException {
    output.writeStringNoTag(
        Json.formatJson(
            new ConfiguredJob(
                job.name(), job.options(), job.classpath().stream().map(Path::toString).toList())));
    output.writeMessageNoTag(command);
    output.writeMessageNoTag(version);
    output.writeBytesNoTag(ByteStrings.wrapSlice(jar));
    output.flush();
  }
}
