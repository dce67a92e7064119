package io.tallystream.simulation.runtime;

import io.tallystream.runtime.TaskExecutor;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A pool whose tasks take a random time, so that they complete in any order. */
final class SimulatedExecutor implements TaskExecutor {
  private final Simulator simulator;
  private final SimulatedThread mainThread;
  private final LongSupplier durationMicros;
  private final int parallelism;
  private final ArrayDeque<SimulatedThread> idleThreads;
  private final ArrayDeque<Runnable> queuedTasks = new ArrayDeque<>();

  SimulatedExecutor(
      Simulator simulator,
      SimulatedThread mainThread,
      List<SimulatedThread> threads,
      LongSupplier durationMicros) {
    this.simulator = simulator;
    this.mainThread = mainThread;
    this.durationMicros = durationMicros;
    this.parallelism = threads.size();
    this.idleThreads = new ArrayDeque<>(threads);
  }

  @Override
  public <T> void submitTask(
      Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    queuedTasks.add(
        () -> {
          try {
            T result = task.call();
            mainThread.execute(() -> onSuccess.accept(result));
          } catch (Exception | Error e) {
            mainThread.execute(() -> onFailure.accept(e));
          }
        });
    startNextTask();
  }

  @Override
  public int getParallelism() {
    return parallelism;
  }

  private void startNextTask() {
    if (idleThreads.isEmpty() || queuedTasks.isEmpty()) {
      return;
    }
    // A task runs at one instant, so its thread is listed as idle during its blocking calls.
    SimulatedThread thread =
        idleThreads.stream()
            .filter(candidate -> !candidate.isBlocked())
            .findFirst()
            .orElse(idleThreads.element());
    idleThreads.remove(thread);
    Runnable task = queuedTasks.remove();
    simulator.scheduleAt(
        simulator.getActionMicros() + durationMicros.getAsLong(),
        thread,
        () -> {
          task.run();
          idleThreads.add(thread);
          startNextTask();
        });
  }
}
