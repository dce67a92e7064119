package io.tallystream.protocol.transport;

import io.tallystream.runtime.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;

/** An event loop whose time a test advances. */
final class ManualEventLoop implements EventLoop {
  private record Action(long dueMillis, long sequence, Runnable body) {}

  private final PriorityQueue<Action> actions =
      new PriorityQueue<>(
          Comparator.comparingLong(Action::dueMillis).thenComparingLong(Action::sequence));
  private long nowMillis;
  private long nextSequence;

  void advanceTime(long millis) {
    long endMillis = nowMillis + millis;
    while (!actions.isEmpty() && actions.element().dueMillis() <= endMillis) {
      Action action = actions.remove();
      nowMillis = action.dueMillis();
      action.body().run();
    }
    nowMillis = endMillis;
  }

  int getTimerCount() {
    return actions.size();
  }

  @Override
  public Timer schedule(long delayMillis, Runnable body) {
    Action action = new Action(nowMillis + delayMillis, nextSequence++, body);
    actions.add(action);
    return () -> actions.remove(action);
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  @Override
  public void execute(Runnable body) {
    schedule(0, body);
  }
}
