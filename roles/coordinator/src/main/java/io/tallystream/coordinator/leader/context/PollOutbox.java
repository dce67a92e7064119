package io.tallystream.coordinator.leader.context;

import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.proto.WorkerPoll;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The commands that wait for each worker's next poll, by worker name. */
public final class PollOutbox {
  private final Map<String, WorkerPoll.Builder> pollsByWorker = new HashMap<>();
  private final Map<String, StorageCommands.Builder> storageCommandsByWorker = new HashMap<>();

  public PollOutbox() {}

  /** Returns the next poll or heartbeat. */
  public WorkerPoll.Builder getPoll(String worker) {
    return pollsByWorker.computeIfAbsent(worker, absent -> WorkerPoll.newBuilder());
  }

  /** Returns the commands of the next full poll. */
  public StorageCommands.Builder getStorageCommands(String worker) {
    return storageCommandsByWorker.computeIfAbsent(worker, absent -> StorageCommands.newBuilder());
  }

  public WorkerPoll.Builder takePoll(String worker) {
    return Objects.requireNonNullElseGet(pollsByWorker.remove(worker), WorkerPoll::newBuilder);
  }

  public StorageCommands.Builder takeStorageCommands(String worker) {
    return Objects.requireNonNullElseGet(
        storageCommandsByWorker.remove(worker), StorageCommands::newBuilder);
  }
}
