package io.tallystream.coordinator.log;

import io.tallystream.runtime.TaskExecutor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;

/**
 * Runs the state machine's share of Raft steps in order on the main loop. While the state thread
 * prepares an effect, later effects wait and the main loop stays free for heartbeats. See
 * journal/id-index.md.
 */
final class StepQueue {
  /** An action on the main loop. */
  interface Effect extends Runnable {
    /** Returns the work that must first run on the state thread. Earlier effects have run. */
    default Optional<Runnable> findPreparation() {
      return Optional.empty();
    }
  }

  private final StateMachineDriver driver;
  private final TaskExecutor stateExecutor;
  private final LogMetrics metrics;
  private final Deque<Effect> effects = new ArrayDeque<>();
  private boolean preparing;

  StepQueue(StateMachineDriver driver, TaskExecutor stateExecutor, LogMetrics metrics) {
    this.driver = driver;
    this.stateExecutor = stateExecutor;
    this.metrics = metrics;
  }

  /** Runs a step's effects after any end of leadership and before any start. */
  void addStep(ReplicaView view, List<Effect> stepEffects) {
    effects.add(() -> driver.stopUnlessLeading(view.leadingEpoch()));
    effects.addAll(stepEffects);
    effects.add(() -> driver.startIfLeading(view.leadingEpoch()));
    runEffects();
  }

  /** An entry and the callback of its request are adjacent, so a leader never runs between them. */
  private void runEffects() {
    while (!preparing && !effects.isEmpty()) {
      Effect effect = effects.remove();
      effect.findPreparation().ifPresentOrElse(work -> prepareEffect(work, effect), effect);
    }
  }

  private void prepareEffect(Runnable work, Effect effect) {
    preparing = true;
    metrics.preparations.increment();
    stateExecutor.submitTask(
        Executors.callable(work, effect),
        prepared -> {
          preparing = false;
          prepared.run();
          runEffects();
        });
  }
}
