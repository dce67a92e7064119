package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.read.BatchDetails;
import io.tallystream.ledger.read.LedgerStatus;
import io.tallystream.ledger.read.ReadFailure;
import io.tallystream.ledger.read.RowQuery;
import io.tallystream.ledger.read.RowScan;
import io.tallystream.protocol.proto.ShardQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadTest {
  @Test
  void batchIsVisibleOnlyOnceEveryShardHasPublishedIt() {
    LedgerFixture ledger = new LedgerFixture(1, 3, Map.of());
    ledger.publishThrough(5);
    ledger.commitBatch(6);
    ledger.sendPublish(0, ledger.job.getManifest(6));
    ledger.sendPublish(2, ledger.job.getManifest(6));
    ledger.simulator.runFor(10_000);
    ledger.checkLedger(1, 5);
    assertThat(ledger.readBatch(0, 6).failure().orElseThrow().kind())
        .isEqualTo(ReadFailure.Kind.NOT_VISIBLE);
    ledger.sendPublish(1, ledger.job.getManifest(6));
    ledger.checkLedger(1, 6);
  }

  @Test
  void detailsAndRowsCoverEveryPartition() {
    LedgerFixture ledger = new LedgerFixture(2, 2, Map.of());
    ledger.publishThrough(12);
    for (long batch = 1; batch <= 12; batch++) {
      Columns rows =
          ledger.readTable(1, RowQuery.selectChangedRows(batch)).value().orElseThrow().rows();
      assertThat(JobModel.formatRows(rows)).isEqualTo(ledger.job.getChangedRows(batch));
      BatchDetails details = ledger.readBatch(0, batch).value().orElseThrow();
      assertThat(details.recordCount()).isEqualTo(ledger.job.getManifest(batch).getRecordCount());
      assertThat(details.duplicateCount()).isEqualTo(1);
      assertThat(details.totals().getRejected()).isEqualTo(1);
      assertThat(details.partitions().getColumn(0)).containsExactly(0, 1, 2, 3);
      assertThat(Arrays.stream(details.partitions().getColumn(3)).sum())
          .isEqualTo(rows.getRowCount());
    }
  }

  @Test
  void lookupByKeyPrefixReturnsEveryMatchingKey() {
    LedgerFixture ledger = new LedgerFixture(3, 2, Map.of());
    ledger.publishThrough(20);
    for (long account = 0; account <= 30; account++) {
      String prefix = account + ",";
      KeyFilter filter = new KeyFilter(List.of(0), JobModel.createKey(account));
      RowQuery query =
          RowQuery.selectTotals()
              .withFilter(filter, JobModel.SCHEMAS, LedgerFixture.PARTITION_COUNT);
      assertThat(query.partition()).isPresent();
      assertThat(JobModel.formatRows(ledger.readTable(0, query).value().orElseThrow().rows()))
          .isEqualTo(
              ledger.job.getTotals(20).stream().filter(row -> row.startsWith(prefix)).toList());
    }
  }

  @Test
  void answersLookupsWhileAllScansAreTaken() {
    LedgerFixture ledger = new LedgerFixture(5, 2, Map.of());
    ledger.publishThrough(20);
    List<RowScan<List<PackedRows>>> scans =
        Stream.generate(() -> openFullScan(ledger)).limit(256).toList();
    assertThat(ledger.readTable(0, RowQuery.selectTotals()).failure().orElseThrow().message())
        .isEqualTo("256 scans are running");

    KeyFilter filter = new KeyFilter(List.of(0), JobModel.createKey(1));
    RowQuery lookup =
        RowQuery.selectTotals().withFilter(filter, JobModel.SCHEMAS, LedgerFixture.PARTITION_COUNT);
    assertThat(ledger.readTable(0, lookup).value().orElseThrow().rows().getRowCount()).isPositive();
    for (RowScan<List<PackedRows>> scan : scans) {
      assertThat(JobModel.formatRows(readPages(ledger, scan))).isEqualTo(ledger.job.getTotals(20));
    }
    assertThat(ledger.readTable(0, RowQuery.selectTotals()).value()).isPresent();
  }

  @Test
  void slowScanKeepsItsBatchWhileCompactionRuns() {
    LedgerFixture ledger = new LedgerFixture(4, 2, Map.of());
    ledger.publishThrough(3);
    RowScan<List<PackedRows>> scan = openFullScan(ledger);
    ledger.publishThrough(40);
    ledger.simulator.runFor(60_000);
    assertThat(JobModel.formatRows(readPages(ledger, scan))).isEqualTo(ledger.job.getTotals(3));

    ledger.simulator.runFor(60_000);
    assertThat(
            ledger
                .readTable(0, RowQuery.selectTotals().withBatch(3))
                .failure()
                .orElseThrow()
                .kind())
        .isEqualTo(ReadFailure.Kind.GONE);
  }

  @Test
  void longPollEndsAtThePublishOrTheTimeout() {
    LedgerFixture ledger = new LedgerFixture(5, 2, Map.of());
    long startMillis = ledger.simulator.getNowMillis();
    LedgerFixture.Answer<LedgerStatus> timedOut =
        ledger.runRead(
            0,
            reader ->
                (onSuccess, onFailure) ->
                    reader.waitForBatch(1, 3000, () -> false, onSuccess, onFailure));
    assertThat(timedOut.value().orElseThrow().visibleBatch()).isZero();
    assertThat(ledger.simulator.getNowMillis() - startMillis).isBetween(2990L, 3500L);

    List<LedgerStatus> answers = new ArrayList<>();
    ledger.<Boolean>runRead(
        0,
        reader ->
            (onSuccess, onFailure) -> {
              reader.waitForBatch(2, 60_000, () -> false, answers::add, onFailure);
              onSuccess.accept(true);
            });
    ledger.publishThrough(1);
    assertThat(answers).isEmpty();
    ledger.publishThrough(2);
    ledger.simulator.runFor(50);
    assertThat(answers).extracting(LedgerStatus::visibleBatch).containsExactly(2L);
  }

  @Test
  void retentionBoundsTheDiskAndKeepsTotals() {
    LedgerFixture ledger =
        new LedgerFixture(
            6,
            1,
            Map.of(
                LedgerSettings.HISTORY_BYTES.name(),
                10_000L,
                LedgerSettings.AUDIT_BYTES.name(),
                8000L));
    ledger.getHost("coordinator-2").killProcess();
    for (long batch = 1; batch <= 400; batch++) {
      ledger.publishThrough(batch);
      ledger.simulator.runFor(500);
    }
    List<String> files = ledger.getHost("ledger-0").getDisk().listFiles();
    assertThat(files).filteredOn(name -> !name.contains("final-rows")).hasSizeLessThan(35);
    assertThat(ledger.readTable(0, RowQuery.selectChangedRows(370)).failure().orElseThrow().kind())
        .isEqualTo(ReadFailure.Kind.GONE);
    assertThat(ledger.readBatch(0, 1).failure().orElseThrow().kind())
        .isEqualTo(ReadFailure.Kind.GONE);
    ledger.checkLedger(385, 400);
    ledger.getHost("coordinator-2").restartProcess();
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 400);
  }

  @Test
  void refusesLongPollsBeforeTheyTakeEveryConnection() {
    LedgerFixture ledger = new LedgerFixture(5, 1, Map.of());
    List<ReadFailure> failures = new ArrayList<>();
    ledger.<LedgerStatus>runRead(
        0,
        reader ->
            (onSuccess, onFailure) -> {
              for (int index = 0; index < 1024; index++) {
                reader.waitForBatch(1, 60_000, () -> false, status -> {}, failures::add);
              }
              reader.readStatus(onSuccess, onFailure);
            });

    assertThat(failures).hasSize(1024 - 256);
  }

  @Test
  void longPollsOfDisconnectedClientsYieldTheirSlots() {
    LedgerFixture ledger = new LedgerFixture(5, 1, Map.of());
    List<ReadFailure> failures = new ArrayList<>();
    LedgerFixture.Answer<LedgerStatus> answer =
        ledger.runRead(
            0,
            reader ->
                (onSuccess, onFailure) -> {
                  for (int index = 0; index < 256; index++) {
                    reader.waitForBatch(1, 60_000, () -> true, status -> {}, failures::add);
                  }
                  reader.waitForBatch(1, 100, () -> false, onSuccess, onFailure);
                });

    assertThat(answer.value()).isPresent();
    assertThat(failures).hasSize(1);
  }

  @Test
  void idleShardAnswersNoFenceWhileItsReadsWaitForTheDisk() {
    LedgerFixture ledger = new LedgerFixture(5, 1, Map.of());
    ledger.publishThrough(3);
    ledger.simulator.runFor(10_000);
    long stallEndMillis = ledger.simulator.getNowMillis() + 60_000;
    ledger.getHost("ledger-0").getDisk().stallDisk(60_000);
    openFullScan(ledger);
    ledger.simulator.runFor(2_000);

    ledger.fenceShard(0);

    assertThat(ledger.simulator.getNowMillis()).isGreaterThanOrEqualTo(stallEndMillis);
  }

  @Test
  void nodeIsNotReadyWithoutAMajorityOfTheCoordinators() {
    LedgerFixture ledger = new LedgerFixture(5, 2, Map.of());
    ledger.simulator.runFor(5_000);
    assertThat(ledger.isReady("ledger-0")).isTrue();

    ledger.getHost("coordinator-1").killProcess();
    ledger.getHost("coordinator-2").killProcess();
    ledger.simulator.runFor(5_000);
    assertThat(ledger.isReady("ledger-0")).isFalse();
  }

  @Test
  void nodeIsNotReadyWhileItsLinkToAPrimaryDropsLargePackets() {
    LedgerFixture ledger = new LedgerFixture(5, 2, Map.of());
    IntConsumer setMaxMessageBytes =
        byteCount ->
            ledger
                .simulator
                .getNetwork()
                .setMaxMessageBytes(
                    ledger.getHost("ledger-1"), ledger.getHost("ledger-0"), byteCount);
    ledger.simulator.runFor(30_000);
    assertThat(ledger.isReady("ledger-0")).isTrue();

    setMaxMessageBytes.accept(1_400);
    ledger.simulator.runFor(15_000);
    for (int sampleIndex = 0; sampleIndex < 150; sampleIndex++) {
      ledger.simulator.runFor(200);
      assertThat(ledger.isReady("ledger-0")).isFalse();
    }

    setMaxMessageBytes.accept(Integer.MAX_VALUE);
    ledger.simulator.runFor(15_000);
    assertThat(ledger.isReady("ledger-0")).isTrue();
  }

  @Test
  void nodesStayReadyWhileAProbeWaitsBehindDataOnASlowLink() {
    LedgerFixture ledger = new LedgerFixture(5, 2, Map.of());
    ledger.simulator.runFor(5_000);
    ledger.messageFaults.addInterceptor(
        message -> message.envelope().getLinkProbe().getBackground());
    ShardQuery.Builder largeQuery =
        ShardQuery.newBuilder().setShardIndex(1).addAllRecordId(Collections.nCopies(256 << 10, 1L));

    for (int queryIndex = 0; queryIndex < 10; queryIndex++) {
      ledger.sendQuery(0, largeQuery);
      ledger.simulator.runFor(4_000);
      assertThat(ledger.isReady("ledger-0")).isTrue();
      assertThat(ledger.isReady("ledger-1")).isTrue();
    }

    ledger.simulator.runFor(15_000);
    assertThat(ledger.isReady("ledger-0")).isFalse();
  }

  private static RowScan<List<PackedRows>> openFullScan(LedgerFixture ledger) {
    return ledger
        .<RowScan<List<PackedRows>>>runRead(
            0,
            reader ->
                (onSuccess, onFailure) ->
                    reader.openScan(
                        RowQuery.selectTotals(), (schema, chunks) -> chunks, onSuccess, onFailure))
        .value()
        .orElseThrow();
  }

  private static Columns readPages(LedgerFixture ledger, RowScan<List<PackedRows>> scan) {
    Columns rows = new Columns(scan.getSchema(), 0);
    Optional<List<PackedRows>> page;
    do {
      page =
          ledger
              .<Optional<List<PackedRows>>>runRead(0, reader -> scan::readPage)
              .value()
              .orElseThrow();
      page.ifPresent(chunks -> chunks.forEach(chunk -> chunk.appendTo(rows)));
    } while (page.isPresent());
    return rows;
  }
}
