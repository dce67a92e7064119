package io.tallystream.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditGapsCommandTest {
  @ParameterizedTest
  @CsvSource({"0, ''", "39999, silent_site", "40000, ''", "110000, ''", "110001, unknown_silence"})
  void classifiesSiteByItsLastBatchTime(long lastBatchMillis, String expectedFinding) {
    assertThat(
            AuditGapsCommand.classifySilence(lastBatchMillis, 100_000, Duration.ofMinutes(1))
                .orElse(""))
        .isEqualTo(expectedFinding);
  }
}
