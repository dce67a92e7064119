package io.tallystream.worker.spill;

import io.tallystream.protocol.StateMemoryLimit;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.NodeEnvironment;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Divides a worker's {@link StateMemoryLimit} between resident states and the tasks that load a
 * state. Every batch uses every partition, so the state that was used last is the one to spill.
 *
 * <p>The public methods run on the main event loop.
 */
public final class StateCache {
  /** Concurrent loads take one part in this many of the heap, unless one state is larger. */
  private static final int LOAD_HEAP_DIVISOR = 8;

  /**
   * The reserve for a task's new rows, rebuilt index and output, in multiples of the largest state.
   */
  private static final int GROWTH_FACTOR = 2;

  final SpillDirectory directory;
  final Metric spillCount;
  final AtomicLong residentBytes = new AtomicLong();

  private final NodeEnvironment environment;
  private final Metric spilledBytesGauge;

  /** The part of the limit that resident states leave to loads. */
  private volatile long loadReserveBytes;

  private long largestStateBytes;
  private long loadingBytes;
  private int loadCount;

  public StateCache(NodeEnvironment environment, SpillDirectory directory) {
    this.environment = environment;
    this.directory = directory;
    spillCount =
        environment
            .getMetrics()
            .getMetric("state_spills_total", "Times that a partition's state left the heap.");
    spilledBytesGauge =
        environment
            .getMetrics()
            .getMetric("spilled_state_bytes", "Heap that this worker's spilled states would take.");
  }

  public SpillableState createState() {
    return new SpillableState(this);
  }

  /** Sets the reserve for loads from {@code states}, which are all of this worker's. */
  public void updateSizes(Stream<SpillableState> states) {
    long spilledBytes = 0;
    boolean exceedsLimit = false;
    largestStateBytes = 0;
    for (SpillableState state : states.toList()) {
      largestStateBytes = Math.max(largestStateBytes, state.getRetainedBytes());
      spilledBytes += state.isSpilled() ? state.getRetainedBytes() : 0;
      exceedsLimit |= state.exceedsLimit();
    }
    spilledBytesGauge.set(spilledBytes);
    loadReserveBytes =
        exceedsLimit ? largestStateBytes * (limitLoadCount(getParallelism()) + GROWTH_FACTOR) : 0;
  }

  public boolean hasSpilledStates() {
    return loadReserveBytes > 0;
  }

  /**
   * Returns how many states of unknown size may load at once, from 1 to {@code maxCount}. It
   * assumes the largest known size, and allows one load if it knows none.
   */
  public int limitLoadCount(int maxCount) {
    return largestStateBytes == 0
        ? 1
        : (int) Math.max(1, Math.min(maxCount, getMaxLoadingBytes() / largestStateBytes));
  }

  /** The limit on the count keeps other tasks from queueing behind all spilled partitions. */
  boolean canStartLoad(long byteCount) {
    return loadCount == 0
        || (loadCount < getParallelism() && loadingBytes + byteCount <= getMaxLoadingBytes());
  }

  void startLoad(long byteCount) {
    loadCount++;
    loadingBytes += byteCount;
  }

  void finishLoad(long byteCount) {
    loadCount--;
    loadingBytes -= byteCount;
  }

  /** Adds {@code byteCount} to the resident bytes if that fits. Any thread may call. */
  boolean tryAddResidentBytes(long byteCount) {
    long limitBytes =
        StateMemoryLimit.computeLimitBytes(environment.getMaxHeapBytes()) - loadReserveBytes;
    long previousBytes =
        residentBytes.getAndUpdate(
            bytes -> bytes + byteCount <= limitBytes ? bytes + byteCount : bytes);
    return previousBytes + byteCount <= limitBytes;
  }

  long getLargeStateBytes() {
    return StateMemoryLimit.computeLargeStateBytes(environment.getMaxHeapBytes());
  }

  private long getMaxLoadingBytes() {
    return environment.getMaxHeapBytes() / LOAD_HEAP_DIVISOR;
  }

  private int getParallelism() {
    return environment.getComputeExecutor().getParallelism();
  }
}
