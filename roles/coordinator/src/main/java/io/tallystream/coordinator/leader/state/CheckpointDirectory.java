package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.proto.CheckpointRef;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Which workers hold which checkpoints, by their latest inventories. */
public final class CheckpointDirectory {
  /** One stored checkpoint. Workers store a checkpoint only after its batch is published. */
  public record Copy(WorkerView replica, CheckpointRef checkpoint) {
    public long getBatch() {
      return checkpoint.getBatch();
    }
  }

  private final List<List<Copy>> copiesByPartition = new ArrayList<>();

  CheckpointDirectory(int partitionCount) {
    for (int partition = 0; partition < partitionCount; partition++) {
      copiesByPartition.add(new ArrayList<>());
    }
  }

  public List<Copy> getCopies(int partition) {
    return copiesByPartition.get(partition);
  }

  public List<WorkerView> listReplicas(int partition, long batch, Predicate<WorkerView> filter) {
    List<WorkerView> replicas = new ArrayList<>();
    for (Copy copy : getCopies(partition)) {
      if (copy.getBatch() == batch && filter.test(copy.replica())) {
        replicas.add(copy.replica());
      }
    }
    return replicas;
  }

  /**
   * Returns the latest batch up to {@code maxBatch} that {@code copyCount} live domains hold, or 0.
   */
  public long findReplicatedBatch(int partition, long maxBatch, int copyCount) {
    long latest = 0;
    for (Copy copy : getCopies(partition)) {
      long batch = copy.getBatch();
      if (batch > latest
          && batch <= maxBatch
          && WorkerRegistry.countDomains(listReplicas(partition, batch, replica -> replica.live))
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
              getCopies(checkpoint.getPartition()).removeIf(copy -> copy.replica() == worker));
      current.forEach(
          checkpoint -> getCopies(checkpoint.getPartition()).add(new Copy(worker, checkpoint)));
    }
  }
}
