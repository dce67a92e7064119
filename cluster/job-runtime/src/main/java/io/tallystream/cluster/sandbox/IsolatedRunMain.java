package io.tallystream.cluster.sandbox;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.process.JvmDefaults;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.IsolatedRunRequest;
import io.tallystream.protocol.proto.IsolatedRunResult;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * The entry point of a worker's child process. It reads a {@link Setup} and then one task after the
 * other from standard input, and writes each {@link IsolatedRunResult} to standard output. Every
 * part is its length as 4 bytes, and its bytes.
 */
public final class IsolatedRunMain {
  private static final long IDLE_TIMEOUT_SECONDS = 60;

  /** The configured job, and the limits of one call of its functions. */
  record Setup(
      String jobName,
      Map<String, String> options,
      List<String> classpath,
      int partitionCount,
      long timeoutMillis,
      long functionBytes) {}

  private IsolatedRunMain() {}

  public static void main(String[] arguments) {
    DataOutputStream output = new DataOutputStream(System.out);
    System.setOut(System.err);
    JvmDefaults.setLocaleAndZone();
    Optional<?> unused =
        ProcessHandle.current()
            .parent()
            .map(worker -> worker.onExit().thenRun(IsolatedRunMain::exitProcess));
    try {
      serveTasks(new DataInputStream(new BufferedInputStream(System.in)), output);
    } catch (EOFException closed) {
      // The worker has ended.
    } catch (IOException | RuntimeException | Error failure) {
      System.err.println("The isolated run process failed with " + failure.getClass().getName());
    }
    exitProcess();
  }

  static void writeSetup(DataOutputStream output, Setup setup) throws IOException {
    writePart(output, ByteSlice.wrap(Json.formatJson(setup).getBytes(StandardCharsets.UTF_8)));
  }

  static void writePart(DataOutputStream output, ByteSlice part) throws IOException {
    output.writeInt(part.length());
    output.write(part.array(), part.offset(), part.length());
  }

  static ByteSlice readPart(DataInputStream input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return ByteSlice.wrap(bytes);
  }

  private static void serveTasks(DataInputStream input, DataOutputStream output)
      throws IOException {
    Setup setup =
        Json.convertJson(
            Json.parseJson(new String(readPart(input).toByteArray(), StandardCharsets.UTF_8)),
            Setup.class);
    JobConfig config =
        new JobConfig(
            setup.jobName(), setup.options(), setup.classpath().stream().map(Path::of).toList());
    PoisonDetector detector =
        new PoisonDetector(
            JobLoader.createResolver(config),
            setup.partitionCount(),
            setup.timeoutMillis(),
            setup.functionBytes());
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    while (detector.isUsable()) {
      Future<?> idleExit =
          timer.schedule(IsolatedRunMain::exitProcess, IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      IsolatedRunRequest request =
          ByteStrings.parseMessage(IsolatedRunRequest.parser(), readPart(input));
      idleExit.cancel(false);
      List<ByteSlice> stateChunks = readParts(input, request.getStateChunkCount());
      IsolatedRunResult result =
          detector.isolateTask(request, stateChunks, readParts(input, request.getInputCount()));
      writePart(output, ByteSlice.wrap(result.toByteArray()));
      output.flush();
    }
  }

  private static List<ByteSlice> readParts(DataInputStream input, int count) throws IOException {
    List<ByteSlice> parts = new ArrayList<>();
    while (parts.size() < count) {
      parts.add(readPart(input));
    }
    return parts;
  }

  private static void exitProcess() {
    Runtime.getRuntime().halt(0);
  }
}
