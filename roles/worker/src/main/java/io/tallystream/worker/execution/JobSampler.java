package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.JobSandbox;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.JobSamples;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.JobSample;
import io.tallystream.protocol.proto.JobSampleStatus;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.storage.WorkerStorage;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a few records of each batch here and on another worker. That exposes a function that depends
 * on its JVM, which no repetition within one JVM can. A lost sample is not sent again.
 */
final class JobSampler {
  private static final AlarmType JVM_DEPENDENT_JOB =
      new AlarmType(
          JobSamples.MISMATCH_ALARM_CODE,
          "Make the job's functions independent of hash and iteration order, install it with `tally job upgrade --job-jar FILE`, and check the totals of this version's batches.");
  private static final Logger LOGGER = LoggerFactory.getLogger(JobSampler.class);
  private static final int MAX_PENDING_COUNT = 4;
  private static final int MAX_BLOCK_COUNT = 16;

  /** The first sample of a version can arrive while this worker still fetches the JAR. */
  private static final long JAR_FETCH_MILLIS = Timeouts.RETRY_MILLIS;

  /** Stopping a sample also ends the tasks beside it. */
  private static final long FAILURE_PAUSE_MILLIS = 600_000;

  private interface SampleCall<T> {
    T callJob(GuardedTask guard) throws IOException;
  }

  private final ExecutorContext context;
  private final WorkerContext worker;
  private final TaskIsolator isolator;
  private final Runnable onAwaitedResult;
  private final JobSampleStatus.Builder status = JobSampleStatus.newBuilder();
  private long sampledBatch;

  private int pendingCount;
  private long failedVersionNumber = -1;
  private long failureMillis;

  /** {@code onAwaitedResult} runs after a comparison for which a publication may be waiting. */
  JobSampler(
      ExecutorContext context,
      WorkerContext worker,
      TaskIsolator isolator,
      Runnable onAwaitedResult) {
    this.isolator = isolator;
    this.onAwaitedResult = onAwaitedResult;
    status.setSamplesConfiguredJob(context.job().isSampled(BatchHeader.getDefaultInstance()));
    this.context = context;
    this.worker = worker;
  }

  JobSampleStatus getStatus() {
    return status.build();
  }

  void handleReplan() {
    sampledBatch = 0;
  }

  /** Sends a sample of the first range of a new batch, with this worker's result, to a peer. */
  void handleLaunch(BatchLaunch launch) {
    BatchHeader header = launch.getHeader();

    if (header.getBatch() <= sampledBatch
        || launch.getRangesCount() == 0
        || !context.job().isSampled(header)) {
      return;
    }
    sampledBatch = header.getBatch();
    List<NodeSpec> peers =
        worker.membership().getActiveWorkers().stream()
            .filter(peer -> !peer.name().equals(worker.node().name()))
            .toList();
    if (peers.isEmpty()) {
      return;
    }
    String peer = peers.get((int) (sampledBatch % peers.size())).name();
    BlockInterval blocks = launch.getRanges(0).getBlocks();
    WorkerStorage.Reader reader =
        context
            .storage()
            .createBlockReader(
                blocks.toBuilder()
                    .setEnd(Math.min(blocks.getEnd(), blocks.getStart() + MAX_BLOCK_COUNT))
                    .build());
    submitTask(
        header,
        guard -> {
          List<ByteSlice> sampledBlocks = reader.readAll();
          return guard.callJob(() -> context.job().createSample(header, sampledBlocks));
        },
        sample ->
            context.messenger().sendMessage(peer, Envelope.newBuilder().setJobSample(sample)));
  }

  void handleSample(String sender, JobSample sample) {

    if (hasJar(sample)) {
      compareSample(sender, sample);
    } else {
      worker
          .getEventLoop()
          .schedule(
              JAR_FETCH_MILLIS,
              () -> {
                if (hasJar(sample)) {
                  compareSample(sender, sample);
                }
              });
    }
  }

  private boolean hasJar(JobSample sample) {
    return context.job().hasJar(sample.getHeader().getJobVersion().getJarHash());
  }

  private void compareSample(String sender, JobSample sample) {
    submitTask(
        sample.getHeader(),
        guard -> guard.callJob(() -> context.job().computeSampleDigest(sample)),
        digest -> {
          context
              .getMetric(
                  "job_samples_compared_total",
                  "Samples of other workers' records that ran here too.")
              .increment();
          if (digest == sample.getDigest()) {
            recordMatch(sample.getHeader());
          } else {
            recordMismatch(sender, sample.getHeader());
          }
        });
  }

  private void recordMatch(BatchHeader header) {
    long versionNumber = header.getJobVersion().getNumber();
    if (versionNumber > status.getVersionNumber()) {
      status.setVersionNumber(versionNumber).clearMatchCount().clearMatchedBatch();
    }
    if (versionNumber == status.getVersionNumber()) {
      status
          .setMatchCount(status.getMatchCount() + 1)
          .setMatchedBatch(Math.max(status.getMatchedBatch(), header.getBatch()));
      if (status.getMatchCount() <= JobSamples.TRUSTED_MATCH_COUNT) {
        onAwaitedResult.run();
      }
    }
  }

  private void recordMismatch(String sender, BatchHeader header) {
    long versionNumber = header.getJobVersion().getNumber();
    if (!status.hasMismatch() || versionNumber > status.getMismatchVersionNumber()) {
      String cause =
          "Version %d of the job gave different results on %s and %s for the same records of batch %d, so its output depends on the worker and is not published."
              .formatted(versionNumber, sender, worker.node().name(), header.getBatch());
      LOGGER.error(cause);
      status
          .setMismatch(JVM_DEPENDENT_JOB.createAlarm(worker.node().name(), cause))
          .setMismatchVersionNumber(versionNumber);
      onAwaitedResult.run();
    }
  }

  private <T> void submitTask(BatchHeader header, SampleCall<T> task, Consumer<T> onSuccess) {
    long versionNumber = header.getJobVersion().getNumber();
    if (pendingCount == MAX_PENDING_COUNT
        || (versionNumber == failedVersionNumber
            && context.getMonotonicMillis() - failureMillis < FAILURE_PAUSE_MILLIS)) {
      return;
    }
    GuardedTask guard =
        new GuardedTask(context, isolator.getDefaultLimit(header), Stream.of(header));
    pendingCount++;
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            () -> task.callJob(guard),
            result -> {
              pendingCount--;
              onSuccess.accept(result);
            },
            failure -> {
              pendingCount--;
              if (failure instanceof JobSandbox.LimitError) {
                failedVersionNumber = versionNumber;
                failureMillis = context.getMonotonicMillis();
              }
              // The message may quote a record.
              LOGGER.warn("A sample of the job failed with {}", failure.getClass().getName());
            });
  }
}
