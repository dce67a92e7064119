package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.CoordinatorSettings;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.RelayColumn;
import io.tallystream.protocol.proto.Routes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends one launch message per worker. Routes are sent only when they change. */
final class MapLauncher {
  private final LeaderContext context;
  private List<Attempt> routedTargets = List.of();
  private List<WorkerView> destinations = List.of();
  private Routes routes = Routes.getDefaultInstance();
  private long routesVersion;

  MapLauncher(LeaderContext context) {
    this.context = context;
  }

  /**
   * Tells the mappers to send their ranges to {@code targets}. A retry repeats the routes, which
   * may be what was lost. Returns whether the sections go through relays.
   */
  boolean launchMaps(
      BatchHeader header,
      Map<WorkerView, List<PlanRange>> rangesByMapper,
      List<Attempt> targets,
      boolean retry) {
    if (retry || !targets.equals(routedTargets)) {
      updateRoutes(targets);
    }
    long relayWorkerCount = context.getSetting(CoordinatorSettings.RELAY_WORKER_COUNT);
    boolean relayed =
        destinations.size() >= relayWorkerCount && rangesByMapper.size() >= relayWorkerCount / 2;
    int[] rangeCountsByColumn = new int[(int) Math.ceil(Math.sqrt(destinations.size()))];
    int mapperIndex = 0;
    for (List<PlanRange> ranges : rangesByMapper.values()) {
      rangeCountsByColumn[mapperIndex++ % rangeCountsByColumn.length] += ranges.size();
    }
    mapperIndex = 0;
    for (Map.Entry<WorkerView, List<PlanRange>> entry : rangesByMapper.entrySet()) {
      WorkerView mapper = entry.getKey();
      BatchLaunch.Builder launch =
          BatchLaunch.newBuilder().addAllRanges(entry.getValue()).setRoutesVersion(routesVersion);
      if (mapper.sentRoutesVersion != routesVersion) {
        mapper.sentRoutesVersion = routesVersion;
        launch.setRoutes(routes);
      }
      int column = mapperIndex++ % rangeCountsByColumn.length;
      if (relayed) {
        launch.setRelay(
            RelayColumn.newBuilder()
                .setColumnIndex(column)
                .setRangeCount(rangeCountsByColumn[column]));
      }
      sendLaunch(mapper, header, launch);
    }
    for (WorkerView destination : destinations) {
      if (!rangesByMapper.containsKey(destination)) {
        sendLaunch(destination, header, BatchLaunch.newBuilder());
      }
    }
    return relayed;
  }

  private void updateRoutes(List<Attempt> targets) {
    Map<WorkerView, Routes.Destination.Builder> builders = new LinkedHashMap<>();
    for (Attempt target : targets) {
      builders
          .computeIfAbsent(
              target.worker, worker -> Routes.Destination.newBuilder().setWorker(worker.name))
          .addPartitions(target.partition);
    }
    Routes.Builder builder = Routes.newBuilder();
    builders.values().forEach(builder::addDestinations);
    routes = builder.build();
    destinations = List.copyOf(builders.keySet());
    routedTargets = targets;
    routesVersion++;
  }

  private void sendLaunch(WorkerView worker, BatchHeader header, BatchLaunch.Builder launch) {
    context.sendMessage(
        worker.name,
        Envelope.newBuilder().setBatchLaunch(launch.setEpoch(context.epoch).setHeader(header)));
  }
}
