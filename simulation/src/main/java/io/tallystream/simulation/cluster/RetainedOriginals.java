package io.tallystream.simulation.cluster;

import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.simulation.model.UnverifiedDuplicate;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks that the original of each unverified duplicate was gone. A loss or a limit must allow
 * that, and no worker process may have listed the original's block in every report from before the
 * resend's exclusion until after its reject, unless its frame index has overflowed.
 */
public final class RetainedOriginals {
  private record Inventory(long firstReportMillis, List<BlockInterval> blocks) {
    boolean containsOriginal(UnverifiedDuplicate reject) {
      return blocks.stream()
          .anyMatch(
              interval ->
                  interval.getStart() <= reject.originalBlockIndex()
                      && reject.originalBlockIndex() < interval.getEnd()
                      && SegmentId.fromProto(interval.getSegment())
                          .equals(reject.originalSegment()));
    }
  }

  /** {@code suspectRejects} are wrong if the process's next report still lists their originals. */
  private record WorkerProcess(
      long incarnation, List<Inventory> inventories, List<UnverifiedDuplicate> suspectRejects) {
    boolean hasListedSinceExclusion(UnverifiedDuplicate reject) {
      for (int index = inventories.size() - 1;
          index >= 0 && inventories.get(index).containsOriginal(reject);
          index--) {
        if (inventories.get(index).firstReportMillis() < reject.exclusionMillis()) {
          return true;
        }
      }
      return false;
    }
  }

  private final SimulatedCluster cluster;
  private final Map<String, WorkerProcess> processesByWorker = new LinkedHashMap<>();

  public RetainedOriginals(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.getMessageFaults().addSendListener(this::handleMessage);
  }

  public void checkReject(UnverifiedDuplicate reject) {
    if (!cluster.mayLackOriginals()) {
      throw new AssertionError("RetainedOriginals: no loss or limit explains " + reject);
    }
    processesByWorker.values().stream()
        .filter(process -> process.hasListedSinceExclusion(reject))
        .forEach(process -> process.suspectRejects().add(reject));
  }

  private void handleMessage(Message message) {
    if (!message.envelope().getWorkerReport().hasStorage()) {
      return;
    }
    WorkerReport report = message.envelope().getWorkerReport();
    WorkerProcess process = processesByWorker.get(message.sender());
    if (process == null || process.incarnation() != report.getIncarnation()) {
      process = new WorkerProcess(report.getIncarnation(), new ArrayList<>(), new ArrayList<>());
      processesByWorker.put(message.sender(), process);
    }
    Inventory inventory =
        new Inventory(
            cluster.getSimulator().getNowMillis(),
            Stream.concat(
                    report.getStorage().getBlocksList().stream(),
                    report.getStorage().getRetainedBlocksList().stream())
                .toList());
    List<Inventory> inventories = process.inventories();
    if (inventories.isEmpty()
        || !inventories.get(inventories.size() - 1).blocks().equals(inventory.blocks())) {
      inventories.add(inventory);
    }
    for (UnverifiedDuplicate reject : process.suspectRejects()) {
      if (inventory.containsOriginal(reject) && !hasIndexOverflowed(message.sender())) {
        cluster
            .getSimulator()
            .reportFailure(
                new AssertionError(
                    "RetainedOriginals: worker=%s holds the original of %s"
                        .formatted(message.sender(), reject)));
      }
    }
    process.suspectRejects().clear();
  }

  private boolean hasIndexOverflowed(String workerName) {
    return cluster
        .getNode(workerName)
        .getHost()
        .getEnvironment()
        .getMetrics()
        .listMetrics()
        .stream()
        .anyMatch(
            metric ->
                metric.name().equals("frame_index_evictions_total") && metric.value().get() > 0);
  }
}
