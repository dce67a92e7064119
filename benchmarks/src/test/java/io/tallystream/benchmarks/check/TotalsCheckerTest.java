package io.tallystream.benchmarks.check;

import static io.tallystream.benchmarks.TestWorkloads.EVENT_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Digits;
import io.tallystream.benchmarks.TestWorkloads;
import io.tallystream.benchmarks.traffic.RecordRange;
import io.tallystream.benchmarks.traffic.TrafficModel;
import io.tallystream.benchmarks.workload.Workload.TotalsModel;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each test damages a correct ledger in one way, and expects the checker to find it. */
class TotalsCheckerTest {
  private final TrafficModel model = TestWorkloads.createModel("{\"rating_groups\": 3}");
  private final List<RecordRange> allRanges =
      IntStream.range(0, 20)
          .mapToObj(site -> new RecordRange(site, 0, model.getSchedule().getRecordCount(site)))
          .toList();
  private final TreeMap<String, long[]> ledgerTotals = new TreeMap<>();
  private final Violations violations = new Violations();
  private TotalsModel totalsModel = TotalsModel.USAGE_TOTALS;
  private String extraLines = "";

  @Test
  void acceptsExactTotals() throws IOException {
    billAllRecords();
    assertThat(compareTotals()).isEqualTo(new TotalsChecker.Result(1000, 0, 0, 0));
    assertThat(violations.listDescriptions()).isEmpty();
  }

  @Test
  void detectsOneLostRecord() throws IOException {
    billAllRecords();
    billRecords(new RecordRange(0, 500, 501), -1);
    assertThat(compareTotals()).isEqualTo(new TotalsChecker.Result(1000, 1, 0, 1));
    assertThat(violations.listDescriptions())
        .singleElement()
        .asString()
        .contains("subscriber_id=310150");
  }

  @Test
  void detectsLossAndDoubleCountingThatCancelInGrandTotal() throws IOException {
    billAllRecords();
    billRecords(new RecordRange(0, 0, 10), -1);
    billRecords(new RecordRange(0, 10, 20), 1);
    assertThat(compareTotals()).isEqualTo(new TotalsChecker.Result(1000, 10, 10, 20));
  }

  @Test
  void detectsOneWrongByte() throws IOException {
    billAllRecords();
    ledgerTotals.firstEntry().getValue()[1]++;
    assertThat(compareTotals()).isEqualTo(new TotalsChecker.Result(1000, 0, 0, 1));
  }

  @Test
  void detectsMissingRow() throws IOException {
    billAllRecords();
    long recordCount = ledgerTotals.pollFirstEntry().getValue()[2];
    assertThat(compareTotals()).isEqualTo(new TotalsChecker.Result(1000, recordCount, 0, 1));
  }

  @Test
  void detectsRepeatedAndUnknownRows() throws IOException {
    billAllRecords();
    extraLines =
        formatRow(ledgerTotals.firstEntry())
            + formatRow(Map.entry("\"subscriber_id\":\"42\"", new long[] {1, 1, 5}));
    TotalsChecker.Result result = compareTotals();
    assertThat(result.wrongKeys()).isEqualTo(2);
    assertThat(result.doubleCountedRecords())
        .isEqualTo(ledgerTotals.firstEntry().getValue()[2] + 5);
  }

  @Test
  void detectsRowInWrongBillingPeriod() throws IOException {
    totalsModel = TotalsModel.PERIOD_TOTALS;
    billAllRecords();
    assertThat(ledgerTotals.keySet()).anyMatch(key -> key.contains("2027-02-01"));
    assertThat(compareTotals().wrongKeys()).isZero();

    Map.Entry<String, long[]> row = ledgerTotals.pollFirstEntry();
    ledgerTotals.put(row.getKey().replace("2027-0", "2026-0"), row.getValue());
    assertThat(compareTotals().wrongKeys()).isEqualTo(2);
  }

  @Test
  void startsFromTotalsOfEarlierTraffic() throws IOException {
    billAllRecords();
    ledgerTotals.put("\"subscriber_id\":\"42\"", new long[] {1, 1, 5});
    try (FakeLedger ledger = new FakeLedger(path -> formatRows())) {
      TotalsChecker checker = createChecker(ledger);
      checker.adoptLedgerTotals();
      checker.expectRecords(model.getGenerator(), allRanges);
      assertThat(checker.compareTotals().lostRecords()).isEqualTo(9000);
      billAllRecords();
      assertThat(checker.compareTotals()).isEqualTo(new TotalsChecker.Result(1000, 0, 0, 0));
    }
  }

  private void billAllRecords() {
    allRanges.forEach(range -> billRecords(range, 1));
  }

  private void billRecords(RecordRange range, int multiplier) {
    model
        .getGenerator()
        .generateRecords(
            range.site(),
            range.start(),
            range.end(),
            (rank, eventTime, ratingGroup, uplinkBytes, downlinkBytes) -> {
              String key =
                  "\"subscriber_id\":\""
                      + Digits.decodeDigits(model.getSubscriberIds().getId(rank))
                      + "\"";
              if (totalsModel == TotalsModel.PERIOD_TOTALS) {
                key +=
                    ",\"billing_period\":\"%.7s-01\",\"rating_group\":%d"
                        .formatted(Instant.ofEpochMilli(eventTime), ratingGroup);
              }
              long[] totals = ledgerTotals.computeIfAbsent(key, absent -> new long[3]);
              totals[0] += multiplier * uplinkBytes;
              totals[1] += multiplier * downlinkBytes;
              totals[2] += multiplier;
            });
  }

  private TotalsChecker.Result compareTotals() throws IOException {
    try (FakeLedger ledger = new FakeLedger(path -> formatRows() + extraLines)) {
      TotalsChecker checker = createChecker(ledger);
      checker.expectRecords(model.getGenerator(), allRanges);
      return checker.compareTotals();
    }
  }

  private TotalsChecker createChecker(FakeLedger ledger) {
    return new TotalsChecker(
        ledger.createClient(),
        1,
        model.getTraffic(),
        totalsModel,
        EVENT_TIME,
        EVENT_TIME + 10_000,
        violations);
  }

  private String formatRows() {
    return ledgerTotals.entrySet().stream()
        .map(TotalsCheckerTest::formatRow)
        .collect(Collectors.joining());
  }

  private static String formatRow(Map.Entry<String, long[]> row) {
    long[] totals = row.getValue();
    return "{%s,\"uplink_bytes\":%d,\"downlink_bytes\":%d,\"record_count\":%d}\n"
        .formatted(row.getKey(), totals[0], totals[1], totals[2]);
  }
}
