package io.tallystream.cli.send;

import io.tallystream.protocol.sources.SourceStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Detects an edited copy of a registered file by a sample of its rows. A match only ever refuses a
 * file; it selects no record id.
 */
record RowSample(SourceStore registry, EarlierFiles earlierFiles, FileRows rows) {
  private static final int SAMPLE_SIZE = 8;

  /** Returns the least hashes of the rows, which do not depend on the rows' order. */
  List<Long> listHashes() throws IOException {
    NavigableSet<Long> leastHashes = new TreeSet<>();
    rows.visitRowHashes(
        0,
        rows.getRowCount(),
        rowHash -> {
          if (leastHashes.size() < SAMPLE_SIZE) {
            leastHashes.add(rowHash);
          } else if (rowHash < leastHashes.last() && leastHashes.add(rowHash)) {
            leastHashes.pollLast();
          }
        });
    return List.copyOf(leastHashes);
  }

  /** Returns whether a row from {@code startIndex} on is in a sample, and equals no earlier row. */
  boolean hasSampledRow(long startIndex) throws IOException {
    return hasMatchingRow(startIndex, registry::findFingerprints)
        || hasRowOfEarlierRelease(startIndex);
  }

  /** As {@link #hasSampledRow}, for the samples that release 0.3 stored of every file. */
  boolean hasRowOfEarlierRelease(long startIndex) throws IOException {
    return registry.isUpgraded() && hasMatchingRow(startIndex, earlierFiles::listSampledHashes);
  }

  private boolean hasMatchingRow(long startIndex, UnaryOperator<List<Long>> findMatches)
      throws IOException {
    List<Long> page = new ArrayList<>();
    Set<Long> matches = new HashSet<>();
    Runnable flushPage =
        () -> {
          matches.addAll(findMatches.apply(page));
          page.clear();
        };
    rows.visitRowHashes(
        startIndex,
        rows.getRowCount(),
        rowHash -> {
          page.add(rowHash);
          if (page.size() == EarlierFiles.PAGE_SIZE) {
            flushPage.run();
          }
        });
    flushPage.run();
    if (!matches.isEmpty()) {
      rows.visitRowHashes(0, startIndex, matches::remove);
    }
    return !matches.isEmpty();
  }
}
