package io.tallystream.simulation.runtime;

import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.MachineCpuTime;
import io.tallystream.runtime.NodeEnvironment;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A machine with a disk and a wall clock, which runs at most one process at a time. */
public final class SimulatedHost {
  /** The wall clock at simulated time 0: 2026-01-31T23:59:30Z, just before a month ends. */
  public static final long START_WALL_CLOCK_MILLIS = 1_769_903_970_000L;

  public static final long DEFAULT_HEAP_BYTES = 4L << 30;

  final Bandwidth egress = new Bandwidth();
  final Bandwidth ingress = new Bandwidth();
  private final Simulator simulator;
  private final String name;
  private final SimulatedDisk disk;
  private @Nullable SimulatedProcess process;
  private @Nullable Consumer<NodeEnvironment> mainFunction;
  private Consumer<Throwable> haltHandler = this::failUnlessInjected;
  private Runnable stopListener = () -> {};
  private @Nullable CpuMeter cpuMeter;
  private long clockOffsetMillis;
  private long maxClockErrorMillis;
  private long maxHeapBytes = DEFAULT_HEAP_BYTES;
  private boolean heapLimited;
  private int supportedLevel = FeatureLevel.BUILD_LEVEL;
  private int maxInstalledLevel = supportedLevel;
  private int slowdownFactor = 1;
  private long startupEndMicros;
  private boolean poweredOn = true;
  private int cpuUtilizationPercent;
  private long cpuBusyUntilMicros;
  private MachineCpuTime cpuTime = MachineCpuTime.UNKNOWN;

  SimulatedHost(Simulator simulator, String name) {
    this.simulator = simulator;
    this.name = name;
    this.disk = new SimulatedDisk(simulator, name);
  }

  public String getName() {
    return name;
  }

  public long getMaxHeapBytes() {
    return maxHeapBytes;
  }

  /** Sets the limit that the host's process reads. Exceeding it has no simulated effect. */
  public void setMaxHeapBytes(long byteCount) {
    maxHeapBytes = byteCount;
    heapLimited |= byteCount < DEFAULT_HEAP_BYTES;
  }

  public boolean wasHeapLimited() {
    return heapLimited;
  }

  public int getSupportedLevel() {
    return supportedLevel;
  }

  /** Returns the highest feature level of any release that was ever installed here. */
  public int getMaxInstalledLevel() {
    return maxInstalledLevel;
  }

