package io.tallystream.worker.execution;

import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.JobSample;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.worker.storage.WorkerContext;
import io.tallystream.worker.storage.WorkerStorage;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a few records of each batch here and on another worker. That exposes a function that depends
 * on its JVM, which no repetition within one JVM can. A lost sample is not sent again.
 */
final class JobSampler {
  private static final AlarmType JVM_DEPENDENT_JOB =
      new AlarmType(
          "jvm_dependent_job",
          "Make the job's functions independent of hash and iteration order, install it with `tally job upgrade`, and check the totals of this version's batches.");
  private static final Logger LOGGER = LoggerFactory.getLogger(JobSampler.class);
  private static final int MAX_PENDING_COUNT = 4;
  private static final int MAX_BLOCK_COUNT = 16;

  private final ExecutorContext context;
  private final WorkerContext worker;
  private long sampledBatch;
  private long latestVersionNumber;
  private int pendingCount;

  /** The first mismatch of the latest job version. */
  private Optional<Alarm> alarm = Optional.empty();

  JobSampler(ExecutorContext context, WorkerContext worker) {
    this.context = context;
    this.worker = worker;
  }

  Optional<Alarm> findAlarm() {
    return alarm;
  }

  /** Sends a sample of the first range of a new batch, with this worker's result, to a peer. */
  void handleLaunch(BatchLaunch launch) {
    BatchHeader header = launch.getHeader();
    recordVersion(header);
    if (header.getBatch() <= sampledBatch
        || launch.getRangesCount() == 0
        || !context.job().isSampled(header)) {
      return;
    }
    sampledBatch = header.getBatch();
    List<NodeSpec> peers =
        worker.roster().getActiveWorkers().stream()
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
        () -> context.job().createSample(header, reader.readAll()),
        sample ->
            context.messenger().sendMessage(peer, Envelope.newBuilder().setJobSample(sample)));
  }

  void handleSample(String sender, JobSample sample) {
    JobVersion version = sample.getHeader().getJobVersion();
    recordVersion(sample.getHeader());
    if (!context.job().hasJar(version.getJarHash())) {
      return;
    }
    submitTask(
        () -> context.job().computeSampleDigest(sample),
        digest -> {
          context
              .getMetric(
                  "job_samples_compared_total",
                  "Samples of other workers' records that ran here too.")
              .increment();
          if (digest != sample.getDigest()
              && version.getNumber() == latestVersionNumber
              && alarm.isEmpty()) {
            String cause =
                "Version %d of the job gave different results on %s and %s for the same records of batch %d, so its output depends on the worker."
                    .formatted(
                        version.getNumber(),
                        sender,
                        worker.node().name(),
                        sample.getHeader().getBatch());
            LOGGER.error(cause);
            alarm = Optional.of(JVM_DEPENDENT_JOB.createAlarm(worker.node().name(), cause));
          }
        });
  }

  private void recordVersion(BatchHeader header) {
    if (header.getJobVersion().getNumber() > latestVersionNumber) {
      latestVersionNumber = header.getJobVersion().getNumber();
      alarm = Optional.empty();
    }
  }

  private <T> void submitTask(Callable<T> task, Consumer<T> onSuccess) {
    if (pendingCount == MAX_PENDING_COUNT) {
      return;
    }
    pendingCount++;
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            task,
            result -> {
              pendingCount--;
              onSuccess.accept(result);
            },
            failure -> {
              pendingCount--;
              // The message may quote a record.
              LOGGER.warn("A sample of the job failed with {}", failure.getClass().getName());
            });
  }
}
