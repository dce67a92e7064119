package io.tallystream.archive.restore;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.ledger.store.Resources;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.CheckpointPage;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.runtime.Disk;
import io.tallystream.worker.storage.WorkerLogWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Spreads blocks and checkpoints over the workers' empty disks. Thread-safe. */
final class WorkerDiskWriter {
  /** Consecutive batches share their workers, so that inventories have few intervals. */
  private static final int BATCHES_PER_PLACEMENT = 16;

  private final List<List<WorkerLogWriter>> writersByDomain;

  WorkerDiskWriter(
      ClusterSpec cluster,
      Function<String, Disk> disksByName,
      RandomGenerator random,
      Resources resources)
      throws IOException {
    Map<String, List<WorkerLogWriter>> writers = new LinkedHashMap<>();
    for (NodeSpec worker : cluster.getNodes(Role.WORKER)) {
      writers
          .computeIfAbsent(worker.domain(), domain -> new ArrayList<>())
          .add(
              resources.addResource(
                  new WorkerLogWriter(
                      disksByName.apply(worker.name()), cluster, random.nextLong())));
    }
    writersByDomain = List.copyOf(writers.values());
  }

  void writeBlocks(BatchPlan plan, List<List<ByteSlice>> blocksByRange) throws IOException {
    long batch = plan.getManifest().getHeader().getBatch();
    for (PlanRange range : plan.getRangesList()) {
      for (WorkerLogWriter writer :
          selectReplicas(range.getBlocks().getSegment().getLow() + batch / BATCHES_PER_PLACEMENT)) {
        writer.appendBlocks(range.getBlocks(), blocksByRange.get(range.getRangeIndex()));
      }
    }
  }

  void writeCheckpointPage(CheckpointPage page) throws IOException {
    for (WorkerLogWriter writer : selectReplicas(page.getCheckpoint().getPartition())) {
      writer.appendCheckpointPage(page);
    }
  }

  void syncLogs() throws IOException {
    for (List<WorkerLogWriter> writers : writersByDomain) {
      for (WorkerLogWriter writer : writers) {
        writer.syncLogs();
      }
    }
  }

  private List<WorkerLogWriter> selectReplicas(long placementKey) {
    int domainCount = writersByDomain.size();
    List<WorkerLogWriter> replicas = new ArrayList<>();
    for (int copyIndex = 0;
        copyIndex < Math.min(domainCount, ClusterSpec.TARGET_COPY_COUNT);
        copyIndex++) {
      List<WorkerLogWriter> writers =
          writersByDomain.get((Math.floorMod(placementKey, domainCount) + copyIndex) % domainCount);
      replicas.add(writers.get(Math.floorMod(placementKey / domainCount, writers.size())));
    }
    return replicas;
  }
}
