package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.Command.Shortage;
import io.tallystream.protocol.StateMemoryLimit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Compares the job's state with what the workers keep in their heaps. See journal/spilling.md. */
final class MemoryPolicy {

  /** The share of a limit from which an alarm warns. */
  private static final double WARNING_USAGE = 0.8;

  /** A member that is not draining. {@code heapBytes} is 0 if it has not reported. */
  record Worker(String name, String domain, long heapBytes, long stateBytes) {}

  private MemoryPolicy() {}

  /** Returns whether a worker with {@code heapBytes} holds {@code stateBytes} without spilling. */
  static boolean canHoldState(long heapBytes, long stateBytes) {
    return stateBytes <= StateMemoryLimit.computeLimitBytes(heapBytes);
  }

  /**
   * Returns the shortages of the cluster and of single workers.
   *
   * @param totalStateBytes the state of all partitions, each counted once
   */
  static List<Shortage> listShortages(List<Worker> workers, long totalStateBytes) {
    List<Worker> reported = workers.stream().filter(worker -> worker.heapBytes() > 0).toList();
    List<Shortage> shortages = new ArrayList<>();
    if (reported.isEmpty()) {
      return shortages;
    }
    long recoverableBytes = computeRecoverableBytes(workers, reported);
    if (recoverableBytes > 0 && totalStateBytes >= WARNING_USAGE * recoverableBytes) {
      Worker fullest =
          reported.stream()
              .max(
                  Comparator.comparingDouble(
                      worker -> (double) worker.stateBytes() / worker.heapBytes()))
              .orElseThrow();
      shortages.add(
          new Shortage(
              "",
              /* isExceeded= */ false,
              "The job's state takes %d MiB of the %d MiB that the heaps can hold after the loss of one failure domain; %s is the fullest worker."
                  .formatted(totalStateBytes >> 20, recoverableBytes >> 20, fullest.name())));
    }
    for (Worker worker : reported) {
      long maxBytes = StateMemoryLimit.computeLimitBytes(worker.heapBytes());
      if (worker.stateBytes() >= WARNING_USAGE * maxBytes) {
        shortages.add(
            new Shortage(
                worker.name(),
                worker.stateBytes() >= maxBytes,
                "The job's state on %s takes %d MiB of the %d MiB that its heap of %d MiB can hold."
                    .formatted(
                        worker.name(),
                        worker.stateBytes() >> 20,
                        maxBytes >> 20,
                        worker.heapBytes() >> 20)));
      }
    }
    return shortages;
  }

  /** Returns the highest ratio of state to a limit of {@link #listShortages}. */
  static double computeUsage(List<Worker> workers, long totalStateBytes) {
    List<Worker> reported = workers.stream().filter(worker -> worker.heapBytes() > 0).toList();
    long recoverableBytes = reported.isEmpty() ? 0 : computeRecoverableBytes(workers, reported);
    return reported.stream()
        .mapToDouble(
            worker ->
                (double) worker.stateBytes()
                    / StateMemoryLimit.computeLimitBytes(worker.heapBytes()))
        .reduce(recoverableBytes > 0 ? (double) totalStateBytes / recoverableBytes : 0, Math::max);
  }

  /** Returns the least total state that reaches a limit if each worker has an equal part. */
  static long computeCapacityBytes(List<Worker> workers) {
    List<Worker> reported = workers.stream().filter(worker -> worker.heapBytes() > 0).toList();
    if (reported.isEmpty()) {
      return 0;
    }
    long minHeapBytes = reported.stream().mapToLong(Worker::heapBytes).min().orElseThrow();
    long capacityBytes = StateMemoryLimit.computeLimitBytes(minHeapBytes) * workers.size();
    long recoverableBytes = computeRecoverableBytes(workers, reported);
    return recoverableBytes > 0 ? Math.min(capacityBytes, recoverableBytes) : capacityBytes;
  }

  private static long computeRecoverableBytes(List<Worker> workers, List<Worker> reported) {
    // A worker that is down keeps counting: the reserve exists to cover its absence.
    long meanHeapBytes = reported.stream().mapToLong(Worker::heapBytes).sum() / reported.size();
    Map<String, Long> limitBytesByDomain = new TreeMap<>();
    for (Worker worker : workers) {
      limitBytesByDomain.merge(
          worker.domain(),
          StateMemoryLimit.computeLimitBytes(
              worker.heapBytes() > 0 ? worker.heapBytes() : meanHeapBytes),
          Long::sum);
    }
    return limitBytesByDomain.values().stream()
        .sorted()
        .limit(limitBytesByDomain.size() - 1)
        .mapToLong(Long::longValue)
        .sum();
  }
}
