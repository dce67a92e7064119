package io.tallystream.simulation.runtime;

import io.tallystream.runtime.AbstractNodeEnvironment;
import io.tallystream.runtime.AsyncObjectStores;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.MachineCpuTime;
import io.tallystream.runtime.Network;
import io.tallystream.runtime.TaskExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One start of a node. Once it has stopped, nothing that its code does has any effect. */
final class SimulatedProcess extends AbstractNodeEnvironment {
  private static final double STRAGGLER_PROBABILITY = 0.005;

  /** Keeps a task from outlasting by minutes the slowdown during which it started. */
  static final long MAX_TASK_MICROS = 10_000_000;

  private final Simulator simulator;
  private final SimulatedHost host;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private final SimulatedThread mainThread;
  private final SimulatedExecutor computeExecutor;
  private final SocketTable sockets;
  private final Disk disk;
  private final AsyncObjectStores objectStores;
  private final long monotonicOffsetMillis;
  private final List<SimulatedProcess> networkThreads = new ArrayList<>();
  private long computingUntilMicros;
  private boolean running = true;
  private boolean paused;

  SimulatedProcess(Simulator simulator, SimulatedHost host) {
    super(new SplittableRandom(simulator.getRandom().nextLong()), host.getSupportedLevel());
    this.simulator = simulator;
    this.host = host;
    RandomGenerator random = getRandom();
    this.monotonicOffsetMillis = random.nextLong(1L << 32);
    this.mainThread = createEventLoop("main");
    List<SimulatedThread> computeThreads = new ArrayList<>();
    for (int threadCount = random.nextInt(1, 5); threadCount > 0; threadCount--) {
      computeThreads.add(createEventLoop("compute"));
    }
    this.computeExecutor =
        new SimulatedExecutor(simulator, mainThread, computeThreads, this::drawComputeMicros);
    this.sockets = new SocketTable(simulator, this);
    this.disk = new MountedDisk(host.getDisk(), this);
    this.objectStores =
        new AsyncObjectStores(
            () ->
                new SimulatedExecutor(
                    simulator,
                    mainThread,
                    Stream.generate(() -> createEventLoop("object-store")).limit(8).toList(),
                    simulator.getObjectStores()::drawLatencyMicros),
            simulator::getObjectStores);
  }

  @Override
  public SimulatedThread getEventLoop() {
    return mainThread;
  }

  @Override
  public SimulatedThread createEventLoop(String name) {
    SimulatedThread thread = new SimulatedThread(simulator, this, host.getName() + "/" + name);
    threads.add(thread);
    return thread;
  }

  @Override
  public TaskExecutor getComputeExecutor() {
    return computeExecutor;
  }

  @Override
  public TaskExecutor createSerialExecutor(String name) {
    SimulatedDisk hostDisk = host.getDisk();
    // That executor makes no disk call, so a stalled disk cannot block it.
    boolean ignoresStalls = name.equals("raft-state");
    return new SimulatedExecutor(
        simulator,
        mainThread,
        List.of(createEventLoop(name)),
        () ->
            hostDisk.drawLatencyMicros()
                - (ignoresStalls ? hostDisk.getRemainingStallMicros() : 0));
  }

  @Override
  public AsyncObjectStores getObjectStores() {
    return objectStores;
  }

  @Override
  public long getMaxHeapBytes() {
    return host.getMaxHeapBytes();
  }

  @Override
  public SocketTable getNetwork() {
    return sockets;
  }

  @Override
  public SimulatedProcess createNetworkThread(String name) {
    SimulatedProcess thread = new SimulatedProcess(simulator, host);
    thread.running = running;
    thread.paused = paused;
    networkThreads.add(thread);
    return thread;
  }

  /**
   * Advances only during {@link #occupyEventLoop}, since other actions take no simulated CPU time.
   */
  @Override
  public long readEventLoopCpuNanos() {
    return 1_000 * Math.min(simulator.getNowMicros(), computingUntilMicros);
  }

  void occupyEventLoop(long durationMillis) {
    mainThread.execute(
        () -> {
          simulator.blockedMicros += 1_000 * durationMillis;
          computingUntilMicros = simulator.getActionMicros();
        });
  }

  @Override
  public Disk getDisk() {
    return disk;
  }

  @Override
  public MachineCpuTime readMachineCpuTime() {
    return host.readCpuTime();
  }

  @Override
  public long getWallClockMillis() {
    return host.getWallClockMillis();
  }

  @Override
  public void haltNode(Throwable cause) {
    if (running) {
      host.handleHalt(cause);
    }
  }

  SimulatedHost getHost() {
    return host;
  }

  long getMonotonicMillis() {
    return simulator.getNowMillis() + monotonicOffsetMillis;
  }

  boolean isRunning() {
    return running;
  }

  boolean isPaused() {
    return paused;
  }

  void setPaused(boolean newPaused) {
    paused = newPaused;
    networkThreads.forEach(thread -> thread.setPaused(newPaused));
    threads.forEach(SimulatedThread::scheduleDrain);
  }

  /** Stops the process; {@code notifyPeers} says whether the kernel survives to close sockets. */
  void stopProcess(boolean notifyPeers) {
    running = false;
    sockets.closeAll(notifyPeers);
    networkThreads.forEach(thread -> thread.stopProcess(notifyPeers));
  }

  /** Fails the run if another thread of a process makes a call that {@link Network} forbids. */
  void checkMainThread() {
    SimulatedThread caller = simulator.currentThread;
    if (caller != null && caller != mainThread) {
      simulator.reportFailure(
          new AssertionError(
              "thread=%s used the network of %s".formatted(caller.getName(), host.getName())));
    }
  }

  private long drawComputeMicros() {
    long maximumMicros = simulator.drawChance(STRAGGLER_PROBABILITY) ? 300_000 : 4_000;
    return Math.min(
        MAX_TASK_MICROS, simulator.drawLogUniform(20, maximumMicros) * host.getSlowdownFactor());
  }
}
