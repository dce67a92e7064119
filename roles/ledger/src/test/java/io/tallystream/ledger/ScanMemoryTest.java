package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.sink.PackedRows;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.read.RowQuery;
import io.tallystream.ledger.read.RowScan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every partition has 5 MB of long strings. */
class ScanMemoryTest {
  private static final int ROWS_PER_PARTITION = 500;

  private final LedgerFixture ledger =
      new LedgerFixture(1, 1, Map.of(LedgerSettings.FILE_BYTES.name(), 32L << 20));

  @Test
  void splitsLongRowsIntoBoundedPages() {
    publishLongRows();

    for (RowQuery query : List.of(RowQuery.selectTotals(), RowQuery.selectChangedRows(1))) {
      List<List<PackedRows>> pages = readPages(ledger.openScan(query).value().orElseThrow());
      assertThat(countRows(pages)).isEqualTo(LedgerFixture.PARTITION_COUNT * ROWS_PER_PARTITION);
      assertThat(
              pages.stream()
                  .mapToInt(page -> page.stream().mapToInt(chunk -> chunk.bytes().length()).sum()))
          .allMatch(byteCount -> byteCount < 1 << 20);
    }
  }

  @Test
  void refusesScansWhileSlowOnesHoldTheirShareOfTheHeap() {
    ledger.restartWithHeap(128 << 20);
    publishLongRows();

    List<RowScan<List<PackedRows>>> scans = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      ledger.openScan(RowQuery.selectTotals()).value().ifPresent(scans::add);
      ledger.simulator.runFor(1_000);
    }

    assertThat(scans).hasSize(2);
    for (RowScan<List<PackedRows>> scan : scans) {
      assertThat(countRows(readPages(scan)))
          .isEqualTo(LedgerFixture.PARTITION_COUNT * ROWS_PER_PARTITION);
    }
    assertThat(ledger.openScan(RowQuery.selectTotals()).value()).isPresent();
  }

  @Test
  void readsEveryKeyRangeOfAPartitionOnce() {
    ledger.restartWithHeap(32 << 20);
    publishLongRows();

    assertThat(countRows(readPages(ledger.openScan(RowQuery.selectTotals()).value().orElseThrow())))
        .isEqualTo(LedgerFixture.PARTITION_COUNT * ROWS_PER_PARTITION);
  }

  private void publishLongRows() {
    for (int partition = 0; partition < LedgerFixture.PARTITION_COUNT; partition++) {
      PagedReadsTest.commitLongRows(ledger, partition, ROWS_PER_PARTITION);
    }
    ledger.publishThrough(1);
  }

  private List<List<PackedRows>> readPages(RowScan<List<PackedRows>> scan) {
    return Stream.generate(
            () ->
                ledger
                    .<Optional<List<PackedRows>>>runRead(0, reader -> scan::readPage)
                    .value()
                    .orElseThrow())
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .toList();
  }

  private static int countRows(List<List<PackedRows>> pages) {
    return pages.stream().flatMap(List::stream).mapToInt(PackedRows::rowCount).sum();
  }
}
