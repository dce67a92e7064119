package io.tallystream.coordinator.leader.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionPolicyTest {
  @ParameterizedTest
  @CsvSource({
    // delayMillis, punctualMillis, expectedRate
    "    0,    0, 1500",
    " 2000,    0, 1000",
    " 2000, 2000, 1000",
    " 3000,    0,  750",
    "90000,    0,  500",
    " 2000, 4000, 3000",
    " 2000, 6000, 7000",
  })
  void admitsCapacityAtTargetDelay(double delayMillis, long punctualMillis, double expectedRate) {
    assertThat(new AdmissionPolicy(2_000).computeRate(1_000, delayMillis, punctualMillis))
        .isEqualTo(expectedRate);
  }

  @Test
  void givesUnusedRateToOnlyBusyWorker() {
    assertThat(AdmissionPolicy.divideRate(new double[] {90, 0}, new double[] {1, 1}))
        .containsExactly(0.875, 0.125);
  }

  @Test
  void convergesToLoadSharesIfAllWorkersUseTheirRate() {
    double[] loadShares = {0.5, 1.5};
    assertThat(AdmissionPolicy.divideRate(new double[2], loadShares)).containsExactly(0.25, 0.75);
    double[] fractions = {1, 0};
    for (int round = 0; round < 20; round++) {
      fractions = AdmissionPolicy.divideRate(fractions, loadShares);
    }
    assertThat(fractions).containsExactly(new double[] {0.25, 0.75}, within(0.01));
  }
}
