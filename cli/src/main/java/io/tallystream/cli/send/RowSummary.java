package io.tallystream.cli.send;

import io.tallystream.api.data.KeyHash;
import io.tallystream.protocol.proto.FileSummary;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Computes and compares {@link FileSummary} messages. */
final class RowSummary {
  private static final int LEAST_HASH_COUNT = 32;

  private RowSummary() {}

  static long hashCells(long[] cells) {
    long hash = KeyHash.PARTITION_SEED;
    for (long cell : cells) {
      hash = KeyHash.combineHash(hash, cell);
    }
    return hash & Long.MAX_VALUE;
  }

  /** Summarizes the rows from {@code startIndex} on, and passes each hash to {@code listener}. */
  static FileSummary summarizeRows(FileRows rows, long startIndex, LongConsumer listener)
      throws IOException {
    FileSummary.Builder summary = FileSummary.newBuilder();
    LongSortedSet leastHashes = new LongAVLTreeSet();
    rows.visitCells(
        startIndex,
        cells -> {
          for (int field = 0; field < cells.length; field++) {
            if (field == summary.getMinValuesCount()) {
              summary.addMinValues(cells[field]).addMaxValues(cells[field]);
            } else if (cells[field] < summary.getMinValues(field)) {
              summary.setMinValues(field, cells[field]);
            } else if (cells[field] > summary.getMaxValues(field)) {
              summary.setMaxValues(field, cells[field]);
            }
          }
          long hash = hashCells(cells);
          if (leastHashes.size() < LEAST_HASH_COUNT) {
            leastHashes.add(hash);
          } else if (hash < leastHashes.lastLong() && leastHashes.add(hash)) {
            leastHashes.remove(leastHashes.lastLong());
          }
          listener.accept(hash);
          return true;
        });
    return summary.addAllLeastHashes(leastHashes).build();
  }

  /** Returns false only if {@code excerpt} has a row that {@code original} lacks. */
  static boolean mayContainRows(FileSummary original, FileSummary excerpt) {
    List<Long> hashes = original.getLeastHashesList();
    long maxListedHash =
        hashes.size() < LEAST_HASH_COUNT ? Long.MAX_VALUE : hashes.get(hashes.size() - 1);
    return original.getMinValuesCount() == excerpt.getMinValuesCount()
        && IntStream.range(0, excerpt.getMinValuesCount())
            .allMatch(
                field ->
                    original.getMinValues(field) <= excerpt.getMinValues(field)
                        && original.getMaxValues(field) >= excerpt.getMaxValues(field))
        && excerpt.getLeastHashesList().stream()
            .allMatch(hash -> hash > maxListedHash || hashes.contains(hash));
  }
}
