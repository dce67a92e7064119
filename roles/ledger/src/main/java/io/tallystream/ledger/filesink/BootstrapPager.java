package io.tallystream.ledger.filesink;

import io.tallystream.ledger.filesink.LayerStack.Layers;
import io.tallystream.ledger.filesink.PartitionIndex.Version;
import io.tallystream.ledger.store.KeyRange;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.ledger.store.StateSink.TotalsPage;
import io.tallystream.protocol.proto.SortedRun;
import io.tallystream.protocol.proto.StatePosition;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Divides the keyed rows for a standby into pages that fit in a merge: first the deltas, and then
 * the runs of each month. A key's first row counts. A position names a month and a {@link KeyRange}
 * in it, so it stays valid when the version is compacted between two pages.
 */
record BootstrapPager(VersionReader reader, Version version) {
  /** Makes every month positive, so that position 0 is free for the first page. */
  private static final long MONTH_OFFSET = 1 << 30;

  /** The stored records are sent unmerged if the state exceeds the heap. */
  StateSink.StatePage readStatePage(StatePosition position) throws IOException {
    StateSink.PublishedState state = reader.readState(version.state(), 0, position);
    Optional<StatePosition> nextPosition =
        position.getRecordIndex() != 0 && state.chunks().isEmpty()
            ? Optional.of(StatePosition.getDefaultInstance())
            : state.nextPosition();
    return new StateSink.StatePage(
        state.chunks(),
        nextPosition,
        nextPosition.isPresent() ? new TotalsPage(List.of(), 0) : readPage(0));
  }

  TotalsPage readPage(long position) throws IOException {
    Layers keyed = version.keyed();
    if (position == 0 && reader.selectRange(version, 0).equals(KeyRange.ALL)) {
      return new TotalsPage(reader.mergeKeyedRows(version, KeyRange.ALL), 0);
    }
    if (!keyed.chunks().isEmpty()) {
      return new TotalsPage(List.of(), StateSink.RETRY_POSITION);
    }
    if (position == 0) {
      Version deltas = selectLayers(new Layers(List.of(), keyed.deltas()));
      return new TotalsPage(
          reader.mergeKeyedRows(deltas, KeyRange.ALL), findMonthAfter(-MONTH_OFFSET));
    }
    long month = (position >>> Integer.SIZE) - MONTH_OFFSET;
    Version runs =
        selectLayers(
            new Layers(
                List.of(),
                List.of(),
                keyed.runs().stream().filter(run -> run.getMonth() == month).toList()));
    KeyRange range = reader.selectRange(runs, Integer.toUnsignedLong((int) position));
    return new TotalsPage(
        reader.mergeKeyedRows(runs, range),
        range.getNextPosition() == 0
            ? findMonthAfter(month)
            : position - range.start() + range.end());
  }

  private Version selectLayers(Layers layers) {
    return new Version(version.partition(), layers, Layers.NONE);
  }

  /** Returns the first position of the next month that has a run, or 0. */
  private long findMonthAfter(long previousMonth) {
    return version.keyed().runs().stream()
        .mapToLong(SortedRun::getMonth)
        .filter(month -> month > previousMonth)
        .map(month -> (month + MONTH_OFFSET) << Integer.SIZE)
        .min()
        .orElse(0);
  }
}
