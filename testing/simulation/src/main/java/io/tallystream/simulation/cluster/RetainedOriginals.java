package io.tallystream.simulation.cluster;

import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.simulation.model.BlockContents;
import io.tallystream.simulation.model.UnverifiedDuplicate;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.worker.context.StorageSettings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks that the original of each unverified duplicate was gone. A loss or a limit must allow
 * that, and no worker process may have listed the original's block in every report from before the
 * resend's exclusion until after its reject, unless its frame index has overflowed and the newer
 * blocks can have filled it.
 */
public final class RetainedOriginals {
  private static final int INDEX_BYTES_PER_BLOCK = 64;
  private static final int MAX_INDEX_BYTES_PER_FRAME = 50;
  private static final int INDEX_BYTES_PER_LIST = 176;

  private record Inventory(
      long firstReportMillis, List<BlockInterval> blocks, List<BlockInterval> unreleasedBlocks) {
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
  private final BlockContents blocks;
  private final List<WorkerProcess> allProcesses = new ArrayList<>();
  private final Map<String, WorkerProcess> processesByWorker = new LinkedHashMap<>();

  public RetainedOriginals(SimulatedCluster cluster, BlockContents blocks) {
    this.blocks = blocks;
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
      allProcesses.add(process);
    }
    Inventory inventory =
        new Inventory(
            cluster.getSimulator().getNowMillis(),
            Stream.concat(
                    report.getStorage().getBlocksList().stream(),
                    report.getStorage().getRetainedBlocksList().stream())
                .toList(),
            report.getStorage().getBlocksList());
    List<Inventory> inventories = process.inventories();
    if (inventories.isEmpty()
        || !inventories.get(inventories.size() - 1).blocks().equals(inventory.blocks())
        || !inventories
            .get(inventories.size() - 1)
            .unreleasedBlocks()
            .equals(inventory.unreleasedBlocks())) {
      inventories.add(inventory);
    }
    for (UnverifiedDuplicate reject : process.suspectRejects()) {
      if (inventory.containsOriginal(reject)
          && !(hasIndexOverflowed(message.sender())
              && canFillIndex(message.sender(), countMaxNewerBlocks(reject)))) {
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

  /**
   * Counts the blocks whose release a worker may have dated after the first report of the original.
   * A start can reset the age of any block.
   */
  private long countMaxNewerBlocks(UnverifiedDuplicate reject) {
    long originalMillis =
        allProcesses.stream()
            .flatMap(process -> process.inventories().stream())
            .filter(inventory -> inventory.containsOriginal(reject))
            .mapToLong(Inventory::firstReportMillis)
            .min()
            .orElseThrow();
    Map<SegmentId, IntervalSet> indexesBySegment = new LinkedHashMap<>();
    for (WorkerProcess process : allProcesses) {
      for (int index = process.inventories().size() - 1; index >= 0; index--) {
        Inventory inventory = process.inventories().get(index);
        for (BlockInterval interval :
            index == 0 ? inventory.blocks() : inventory.unreleasedBlocks()) {
          indexesBySegment
              .computeIfAbsent(SegmentId.fromProto(interval.getSegment()), id -> new IntervalSet())
              .addInterval(interval.getStart(), interval.getEnd());
        }
        if (inventory.firstReportMillis() < originalMillis) {
          break;
        }
      }
    }
    return indexesBySegment.values().stream()
        .flatMap(indexes -> indexes.listIntervals().stream())
        .mapToLong(interval -> interval.end() - interval.start())
        .sum();
  }

  /**
   * The index drops its oldest quarter while it exceeds half of {@code resend_index_bytes}. The
   * overhead of all its lists but one is less than a quarter of that setting.
   */
  private boolean canFillIndex(String workerName, long newerBlockCount) {
    long indexBytes =
        Math.min(
            cluster.getSpec().getSetting(StorageSettings.RESEND_INDEX_BYTES),
            cluster.getNode(workerName).getHost().getMaxHeapBytes() / 6);
    long blockCount = newerBlockCount * 4 / 3 + 1;
    return INDEX_BYTES_PER_LIST
            + INDEX_BYTES_PER_BLOCK * blockCount
            + MAX_INDEX_BYTES_PER_FRAME * blocks.countMaxFrames(blockCount)
        > indexBytes / 4;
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
