package io.tallystream.metering;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static io.tallystream.metering.UsageRecord.MAX_VOLUME_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.engine.testkit.JobTester;
import io.tallystream.engine.testkit.JobTester.BatchResult;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class UsageTotalsJobTest {
  private static final Instant NOW = Instant.parse("2027-01-06T08:00:00Z");

  private final JobTester tester = new JobTester(new UsageTotalsJob(), NOW);

  @Test
  void keepsRunningTotalsAndWritesOnlyChangedKeys() {
    tester.addRecord("007", NOW, 0, 1, 10).addRecord("7", NOW, 0, 2, 20).runBatch();
    BatchResult result =
        tester.addRecord("7", NOW, 1, 3, 30).addRecord("7", NOW, 2, 4, 40).runBatch();

    assertThat(result.changedRows()).containsExactly(createRow("7", 9, 90, 3));
    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(createRow("007", 1, 10, 1), createRow("7", 9, 90, 3));
  }

  @Test
  void rejectsOnlyVolumesAboveTheLimit() {
    BatchResult result =
        tester
            .addRecord("1", NOW, 0, MAX_VOLUME_BYTES, 0)
            .addRecord("2", NOW, 5, 1, MAX_VOLUME_BYTES + 1)
            .runBatch();

    assertThat(result.rejects())
        .containsExactly(
            createRow(0, 0, 1, "2", NOW, 5, 1, MAX_VOLUME_BYTES + 1, "volume_too_large"));
    assertThat(tester.getLedgerRows()).containsExactly(createRow("1", MAX_VOLUME_BYTES, 0, 1));
  }

  @Test
  void rejectsTheRecordThatWouldOverflowAndBillsItsNeighbours() {
    int fittingCount = 8191;
    for (int index = 0; index < fittingCount; index++) {
      tester.addRecord("1", NOW, 0, 1, MAX_VOLUME_BYTES);
    }
    BatchResult result =
        tester
            .addRecord("1", NOW, 9, 100, MAX_VOLUME_BYTES)
            .addRecord("1", NOW, 0, 1, 5)
            .runBatch();

    assertThat(result.rejects())
        .containsExactly(
            createRow(0, 0, fittingCount, "1", NOW, 9, 100, MAX_VOLUME_BYTES, "total_overflow"));
    assertThat(result.processedCount()).isEqualTo(fittingCount + 1);
    assertThat(tester.getLedgerRows())
        .containsExactly(
            createRow(
                "1", fittingCount + 1, fittingCount * MAX_VOLUME_BYTES + 5, fittingCount + 1));
  }
}
