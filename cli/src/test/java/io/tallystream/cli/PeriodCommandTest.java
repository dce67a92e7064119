package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.coordinator.status.TimeStatus;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PeriodCommandTest {
  private static final long WRONG_MILLIS = Instant.parse("9000-03-01T00:00:00Z").toEpochMilli();

  @Test
  void refusesPeriodThatHasEndedOnlyOnTheClustersClocks() {
    assertThatNoException().isThrownBy(() -> checkEnded("2020-01-01", null));
    assertThatThrownBy(() -> checkEnded("9000-01-01", null))
        .hasMessageContaining("this machine's is");
  }

  @Test
  void refusesPeriodThatHasNotEndedOnTheWorkersClocks() {
    long workerMillis = Instant.parse("2020-01-20T00:00:00Z").toEpochMilli();

    assertThatThrownBy(() -> checkEnded("2020-01-01", workerMillis))
        .hasMessageContaining("the cluster's date is 2020-01-20");
  }

  private static void checkEnded(String period, @Nullable Long workerClockMillis) {
    PeriodCommand.checkEnded(
        LocalDate.parse(period),
        ZoneOffset.UTC,
        new TimeStatus(WRONG_MILLIS, WRONG_MILLIS, workerClockMillis, null, null, false, ""));
  }
}
