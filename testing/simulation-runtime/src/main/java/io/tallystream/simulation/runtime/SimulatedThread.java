package io.tallystream.simulation.runtime;

import io.tallystream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * One thread of a process. An action runs at a single instant; the time that it spends in blocking
 * calls delays its effects and the thread's next action.
 */
final class SimulatedThread implements EventLoop {
  private static final double PREEMPTION_PROBABILITY = 0.002;
  private static final long MAX_PREEMPTION_MICROS = 20_000;

  private final Simulator simulator;
  private final SimulatedProcess process;
  private final String name;
  private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();
  private long busyUntilMicros;
  private boolean drainScheduled;

  SimulatedThread(Simulator simulator, SimulatedProcess process, String name) {
    this.simulator = simulator;
    this.process = process;
    this.name = name;
  }

  @Override
  public void execute(Runnable action) {
    simulator.scheduleAt(simulator.getActionMicros(), this, action);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable action) {
    class CancellableAction implements Timer, Runnable {
      private boolean cancelled;

      @Override
      public void run() {
        if (!cancelled) {
          action.run();
        }
      }

      @Override
      public void cancel() {
        cancelled = true;
      }
    }
    CancellableAction timer = new CancellableAction();
    long delayMicros = Math.max(0, delayMillis) * 1000;
    simulator.scheduleAt(simulator.getActionMicros() + delayMicros, this, timer);
    return timer;
  }

  @Override
  public long getMonotonicMillis() {
    return process.getMonotonicMillis();
  }

  String getName() {
    return name;
  }

  long getBusyUntilMicros() {
    return busyUntilMicros;
  }

  /** Returns whether this thread's last action is still within a blocking call. */
  boolean isBlocked() {
    return busyUntilMicros > simulator.getNowMicros() + MAX_PREEMPTION_MICROS;
  }

  /** Runs {@code action} now, or queues it while the thread is blocked or the process paused. */
  void dispatchAction(Runnable action) {
    if (!process.isRunning()) {
      return;
    }
    if (isRunnable() && backlog.isEmpty()) {
      runAction(action);
    } else {
      backlog.add(action);
      scheduleDrain();
    }
  }

  /** Schedules the queued actions, unless the process is paused. */
  void scheduleDrain() {
    if (!drainScheduled && !process.isPaused() && !backlog.isEmpty()) {
      drainScheduled = true;
      long wakeUpMicros = simulator.getNowMicros() + simulator.getRandom().nextInt(200);
      simulator.scheduleAt(Math.max(busyUntilMicros, wakeUpMicros), null, this::drainBacklog);
    }
  }

  /** Runs {@code action} on this thread at once, and lets its exceptions propagate. */
  <T> T callAction(Supplier<T> action) {
    SimulatedThread callingThread = simulator.currentThread;
    long callerBlockedMicros = simulator.blockedMicros;
    simulator.currentThread = this;
    simulator.blockedMicros = 0;
    try {
      return action.get();
    } finally {
      busyUntilMicros = Math.max(busyUntilMicros, simulator.getActionMicros());
      simulator.currentThread = callingThread;
      simulator.blockedMicros = callerBlockedMicros;
    }
  }

  /** Runs {@code action} on this thread at once; an exception halts the process. */
  void runAction(Runnable action) {
    callAction(
        () -> {
          try {
            CpuMeter meter = process.getHost().getCpuMeter();
            if (meter == null) {
              action.run();
            } else {
              long cpuMicros = meter.measureAction(this == process.getEventLoop(), action);
              simulator.blockedMicros += cpuMicros;
            }
          } catch (RuntimeException | Error e) {
            process.haltNode(e);
          }
          if (simulator.drawChance(PREEMPTION_PROBABILITY)) {
            simulator.blockedMicros += simulator.drawLogUniform(100, MAX_PREEMPTION_MICROS);
          }
          return action;
        });
  }

  private boolean isRunnable() {
    return !process.isPaused() && busyUntilMicros <= simulator.getNowMicros();
  }

  private void drainBacklog() {
    drainScheduled = false;
    while (process.isRunning() && isRunnable() && !backlog.isEmpty()) {
      runAction(backlog.remove());
    }
    if (process.isRunning()) {
      scheduleDrain();
    }
  }
}
