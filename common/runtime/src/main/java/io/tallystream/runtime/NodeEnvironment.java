package io.tallystream.runtime;

import java.util.random.RandomGenerator;

/**
 * Everything outside a node's state machines. Role code uses no other clock, thread, socket, file
 * or random source, so the same code runs in a process and in the deterministic simulator.
 */
public interface NodeEnvironment {
  /** Returns the loop that runs the state machines and all network and task callbacks. */
  EventLoop getEventLoop();

  /** Creates a loop with its own thread, on which blocking disk calls are allowed. */
  EventLoop createEventLoop(String name);

  /**
   * Returns the shared pool for CPU-bound tasks and disk reads. Tasks start in submission order.
   */
  TaskExecutor getComputeExecutor();

  /** Creates an executor that runs one task at a time in submission order, for disk writes. */
  TaskExecutor createSerialExecutor(String name);

  Network getNetwork();

  /** Returns whether this node uses TLS, and knows that its current credential is revoked. */
  default boolean isCredentialRevoked() {
    return false;
  }

  /**
   * Creates an environment whose event loop is another thread, with its own outgoing connections
   * and metrics. It has this node's credentials, and stops with this one. Its disk is not for use.
   */
  NodeEnvironment createNetworkThread(String name);

  /** Returns the CPU time of the main event loop's thread. Any thread may call. */
  long readEventLoopCpuNanos();

  /** Returns the node's data directory. */
  Disk getDisk();

  /** Returns the access to stores outside the cluster. Use it on the main event loop only. */
  AsyncObjectStores getObjectStores();

  /** Returns a generator that differs at every start. Use it on the main event loop only. */
  RandomGenerator getRandom();

  /** Returns the wall clock, which may jump. Timeouts use {@link EventLoop#getMonotonicMillis}. */
  long getWallClockMillis();

  /** Returns the CPU time of the whole machine, without blocking. */
  MachineCpuTime readMachineCpuTime();

  /** Returns the limit on the heap of the whole process. */
  long getMaxHeapBytes();

  Metrics getMetrics();

  FeatureLevel getFeatureLevel();

  /** Stops the node at once, as a crash would, after logging {@code cause}. Any thread may call. */
  void haltNode(Throwable cause);
}
