package io.tallystream.cluster.sandbox;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.cluster.process.ChildJvm;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.IsolatedRunRequest;
import io.tallystream.protocol.proto.IsolatedRunResult;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A worker's child process, which runs {@link IsolatedRunMain}. It is started when it is needed.
 */
final class IsolatedRunProcess {
  private static final long MIN_FUNCTION_BYTES = 256L << 20;
  private static final long MAX_FUNCTION_BYTES = 2048L << 20;
  private static final long MIN_ENGINE_BYTES = 128L << 20;

  /** Inputs and images are bit-packed, and tables hold 64-bit cells. */
  private static final int EXPANSION_FACTOR = 12;

  /** Equal values pack to nothing, so an image does not bound its table, which doubles to grow. */
  private static final int STATE_FACTOR = 2;

  private final JobConfig job;
  private final int partitionCount;
  private final long timeoutMillis;

  /** The heap that a function has at least, before it counts as exhausting it. */
  private final long functionBytes =
      Math.max(
          MIN_FUNCTION_BYTES, Math.min(MAX_FUNCTION_BYTES, Runtime.getRuntime().maxMemory() / 8));

  private @Nullable Process process;
  private long processEngineBytes;

  IsolatedRunProcess(JobConfig job, int partitionCount, long timeoutMillis) {
    this.job = job;
    this.partitionCount = partitionCount;
    this.timeoutMillis = timeoutMillis;
  }

  synchronized IsolatedRunResult isolateTask(
      IsolatedRunRequest request, List<ByteSlice> stateChunks, List<ByteSlice> inputs)
      throws IOException {
    List<ByteSlice> parts = new ArrayList<>();
    parts.add(
        ByteSlice.wrap(
            request.toBuilder()
                .setStateChunkCount(stateChunks.size())
                .setInputCount(inputs.size())
                .build()
                .toByteArray()));
    parts.addAll(stateChunks);
    parts.addAll(inputs);
    long taskBytes =
        Math.max(
            EXPANSION_FACTOR * parts.stream().mapToLong(ByteSlice::length).sum(),
            STATE_FACTOR * request.getStateBytes());
    if (process != null && taskBytes + MIN_ENGINE_BYTES / 2 <= processEngineBytes) {
      try {
        return exchangeTask(process, parts);
      } catch (IOException ended) {
        // It ends by itself when it is idle, or cannot stop a call.
      }
    }
    Process started;
    try {
      started = restartProcess(MIN_ENGINE_BYTES + taskBytes);
    } catch (IOException failure) {
      return IsolatedRunResult.newBuilder()
          .setInconclusive(true)
          .setStartFailure(failure.toString())
          .build();
    }
    return exchangeTask(started, parts);
  }

  private static IsolatedRunResult exchangeTask(Process child, List<ByteSlice> parts)
      throws IOException {
    DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(child.getOutputStream()));
    for (ByteSlice part : parts) {
      IsolatedRunMain.writePart(output, part);
    }
    output.flush();
    return ByteStrings.parseMessage(
        IsolatedRunResult.parser(),
        IsolatedRunMain.readPart(new DataInputStream(child.getInputStream())));
  }

  private Process restartProcess(long engineBytes) throws IOException {
    if (process != null) {
      process.destroyForcibly();
    }
    Process started =
        ChildJvm.createCommand(IsolatedRunMain.class, functionBytes + engineBytes).start();
    process = started;
    processEngineBytes = engineBytes;
    IsolatedRunMain.writeSetup(
        new DataOutputStream(started.getOutputStream()),
        new IsolatedRunMain.Setup(
            job.name(),
            job.options(),
            job.classpath().stream().map(Path::toString).toList(),
            partitionCount,
            timeoutMillis,
            functionBytes));
    return started;
  }
}
