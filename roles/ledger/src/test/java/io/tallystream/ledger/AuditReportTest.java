package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.read.AuditReader;
import io.tallystream.ledger.read.LedgerReader;
import io.tallystream.ledger.read.ReadFailure;
import io.tallystream.ledger.read.RowQuery;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.SplitOutcomes;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AuditReportTest {
  private static final int BATCH_COUNT = 30;

  @Test
  void findsTheBatchAndOutcomeOfEveryRun() {
    LedgerFixture ledger = new LedgerFixture(1, 2, Map.of());
    ledger.publishThrough(BATCH_COUNT);
    for (long batch = 1; batch <= BATCH_COUNT; batch++) {
      for (String text : ledger.job.getRuns(batch)) {
        List<Long> run = parseValues(text);
        Columns row = readRecord(ledger, run.subList(0, 3)).value().orElseThrow().rows();
        assertThat(row.getLong(3, 0)).isEqualTo(batch);
        assertThat(row.getString(5, 0))
            .isEqualTo(
                run.get(0) == 0 ? "rejected" : run.get(0) == 2 ? "billed_or_filtered" : "billed");
      }
    }
    List<String> gaps =
        JobModel.formatRows(
            ledger.readTable(0, RowQuery.selectGaps()).value().orElseThrow().rows());
    assertThat(gaps).isNotEmpty();
    for (String gap : gaps) {
      assertThat(readRecord(ledger, parseValues(gap).subList(0, 3)).failure().orElseThrow().kind())
          .isEqualTo(ReadFailure.Kind.NOT_VISIBLE);
    }
  }

  @Test
  void doesNotCallARecordBilledWhosePartsTwoShardsFiltered() {
    LedgerFixture ledger = new LedgerFixture(1, 2, Map.of());
    for (int partition = 0; partition < LedgerFixture.PARTITION_COUNT; partition++) {
      ledger.commitOutput(ledger.job.getOutput(1, partition));
    }
    SplitOutcomes.Builder filtered =
        SplitOutcomes.newBuilder()
            .addSites(SplitOutcomes.Site.newBuilder().setSiteId(3).setFilteredCount(1));
    ledger.loggedBatch = 1;
    for (int shard = 0; shard < 2; shard++) {
      ledger.sendPublish(
          shard, ledger.job.getManifest(1).toBuilder().setSplitOutcomes(filtered).build());
    }
    ledger.publishThrough(1);
    List<String> outcomes =
        ledger.job.getRuns(1).subList(3, 5).stream()
            .map(run -> readRecord(ledger, parseValues(run).subList(0, 3)))
            .map(answer -> answer.value().orElseThrow().rows().getString(5, 0))
            .toList();
    assertThat(outcomes).containsExactly("billed_or_filtered", "billed");
  }

  @Test
  void findsAReversalBeforeLaterOnesAndStopsAtTheRetention() {
    LedgerFixture ledger =
        new LedgerFixture(2, 1, Map.of(LedgerSettings.AUDIT_BYTES.name(), 4000L));
    int lastBatch = 2 * BATCH_COUNT;
    ledger.publishThrough(1);
    for (long batch = 2; batch <= lastBatch; batch++) {
      commitReversal(ledger, batch);
      ledger.publishSlowly(batch);
    }

    List<String> outcomes =
        LongStream.rangeClosed(1, lastBatch)
            .mapToObj(batch -> readRecord(ledger, getBilledRecordId(ledger, batch)))
            .map(
                answer ->
                    answer
                        .value()
                        .map(table -> table.rows().getString(5, 0))
                        .orElseGet(() -> answer.failure().orElseThrow().kind().name()))
            .toList();
    assertThat(String.join(" ", outcomes)).matches("(GONE )+(reversed ){3,}billed");
  }

  @Test
  void findsExactlyTheReversedRecordsAcrossRestarts() {
    LedgerFixture ledger = new LedgerFixture(2, 1, Map.of());
    ledger.publishThrough(1);
    for (long batch = 2; batch <= BATCH_COUNT; batch++) {
      if (batch % 3 == 0) {
        commitReversal(ledger, batch);
      }
      ledger.publishSlowly(batch);
      if (batch % 10 == 0) {
        ledger.restartWithHeap(1L << 30);
      }
    }

    for (long batch = 1; batch <= BATCH_COUNT; batch++) {
      Columns rows =
          readRecord(ledger, getBilledRecordId(ledger, batch)).value().orElseThrow().rows();
      assertThat(rows.getString(5, 0))
          .as("batch=%d", batch)
          .isEqualTo(batch % 3 == 2 ? "reversed" : "billed");
    }
  }

  /** Commits an output of {@code batch} that reverses one record of the previous batch. */
  private static void commitReversal(LedgerFixture ledger, long batch) {
    List<Long> recordId = getBilledRecordId(ledger, batch - 1);
    RunList reversed = new RunList();
    reversed.addRun(recordId.get(0), recordId.get(1), recordId.get(2), 1, 0);
    ledger.commitOutput(
        ledger.job.getOutput(batch, 0).toBuilder().setReversedRuns(reversed.encodeRuns()).build());
  }

  private static List<Long> getBilledRecordId(LedgerFixture ledger, long batch) {
    return parseValues(ledger.job.getRuns(batch).get(1)).subList(0, 3);
  }

  @Test
  void listsNoSitesBeforeTheFirstBatch() {
    LedgerFixture.Answer<LedgerReader.Table> answer =
        new LedgerFixture(1, 2, Map.of())
            .runRead(
                0,
                reader ->
                    (onSuccess, onFailure) ->
                        new AuditReader(reader)
                            .readSites(OptionalLong.empty(), onSuccess, onFailure));
    assertThat(answer.value().orElseThrow().rows().getRowCount()).isZero();
  }

  @Test
  void countersOutliveTheRetentionAndALostDisk() {
    LedgerFixture ledger =
        new LedgerFixture(2, 2, Map.of(LedgerSettings.AUDIT_BYTES.name(), 2000L));
    ledger.publishThrough(BATCH_COUNT);
    ledger.awaitStatus(1, status -> status.getFullyReplicatedAuditBatch() == BATCH_COUNT);
    ledger.getHost("ledger-1").killProcess();
    ledger.getHost("ledger-1").getDisk().wipeDisk();
    ledger.getHost("ledger-1").restartProcess();
    ledger.simulator.runFor(10_000);
    ledger.publishThrough(BATCH_COUNT + 1);

    long batchCount = BATCH_COUNT + 1;
    long accepted =
        LongStream.rangeClosed(1, batchCount)
            .map(batch -> ledger.job.getManifest(batch).getRecordCount())
            .sum();
    List<Long> totals =
        parseValues(
            JobModel.formatRows(
                    readReport(ledger, audit -> audit::readTotals).value().orElseThrow().rows())
                .get(0));
    assertThat(totals)
        .startsWith(
            accepted + batchCount, accepted - 2 * batchCount, batchCount, batchCount, batchCount);
    assertThat(totals.get(5)).as("first retained batch").isGreaterThan(1);
    Columns sites = readReport(ledger, audit -> audit::readSites).value().orElseThrow().rows();
    assertThat(sites.getColumn(3)).as("filtered").containsExactly(0, 0, batchCount, 0, 0);
    assertThat(sites.getColumn(4)).as("duplicate").containsExactly(0, batchCount, 0, 0, 0);
    assertThat(sites.getColumn(5)).as("rejected").containsExactly(batchCount, 0, 0, 0, 0);
    Columns oldReject =
        readRecord(ledger, parseValues(ledger.job.getRuns(1).get(0)).subList(0, 3))
            .value()
            .orElseThrow()
            .rows();
    assertThat(JobModel.formatRows(oldReject))
        .singleElement()
        .asString()
        .endsWith(",1,1970-01-01T00:00:01Z,rejected,too_large,open");
    assertThat(
            readRecord(ledger, parseValues(ledger.job.getRuns(1).get(1)).subList(0, 3))
                .failure()
                .orElseThrow()
                .kind())
        .isEqualTo(ReadFailure.Kind.GONE);
  }

  @Test
  void showsThatAnExpiredIdWasAcceptedBeforeItsRejectedResend() {
    LedgerFixture ledger =
        new LedgerFixture(
            2,
            1,
            Map.of(
                LedgerSettings.AUDIT_BYTES.name(),
                1000L,
                LedgerSettings.READ_FLOOR_MILLIS.name(),
                0L));
    ledger.job.addUnverifiedDuplicates(BATCH_COUNT, 1);
    ledger.publishThrough(BATCH_COUNT);

    assertThat(
            JobModel.formatRows(
                readRecord(ledger, List.of(1L, 7L, 1L)).value().orElseThrow().rows()))
        .containsExactly(
            "1,7,1,0,1970-01-01T00:00:00Z,accepted,,",
            "1,7,1,30,1970-01-01T00:00:30Z,rejected,unverified_duplicate,open");
  }

  @Test
  void reportsOfAnExpiredBatchAreGone() {
    LedgerFixture ledger =
        new LedgerFixture(
            2,
            1,
            Map.of(
                LedgerSettings.AUDIT_BYTES.name(),
                1000L,
                LedgerSettings.READ_FLOOR_MILLIS.name(),
                0L));
    ledger.publishThrough(BATCH_COUNT);

    LedgerFixture.Answer<LedgerReader.Table> totals =
        readReport(
            ledger,
            audit ->
                (batch, onSuccess, onFailure) ->
                    audit.readTotals(OptionalLong.of(2), onSuccess, onFailure));
    assertThat(List.of(totals, ledger.readTable(0, RowQuery.selectGaps().withBatch(2))))
        .allMatch(answer -> answer.failure().orElseThrow().kind() == ReadFailure.Kind.GONE);
  }

  @Test
  void keepsReportsOfABatchThatWasSupersededWithinTheReadFloor() {
    LedgerFixture ledger =
        new LedgerFixture(
            2,
            1,
            Map.of(
                LedgerSettings.AUDIT_BYTES.name(),
                1000L,
                LedgerSettings.READ_FLOOR_MILLIS.name(),
                60_000L));
    RowQuery query = RowQuery.selectGaps().withBatch(2);
    ledger.publishThrough(BATCH_COUNT);
    assertThat(ledger.readTable(0, query).failure()).isEmpty();

    ledger.simulator.runFor(61_000);
    ledger.publishThrough(BATCH_COUNT + 1);
    assertThat(ledger.readTable(0, query).failure().orElseThrow().kind())
        .isEqualTo(ReadFailure.Kind.GONE);
  }

  @Test
  void nextSequenceFollowsTheHighestAcceptedOne() {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
    ledger.job.addCorrection(1, 3, 7, 1_000_000);
    ledger.job.addCorrection(2, 4, 7, Long.MAX_VALUE);
    ledger.publishThrough(3);

    Columns sites = readReport(ledger, audit -> audit::readSites).value().orElseThrow().rows();
    assertThat(sites.getColumn(sites.getSchema().findFieldIndex("next_sequence")))
        .endsWith(1_000_001, -1);
  }

  private static LedgerFixture.Answer<LedgerReader.Table> readRecord(
      LedgerFixture ledger, List<Long> recordId) {
    return readReport(
        ledger,
        audit ->
            (batch, onSuccess, onFailure) ->
                audit.readRecord(recordId, batch, onSuccess, onFailure));
  }

  private static LedgerFixture.Answer<LedgerReader.Table> readReport(
      LedgerFixture ledger, Function<AuditReader, AuditReader.Report> report) {
    return ledger.runRead(
        0,
        reader ->
            (onSuccess, onFailure) ->
                report
                    .apply(new AuditReader(reader))
                    .readReport(OptionalLong.empty(), onSuccess, onFailure));
  }

  private static List<Long> parseValues(String text) {
    return Stream.of(text.split(",", -1)).map(Long::valueOf).toList();
  }

  @Test
  void reportsExpiryThatTheHeapCauses() {
    LedgerFixture small =
        new LedgerFixture(1, 1, Map.of(LedgerSettings.AUDIT_CHECKPOINT_BATCHES.name(), 5L));
    small.getHost("ledger-0").killProcess();
    small.getHost("ledger-0").setMaxHeapBytes(4 * 330 * 20);
    small.getHost("ledger-0").restartProcess();
    small.fenceShards();
    small.publishThrough(15);
    assertThat(small.getMetric("ledger-0", "audit_heap_limit_batches")).isZero();

    small.publishThrough(60);
    small.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 60);
    small.publishThrough(61);
    small.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 61);

    assertThat(small.getMetric("ledger-0", "audit_heap_limit_batches")).isEqualTo(20);
  }
}
