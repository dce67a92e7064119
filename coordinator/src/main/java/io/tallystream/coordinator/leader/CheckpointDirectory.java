package io.tallystream.coordinator.leader;

import io.tallystream.protocol.proto.CheckpointRef;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Which workers hold which checkpoints, by their latest inventories. */
final class CheckpointDirectory {
  /** One stored checkpoint. Workers store a checkpoint only after its batch is published. */
  record Copy(WorkerView holder, CheckpointRef checkpoint) {
    long getBatch() {
      return checkpoint.getBatch();
    }
  }

  private final List<List<Copy>> copiesByPartition = new ArrayList<>();

  CheckpointDirectory(int partitionCount) {
    for (int partition = 0; partition < partitionCount; partition++) {
      copiesByPartition.add(new ArrayList<>());
    }
  }

  List<Copy> getCopies(int partition) {
    return copiesByPartition.get(partition);
  }

  List<WorkerView> listHolders(int partition, long batch, Predicate<WorkerView> filter) {
    List<WorkerView> holders = new ArrayList<>();
    for (Copy copy : getCopies(partition)) {
      if (copy.getBatch() == batch && filter.test(copy.holder())) {
        holders.add(copy.holder());
      }
    }
    return holders;
  }

  /**
   * Returns the latest batch up to {@code maxBatch} that {@code copyCount} live domains hold, or 0.
   */
  long findReplicatedBatch(int partition, long maxBatch, int copyCount) {
    long latest = 0;
    for (Copy copy : getCopies(partition)) {
      long batch = copy.getBatch();
      if (batch > latest
          && batch <= maxBatch
          && WorkerRegistry.countDomains(listHolders(partition, batch, holder -> holder.live))
              >= copyCount) {
        latest = batch;
      }
    }
    return latest;
  }

  void replaceInventory(
      WorkerView worker, List<CheckpointRef> previous, List<CheckpointRef> current) {
    if (!previous.equals(current)) {
      previous.forEach(
          checkpoint ->
              getCopies(checkpoint.getPartition()).removeIf(copy -> copy.holder() == worker));
      current.forEach(
          checkpoint -> getCopies(checkpoint.getPartition()).add(new Copy(worker, checkpoint)));
    }
  }
}
