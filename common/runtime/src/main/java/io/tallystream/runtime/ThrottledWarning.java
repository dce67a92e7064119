package io.tallystream.runtime;

import java.util.function.Supplier;
import org.slf4j.Logger;

/** Logs an event that a peer can cause at will, at most once in ten seconds. Not thread-safe. */
public final class ThrottledWarning {
  private static final long INTERVAL_MILLIS = 10_000;

  private final Logger logger;
  private final EventLoop clock;
  private long nextWarningMillis = Long.MIN_VALUE;

  public ThrottledWarning(Logger logger, EventLoop clock) {
    this.logger = logger;
    this.clock = clock;
  }

  /** Logs {@code message} on one line, whatever text of the peer it contains. */
  public void logWarning(Supplier<String> message) {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis >= nextWarningMillis) {
      nextWarningMillis = nowMillis + INTERVAL_MILLIS;
      logger.warn("{}", message.get().replaceAll("\\p{Cntrl}", "?"));
    }
  }
}
