package io.tallystream.ledger.read;

import io.tallystream.protocol.config.Timeouts;
import io.tallystream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The long polls for a batch. All of them share one status read after each publish. */
final class BatchWaiters {
  /** Each holds one of the HTTP server's connections, of which other requests need the rest. */
  private static final int MAX_WAITER_COUNT = 256;

  /** Covers lost announcements, and sets the precision of timeouts. */
  private static final long POLL_INTERVAL_MILLIS = Timeouts.POLL_MILLIS;

  record Waiter(
      long batch,
      long deadlineMillis,
      BooleanSupplier isEvictable,
      Consumer<LedgerStatus> onSuccess,
      Consumer<ReadFailure> onFailure) {}

  private final EventLoop eventLoop;
  private final BiConsumer<Consumer<LedgerStatus>, Consumer<ReadFailure>> statusReader;
  private final Map<Long, Waiter> waitersByNumber = new LinkedHashMap<>();
  private long nextNumber;
  private boolean timerPending;

  BatchWaiters(
      EventLoop eventLoop, BiConsumer<Consumer<LedgerStatus>, Consumer<ReadFailure>> statusReader) {
    this.eventLoop = eventLoop;
    this.statusReader = statusReader;
  }

  void addWaiter(Waiter waiter) {
    if (waitersByNumber.size() >= MAX_WAITER_COUNT && !evictWaiter()) {
      refuseWaiter(waiter);
      return;
    }
    waitersByNumber.put(nextNumber, waiter);
    checkWaiters(List.of(nextNumber++));
    startTimer();
  }

  /** Refuses the oldest evictable waiter, and returns whether there was one. */
  private boolean evictWaiter() {
    for (Iterator<Waiter> waiters = waitersByNumber.values().iterator(); waiters.hasNext(); ) {
      Waiter waiter = waiters.next();
      if (waiter.isEvictable().getAsBoolean()) {
        waiters.remove();
        refuseWaiter(waiter);
        return true;
      }
    }
    return false;
  }

  private static void refuseWaiter(Waiter waiter) {
    waiter
        .onFailure()
        .accept(
            new ReadFailure(
                ReadFailure.Kind.UNAVAILABLE, MAX_WAITER_COUNT + " long polls are waiting"));
  }

  void checkAllWaiters() {
    if (!waitersByNumber.isEmpty()) {
      checkWaiters(List.copyOf(waitersByNumber.keySet()));
    }
  }

  /**
   * A status answers only the waiters that arrived before it was requested, so it is never stale.
   */
  private void checkWaiters(List<Long> numbers) {
    statusReader.accept(
        status ->
            removeWaiters(numbers, status.visibleBatch())
                .forEach(waiter -> waiter.onSuccess().accept(status)),
        failure ->
            removeWaiters(numbers, Long.MAX_VALUE)
                .forEach(waiter -> waiter.onFailure().accept(failure)));
  }

  private List<Waiter> removeWaiters(List<Long> numbers, long visibleBatch) {
    List<Waiter> finished = new ArrayList<>();
    for (long number : numbers) {
      Waiter waiter = waitersByNumber.get(number);
      if (waiter != null
          && (waiter.batch() <= visibleBatch
              || waiter.deadlineMillis() <= eventLoop.getMonotonicMillis())) {
        waitersByNumber.remove(number);
        finished.add(waiter);
      }
    }
    return finished;
  }

  private void startTimer() {
    if (!timerPending && !waitersByNumber.isEmpty()) {
      timerPending = true;
      eventLoop.schedule(
          POLL_INTERVAL_MILLIS,
          () -> {
            timerPending = false;
            checkAllWaiters();
            startTimer();
          });
    }
  }
}
