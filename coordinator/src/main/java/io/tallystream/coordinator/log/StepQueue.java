package io.tallystream.coordinator.log;

import io.tallystream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Runs the effects of Raft steps in order on the main loop. A member that does not lead yet applies
 * a long run of entries in several events, so that its pings and pongs prevent another election.
 * See journal/restart-of-all-nodes.md.
 */
final class StepQueue {
  /** An effect that marks where a step may be interrupted. */
  static final Runnable YIELD_POINT = () -> {};

  /** Marks where a step is interrupted only if it has been slow, as a small cut can be. */
  static final Runnable OPTIONAL_YIELD_POINT = () -> {};

  private static final long MAX_EVENT_MILLIS = 20;

  /** A timer, unlike a task, lets the loop read its sockets first. */
  private static final long YIELD_MILLIS = 1;

  private record PendingStep(ReplicaView view, List<Runnable> effects) {}

  private final EventLoop mainLoop;
  private final StateMachineDriver driver;
  private final RaftReplica.Listener listener;
  private final LogMetrics metrics;
  private final Deque<PendingStep> steps = new ArrayDeque<>();

  StepQueue(
      EventLoop mainLoop,
      StateMachineDriver driver,
      RaftReplica.Listener listener,
      LogMetrics metrics) {
    this.mainLoop = mainLoop;
    this.driver = driver;
    this.listener = listener;
    this.metrics = metrics;
  }

  void addStep(ReplicaView view, List<Runnable> effects) {
    steps.add(new PendingStep(view, effects));
    if (steps.size() == 1) {
      runSteps();
    }
  }

  private void runSteps() {
    long startMillis = mainLoop.getMonotonicMillis();
    for (PendingStep step = steps.poll(); step != null; step = steps.poll()) {
      List<Runnable> effects = step.effects();
      // A leader must not run between an applied entry and the callback of its request.
      int yieldIndex = driver.getLeadingEpoch() == 0 ? findYieldPoint(effects) : -1;
      if (yieldIndex < 0) {
        runEffects(step.view(), effects);
        continue;
      }
      runEffects(step.view().withoutLeadingEpoch(), effects.subList(0, yieldIndex));
      steps.addFirst(new PendingStep(step.view(), effects.subList(yieldIndex + 1, effects.size())));
      if (effects.get(yieldIndex) == YIELD_POINT
          || mainLoop.getMonotonicMillis() - startMillis >= MAX_EVENT_MILLIS) {
        metrics.replayYields.increment();
        mainLoop.schedule(YIELD_MILLIS, this::runSteps);
        return;
      }
    }
  }

  private static int findYieldPoint(List<Runnable> effects) {
    for (int index = 0; index < effects.size(); index++) {
      if (effects.get(index) == YIELD_POINT || effects.get(index) == OPTIONAL_YIELD_POINT) {
        return index;
      }
    }
    return -1;
  }

  private void runEffects(ReplicaView view, List<Runnable> effects) {
    listener.completeStep(view, () -> effects.forEach(Runnable::run));
  }
}
