package io.tallystream.simulation.cluster;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.simulation.model.BlockContents;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.storage.StorageService;
import io.tallystream.worker.storage.WorkerStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What the workers would hold if every host lost power now and no unsynced write survived. It is
 * found by recovering copies of their disks, so it does not depend on what any node reports.
 */
public final class DurableState {
  private record BlockKey(SegmentId segment, long index) {}

  private record BlockCopy(String domain, ByteSlice content) {}

  private record CheckpointCopy(String domain, CheckpointRef checkpoint) {}

  private final Map<BlockKey, List<BlockCopy>> copiesByBlock = new HashMap<>();
  private final List<CheckpointCopy> checkpointCopies = new ArrayList<>();
  private final Set<String> damagedDomains;
  private final int durableDomainCount;

  public DurableState(SimulatedCluster cluster) {
    damagedDomains = cluster.getDamagedDomains();
    durableDomainCount = cluster.getSpec().getDurableDomainCount();
    Simulator scratchSimulator = new Simulator(0);
    for (SimulatedNode worker : cluster.listNodes(Role.WORKER)) {
      SimulatedHost copy = scratchSimulator.createHost(worker.getSpec().name());
      copy.getDisk().restoreImage(worker.getHost().getDisk().copyDurableImage());
      copy.installRelease(worker.getHost().getMaxInstalledLevel());
      copy.startProcess(environment -> {});
      NodeEnvironment environment = copy.getEnvironment();
      StorageService storage =
          StorageService.start(
              WorkerContext.createContext(
                  environment,
                  worker.getConfiguration(),
                  copy.getName(),
                  NetworkMessenger.startClient(environment, cluster.getSpec())));
      List<String> readErrors = new ArrayList<>();
      addReadableCopies(worker.getSpec().domain(), storage, readErrors::add);
      if (!readErrors.isEmpty()) {
        checkUnreadableCopies(worker, readErrors);
        // A failed read is reported through the event loop, whose actions run in order.
        AtomicBoolean reported = new AtomicBoolean();
        environment.getEventLoop().execute(() -> reported.set(true));
        scratchSimulator.runUntil("the reports of failed reads", 60_000, reported::get);
        checkDamageIsDropped(worker, storage);
      }
    }
  }

  /** Returns whether copies in {@code domains} are enough. A damaged domain may have lost one. */
  public boolean isDurable(Set<String> domains) {
    return domains.size()
            + damagedDomains.stream().filter(domain -> !domains.contains(domain)).count()
        >= durableDomainCount;
  }

  public Set<String> findBlockDomains(SegmentId segment, long blockIndex) {
    return copiesByBlock.getOrDefault(new BlockKey(segment, blockIndex), List.of()).stream()
        .map(BlockCopy::domain)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the domains with a checkpoint of {@code partition} at or after {@code minBatch}. */
  public Set<String> findCheckpointDomains(int partition, long minBatch) {
    return checkpointCopies.stream()
        .filter(copy -> copy.checkpoint.getPartition() == partition)
        .filter(copy -> copy.checkpoint.getBatch() >= minBatch)
        .map(CheckpointCopy::domain)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Passes the domain and the runs of every copy of a block that is not in {@code skipped}. */
  public void visitBlockRuns(
      Function<SegmentId, IntervalSet> skipped, BiConsumer<String, RunList> visitor) {
    copiesByBlock.forEach(
        (key, copies) -> {
          if (!skipped.apply(key.segment).containsInterval(key.index, key.index + 1)) {
            for (BlockCopy copy : copies) {
              RunList runs = new RunList();
              runs.readRuns(new ByteReader(Block.decodeBlock(copy.content).encodedRuns()));
              visitor.accept(copy.domain, runs);
            }
          }
        });
  }

  public void addBlocksTo(BlockContents contents) {
    copiesByBlock.forEach(
        (key, copies) -> contents.addBlock(key.segment, key.index, copies.get(0).content));
  }

  /** Recovery trusts file summaries, so it may list a copy that injected corruption has hit. */
  private static void checkUnreadableCopies(SimulatedNode worker, List<String> readErrors) {
    if (!worker.getHost().getDisk().wasCorrupted()) {
      throw new AssertionError(
          "DurableState: %s lists unreadable copies on a disk without injected corruption: %s"
              .formatted(worker, readErrors));
    }
  }

  private void checkDamageIsDropped(SimulatedNode worker, WorkerStorage storage) {
    addReadableCopies(
        worker.getSpec().domain(),
        storage,
        error -> {
          throw new AssertionError(
              "DurableState: %s still lists a copy after a failed read: %s"
                  .formatted(worker, error));
        });
  }

  private void addReadableCopies(String domain, WorkerStorage storage, Consumer<String> onError) {
    StorageInventory inventory = storage.applyCommands(StorageCommands.getDefaultInstance());
    for (BlockInterval held : inventory.getBlocksList()) {
      SegmentId segment = SegmentId.fromProto(held.getSegment());
      for (long index = held.getStart(); index < held.getEnd(); index++) {
        BlockInterval block = held.toBuilder().setStart(index).setEnd(index + 1).build();
        for (ByteSlice content : readIfIntact(storage.createBlockReader(block), onError)) {
          copiesByBlock
              .computeIfAbsent(new BlockKey(segment, index), key -> new ArrayList<>())
              .add(new BlockCopy(domain, content));
        }
      }
    }
    for (CheckpointRef checkpoint : inventory.getCheckpointsList()) {
      if (!readIfIntact(storage.createCheckpointReader(checkpoint), onError).isEmpty()) {
        checkpointCopies.add(new CheckpointCopy(domain, checkpoint));
      }
    }
  }

  private static List<ByteSlice> readIfIntact(
      WorkerStorage.Reader reader, Consumer<String> onError) {
    try {
      return reader.readAll();
    } catch (IOException damaged) {
      onError.accept(damaged.toString());
      return List.of();
    }
  }
}
