package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.RecordLookup;
import io.tallystream.protocol.proto.Routes;
import io.tallystream.worker.storage.WorkerStorage;
import java.util.List;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the tasks that read local blocks, and pushes their results. The leader retries a lost one.
 */
final class MapRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(MapRunner.class);
  private static final int MAX_PENDING_COUNT = 16_384;

  private final ExecutorContext context;
  private ShuffleRoutes routes = new ShuffleRoutes(Routes.getDefaultInstance());
  private long routesEpoch;
  private long routesVersion;
  private int pendingCount;

  MapRunner(ExecutorContext context) {
    this.context = context;
  }

  int getPendingCount() {
    return pendingCount;
  }

  void runMaps(BatchLaunch launch) {
    if (launch.hasRoutes()) {
      routesEpoch = launch.getEpoch();
      routesVersion = launch.getRoutesVersion();
      routes = new ShuffleRoutes(launch.getRoutes());
    }
    if (launch.getEpoch() == routesEpoch && launch.getRoutesVersion() == routesVersion) {
      launch.getRangesList().forEach(range -> runMap(launch, range, routes));
    }
  }

  /** Sends the requester the records that its reducers rejected. */
  void answerLookup(RecordLookup lookup) {
    WorkerStorage.Reader reader = context.storage().createBlockReader(lookup.getBlocks());
    submitTask(
        lookup.getBatch(),
        () -> {
          List<ByteSlice> blocks = reader.readAll();
          RecordLookup.Builder answer = lookup.toBuilder().clearItems();
          for (RecordLookup.Item item : lookup.getItemsList()) {
            answer.addItems(
                item.toBuilder()
                    .setRecords(
                        ByteStrings.wrapSlice(
                            context.job().extractRecords(blocks, item.getRecordIndexesList()))));
          }
          return List.of(
              new Outgoing(
                  lookup.getRequester(), Envelope.newBuilder().setRecordLookupResult(answer)));
        });
  }

  private void runMap(BatchLaunch launch, PlanRange range, ShuffleRoutes targets) {
    WorkerStorage.Reader reader = context.storage().createBlockReader(range.getBlocks());
    submitTask(
        launch.getHeader().getBatch(),
        () -> {
          ByteSlice[] sections =
              context
                  .job()
                  .mapRange(launch.getHeader(), range, reader.readAll(), targets.getPartitions());
          return targets.createMessages(launch, range.getRangeIndex(), sections);
        });
  }

  private void submitTask(long batch, Callable<List<Outgoing>> task) {
    if (pendingCount >= MAX_PENDING_COUNT) {
      return;
    }
    pendingCount++;
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            task,
            messages -> {
              pendingCount--;
              messages.forEach(
                  message ->
                      context.messenger().sendMessage(message.recipient(), message.envelope()));
            },
            failure -> {
              pendingCount--;
              LOGGER.warn("Map task of batch={} failed: {}", batch, failure.toString());
              context
                  .getMetric(
                      "map_task_failures_total",
                      "Map tasks that could not read or process their blocks.")
                  .increment();
            });
  }
}
