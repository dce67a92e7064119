package io.tallystream.coordinator.leader.scheduling;

import com.google.protobuf.ByteString;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command.LaunchMaps;
import io.tallystream.coordinator.leader.state.Command.LaunchReason;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.RecordLookup;
import io.tallystream.protocol.proto.RelayAssignment;
import io.tallystream.protocol.proto.Routes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses between the direct shuffle and the relay grid, and sends one launch message per worker.
 * Routes are sent only when they change.
 */
public final class MapLauncher {
  /** Rows are shortened so that a relay carries at most this many records of one launch. */
  private static final long MAX_RELAY_RECORDS = 1 << 20;

  private final LeaderContext context;
  private final ClusterState state;

  /** The workers that have been sent the current routes. */
  private final Set<WorkerView> routedMappers = new HashSet<>();

  private List<Attempt> routedTargets = List.of();
  private Map<WorkerView, Routes.Destination.Builder> destinations = Map.of();
  private ByteString routes = ByteString.EMPTY;
  private int routedRowLength;
  private long routesVersion;
  private long launchNumber;

  public MapLauncher(LeaderContext context, ClusterState state) {
    this.context = context;
    this.state = state;
  }

  public void launchMaps(LaunchMaps command) {
    BatchPlan plan = context.metadata.getPlan(command.batch());
    Map<WorkerView, List<PlanRange>> rangesByMapper = new TreeMap<>();
    command
        .mappers()
        .forEach(
            (rangeIndex, mapper) ->
                mapper.ifPresent(
                    worker ->
                        rangesByMapper
                            .computeIfAbsent(worker, key -> new ArrayList<>())
                            .add(plan.getRanges(rangeIndex))));
    context
        .getMetric("map_launched_records_total", "Records in the map tasks that were launched.")
        .add(countRecords(rangesByMapper));
    boolean retry = command.reason() != LaunchReason.NEXT_BATCH;
    boolean relayed =
        sendLaunches(plan.getManifest().getHeader(), rangesByMapper, command.targets(), retry);
    state.launches.recordLaunch(
        command, plan.getRangesCount(), relayed, context.getMonotonicMillis());
    if (retry) {
      state.timings.recordRetries(command.batch(), command.mappers().size());
    }
  }

  /** Forwards a worker's request for rejected records to a replica of their range. */
  public void forwardLookup(WorkerView requester, RecordLookup lookup) {
    if (lookup.getBatch() > context.metadata.getReleasedBatch()
        && context.metadata.hasPlan(lookup.getBatch())) {
      BlockInterval range =
          context.metadata.getPlan(lookup.getBatch()).getRanges(lookup.getRangeIndex()).getBlocks();
      List<WorkerView> replicas =
          WorkerView.selectSources(
              state.blocks.getSegment(range).listLiveReplicas(range.getStart(), range.getEnd()));
      if (!replicas.isEmpty()) {
        WorkerView replica = replicas.get(context.environment.getRandom().nextInt(replicas.size()));
        context.sendMessage(
            replica.name,
            Envelope.newBuilder()
                .setRecordLookup(lookup.toBuilder().setBlocks(range).setRequester(requester.name)));
      }
    }
  }

  /**
   * Tells the mappers to send their ranges to {@code targets}. A retry repeats the routes, which
   * may be what was lost. Returns whether the shuffle blocks go through relays.
   */
  private boolean sendLaunches(
      BatchHeader header,
      Map<WorkerView, List<PlanRange>> rangesByMapper,
      List<Attempt> targets,
      boolean retry) {
    boolean targetsChanged = !targets.equals(routedTargets);
    if (targetsChanged) {
      updateDestinations(targets);
    }
    int rowLength = chooseRowLength(rangesByMapper);
    if (retry || targetsChanged || rowLength != routedRowLength) {
      updateRoutes(rowLength);
    }
    boolean relayed = rowLength > 1;
    RelayAssignment.Builder relay =
        RelayAssignment.newBuilder()
            .setLaunchNumber(++launchNumber)
            .setLaunchRangeCount(countRanges(rangesByMapper.keySet(), rangesByMapper));
    for (List<WorkerView> row : listRows(rangesByMapper.keySet(), rowLength)) {
      // A destination row uses its first worker, so that the two tasks do not share one.
      relay
          .setRelay(row.get(row.size() - 1).name)
          .setRowRangeCount(countRanges(row, rangesByMapper));
      for (WorkerView mapper : row) {
        BatchLaunch.Builder launch =
            BatchLaunch.newBuilder()
                .addAllRanges(rangesByMapper.get(mapper))
                .setRoutesVersion(routesVersion);
        if (routedMappers.add(mapper)) {
          launch.setRoutes(routes);
        }
        sendLaunch(mapper, header, relayed ? launch.setRelay(relay) : launch);
      }
    }
    for (WorkerView destination : destinations.keySet()) {
      if (!rangesByMapper.containsKey(destination)) {
        sendLaunch(destination, header, BatchLaunch.newBuilder());
      }
    }
    return relayed;
  }

