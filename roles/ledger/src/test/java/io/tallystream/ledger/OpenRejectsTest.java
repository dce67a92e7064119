package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.ledger.audit.RejectExport.AddedField;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.read.AuditReader;
import io.tallystream.ledger.read.LedgerReader;
import io.tallystream.ledger.read.ReadFailure;
import io.tallystream.ledger.read.RowQuery;
import io.tallystream.ledger.read.RowScan;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.RejectFilter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site 0 has one reject in every batch of a {@link JobModel}. */
class OpenRejectsTest {
  private static final RejectFilter ALL =
      RejectFilter.newBuilder().setLastBatch(Long.MAX_VALUE).build();
  private static final RowQuery OPEN_REJECTS = RowQuery.selectStoredRejects(ALL, false, false);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void openRejectsOutliveTheRetentionAndLostDisks(long seed) {
    LedgerFixture ledger =
        new LedgerFixture(seed, 1, Map.of(LedgerSettings.AUDIT_BYTES.name(), 2000L));
    ledger.publishSlowly(30);
    Columns export = readRejects(ledger, ALL, false);
    assertThat(listBatches(export)).isEqualTo(listRange(1, 30));
    assertThat(ledger.readTable(0, RowQuery.selectRejects(1)).failure()).isPresent();

    int row = findRow(export, 2);
    ledger.job.addCorrection(31, 0, export.getLong(1, row), export.getLong(2, row));
    ledger.job.addDismissal(32, ALL.toBuilder().setFirstBatch(3).setLastBatch(20).build());
    ledger.job.addDismissal(33, ALL.toBuilder().setSiteId(1).build());
    ledger.job.addDismissal(34, ALL.toBuilder().setReason("too").build());
    wipeNode(ledger, "coordinator-1");
    ledger.publishSlowly(70);
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 70);
    wipeNode(ledger, "coordinator-0");
    wipeNode(ledger, "coordinator-2");
    wipeNode(ledger, "ledger-0");
    ledger.simulator.runFor(20_000);
    ledger.publishSlowly(80);

