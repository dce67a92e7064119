package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.RecordLookup;
import io.tallystream.protocol.proto.Routes;
import io.tallystream.worker.execution.RetainedSlices.MapOutput;
import io.tallystream.worker.storage.WorkerStorage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the tasks that read local blocks, and pushes their results. The leader retries a lost one.
 */
final class MapRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(MapRunner.class);
  private static final int MAX_PENDING_COUNT = 16_384;
  private static final long RETAINED_SLICE_AGE_MILLIS = 60_000;

  private record MapResult(MapOutput output, List<Outgoing> messages) {}

  private final ExecutorContext context;
  private final RetainedSlices retainedSlices;
  private ShuffleRoutes routes = new ShuffleRoutes(Routes.getDefaultInstance());
  private long routesEpoch;
  private long routesVersion;
  private int pendingCount;

  MapRunner(ExecutorContext context) {
    this.context = context;
    retainedSlices =
        new RetainedSlices(
            context.cluster().getSetting(ExecutionSettings.RETAINED_SLICE_BYTES),
            RETAINED_SLICE_AGE_MILLIS);
  }

  int getPendingCount() {
    return pendingCount;
  }

  void runMaps(BatchLaunch launch) {
    if (launch.hasRoutes()) {
      routesEpoch = launch.getEpoch();
      routesVersion = launch.getRoutesVersion();
      routes =
          new ShuffleRoutes(
              ByteStrings.parseMessage(Routes.parser(), ByteStrings.toSlice(launch.getRoutes())));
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
          List<ByteSlice> groups =
              context
                  .job()
                  .extractRecordGroups(
                      blocks,
                      lookup.getItemsList().stream()
                          .map(RecordLookup.Item::getRecordIndexesList)
                          .toList());
          for (int index = 0; index < groups.size(); index++) {
            answer.addItems(
                lookup.getItems(index).toBuilder()
                    .clearRecordIndexes()
                    .setRecords(ByteStrings.wrapSlice(groups.get(index))));
          }
          return List.of(
              new Outgoing(
                  lookup.getRequester(), Envelope.newBuilder().setRecordLookupResult(answer)));
        },
        this::sendMessages);
  }

  private void runMap(BatchLaunch launch, PlanRange range, ShuffleRoutes targets) {
    long batch = launch.getHeader().getBatch();
    int rangeIndex = range.getRangeIndex();
    BitSet partitions = targets.getPartitions();
    Callable<ByteSlice[]> source = createSectionSource(launch.getHeader(), range, partitions);
    submitTask(
        batch,
        () -> {
          ByteSlice[] sections = source.call();
          return new MapResult(
              new MapOutput(partitions, Arrays.asList(sections)),
              JobErrorTracker.callEngine(
                  () -> targets.createMessages(launch, rangeIndex, sections)));
        },
        result -> {
          sendMessages(result.messages());
          retainedSlices.addOutput(
              launch.getHeader().getPlanHash(),
              rangeIndex,
              result.output(),
              context.getMonotonicMillis());
        });
  }

  private Callable<ByteSlice[]> createSectionSource(
      BatchHeader header, PlanRange range, BitSet partitions) {
    MapOutput retained =
        retainedSlices.findOutput(
            header.getPlanHash(), range.getRangeIndex(), partitions, context.getMonotonicMillis());
    if (retained != null) {
      context
          .getMetric("retained_slice_hits_total", "Map tasks that sent retained output again.")
          .increment();
      return () -> retained.sections().toArray(ByteSlice[]::new);
    }
    WorkerStorage.Reader reader = context.storage().createBlockReader(range.getBlocks());
    return () -> {
      List<ByteSlice> blocks = reader.readAll();
      return JobErrorTracker.callEngine(
          () -> context.job().mapRange(header, range, blocks, partitions));
    };
  }

  private void sendMessages(List<Outgoing> messages) {
    messages.forEach(
        message -> context.messenger().sendMessage(message.recipient(), message.envelope()));
  }

  private <T> void submitTask(long batch, Callable<T> task, Consumer<T> onSuccess) {
    if (pendingCount >= MAX_PENDING_COUNT) {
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
              context.jobErrors().recordFailure(failure);
              LOGGER.warn("Map task of batch={} failed: {}", batch, failure.toString());
              context
                  .getMetric(
                      "map_task_failures_total",
                      "Map tasks that could not read or process their blocks.")
                  .increment();
            });
  }
}
