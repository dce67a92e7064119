package io.tallystream.coordinator.leader.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.leader.admission.IndexPolicy.Decision;
import io.tallystream.protocol.proto.Alarm;
import org.junit.jupiter.api.Test;

class IndexPolicyTest {
  private final IndexPolicy policy = new IndexPolicy(3_600, 1_000, 50_000, 0);

  @Test
  void limitsSitesAfterOneHourOfNewIntervalsUntilTheRateHasCoveredTheExcess() {
    assertDecision(policy.checkIndex(53_599, 0, 0), 0, "");
    assertDecision(policy.checkIndex(53_700, 0, 0), 3_600, "id_index_growing");
    assertDecision(policy.checkIndex(53_700, 0, 99_000), 3_600, "id_index_growing");
    assertDecision(policy.checkIndex(53_700, 0, 101_000), 0, "");
  }

  @Test
  void warnsAndThenLimitsSitesAsTheIndexFillsTheHeap() {
    assertDecision(policy.checkIndex(50_000, 319, 0), 0, "");
    assertDecision(policy.checkIndex(50_000, 321, 0), 0, "id_index_large");
    assertDecision(policy.checkIndex(50_000, 400, 0), 1, "id_index_full");
  }

  private static void assertDecision(
      Decision decision, long newIntervalsPerHour, String alarmCode) {
    assertThat(decision.newIntervalsPerHour()).isEqualTo(newIntervalsPerHour);
    assertThat(decision.alarm().map(Alarm::getCode).orElse("")).isEqualTo(alarmCode);
  }
}
