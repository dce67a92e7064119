package io.tallystream.runtime;

import java.util.concurrent.Executor;

/**
 * Runs actions one at a time. Any thread may call its methods. An exception that escapes an action
 * halts the node.
 */
public interface EventLoop extends Executor {
  /** A scheduled action. */
  interface Timer {
    void cancel();
  }

  Timer schedule(long delayMillis, Runnable action);

  long getMonotonicMillis();

  /** Runs {@code action} every {@code intervalMillis} after its previous run, until cancelled. */
  default Timer scheduleRepeating(long intervalMillis, Runnable action) {
    class RepeatingTimer implements Timer, Runnable {
      private volatile boolean cancelled;

      @Override
      public void run() {
        if (!cancelled) {
          action.run();
          schedule(intervalMillis, this);
        }
      }

      @Override
      public void cancel() {
        cancelled = true;
      }
    }
    RepeatingTimer timer = new RepeatingTimer();
    schedule(intervalMillis, timer);
    return timer;
  }
}
