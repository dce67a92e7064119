package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.ledger.audit.RejectExport.AddedField;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.read.ReadFailure;
import io.tallystream.ledger.read.RowQuery;
import io.tallystream.ledger.read.RowScan;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.RejectFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** A scan returns each row exactly once, although batches are published between its pages. */
class PagedReadsTest {
  private static final String LONG_LABEL = "x".repeat(10_000);
  private static final RejectFilter ALL_REJECTS =
      RejectFilter.newBuilder().setLastBatch(Long.MAX_VALUE).build();

  /** The heap size decides the key ranges, and small partitions make a query name several. */
  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void readsEachTotalOnce(@ForAll long seed) {
    Random random = new Random(seed);
    LedgerFixture ledger =
        new LedgerFixture(
            seed, 1, random.nextInt(8, 40), Map.of(LedgerSettings.FILE_BYTES.name(), 32L << 20));
    ledger.restartWithHeap(random.nextInt(9 << 20, 40 << 20));
    List<Long> accounts = new ArrayList<>();
    for (int partition = 0; partition < ledger.partitionCount; partition++) {
      accounts.addAll(
          commitLongRows(ledger, partition, random.nextInt(random.nextInt(3) == 0 ? 600 : 10)));
    }
    ledger.publishThrough(1);
    accounts.sort(null);
    Columns filterRow = JobModel.createKey(0);
    filterRow.setString(1, 0, LONG_LABEL);
    RowQuery totals = RowQuery.selectTotals().withBatch(1);
    RowQuery filteredTotals =
        totals.withFilter(
            new KeyFilter(List.of(1), filterRow), JobModel.SCHEMAS, LedgerFixture.PARTITION_COUNT);

    for (RowQuery query :
        List.of(random.nextBoolean() ? totals : filteredTotals, RowQuery.selectChangedRows(1))) {
      Columns rows = readWhilePublishing(ledger, query, 6).orElseThrow();
      assertThat(LongStream.of(rows.getColumn(0)).limit(rows.getRowCount()).sorted())
          .isEqualTo(accounts);
    }
  }

  /** A shard is unreadable until its fence, as after a restart or a move to another node. */
  @Property(tries = 3, shrinking = ShrinkingMode.OFF)
  void readsEachTotalOnceAlthoughAShardIsBrieflyUnreadable(@ForAll long seed) {
    LedgerFixture ledger =
        new LedgerFixture(seed, 2, 128, Map.of(LedgerSettings.FILE_BYTES.name(), 32L << 20));
    ledger.restartWithHeap(16 << 20);
    List<Long> accounts = new ArrayList<>();
    for (int partition = 0; partition < ledger.partitionCount; partition++) {
      accounts.addAll(commitLongRows(ledger, partition, 20));
    }
    ledger.publishThrough(1);
    accounts.sort(null);
    RowScan<List<PackedRows>> scan = ledger.openScan(RowQuery.selectTotals()).value().orElseThrow();
    Columns rows = new Columns(scan.getSchema(), 0);
    LedgerFixture.Answer<Optional<List<PackedRows>>> first =
        ledger.runRead(0, reader -> scan::readPage);
    first.value().orElseThrow().orElseThrow().forEach(chunk -> chunk.appendTo(rows));

    ledger.getHost("ledger-1").killProcess();
    ledger.getHost("ledger-1").restartProcess();
    List<Optional<ReadFailure>> outcomes = new ArrayList<>();
    ledger
        .getHost("ledger-0")
        .getEnvironment()
        .getEventLoop()
        .execute(() -> readRemainingPages(scan, rows, outcomes));
    ledger.simulator.runFor(3_000);
    assertThat(outcomes).isEmpty();
    ledger.fenceShards();
    ledger.simulator.runUntil(
        "the scan to end", LedgerFixture.TIMEOUT_MILLIS, () -> !outcomes.isEmpty());

    assertThat(outcomes).containsExactly(Optional.empty());
    assertThat(LongStream.of(rows.getColumn(0)).limit(rows.getRowCount()).sorted())
        .isEqualTo(accounts);
  }

  private static void readRemainingPages(
      RowScan<List<PackedRows>> scan, Columns rows, List<Optional<ReadFailure>> outcomes) {
    scan.readPage(
        page -> {
          if (page.isEmpty()) {
            outcomes.add(Optional.empty());
            return;
          }
          page.get().forEach(chunk -> chunk.appendTo(rows));
          readRemainingPages(scan, rows, outcomes);
        },
        failure -> outcomes.add(Optional.of(failure)));
  }

  /** The short retention makes the shard carry open rejects into new batches all the time. */
  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void readsEachRejectOnce(@ForAll long seed, @ForAll boolean includeClosed) {
    Random random = new Random(seed);
    LedgerFixture ledger = publishRejects(random, Map.of(LedgerSettings.AUDIT_BYTES.name(), 2000L));
    long firstBatch = random.nextInt(1, 20);
    RowQuery query =
        RowQuery.selectStoredRejects(
            ALL_REJECTS.toBuilder().setFirstBatch(firstBatch).build(), includeClosed, false);
    List<String> expected = listExpectedRejects(ledger, firstBatch);

    assertThat(formatRejects(readWhilePublishing(ledger, query, 40).orElseThrow()))
        .isEqualTo(expected);
  }

