package io.tallystream.api.job;

import io.tallystream.api.data.Field;
import java.time.Duration;

/**
 * Event-time windows {@code [start, start + size)} whose starts are multiples of the slide.
 *
 * <p>A window closes when the {@link BatchContext#watermarkMillis watermark} reaches its end plus
 * the allowed lateness. A record counts in each of its windows that is open. If none is, it is
 * rejected with the reason {@code late}; if only some are, it is listed as {@code partial_record}.
 *
 * <p>The correction of a reject counts in the adjustment row of each of its windows that has
 * closed. That row's {@link #START} is 1 ms after the window's, so a slide of 1 ms leaves no key
 * for it.
 */
public record Window(Field timeField, long sizeMillis, long slideMillis, long latenessMillis) {
  /** The key field that a windowed aggregation appends to its output key. */
  public static final Field START = Field.ofTimestamp("window_start");

  private static final int MAX_WINDOWS_PER_RECORD = 1_000;
  private static final long MAX_MILLIS = Duration.ofDays(36_500).toMillis();

  public Window {
    if (slideMillis < 1 || sizeMillis < slideMillis || sizeMillis > MAX_MILLIS) {
      throw new IllegalArgumentException(
          "expected 1 <= slideMillis=%d <= sizeMillis=%d <= %d"
              .formatted(slideMillis, sizeMillis, MAX_MILLIS));
    }
    if (sizeMillis / slideMillis > MAX_WINDOWS_PER_RECORD) {
      throw new IllegalArgumentException(
          "sizeMillis=%d must be at most %d times slideMillis=%d"
              .formatted(sizeMillis, MAX_WINDOWS_PER_RECORD, slideMillis));
    }
    if (latenessMillis < 0 || latenessMillis > MAX_MILLIS) {
      throw new IllegalArgumentException(
          "latenessMillis=%d must be between 0 and %d".formatted(latenessMillis, MAX_MILLIS));
    }
  }

  public static Window ofTumbling(Field timeField, Duration size, Duration allowedLateness) {
    return ofSliding(timeField, size, size, allowedLateness);
  }

  public static Window ofSliding(
      Field timeField, Duration size, Duration slide, Duration allowedLateness) {
    return new Window(timeField, size.toMillis(), slide.toMillis(), allowedLateness.toMillis());
  }

  /** Returns whether the window that starts at {@code startMillis} has closed. */
  public boolean isClosed(long startMillis, long watermarkMillis) {
    return startMillis + sizeMillis + latenessMillis <= watermarkMillis;
  }

  public boolean hasAdjustmentRows() {
    return slideMillis > 1;
  }

  /** Returns {@link #START} of the adjustment row of the window at {@code startMillis}. */
  public long getAdjustmentStart(long startMillis) {
    return startMillis + 1;
  }

  /** Returns whether {@code startMillis} is that of an adjustment row, which never closes. */
  public boolean isAdjustmentStart(long startMillis) {
    return getLastStart(startMillis) != startMillis;
  }

  /** Returns the start of the last window that contains {@code timeMillis}. */
  public long getLastStart(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis, slideMillis);
  }

  public int getMaxWindowsPerRow() {
    return (int) ((sizeMillis + slideMillis - 1) / slideMillis);
  }
}