    List<Long> expected =
        LongStream.concat(LongStream.of(1), LongStream.rangeClosed(21, 80)).boxed().toList();
    Columns open = readRejects(ledger, ALL, false);
    assertThat(listBatches(open)).isEqualTo(expected);
    assertThat(JobModel.formatRows(open)).containsAll(selectRows(export, 1, 21, 30));
    assertThat(listBatches(readRejects(ledger, ALL, true))).as("stored").isEqualTo(expected);
    assertThat(ledger.getMetric("ledger-0", "ledger_open_rejects")).isEqualTo(expected.size());
  }

  @Test
  void fullBudgetRefusesTheSiteUntilItsRejectsAreDismissed() {
    LedgerFixture ledger =
        new LedgerFixture(1, 1, Map.of(LedgerSettings.REJECT_BYTES.name(), 600L));
    ledger.publishSlowly(2);
    assertThat(ledger.fenceShard(0).hasRefusedSites()).isTrue();
    assertThat(ledger.getLastStatus(0).getRefusedSites().getSiteIdsList()).isEmpty();
    ledger.publishSlowly(30);
    ledger.getHost("ledger-0").killProcess();
    ledger.getHost("ledger-0").restartProcess();
    ledger.awaitStatus(0, status -> status.getRefusedSites().getSiteIdsCount() > 0);
    assertThat(ledger.getLastStatus(0).getRefusedSites().getSiteIdsList()).containsExactly(0L);
    assertThat(ledger.getLastStatus(0).getAlarmsList())
        .extracting(Alarm::getCode, Alarm::getSubject)
        .containsExactly(tuple("reject_budget_full", "site 0"));
    Columns export = readRejects(ledger, ALL, false);
    assertThat(listBatches(export)).isEqualTo(listRange(1, 30));

    // A dismissal cannot cover its own batch or a later one.
    ledger.job.addDismissal(31, ALL);
    ledger.publishSlowly(34);
    assertThat(ledger.fenceShard(0).getRefusedSites().getSiteIdsList()).isEmpty();
    assertThat(ledger.getLastStatus(0).getAlarmsList()).isEmpty();
    assertThat(listBatches(readRejects(ledger, ALL, true))).isEqualTo(listRange(31, 34));

    // The batch is retained and its reject is not, which must not read as billed or as no reject.
    long sequence = export.getLong(AddedField.SEQUENCE.getIndex(export), findRow(export, 1));
    LedgerFixture.Answer<LedgerReader.Table> record =
        ledger.runRead(
            0,
            reader ->
                (onSuccess, onFailure) ->
                    new AuditReader(reader)
                        .readRecord(
                            List.of(0L, 7L, sequence), OptionalLong.empty(), onSuccess, onFailure));
    assertThat(JobModel.formatRows(record.value().orElseThrow().rows()))
        .containsExactly("0,7,%d,1,1970-01-01T00:00:01Z,accepted,,".formatted(sequence));
    assertThat(ledger.readBatch(0, 1).value()).isPresent();
    assertThat(ledger.readTable(0, RowQuery.selectRejects(1)).failure().orElseThrow().kind())
        .isEqualTo(ReadFailure.Kind.GONE);
  }

  @Test
  void exportListsRejectsThatALaterBatchHasClosed() {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of());
    ledger.job.addDismissal(6, ALL);
    ledger.publishSlowly(7);

    assertThat(
            listBatches(
                ledger.readTable(0, OPEN_REJECTS.withBatch(5)).value().orElseThrow().rows()))
        .isEqualTo(listRange(1, 5));
  }

  @Test
  void exportFailsIfRejectsThatWereOpenHaveBeenDeleted() {
    LedgerFixture ledger =
        new LedgerFixture(1, 1, Map.of(LedgerSettings.REJECT_BYTES.name(), 600L));
    ledger.job.addDismissal(31, ALL);
    ledger.publishSlowly(34);

    assertThat(ledger.readTable(0, OPEN_REJECTS.withBatch(30)).failure().map(ReadFailure::kind))
        .contains(ReadFailure.Kind.GONE);
  }

  @Test
  void exportDoesNotContinueInAnotherStore() {
    LedgerFixture ledger = new LedgerFixture(1, 2, Map.of());
    ledger.job.addUnverifiedDuplicates(1, 5_000);
    ledger.publishSlowly(3);
    RowScan<List<PackedRows>> scan = ledger.openScan(OPEN_REJECTS).value().orElseThrow();
    ledger.simulator.runFor(1_000);
    ledger.getHost("ledger-1").killProcess();
    ledger.getHost("ledger-1").restartProcess();
    ledger.fenceShards();

    LedgerFixture.Answer<Optional<List<PackedRows>>> answer;
    do {
      answer = ledger.runRead(0, reader -> scan::readPage);
    } while (answer.value().filter(Optional::isPresent).isPresent());
    assertThat(answer.failure().map(ReadFailure::kind)).contains(ReadFailure.Kind.UNAVAILABLE);
  }

  @Test
  void readsTheRejectsOfOneBatchInBoundedChunks() {
    LedgerFixture ledger = new LedgerFixture(1, 1, Map.of(LedgerSettings.PAGE_BYTES.name(), 4096L));
    ledger.job.addUnverifiedDuplicates(2, 5_000);
    ledger.publishSlowly(3);

    ledger.checkLedger(1, 3);
    assertThat(JobModel.formatRows(readRejects(ledger, ALL, false)))
        .hasSize(5_003)
        .doesNotHaveDuplicates();
    for (RowQuery query : List.of(OPEN_REJECTS, RowQuery.selectRejects(2))) {
      RowScan<List<PackedRows>> scan = ledger.openScan(query).value().orElseThrow();
      LedgerFixture.Answer<Optional<List<PackedRows>>> answer =
          ledger.runRead(0, reader -> scan::readPage);
      assertThat(answer.value().orElseThrow().orElseThrow())
          .allMatch(chunk -> chunk.rowCount() < 100);
    }
  }

  @Test
  void copyThatMissedTheRetentionHoldsEachRejectOnce() {
    LedgerFixture ledger =
        new LedgerFixture(1, 1, Map.of(LedgerSettings.AUDIT_BYTES.name(), 2000L));
    ledger.publishSlowly(6);
    ledger.getHost("coordinator-2").killProcess();
    ledger.publishSlowly(70);
    ledger.getHost("coordinator-2").restartProcess();
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 70);

    List.of("coordinator-0", "coordinator-1", "ledger-0").forEach(name -> wipeNode(ledger, name));
    ledger.simulator.runFor(20_000);
    ledger.fenceShards();
    ledger.simulator.runFor(20_000);
    ledger.publishSlowly(72);

    assertThat(listBatches(readRejects(ledger, ALL, false))).isEqualTo(listRange(1, 72));
    assertThat(ledger.getMetric("ledger-0", "ledger_open_rejects")).isEqualTo(72);
  }

  @ParameterizedTest
  @ValueSource(longs = {21, 23, 26, 34})
  void countsEachRejectOnceInCopyWithOtherCarriedRejects(long lastCopiedBatch) {
    LedgerFixture ledger = restoreFromCopyWithOtherCarriedRejects(lastCopiedBatch);

    assertThat(listBatches(readRejects(ledger, ALL, false))).hasSameElementsAs(listRange(1, 42));
    assertThat(ledger.getMetric("ledger-0", "ledger_open_rejects")).isEqualTo(42);
  }

  @ParameterizedTest
  @ValueSource(longs = {21, 23, 26, 34})
  void listsEachRejectOnceInCopyWithOtherCarriedRejects(long lastCopiedBatch) {
    LedgerFixture ledger = restoreFromCopyWithOtherCarriedRejects(lastCopiedBatch);

    // Carrying changes which occurrence is the last, and a restart discards what was counted.
    for (long batch = 42; batch <= 80; batch++) {
      ledger.publishSlowly(batch);
      if (batch % 20 == 0) {
        restartLedgerNode(ledger);
      }
      assertThat(listBatches(readRejects(ledger, ALL, false))).isEqualTo(listRange(1, batch));
      assertThat(listBatches(readRejects(ledger, ALL.toBuilder().setFirstBatch(9).build(), true)))
          .isEqualTo(listRange(9, batch));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {21, 23, 26, 34})
  void exportOmitsNoRepeatedRejectThatIsCarriedBetweenItsPages(long lastCopiedBatch) {
    LedgerFixture ledger = restoreFromCopyWithOtherCarriedRejects(lastCopiedBatch);
    RowScan<List<PackedRows>> scan = ledger.openScan(OPEN_REJECTS).value().orElseThrow();
    Columns export = new Columns(scan.getSchema(), 0);

    Optional<List<PackedRows>> page;
    do {
      ledger.publishSlowly(Math.min(70, ledger.loggedBatch + 2));
      page =
          ledger
              .<Optional<List<PackedRows>>>runRead(0, reader -> scan::readPage)
              .value()
              .orElseThrow();
      page.ifPresent(chunks -> chunks.forEach(chunk -> chunk.appendTo(export)));
    } while (page.isPresent());

    assertThat(listBatches(export)).isEqualTo(listRange(1, 42));
  }

  private static void restartLedgerNode(LedgerFixture ledger) {
    ledger.getHost("ledger-0").killProcess();
    ledger.getHost("ledger-0").restartProcess();
    ledger.fenceShards();
  }

  /** The holder records batches again after a rollback, and carries rejects into other ones. */
  private static LedgerFixture restoreFromCopyWithOtherCarriedRejects(long lastCopiedBatch) {
    LedgerFixture ledger =
        new LedgerFixture(1, 1, Map.of(LedgerSettings.AUDIT_BYTES.name(), 2000L));
    List<String> otherNodes = List.of("coordinator-0", "coordinator-1", "ledger-0");
    ledger.publishSlowly(lastCopiedBatch - 3);
    var images =
        otherNodes.stream().map(name -> ledger.getHost(name).getDisk().copyImage()).toList();
    ledger.publishSlowly(lastCopiedBatch);
    ledger.getHost("coordinator-2").killProcess();
    for (int index = 0; index < otherNodes.size(); index++) {
      ledger.getHost(otherNodes.get(index)).killProcess();
      ledger.getHost(otherNodes.get(index)).getDisk().restoreImage(images.get(index));
      ledger.getHost(otherNodes.get(index)).restartProcess();
    }
    ledger.publishThrough(lastCopiedBatch + 2);
    ledger.getHost("coordinator-2").restartProcess();
    ledger.publishSlowly(40);
    ledger.awaitStatus(0, status -> status.getFullyReplicatedAuditBatch() == 40);

    otherNodes.forEach(name -> wipeNode(ledger, name));
    ledger.simulator.runFor(20_000);
    ledger.fenceShards();
    ledger.simulator.runFor(20_000);
    ledger.publishSlowly(42);
    return ledger;
  }

  private static void wipeNode(LedgerFixture ledger, String name) {
    ledger.getHost(name).killProcess();
    ledger.getHost(name).getDisk().wipeDisk();
    ledger.getHost(name).restartProcess();
  }

  private static Columns readRejects(LedgerFixture ledger, RejectFilter filter, boolean closed) {
    return ledger
        .readTable(0, RowQuery.selectStoredRejects(filter, closed, false))
        .value()
        .orElseThrow()
        .rows();
  }

  private static List<Long> listBatches(Columns export) {
    return LongStream.of(export.getColumn(AddedField.BATCH.getIndex(export)))
        .limit(export.getRowCount())
        .sorted()
        .boxed()
        .toList();
  }

  private static int findRow(Columns export, long batch) {
    return IntStream.range(0, export.getRowCount())
        .filter(row -> export.getLong(AddedField.BATCH.getIndex(export), row) == batch)
        .findFirst()
        .orElseThrow();
  }

  private static List<String> selectRows(Columns export, long... batches) {
    Columns selected = new Columns(export.getSchema(), 0);
    LongStream.of(batches).forEach(batch -> selected.appendRow(export, findRow(export, batch)));
    return JobModel.formatRows(selected);
  }

  private static List<Long> listRange(long first, long last) {
    return LongStream.rangeClosed(first, last).boxed().toList();
  }
}
