package io.tallystream.ledger.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.ledger.audit.RejectCounter.SiteRejects;
import io.tallystream.protocol.proto.Alarm;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RejectReportTest {
  private static final long BUDGET_BYTES = 1000;

  @Test
  void refusesOnlyAtAFullBudgetAndTheLargestFirst() {
    assertThat(listRefusedSites(900, 99)).isEmpty();
    assertThat(listRefusedSites(100, 900)).containsExactly(1L);
    assertThat(listRefusedSites(300, 100, 400, 200)).containsExactly(0L, 2L);
    assertThat(listRefusedSites(1, 50_000, 300)).containsExactly(1L);
    assertThat(listRefusedSites(1000, 999, 1)).containsExactly(0L, 1L, 2L);
  }

  @Test
  void warnsBeforeTheBudgetIsFull() {
    assertThat(createReport(700).alarms()).isEmpty();
    assertThat(createReport(10, 800).alarms())
        .singleElement()
        .satisfies(alarm -> assertThat(alarm.getCode()).isEqualTo("reject_budget_low"))
        .satisfies(alarm -> assertThat(alarm.getCause()).contains("site 1"));
  }

  @Test
  void namesEachSiteWithAnOpenConflict() {
    List<SiteRejects> sites =
        List.of(new SiteRejects(3, 5, 0, 0, 10, 1), new SiteRejects(17, 2, 1, 0, 4, 1));
    List<Alarm> alarms = RejectReport.createReport("ledger-0", sites, BUDGET_BYTES).alarms();
    assertThat(alarms).extracting(Alarm::getSubject).containsExactly("site 17");
    assertThat(alarms.get(0).getNextStep()).contains("--site 17 --reason sequence_conflict");
  }

  @Test
  void exportsLaterRejectsToAnotherFile() {
    for (long byteCount : List.of(4L, 800L, 1000L)) {
      for (long lastBatch : List.of(8L, 9L)) {
        List<SiteRejects> sites = List.of(new SiteRejects(17, 2, 1, 0, byteCount, lastBatch));

        assertThat(RejectReport.createReport("ledger-0", sites, BUDGET_BYTES).alarms())
            .extracting(Alarm::getNextStep)
            .isNotEmpty()
            .allSatisfy(
                step ->
                    assertThat(step)
                        .containsPattern(
                            "--output (\\S+-%d\\.csv)`.*`tally send \\1`".formatted(lastBatch)));
      }
    }
  }

  @Test
  void countsTheConflictingSitesWithoutAlarm() {
    List<SiteRejects> sites =
        IntStream.range(0, 30).mapToObj(site -> new SiteRejects(site, 1, 1, 0, 1, 1)).toList();

    assertThat(RejectReport.createReport("ledger-0", sites, BUDGET_BYTES).alarms())
        .hasSize(20)
        .allSatisfy(alarm -> assertThat(alarm.getCause()).contains("30 sites"));
  }

  @Test
  void advisesOnlyDismissalsThatEndAtTheExportedBatch() {
    List<SiteRejects> conflict = List.of(new SiteRejects(17, 2, 1, 0, 4, 1));

    assertThat(
            List.of(
                createReport(800),
                createReport(1000),
                RejectReport.createReport("ledger-0", conflict, BUDGET_BYTES)))
        .allSatisfy(
            report ->
                assertThat(report.alarms().get(0).getNextStep())
                    .containsPattern("`tally ledger dismiss [^`]* --to-batch BATCH`"));
  }

  @Test
  void raisesOneAlarmForOpenRejectsThatWouldRestartATotal() {
    List<SiteRejects> sites =
        List.of(new SiteRejects(3, 5, 0, 2, 10, 1), new SiteRejects(17, 2, 0, 1, 4, 1));

    assertThat(RejectReport.createReport("ledger-0", sites, BUDGET_BYTES).alarms())
        .singleElement()
        .satisfies(alarm -> assertThat(alarm.getCode()).isEqualTo("total_would_restart"))
        .satisfies(alarm -> assertThat(alarm.getCause()).contains("3 open rejects"));
  }

  private static List<Long> listRefusedSites(long... bytesBySite) {
    return createReport(bytesBySite).refusedSites().getSiteIdsList();
  }

  private static RejectReport createReport(long... bytesBySite) {
    return RejectReport.createReport(
        "ledger-0",
        IntStream.range(0, bytesBySite.length)
            .mapToObj(site -> new SiteRejects(site, 1, 0, 0, bytesBySite[site], 1))
            .toList(),
        BUDGET_BYTES);
  }
}
