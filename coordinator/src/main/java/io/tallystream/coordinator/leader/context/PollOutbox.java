package io.tallystream.coordinator.leader.context;

import io.tallystream.protocol.proto.StorageOrders;
import io.tallystream.protocol.proto.WorkerPoll;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The commands that wait for each worker's next poll, by worker name. */
public final class PollOutbox {
  private final Map<String, WorkerPoll.Builder> pollsByWorker = new HashMap<>();
  private final Map<String, StorageOrders.Builder> storageCommandsByWorker = new HashMap<>();

  public PollOutbox() {}

  /** Returns the next poll or heartbeat. */
  public WorkerPoll.Builder getPoll(String worker) {
    return pollsByWorker.computeIfAbsent(worker, absent -> WorkerPoll.newBuilder());
  }

  /** Returns the commands of the next full poll. */
  public StorageOrders.Builder getStorageCommands(String worker) {
    return storageCommandsByWorker.computeIfAbsent(worker, absent -> StorageOrders.newBuilder());
  }

  public WorkerPoll.Builder takePoll(String worker) {
    return Objects.requireNonNullElseGet(pollsByWorker.remove(worker), WorkerPoll::newBuilder);
  }

  public StorageOrders.Builder takeStorageCommands(String worker) {
    return Objects.requireNonNullElseGet(
        storageCommandsByWorker.remove(worker), StorageOrders::newBuilder);
  }
}