  /** Returns 1 for a direct shuffle. */
  private int chooseRowLength(Map<WorkerView, List<PlanRange>> rangesByMapper) {
    long relayWorkerCount = context.getSetting(CoordinatorSettings.RELAY_WORKER_COUNT);
    if (destinations.size() < relayWorkerCount || rangesByMapper.size() < relayWorkerCount / 2) {
      return 1;
    }
    double shuffledRecordCount =
        (double) countRecords(rangesByMapper)
            * routedTargets.size()
            / context.cluster.partitionCount();
    double recordsPerWorker =
        shuffledRecordCount / Math.min(destinations.size(), rangesByMapper.size());
    // A power of two keeps the rows, and so the routes, the same while the load varies.
    int maxRowLength =
        Integer.highestOneBit((int) Math.max(1, MAX_RELAY_RECORDS / Math.max(1, recordsPerWorker)));
    return Math.min(maxRowLength, (int) Math.ceil(Math.sqrt(state.workers.getWorkers().size())));
  }

  /**
   * Groups {@code members} by their rows of the grid. Every worker has its position whether or not
   * it takes part, so that a failure changes one row and the other rows keep their connections.
   */
  private List<List<WorkerView>> listRows(Set<WorkerView> members, int rowLength) {
    Map<Integer, List<WorkerView>> rowsByIndex = new LinkedHashMap<>();
    int position = 0;
    for (WorkerView worker : state.workers.getWorkers()) {
      if (members.contains(worker)) {
        rowsByIndex.computeIfAbsent(position / rowLength, index -> new ArrayList<>()).add(worker);
      }
      position++;
    }
    return List.copyOf(rowsByIndex.values());
  }

  private static long countRecords(Map<WorkerView, List<PlanRange>> rangesByMapper) {
    return rangesByMapper.values().stream()
        .flatMap(List::stream)
        .mapToLong(PlanRange::getRecordCount)
        .sum();
  }

  private static int countRanges(
      Collection<WorkerView> mappers, Map<WorkerView, List<PlanRange>> rangesByMapper) {
    return mappers.stream()
        .mapToInt(mapper -> rangesByMapper.getOrDefault(mapper, List.of()).size())
        .sum();
  }

  private void updateDestinations(List<Attempt> targets) {
    routedTargets = targets;
    destinations = new LinkedHashMap<>();
    for (Attempt target : targets) {
      destinations
          .computeIfAbsent(
              target.worker, worker -> Routes.Destination.newBuilder().setWorker(worker.name))
          .addPartitions(target.partition);
    }
  }

  private void updateRoutes(int rowLength) {
    Routes.Builder builder = Routes.newBuilder();
    for (List<WorkerView> members : listRows(destinations.keySet(), rowLength)) {
      Routes.Row.Builder row = Routes.Row.newBuilder();
      members.forEach(member -> row.addDestinations(destinations.get(member)));
      builder.addRows(row);
    }
    routes = builder.build().toByteString();
    routedRowLength = rowLength;
    routesVersion++;
    routedMappers.clear();
  }

  private void sendLaunch(WorkerView worker, BatchHeader header, BatchLaunch.Builder launch) {
    context.sendMessage(
        worker.name,
        Envelope.newBuilder()
            .setBatchLaunch(
                launch
                    .setEpoch(context.epoch)
                    .setReplanCount(context.metadata.getPlans().getReplanCount())
                    .setHeader(header)));
  }
}
