package io.tallystream.cluster.job.command;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.process.ChildJvm;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.process.JvmDefaults;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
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

  /** The child's standard input: the configured job and the arguments of the validation. */
  @SuppressWarnings("ArrayRecordComponent") // Only serialized.
  record Request(
      String jobName,
      Map<String, String> options,
      List<String> classpath,
      byte[] command,
      byte[] version,
      byte[] jar) {}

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
    Request request =
        Json.convertJson(
            Json.parseJson(new String(System.in.readAllBytes(), StandardCharsets.UTF_8)),
            Request.class);
    JobLoader loader =
        new JobLoader(
            new JobConfig(
                request.jobName(),
                request.options(),
                request.classpath().stream().map(Path::of).toList()));
    try {
      new CommandValidator(loader, 1)
          .validateCommand(
              ControlCommand.parseFrom(request.command()),
              JobVersion.parseFrom(request.version()),
              ByteSlice.wrap(request.jar()),
              List.of(),
              System.currentTimeMillis());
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
      // The child knows no loaded tables, and would stop at one to drop.
      ControlCommand upgrade =
          JobCommands.createUpgrade(
              command.getId(),
              JobCommands.parseUpgrade(command).toBuilder().clearDroppedTableNames().build());
      lastProblem =
          runChild(
              new Request(
                  job.name(),
                  job.options(),
                  job.classpath().stream().map(Path::toString).toList(),
                  upgrade.toByteArray(),
                  version.toByteArray(),
                  jar.toByteArray()));
      lastCommandId = command.getId();
    }
    if (lastProblem.isPresent()) {
      throw new ConfigurationException(
          "nothing was changed, because the new version's initializers, definePipeline or checkParameterChange "
              + lastProblem.get());
    }
  }

  private Optional<String> runChild(Request request) throws IOException, InterruptedException {

    Process child =
        ChildJvm.createCommand(UpgradeProbe.class, heapMebibytes << 20)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      try (OutputStream input = child.getOutputStream()) {
        input.write(Json.formatJson(request).getBytes(StandardCharsets.UTF_8));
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
}
