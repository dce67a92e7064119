package io.tallystream.kafka;

import io.tallystream.protocol.TimelineStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Ties a partition's offsets to the cluster's history, so that the source can rewind after a fork
 * or a restore. The entries become sparser with age, and their number is logarithmic.
 *
 * @param entries oldest first
 */
record HistoryCheckpoints(List<Entry> entries) {
  static final HistoryCheckpoints EMPTY = new HistoryCheckpoints(List.of());

  /** Matches the result of {@link #formatText}. */
  static final String PATTERN = "(?: \\d{1,18}:-?\\d{1,10}:\\d{1,18})*";

  /** A rewind repeats at most this many batches for each one that was lost. */
  private static final int MAX_GAP_PER_AGE = 3;

  /** All before {@code offset} was acknowledged before {@code batch} was planned. */
  record Entry(long batch, int branchId, long offset) {}

  static HistoryCheckpoints parseText(String text) {
    return new HistoryCheckpoints(
        Stream.of(text.split(" "))
            .skip(1)
            .map(entry -> entry.split(":", -1))
            .map(
                values ->
                    new Entry(
                        Long.parseLong(values[0]),
                        Integer.parseInt(values[1]),
                        Long.parseLong(values[2])))
            .toList());
  }

  String formatText() {
    return entries.stream()
        .map(entry -> " " + entry.batch() + ":" + entry.branchId() + ":" + entry.offset())
        .collect(Collectors.joining());
  }

  /** Returns the newest entry's offset, or 0. */
  long getLastOffset() {
    return entries.isEmpty() ? 0 : entries.get(entries.size() - 1).offset();
  }

  /** Adds nothing unless the history has a batch after the newest entry's. */
  HistoryCheckpoints addEntry(TimelineStatus history, long offset) {
    if (!entries.isEmpty() && entries.get(entries.size() - 1).batch() >= history.batch()) {
      return this;
    }
    List<Entry> kept = new ArrayList<>(entries);
    kept.add(new Entry(history.batch(), history.branchId(), offset));
    for (int index = kept.size() - 2; index > 0; index--) {
      Entry older = kept.get(index - 1);
      Entry newer = kept.get(index + 1);
      if (kept.get(index).offset() == older.offset()
          || newer.batch() - older.batch() <= MAX_GAP_PER_AGE * (history.batch() - newer.batch())) {
        kept.remove(index);
      }
    }
    return new HistoryCheckpoints(List.copyOf(kept));
  }

  boolean isContainedIn(TimelineStatus history) {
    return entries.isEmpty() || isContained(entries.get(entries.size() - 1), history);
  }

  /** Drops the entries after the common ancestor with {@code history}. */
  HistoryCheckpoints retainAncestors(TimelineStatus history) {
    return new HistoryCheckpoints(
        entries.stream().takeWhile(entry -> isContained(entry, history)).toList());
  }

  /** For a position that moves back: the offsets after it may hold other messages now. */
  HistoryCheckpoints limitOffsets(long maxOffset) {
    return new HistoryCheckpoints(
        entries.stream()
            .map(
                entry ->
                    new Entry(entry.batch(), entry.branchId(), Math.min(maxOffset, entry.offset())))
            .toList());
  }

  private static boolean isContained(Entry entry, TimelineStatus history) {
    return history.containsBatch(entry.batch(), entry.branchId());
  }
}
