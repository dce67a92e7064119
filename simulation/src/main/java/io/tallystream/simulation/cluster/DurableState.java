package io.tallystream.simulation.cluster;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.NetworkMessenger;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.proto.StorageOrders;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.worker.storage.StorageService;
import io.tallystream.worker.storage.WorkerContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * What the workers would hold if every host lost power now and no unsynced write survived. It is
 * found by recovering copies of their disks, so it does not depend on what any node reports.
 */
public final class DurableState {
  private record Holder(String domain, StorageService storage, StorageInventory inventory) {}

  private final List<Holder> holders = new ArrayList<>();
  private final Set<String> damagedDomains;
  private final int durableDomainCount;

  public DurableState(SimulatedCluster cluster) {
    damagedDomains = cluster.getDamagedDomains();
    durableDomainCount = cluster.getSpec().getDurableDomainCount();
    Simulator scratchSimulator = new Simulator(0);
    for (SimulatedNode worker : cluster.listNodes(Role.WORKER)) {
      SimulatedHost copy = scratchSimulator.createHost(worker.getSpec().name());
      copy.getDisk().restoreImage(worker.getHost().getDisk().copyDurableImage());
      copy.startProcess(environment -> {});
      NodeEnvironment environment = copy.getEnvironment();
      StorageService storage =
          StorageService.start(
              WorkerContext.createContext(
                  environment,
                  worker.getConfiguration(),
                  copy.getName(),
                  NetworkMessenger.startClient(environment, cluster.getSpec())));
      StorageInventory inventory = storage.applyOrders(StorageOrders.getDefaultInstance());
      holders.add(new Holder(worker.getSpec().domain(), storage, inventory));
    }
  }

  /** Returns whether copies in {@code domains} are enough. A damaged domain may have lost one. */
  public boolean isDurable(Set<String> domains) {
    return domains.size()
            + damagedDomains.stream().filter(domain -> !domains.contains(domain)).count()
        >= durableDomainCount;
  }

  public Set<String> findBlockDomains(BlockInterval range, long blockIndex) {
    Set<String> domains = new HashSet<>();
    for (Holder holder : holders) {
      for (BlockInterval held : holder.inventory.getBlocksList()) {
        if (held.getStart() <= blockIndex
            && blockIndex < held.getEnd()
            && held.getSegment().equals(range.getSegment())) {
          domains.add(holder.domain);
        }
      }
    }
    return domains;
  }

  /** Returns the domains with a checkpoint of {@code partition} at or after {@code minBatch}. */
  public Set<String> findCheckpointDomains(int partition, long minBatch) {
    Set<String> domains = new HashSet<>();
    for (Holder holder : holders) {
      for (CheckpointRef checkpoint : holder.inventory.getCheckpointsList()) {
        if (checkpoint.getPartition() == partition && checkpoint.getBatch() >= minBatch) {
          domains.add(holder.domain);
        }
      }
    }
    return domains;
  }

  /** Passes the domain and the runs of every copy of a block that is not in {@code skipped}. */
  public void visitBlockRuns(
      Function<SegmentId, IntervalSet> skipped, BiConsumer<String, RunList> visitor) {
    for (Holder holder : holders) {
      for (BlockInterval held : holder.inventory.getBlocksList()) {
        SegmentId segment = SegmentId.fromProto(held.getSegment());
        RunList runs = new RunList();
        for (IntervalSet.Interval interval :
            skipped.apply(segment).listAbsent(held.getStart(), held.getEnd())) {
          for (ByteSlice block : readBlocks(holder, interval.toBlockInterval(segment))) {
            runs.readRuns(new ByteReader(Block.decodeBlock(block).encodedRuns()));
          }
        }
        visitor.accept(holder.domain, runs);
      }
    }
  }

  private static List<ByteSlice> readBlocks(Holder holder, BlockInterval blocks) {
    try {
      return holder.storage.createBlockReader(blocks).readAll();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
