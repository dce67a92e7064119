package io.tallystream.benchmarks.check;

import io.tallystream.benchmarks.traffic.RecordGenerator;
import io.tallystream.benchmarks.traffic.RecordRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/** The totals of every key, computed by generating the billable records again. Thread-safe. */
final class ExpectedTotals {
  /** The totals of one key. */
  record Totals(long uplinkBytes, long downlinkBytes, long recordCount) {}

  private static final int FIELD_COUNT = 3;
  private static final int PAGE_KEY_BITS = 14;
  private static final int PAGE_KEY_MASK = (1 << PAGE_KEY_BITS) - 1;
  private static final long RECORDS_PER_TASK = 1 << 20;

  /** Each task sums this many of the most popular keys privately, to avoid contention. */
  private static final int PRIVATE_KEY_COUNT = 64;

  private final KeySpace keySpace;
  private final AtomicLongArray[] pages;

  ExpectedTotals(KeySpace keySpace) {
    this.keySpace = keySpace;
    pages = new AtomicLongArray[(keySpace.getKeyCount() >> PAGE_KEY_BITS) + 1];
    Arrays.parallelSetAll(pages, page -> new AtomicLongArray(FIELD_COUNT << PAGE_KEY_BITS));
  }

  void addRecords(RecordGenerator generator, List<RecordRange> ranges) {
    List<RecordRange> tasks = new ArrayList<>();
    for (RecordRange range : ranges) {
      for (long start = range.start(); start < range.end(); start += RECORDS_PER_TASK) {
        tasks.add(
            new RecordRange(range.site(), start, Math.min(range.end(), start + RECORDS_PER_TASK)));
      }
    }
    // Sites are ordered by size, so contiguous splits of the list would be uneven.
    Collections.shuffle(tasks);
    tasks.parallelStream().forEach(task -> addRange(generator, task));
  }

  void addTotals(int keyIndex, long uplinkBytes, long downlinkBytes, long recordCount) {
    AtomicLongArray page = pages[keyIndex >> PAGE_KEY_BITS];
    int offset = FIELD_COUNT * (keyIndex & PAGE_KEY_MASK);
    page.getAndAdd(offset, uplinkBytes);
    page.getAndAdd(offset + 1, downlinkBytes);
    page.getAndAdd(offset + 2, recordCount);
  }

  Totals getTotals(int keyIndex) {
    AtomicLongArray page = pages[keyIndex >> PAGE_KEY_BITS];
    int offset = FIELD_COUNT * (keyIndex & PAGE_KEY_MASK);
    return new Totals(page.get(offset), page.get(offset + 1), page.get(offset + 2));
  }

  private void addRange(RecordGenerator generator, RecordRange range) {
    long[] privateSums = new long[FIELD_COUNT * PRIVATE_KEY_COUNT];
    generator.generateRecords(
        range.site(),
        range.start(),
        range.end(),
        (rank, eventTime, ratingGroup, uplinkBytes, downlinkBytes) -> {
          int keyIndex = keySpace.getKeyIndex(rank, eventTime, ratingGroup);
          if (keyIndex < PRIVATE_KEY_COUNT) {
            privateSums[FIELD_COUNT * keyIndex] += uplinkBytes;
            privateSums[FIELD_COUNT * keyIndex + 1] += downlinkBytes;
            privateSums[FIELD_COUNT * keyIndex + 2]++;
          } else {
            addTotals(keyIndex, uplinkBytes, downlinkBytes, 1);
          }
        });
    for (int keyIndex = 0; keyIndex < PRIVATE_KEY_COUNT; keyIndex++) {
      int offset = FIELD_COUNT * keyIndex;
      if (privateSums[offset + 2] > 0) {
        addTotals(keyIndex, privateSums[offset], privateSums[offset + 1], privateSums[offset + 2]);
      }
    }
  }
}
