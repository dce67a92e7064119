package com.example;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.engine.testkit.JobTester;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThresholdAlertJobTest {
  private static final Instant NOW = Instant.parse("2026-01-05T10:00:00Z");

  private final JobTester tester =
      new JobTester(new ThresholdAlertJob(), NOW)
          .loadLookupTable(ThresholdAlertJob.LIMITS, List.of(createRow("boiler", 90)));

  @Test
  void alertsOnTheThirdConsecutiveReadingAboveTheLimit() {
    List.of(91, 92, 90, 93, 94).forEach(reading -> tester.addRecord("boiler", NOW, reading));

    assertThat(tester.runBatch().changedRows()).isEmpty();
    assertThat(tester.addRecord("boiler", NOW, 95).runBatch().changedRows())
        .containsExactly(createRow("boiler", NOW, 95));
  }

  @Test
  void forgetsAStreakAfterAnHour() {
    tester.addRecord("boiler", NOW, 91).addRecord("boiler", NOW, 92).runBatch();
    tester.advanceTime(Duration.ofHours(1)).addRecord("boiler", NOW, 93).runBatch();

    assertThat(tester.getLedgerRows()).isEmpty();
  }

  @Test
  void replacesAnAlertAfterItsStreakHasExpired() {
    List.of(97, 98, 99).forEach(reading -> tester.addRecord("boiler", NOW, reading));
    tester.runBatch();
    List.of(91, 92, 93).forEach(reading -> tester.addRecord("boiler", NOW, reading));

    assertThat(tester.advanceTime(Duration.ofHours(1)).runBatch().changedRows())
        .containsExactly(createRow("boiler", NOW, 93));
  }

  @Test
  void rejectsAnUnknownSensor() {
    assertThat(tester.addRecord("pump", NOW, 1).runBatch().getRejectReasons())
        .containsExactly("lookup_key_absent: limits");
  }
}
