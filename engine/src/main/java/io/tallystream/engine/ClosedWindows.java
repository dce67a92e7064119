package io.tallystream.engine;

import io.tallystream.api.job.Window;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Ranges of window starts that cover every window whose rows have left a partition. Such a window
 * stays closed when {@code time accept} lowers the watermark.
 */
final class ClosedWindows {
  private static final int TARGET_RANGE_COUNT = 8;

  /** The first and the last start of each range, ascending. */
  private long[] bounds = new long[0];

  List<Long> listBounds() {
    return Arrays.stream(bounds).boxed().toList();
  }

  void setBounds(List<Long> values) {
    bounds = values.stream().mapToLong(Long::longValue).toArray();
  }

  boolean containsWindow(long startMillis) {
    if (bounds.length == 0 || startMillis > bounds[bounds.length - 1]) {
      return false;
    }
    int index = Arrays.binarySearch(bounds, startMillis);
    return index >= 0 || ~index % 2 == 1;
  }

  /** Adds a window, and closes none that is open at {@code watermarkMillis}. */
  void addWindow(long startMillis, Window window, long watermarkMillis) {
    if (containsWindow(startMillis)) {
      return;
    }
    bounds =
        LongStream.concat(Arrays.stream(bounds), LongStream.of(startMillis, startMillis))
            .sorted()
            .toArray();
    if (bounds.length > 2 * TARGET_RANGE_COUNT) {
      mergeNearestRanges(window, watermarkMillis);
    }
  }

  private void mergeNearestRanges(Window window, long watermarkMillis) {
    int nearestIndex = 0;
    long leastGapMillis = Long.MAX_VALUE;
    for (int index = 2;
        index < bounds.length && window.isClosed(bounds[index], watermarkMillis);
        index += 2) {
      if (bounds[index] - bounds[index - 1] < leastGapMillis) {
        leastGapMillis = bounds[index] - bounds[index - 1];
        nearestIndex = index;
      }
    }
    if (nearestIndex > 0) {
      bounds =
          LongStream.concat(
                  Arrays.stream(bounds, 0, nearestIndex - 1),
                  Arrays.stream(bounds, nearestIndex + 1, bounds.length))
              .toArray();
    }
  }
}