  /** The rejects exceed their budget, so the shard frees dismissed ones during the export. */
  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void exportIsExactOrFailsWhileSpaceIsFreed(@ForAll long seed) {
    LedgerFixture ledger =
        publishRejects(
            new Random(seed),
            Map.of(
                LedgerSettings.AUDIT_BYTES.name(),
                2000L,
                LedgerSettings.REJECT_BYTES.name(),
                600L));
    ledger.job.addDismissal(
        ledger.loggedBatch + 1, ALL_REJECTS.toBuilder().setLastBatch(9).build());
    ledger.publishSlowly(ledger.loggedBatch + 1);
    RowQuery query = RowQuery.selectStoredRejects(ALL_REJECTS, false, false);
    List<String> expected = listExpectedRejects(ledger, 10);

    assertThat(readWhilePublishing(ledger, query, 40).map(PagedReadsTest::formatRejects))
        .isIn(Optional.empty(), Optional.of(expected));
    assertThat(formatRejects(readWhilePublishing(ledger, query, 0).orElseThrow()))
        .isEqualTo(listExpectedRejects(ledger, 10));
  }

  @Property(tries = 10, shrinking = ShrinkingMode.OFF)
  void readsEachRejectOfOneBatchOnce(@ForAll long seed) {
    LedgerFixture ledger = publishRejects(new Random(seed), Map.of());

    Columns rejects = readWhilePublishing(ledger, RowQuery.selectRejects(12), 10).orElseThrow();

    assertThat(JobModel.formatRows(rejects)).isEqualTo(ledger.job.getRejects(12));
  }

  @Property(tries = 10, shrinking = ShrinkingMode.OFF)
  void readsEachGapOnce(@ForAll long seed) {
    LedgerFixture ledger = publishRejects(new Random(seed), Map.of());
    List<String> expected = new ArrayList<>();
    Map<Long, Long> nextSequencesBySite = new HashMap<>();
    for (long batch = 1; batch <= ledger.loggedBatch; batch++) {
      for (String text : ledger.job.getRuns(batch)) {
        long[] run = Stream.of(text.split(",")).mapToLong(Long::parseLong).toArray();
        Long nextSequence = nextSequencesBySite.put(run[0], run[2] + run[3]);
        if (nextSequence != null && nextSequence < run[2]) {
          expected.add(
              "%d,%d,%d,%d".formatted(run[0], run[1], nextSequence, run[2] - nextSequence));
        }
      }
    }

    Columns gaps = readWhilePublishing(ledger, RowQuery.selectGaps(), 10).orElseThrow();

    assertThat(JobModel.formatRows(gaps)).containsExactlyInAnyOrderElementsOf(expected);
  }

  private static LedgerFixture publishRejects(Random random, Map<String, Long> settings) {
    LedgerFixture ledger = new LedgerFixture(random.nextLong(), random.nextInt(1, 3), settings);
    int batchCount = random.nextInt(20, 40);
    for (long batch = 2; batch <= batchCount; batch += 2) {
      ledger.job.addUnverifiedDuplicates(batch, random.nextInt(80));
    }
    ledger.publishSlowly(batchCount);
    return ledger;
  }

  private static List<String> listExpectedRejects(LedgerFixture ledger, long firstBatch) {
    List<String> rejects = new ArrayList<>();
    for (long batch = firstBatch; batch <= ledger.loggedBatch; batch++) {
      for (String text : ledger.job.getRejects(batch)) {
        String[] cells = text.split(",", -1);
        rejects.add("%d,%s,%s".formatted(batch, cells[0], cells[2]));
      }
    }
    return rejects.stream().sorted().toList();
  }

  private static List<String> formatRejects(Columns export) {
    return IntStream.range(0, export.getRowCount())
        .mapToObj(
            row ->
                "%d,%d,%d"
                    .formatted(
                        export.getLong(AddedField.BATCH.getIndex(export), row),
                        export.getLong(0, row),
                        export.getLong(AddedField.SEQUENCE.getIndex(export), row)))
        .sorted()
        .toList();
  }

  /** Commits {@code rowCount} rows of 10 kB in batch 1, and returns their accounts. */
  static List<Long> commitLongRows(LedgerFixture ledger, int partition, int rowCount) {
    List<Long> accounts = new ArrayList<>();
    Columns rows = new Columns(JobModel.SCHEMAS.outputSchema(), 0);
    for (long account = 0; rows.getRowCount() < rowCount; account++) {
      if (JobModel.SCHEMAS.getPartition(JobModel.createKey(account), 0, ledger.partitionCount)
          == partition) {
        accounts.add(account);
        EncodedRowsCodec.appendValues(rows, account);
        rows.setString(1, rows.getRowCount() - 1, LONG_LABEL);
      }
    }
    ledger.commitOutput(
        ledger.job.getOutput(1, partition).toBuilder()
            .setRows(RowCodec.encodeRows(rows))
            .clearFinalRows()
            .build());
    return accounts;
  }

  /** Publishes a batch after each of the first pages. The result is empty if the scan fails. */
  private static Optional<Columns> readWhilePublishing(
      LedgerFixture ledger, RowQuery query, int maxBatchCount) {
    long lastBatch = ledger.loggedBatch + maxBatchCount;
    RowScan<List<PackedRows>> scan = ledger.openScan(query).value().orElseThrow();
    Columns rows = new Columns(scan.getSchema(), 0);
    while (true) {
      LedgerFixture.Answer<Optional<List<PackedRows>>> answer =
          ledger.runRead(0, reader -> scan::readPage);
      if (answer.failure().isPresent()) {
        return Optional.empty();
      }
      Optional<List<PackedRows>> page = answer.value().orElseThrow();
      if (page.isEmpty()) {
        return Optional.of(rows);
      }
      page.get().forEach(chunk -> chunk.appendTo(rows));
      ledger.publishSlowly(Math.min(lastBatch, ledger.loggedBatch + 1));
    }
  }
}
