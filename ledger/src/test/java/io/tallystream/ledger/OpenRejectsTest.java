package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallystream.api.data.Columns;
import io.tallystream.ledger.audit.RejectExport.AddedField;
import io.tallystream.ledger.read.AuditReader;
import io.tallystream.ledger.read.LedgerReader;
import io.tallystream.ledger.read.ReadFailure;
import io.tallystream.ledger.read.RowQuery;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.RejectFilter;
import java.util.List;
import java.util.Map;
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

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void openRejectsOutliveTheRetentionAndLostDisks(long seed) {
    LedgerFixture ledger =
        new LedgerFixture(seed, 1, Map.of(LedgerSettings.AUDIT_BYTES.name(), 2000L));
    publishSlowly(ledger, 30);
    Columns export = readRejects(ledger, ALL, false);
    assertThat(listBatches(export)).isEqualTo(listRange(1, 30));
    assertThat(ledger.readTable(0, RowQuery.selectRejects(1)).failure()).isPresent();

    int row = findRow(export, 2);
    ledger.job.addCorrection(31, 0, export.getLong(1, row), export.getLong(2, row));
    ledger.job.addDismissal(32, ALL.toBuilder().setFirstBatch(3).setLastBatch(20).build());
    ledger.job.addDismissal(33, ALL.toBuilder().setSiteId(1).build());
    ledger.job.addDismissal(34, ALL.toBuilder().setReason("too").build());
    wipeNode(ledger, "coordinator-1");
    publishSlowly(ledger, 70);
    ledger.awaitStatus(0, status -> status.getFullyArchivedBatch() == 70);
    wipeNode(ledger, "coordinator-0");
    wipeNode(ledger, "coordinator-2");
    wipeNode(ledger, "ledger-0");
    ledger.simulator.runFor(20_000);
    publishSlowly(ledger, 80);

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
    publishSlowly(ledger, 2);
    assertThat(ledger.fenceShard(0).hasRefusedSites()).isTrue();
    assertThat(ledger.getLastStatus(0).getRefusedSites().getSiteIdsList()).isEmpty();
    publishSlowly(ledger, 30);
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
    publishSlowly(ledger, 34);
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
    assertThat(record.failure().orElseThrow().kind()).isEqualTo(ReadFailure.Kind.GONE);
    assertThat(ledger.readBatch(0, 1).value()).isPresent();
    assertThat(ledger.readTable(0, RowQuery.selectRejects(1)).failure().orElseThrow().kind())
        .isEqualTo(ReadFailure.Kind.GONE);
  }

  /** Leaves time between the batches for counting and archiving. */
  private static void publishSlowly(LedgerFixture ledger, long lastBatch) {
    for (long batch = ledger.loggedBatch + 1; batch <= lastBatch; batch++) {
      ledger.publishThrough(batch);
      ledger.simulator.runFor(600);
    }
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
