package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.Command.Shortage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides from the workers' state and heaps whether the cluster may admit input that can add keys.
 * See journal/state-memory.md.
 */
final class MemoryPolicy {
  /** The share of a heap that state may take. The rest is for input, tasks and the collector. */
  private static final double STATE_SHARE = 0.6;

  /** The share of a heap up to which a worker takes partitions that run nowhere else. */
  private static final double PLACEMENT_SHARE = 0.7;

  /** The share of a limit from which an alarm warns. */
  private static final double WARNING_USAGE = 0.8;

  /** A member that is not draining. {@code heapBytes} is 0 if it has not reported. */
  record Worker(String name, String domain, long heapBytes, long stateBytes) {}

  private MemoryPolicy() {}

  /** Returns whether a worker with {@code heapBytes} may hold {@code stateBytes}. */
  static boolean canHoldState(long heapBytes, long stateBytes) {
    return stateBytes <= PLACEMENT_SHARE * heapBytes;
  }

  /** Returns whether a worker may hold {@code stateBytes} without stopping the input. */
  static boolean canAdmitWithState(long heapBytes, long stateBytes) {
    return stateBytes < (long) (STATE_SHARE * heapBytes);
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
              totalStateBytes >= recoverableBytes,
              "The job's state takes %d MiB of the %d MiB that the heaps can hold after the loss of one failure domain; %s is the fullest worker."
                  .formatted(totalStateBytes >> 20, recoverableBytes >> 20, fullest.name())));
    }
    for (Worker worker : reported) {
      long maxBytes = (long) (STATE_SHARE * worker.heapBytes());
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
        .mapToDouble(worker -> worker.stateBytes() / (STATE_SHARE * worker.heapBytes()))
        .reduce(recoverableBytes > 0 ? (double) totalStateBytes / recoverableBytes : 0, Math::max);
  }

  /** Returns the least total state that reaches a limit if each worker has an equal part. */
  static long computeCapacityBytes(List<Worker> workers) {
    List<Worker> reported = workers.stream().filter(worker -> worker.heapBytes() > 0).toList();
    if (reported.isEmpty()) {
      return 0;
    }
    long minHeapBytes = reported.stream().mapToLong(Worker::heapBytes).min().orElseThrow();
    long capacityBytes = (long) (STATE_SHARE * minHeapBytes * workers.size());
    long recoverableBytes = computeRecoverableBytes(workers, reported);
    return recoverableBytes > 0 ? Math.min(capacityBytes, recoverableBytes) : capacityBytes;
  }

  private static long computeRecoverableBytes(List<Worker> workers, List<Worker> reported) {
    // A worker that is down keeps counting: the reserve exists to cover its absence.
    long meanHeapBytes = reported.stream().mapToLong(Worker::heapBytes).sum() / reported.size();
    Map<String, Long> heapBytesByDomain = new TreeMap<>();
    for (Worker worker : workers) {
      heapBytesByDomain.merge(
          worker.domain(), worker.heapBytes() > 0 ? worker.heapBytes() : meanHeapBytes, Long::sum);
    }
    long survivingHeapBytes =
        heapBytesByDomain.values().stream()
            .sorted()
            .limit(heapBytesByDomain.size() - 1)
            .mapToLong(Long::longValue)
            .sum();
    return (long) (STATE_SHARE * survivingHeapBytes);
  }
}
