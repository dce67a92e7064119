package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.JobSandbox;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.RecordLookup;
import io.tallystream.protocol.proto.Routes;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.worker.storage.WorkerStorage;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the tasks that read local blocks, and pushes their results. The leader retries a lost one.
 */
final class MapRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(MapRunner.class);
  private static final int MAX_PENDING_COUNT = 16_384;

  /** A task's messages, and the size of its shuffle blocks. */
  private record MapOutput(List<Outgoing> messages, long byteCount, long rowCount) {}

  private final ExecutorContext context;
  private final TaskIsolator isolator;
  private final ShuffleCredits credits;
  private final LookupServer lookupServer;
  private final MapOutputMeter outputMeter = new MapOutputMeter();
  private final MapQueue<Runnable> queue = new MapQueue<>();
  private ShuffleRoutes routes = new ShuffleRoutes(Routes.getDefaultInstance());
  private long routesEpoch;
  private long routesVersion;
  private int runningCount;

  MapRunner(ExecutorContext context, TaskIsolator isolator) {
    this.isolator = isolator;
    this.context = context;
    lookupServer = new LookupServer(context);
    credits =
        new ShuffleCredits(
            context.environment().getEventLoop(), context.messenger(), this::startTasks);
  }

  ShuffleCredits getCredits() {
    return credits;
  }

  private int getPendingCount() {
    return runningCount + queue.getTaskCount();
  }

  void handlePoll(WorkerPoll poll) {
    cancelTasks(poll.getLeastAppliedBatch());
    credits.setDegradedWorkers(poll.getHealth().getDegradedWorkersList());
  }

  /** Drops the tasks of the batches up to {@code lastBatch} that have not started. */
  void cancelTasks(long lastBatch) {
    context
        .getMetric("map_tasks_canceled_total", "Queued map tasks that no attempt needed any more.")
        .add(queue.cancelTasks(lastBatch));
  }

  void runMaps(BatchLaunch launch) {
    if (launch.hasRoutes()) {
      routesEpoch = launch.getEpoch();
      routesVersion = launch.getRoutesVersion();
      routes =
          new ShuffleRoutes(
              ByteStrings.parseMessage(Routes.parser(), ByteStrings.toSlice(launch.getRoutes())));
    }
    if (launch.getEpoch() == routesEpoch
        && launch.getRoutesVersion() == routesVersion
        && getPendingCount() < MAX_PENDING_COUNT) {
      ShuffleRoutes targets = routes;
      queue.addTasks(
          launch.getHeader().getBatch(),
          targets.listRecipients(launch),
          launch.getRangesList().stream()
              .<Runnable>map(range -> () -> runMap(launch, range, targets))
              .toList());
      startTasks();
    }
  }

  void answerLookup(RecordLookup lookup) {
    lookupServer.answerLookup(lookup);
  }

  void addToReport(WorkerReport.Builder report) {
    report
        .setPendingMapCount(getPendingCount())
        .setMaxWindowsPerRow(context.job().getMaxWindowsPerRow());
    if (context.job().expandsRecords()) {
      report.setMapExpansion(outputMeter.getExpansion());
    }
  }

  /**
   * Starts at most two tasks per thread, so that reduce tasks need not wait behind a long replay,
   * and only tasks whose output the connections can take.
   */
  private void startTasks() {
    while (queue.getTaskCount() > 0
        && runningCount < 2 * context.environment().getComputeExecutor().getParallelism()) {
      Runnable task = queue.takeTask(credits::canMapFor);
      if (task == null) {
        context
            .getMetric("map_backpressure_waits_total", "Times that map tasks waited for credit.")
            .increment();
        return;
      }
      task.run();
    }
  }

  private void runMap(BatchLaunch launch, PlanRange range, ShuffleRoutes targets) {
    JobSandbox.Limit limit = isolator.findLimit(launch.getHeader(), false, range.getRangeIndex());
    if (limit == null) {
      return;
    }
    GuardedTask guard = new GuardedTask(context, limit, Stream.of(launch.getHeader()));
    guard.startTask(launch.getHeader(), false, range.getRangeIndex());
    context
        .getMetric("mapped_records_total", "Records in the map tasks that started.")
        .add(range.getRecordCount());
    WorkerStorage.Reader reader = context.storage().createBlockReader(range.getBlocks());
    long batch = launch.getHeader().getBatch();
    runningCount++;
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            () -> {
              List<ByteSlice> blocks = reader.readAll();
              return guard.callJob(() -> mapRange(launch, range, blocks, targets));
            },
            output -> {
              runningCount--;
              if (context.job().expandsRecords()
                  && targets.getPartitions().cardinality() == context.cluster().partitionCount()) {
                outputMeter.recordTask(batch, range, output.byteCount(), output.rowCount());
              }
              output
                  .messages()
                  .forEach(
                      message ->
                          context.messenger().sendMessage(message.recipient(), message.envelope()));
              startTasks();
            },
            failure -> {
              runningCount--;
              isolator.recordFailure(guard.getCurrentTask(), failure);
              startTasks();
              context.jobErrors().recordFailure(batch, failure);
              LOGGER.warn(
                  "Map task of batch={} failed: {}",
                  batch,
                  JobErrorTracker.describeFailure(failure));
              context
                  .getMetric(
                      "map_task_failures_total",
                      "Map tasks that could not read or process their blocks.")
                  .increment();
            });
  }

  private MapOutput mapRange(
      BatchLaunch launch, PlanRange range, List<ByteSlice> blocks, ShuffleRoutes targets) {
    AtomicLong rowCount = new AtomicLong();
    ByteSlice[] shuffleBlocks =
        context
            .job()
            .mapRange(launch.getHeader(), range, blocks, targets.getPartitions(), rowCount::set);
    return new MapOutput(
        targets.createMessages(launch, range.getRangeIndex(), shuffleBlocks),
        Arrays.stream(shuffleBlocks).mapToLong(ByteSlice::length).sum(),
        rowCount.get());
  }
}
