package io.tallystream.runtime.security;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The time against which certificates are validated. A certificate is valid by the wall clock or by
 * the steady time, which follows the monotonic clock across a step of the wall clock. Thread-safe.
 */
public final class CertificateClock {
  /** The steady time adopts a step of the wall clock after this delay, if that is plausible. */
  static final Duration ADOPTION_DELAY = Duration.ofHours(1);

  private static final long MAX_DRIFT_MILLIS = 1_000;

  private final LongSupplier wallClock;
  private final LongSupplier monotonicClock;

  /** The steady time minus the monotonic time. */
  private long offsetMillis;

  /** The monotonic time at which the steady time last agreed with the wall clock. */
  private long agreementMillis;

  public CertificateClock() {
    this(System::currentTimeMillis, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  }

  /** Both clocks return milliseconds. */
  public CertificateClock(LongSupplier wallClock, LongSupplier monotonicClock) {
    this.wallClock = wallClock;
    this.monotonicClock = monotonicClock;
    agreementMillis = monotonicClock.getAsLong();
    offsetMillis = wallClock.getAsLong() - agreementMillis;
  }

  /**
   * Returns the steady time. It never adopts a wall-clock time outside the validity of {@code
   * localCertificate}.
   */
  synchronized long getSteadyMillis(X509Certificate localCertificate) {
    long wallMillis = wallClock.getAsLong();
    long monotonicMillis = monotonicClock.getAsLong();
    if (Math.abs(wallMillis - monotonicMillis - offsetMillis) <= MAX_DRIFT_MILLIS
        || (monotonicMillis - agreementMillis >= ADOPTION_DELAY.toMillis()
            && isValidAt(localCertificate, wallMillis))) {
      offsetMillis = wallMillis - monotonicMillis;
      agreementMillis = monotonicMillis;
    }
    return monotonicMillis + offsetMillis;
  }

  /** Returns the wall-clock time if {@code certificate} is valid then, or else the steady time. */
  Date selectValidationTime(X509Certificate certificate, X509Certificate localCertificate) {
    long steadyMillis = getSteadyMillis(localCertificate);
    long wallMillis = wallClock.getAsLong();
    return Date.from(
        Instant.ofEpochMilli(isValidAt(certificate, wallMillis) ? wallMillis : steadyMillis));
  }

  /** Returns whether both times are after {@code expiryMillis}. */
  boolean isExpired(long expiryMillis, X509Certificate localCertificate) {
    return wallClock.getAsLong() > expiryMillis && getSteadyMillis(localCertificate) > expiryMillis;
  }

  static boolean isValidAt(X509Certificate certificate, long timeMillis) {
    return timeMillis >= certificate.getNotBefore().toInstant().toEpochMilli()
        && timeMillis <= certificate.getNotAfter().toInstant().toEpochMilli();
  }
}
