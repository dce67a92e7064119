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
    for (PendingStep step = steps.poll(); step != null; step = steps.poll()) {
      List<Runnable> effects = step.effects();
      // A leader must not run between an applied entry and the callback of its request.
      int yieldIndex = driver.getLeadingEpoch() == 0 ? effects.indexOf(YIELD_POINT) : -1;
      if (yieldIndex >= 0) {
        runEffects(step.view().withoutLeadingEpoch(), effects.subList(0, yieldIndex));
        steps.addFirst(
            new PendingStep(step.view(), effects.subList(yieldIndex + 1, effects.size())));
        metrics.replayYields.increment();
        mainLoop.schedule(YIELD_MILLIS, this::runSteps);
        return;
      }
      runEffects(step.view(), effects);
    }
  }

  private void runEffects(ReplicaView view, List<Runnable> effects) {
    listener.completeStep(view, () -> effects.forEach(Runnable::run));
  }
}
