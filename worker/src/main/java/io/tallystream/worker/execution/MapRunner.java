package io.tallystream.worker.execution;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.RecordLookup;
import io.tallystream.protocol.proto.RelaySlice;
import io.tallystream.protocol.proto.Routes;
import io.tallystream.protocol.proto.Slice;
import io.tallystream.worker.storage.WorkerStorage;
import java.util.ArrayList;
import java.util.BitSet;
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

  private record Outgoing(String recipient, Envelope.Builder envelope) {}

  private final ExecutorContext context;
  private List<Routes.Destination> destinations = List.of();
  private BitSet routedPartitions = new BitSet();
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
      destinations = launch.getRoutes().getDestinationsList();
      routedPartitions = new BitSet();
      destinations.forEach(
          destination -> destination.getPartitionsList().forEach(routedPartitions::set));
    }
    if (launch.getEpoch() == routesEpoch && launch.getRoutesVersion() == routesVersion) {
      launch
          .getRangesList()
          .forEach(range -> runMap(launch, range, destinations, routedPartitions));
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

  private void runMap(
      BatchLaunch launch, PlanRange range, List<Routes.Destination> targets, BitSet partitions) {
    WorkerStorage.Reader reader = context.storage().createBlockReader(range.getBlocks());
    submitTask(
        launch.getHeader().getBatch(),
        () -> {
          ByteSlice[] sections =
              context.job().mapRange(launch.getHeader(), range, reader.readAll(), partitions);
          List<ByteString> encoded =
              targets.stream()
                  .map(target -> Sections.encodeSections(range.getRangeIndex(), target, sections))
                  .toList();
          return launch.hasRelay()
              ? createRelaySlices(launch, targets, encoded)
              : createSlices(launch, targets, encoded);
        });
  }

  private static List<Outgoing> createSlices(
      BatchLaunch launch, List<Routes.Destination> targets, List<ByteString> encoded) {
    List<Outgoing> messages = new ArrayList<>();
    for (int index = 0; index < targets.size(); index++) {
      Slice.Builder slice =
          Slice.newBuilder()
              .setBatch(launch.getHeader().getBatch())
              .setSections(encoded.get(index));
      messages.add(
          new Outgoing(targets.get(index).getWorker(), Envelope.newBuilder().setSlice(slice)));
    }
    return messages;
  }

  /**
   * Lays the destinations out in rows of a square grid, and sends each row's data to its member in
   * this mapper's column.
   */
  private static List<Outgoing> createRelaySlices(
      BatchLaunch launch, List<Routes.Destination> targets, List<ByteString> encoded) {
    List<Outgoing> messages = new ArrayList<>();
    int gridWidth = (int) Math.ceil(Math.sqrt(targets.size()));
    for (int rowStart = 0; rowStart < targets.size(); rowStart += gridWidth) {
      int rowEnd = Math.min(targets.size(), rowStart + gridWidth);
      RelaySlice.Builder slice =
          RelaySlice.newBuilder()
              .setBatch(launch.getHeader().getBatch())
              .setColumn(launch.getRelay())
              .addAllSections(encoded.subList(rowStart, rowEnd));
      targets
          .subList(rowStart, rowEnd)
          .forEach(target -> slice.addDestinations(target.getWorker()));
      String relay =
          targets
              .get(rowStart + launch.getRelay().getColumnIndex() % (rowEnd - rowStart))
              .getWorker();
      messages.add(new Outgoing(relay, Envelope.newBuilder().setRelaySlice(slice)));
    }
    return messages;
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
