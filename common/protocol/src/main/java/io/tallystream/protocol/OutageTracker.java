package io.tallystream.protocol;

import io.tallystream.protocol.config.Timeouts;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Detects that a retried operation keeps failing. Thread-safe. */
public final class OutageTracker {
  /** Without a further failure in this time, the operation succeeds or is no longer attempted. */
  private static final long FAILURE_EXPIRY_MILLIS = 3 * Timeouts.LOSS_MILLIS;

  private record Outage(long startMillis, long lastFailureMillis, String cause) {}

  private final LongSupplier monotonicMillis;
  private @Nullable Outage outage;

  public OutageTracker(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
  }

  public synchronized void recordFailure(Throwable failure) {
    long nowMillis = monotonicMillis.getAsLong();
    outage =
        new Outage(
            findOutage().map(Outage::startMillis).orElse(nowMillis),
            nowMillis,
            String.valueOf(failure.getMessage()));
  }

  /** Returns whether a recent failure has not been followed by {@link #endOutage}. */
  public synchronized boolean hasOutage() {
    return findOutage().isPresent();
  }

  public synchronized void endOutage() {
    outage = null;
  }

  /** Returns the latest failure's message, once the failures span {@link Timeouts#LOSS_MILLIS}. */
  public synchronized Optional<String> findLastingCause() {
    return findOutage()
        .filter(
            current -> current.lastFailureMillis() - current.startMillis() >= Timeouts.LOSS_MILLIS)
        .map(Outage::cause);
  }

  private Optional<Outage> findOutage() {
    return Optional.ofNullable(outage)
        .filter(
            current ->
                monotonicMillis.getAsLong() - current.lastFailureMillis() < FAILURE_EXPIRY_MILLIS);
  }
}