  /** Sets the highest feature level that the processes which start from now on support. */
  public void installRelease(int level) {
    supportedLevel = level;
    maxInstalledLevel = Math.max(maxInstalledLevel, level);
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Starts a process and runs {@code newMainFunction} on its main event loop before returning. */
  public void startProcess(Consumer<NodeEnvironment> newMainFunction) {
    if (isRunning()) {
      throw new IllegalStateException("host=%s already runs a process".formatted(name));
    }
    simulator.writeTrace(() -> "start " + name);
    mainFunction = newMainFunction;
    poweredOn = true;
    disk.evictUnwrittenPages();
    SimulatedProcess started = new SimulatedProcess(simulator, this);
    process = started;
    started.getEventLoop().runAction(() -> newMainFunction.accept(started));
    startupEndMicros = started.getEventLoop().getBusyUntilMicros();
  }

  /** Returns whether the main function is still blocked, which can outlast a disk's slowdown. */
  public boolean isStarting() {
    return isRunning() && simulator.getNowMicros() < startupEndMicros;
  }

  /** Starts the latest main function again, unless a process is running. */
  public void restartProcess() {
    if (!isRunning()) {
      startProcess(Objects.requireNonNull(mainFunction, "startProcess was never called"));
    }
  }

  /** Returns the environment of the latest process, which may have stopped. */
  public NodeEnvironment getEnvironment() {
    return getProcess();
  }

  /** Runs {@code action} at once as if on the main event loop, and returns its result. */
  public <T> T callOnEventLoop(Supplier<T> action) {
    return getProcess().getEventLoop().callAction(action);
  }

  public boolean isRunning() {
    return process != null && process.isRunning();
  }

  public boolean isPaused() {
    return isRunning() && getProcess().isPaused();
  }

  /** SIGKILL: connections close, and unsynced writes stay in the page cache. */
  public void killProcess() {
    if (isRunning()) {
      simulator.recordFault("kill", name);
      stopProcess(true);
    }
  }

  /** Power loss: peers are not told, and unsynced writes are lost, torn or reordered. */
  public void cutPower() {
    simulator.recordFault("power_loss", name);
    poweredOn = false;
    disk.losePower();
    if (isRunning()) {
      stopProcess(false);
    }
  }

  /** Stops the process inside a task, just before its {@code callCount}th next disk update. */
  public void crashAtDiskCall(int callCount, boolean powerLoss) {
    disk.scheduleCrash(callCount, powerLoss ? this::cutPower : this::killProcess);
  }

  /** SIGSTOP or SIGCONT. */
  public void setPaused(boolean paused) {
    if (isRunning() && paused != isPaused()) {
      simulator.recordFault(paused ? "pause" : "resume", name);
      getProcess().setPaused(paused);
    }
  }

  /** Gives the main event loop one action that computes for {@code durationMillis}. */
  public void occupyEventLoop(long durationMillis) {
    if (isRunning()) {
      simulator.recordFault("busy_event_loop", name);
      getProcess().occupyEventLoop(durationMillis);
    }
  }

  /** Multiplies the duration of compute tasks; 1 is normal. */
  public void setSlowdownFactor(int factor) {
    if (factor > 1) {
      simulator.recordFault("straggler", name);
    }
    slowdownFactor = factor;
  }

  /** Sets how busy the machine reports to be. It does not affect any duration. */
  public void setCpuUtilizationPercent(int percent) {
    readCpuTime();
    cpuUtilizationPercent = percent;
  }

  /**
   * From now on, measures the real CPU time of this host's actions, and keeps their threads busy
   * for as long in simulated time. The run then no longer repeats exactly.
   */
  public CpuMeter startCpuMeter() {
    cpuMeter = new CpuMeter();
    return cpuMeter;
  }

  public void shiftWallClock(long deltaMillis) {
    simulator.recordFault("clock_jump", name);
    clockOffsetMillis += deltaMillis;
    maxClockErrorMillis = Math.max(maxClockErrorMillis, Math.abs(clockOffsetMillis));
  }

  /** Returns the most by which the wall clock has ever differed from true time. */
  public long getMaxClockErrorMillis() {
    return maxClockErrorMillis;
  }

  /**
   * Receives the cause when a process halts itself. By default the run fails, unless an {@link
   * InjectedIoException} is among the causes.
   */
  public void setHaltHandler(Consumer<Throwable> handler) {
    haltHandler = handler;
  }

  /** Runs whenever a process has stopped, for any reason. */
  public void setStopListener(Runnable listener) {
    stopListener = listener;
  }

  @Override
  public String toString() {
    return name;
  }

  SimulatedProcess getProcess() {
    return Objects.requireNonNull(process, "startProcess was never called");
  }

  /** Blocks the calling thread until this host's one CPU has spent {@code cpuMicros} on it. */
  public void chargeCpu(long cpuMicros) {
    long startMicros = simulator.getActionMicros();
    cpuBusyUntilMicros = Math.max(startMicros, cpuBusyUntilMicros) + cpuMicros;
    simulator.blockedMicros += cpuBusyUntilMicros - startMicros;
  }

  @Nullable CpuMeter getCpuMeter() {
    return cpuMeter;
  }

  boolean isPoweredOn() {
    return poweredOn;
  }

  int getSlowdownFactor() {
    return slowdownFactor;
  }

  /** A slowed machine is fully busy. */
  MachineCpuTime readCpuTime() {
    long totalTicks = 100 * simulator.getNowMillis();
    long elapsedMillis = (totalTicks - cpuTime.totalTicks()) / 100;
    int percent = slowdownFactor > 1 ? 100 : cpuUtilizationPercent;
    cpuTime = new MachineCpuTime(cpuTime.busyTicks() + elapsedMillis * percent, totalTicks);
    return cpuTime;
  }

  long getWallClockMillis() {
    return START_WALL_CLOCK_MILLIS + simulator.getNowMillis() + clockOffsetMillis;
  }

  void handleHalt(Throwable cause) {
    simulator.recordFault("halt", name + " " + cause);
    stopProcess(true);
    haltHandler.accept(cause);
  }

  private void stopProcess(boolean notifyPeers) {
    disk.cancelCrash();
    getProcess().stopProcess(notifyPeers);
    stopListener.run();
  }

  private void failUnlessInjected(Throwable cause) {
    if (!InjectedIoException.isCauseOf(cause)) {
      simulator.reportFailure(new AssertionError(name + " halted: " + cause, cause));
    }
  }
}
