package io.tallystream.simulation;

import io.tallystream.archive.restore.ArchiveRestorer;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.runtime.log.DirectoryIdentity;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.simulation.cluster.LedgerRead;
import io.tallystream.simulation.cluster.LedgerReader;
import io.tallystream.simulation.cluster.SimulatedArchive;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;

/** A cluster in a simulator of its own, which is restored from a copy of another's archive. */
final class RestoredCluster {
  private static final long TIMEOUT_MILLIS = 120_000;

  private final Simulator simulator;
  private final SimulatedCluster cluster;

  /** Copies the archive of {@code former} as it is at this instant. */
  RestoredCluster(SimulatedCluster former) throws IOException {
    simulator = new Simulator(former.getSimulator().getRandom().nextLong());
    cluster = new SimulatedCluster(simulator, former.getSpec(), former.getModel());
    ObjectStore source = former.getArchive().getStore();
    ArchiveReader reader = new ArchiveReader(source);
    ArchiveManifest last = reader.readManifest(reader.findLastIndex());
    List<ObjectKey> parents =
        new ArrayList<>(
            List.of(
                ArchiveLayout.BACKUPS,
                ArchiveLayout.BACKUP_INVENTORIES,
                ArchiveLayout.RETENTION,
                BackupCatalog.FILES));
    for (long number = 0;
        number <= Math.max(last.getIndex(), last.getBatch());
        number += ArchiveLayout.GROUP_SIZE) {
      parents.add(ArchiveLayout.getManifestGroupKey(number));
      parents.add(ArchiveLayout.getReceiptGroupKey(number));
      parents.add(ArchiveLayout.getBlockGroupKey(number));
    }
    for (ObjectKey parent : parents) {
      for (ObjectKey key : source.listObjects(parent)) {
        cluster.getArchive().getStore().createObject(key, source.findObject(key).orElseThrow());
      }
    }
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  /** Replaces the nodes' disks by what a restore has synced, and returns the last batch. */
  long restoreDisks() throws IOException {
    ClusterSpec spec = cluster.getSpec();
    Simulator staging = new Simulator(simulator.getRandom().nextLong());
    Map<String, SimulatedHost> hostsByName = new LinkedHashMap<>();
    for (NodeSpec node : spec.nodes()) {
      SimulatedHost host = staging.createHost(node.name());
      host.startProcess(environment -> {});
      DirectoryIdentity.claimDirectory(
          host.getEnvironment().getDisk(), spec.formatIdentity("model"), node.name());
      hostsByName.put(node.name(), host);
    }
    ArchiveRestorer.Summary summary =
        new ArchiveRestorer(
                cluster.getArchive().getStore(), SimulatedArchive.URL, simulator.getRandom())
            .restoreDisks(
                spec,
                name -> Objects.requireNonNull(hostsByName.get(name)).getEnvironment().getDisk(),
                Runnable::run,
                SimulatedHost.START_WALL_CLOCK_MILLIS + simulator.getNowMillis());
    hostsByName.forEach(
        (name, host) ->
            cluster
                .getNode(name)
                .getHost()
                .getDisk()
                .restoreImage(host.getDisk().copyDurableImage()));
    return summary.lastBatch();
  }

  /**
   * Returns random reads, the rejects of {@code rejectBatches}, and totals from {@code minBatch}
   * on.
   */
  List<LedgerRead> readLedger(long minBatch, LongPredicate rejectBatches, long maxDismissedBytes) {
    List<LedgerRead> reads = new ArrayList<>();
    LedgerReader reader = new LedgerReader(cluster, () -> maxDismissedBytes, reads::add);
    reader.startFinalReads(minBatch, rejectBatches);
    simulator.runUntil(
        "the reads of the restored ledger", TIMEOUT_MILLIS, reader::hasFinishedFinalReads);
    return List.copyOf(reads);
  }

  /**
   * Restores and starts the cluster. It must have each batch that {@code former} has published,
   * with the model's totals and rejects, and exactly the ids of its batches.
   */
  void checkRestore(SimulationRun former) throws IOException {
    simulator.runFor(former.getSimulator().getNowMillis());
    long lastBatch = restoreDisks();
    checkCondition(lastBatch >= former.getPublishedBatch(), "it ends at batch=" + lastBatch);
    cluster.startNodes();
    BatchHistory history = former.getHistory();
    for (LedgerRead read :
        readLedger(lastBatch, history::hasRejects, history.computeMaxDismissedBytes())) {
      checkCondition(
          read.kind() != LedgerRead.Kind.TOTALS || read.batch() >= lastBatch,
          read + " precedes batch=" + lastBatch);
      if (read.batch() <= lastBatch) {
        former.checkLedgerRead(read);
      }
    }
    simulator.runUntil("a leader", TIMEOUT_MILLIS, () -> cluster.findLeader().isPresent());
    checkIds(
        history,
        lastBatch,
        cluster.findLeader().orElseThrow().node().callCoordinator(Coordinator::getMetadata));
  }

  private static void checkIds(BatchHistory history, long lastBatch, Metadata metadata) {
    for (long batch = 1; batch <= history.getPlannedBatch(); batch++) {
      RunList runs = RunList.decodeRuns(history.getPlan(batch).getManifest().getAcceptedRuns());
      for (int run = 0; run < runs.getRunCount(); run++) {
        long idCount =
            metadata.countAcceptedIds(
                runs.getSiteId(run),
                runs.getStreamId(run),
                runs.getFirstSequence(run),
                runs.getCount(run));
        checkCondition(
            idCount == (batch <= lastBatch ? runs.getCount(run) : 0),
            "it has idCount=%d of run %d of batch=%d, with lastBatch=%d"
                .formatted(idCount, run, batch, lastBatch));
      }
    }
  }

  private static void checkCondition(boolean condition, String description) {
    if (!condition) {
      throw new AssertionError("The restored cluster is wrong: " + description);
    }
  }
}
