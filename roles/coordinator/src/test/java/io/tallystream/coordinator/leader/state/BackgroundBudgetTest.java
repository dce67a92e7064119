package io.tallystream.coordinator.leader.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.leader.state.BackgroundBudget.Work;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackgroundBudgetTest {
  private final BackgroundBudget budget = new BackgroundBudget(5_000, -5_000);

  @ParameterizedTest
  @CsvSource({
    "0.5, '[SPECULATION, SITE_MOVE, PARTITION_MOVE, PROMPT_REPAIR, PROMPT_RECOVERY]'",
    "0.8, '[SITE_MOVE, PARTITION_MOVE, PROMPT_REPAIR, PROMPT_RECOVERY]'",
    "1.5, '[PARTITION_MOVE, PROMPT_REPAIR, PROMPT_RECOVERY]'",
    "2.5, '[PROMPT_RECOVERY]'",
    "Infinity, '[]'",
  })
  void stopsLeastImportantWorkFirst(double load, String expectedWork) {
    budget.recordLoad(load, 0);
    assertThat(
            Arrays.stream(Work.values()).filter(work -> budget.allows(work, 0)).toList().toString())
        .isEqualTo(expectedWork);
  }

  @ParameterizedTest
  @CsvSource({
    "change, SITE_MOVE, 1001",
    "failure, SITE_MOVE, 16001",
    "recovery, SPECULATION, 3000",
    "speculation, SPECULATION, 6000",
  })
  void suspendsOneKindOfWorkAfterEvent(String event, Work suspended, long resumeMillis) {
    switch (event) {
      case "recovery" -> budget.recordRecovery(1_000);
      case "speculation" -> budget.recordSpeculation(1_000);
      default -> budget.recordChange(event.equals("failure"), 1_000);
    }
    assertThat(Arrays.stream(Work.values()).filter(work -> !budget.allows(work, resumeMillis - 1)))
        .containsExactly(suspended);
    assertThat(budget.allows(suspended, resumeMillis)).isTrue();
  }

  @Test
  void settlesTwoSecondsAfterLastChange() {
    budget.recordChange(false, 1_000);
    assertThat(budget.isSettled(3_000)).isFalse();
    assertThat(budget.isSettled(3_001)).isTrue();
  }

  @Test
  void remembersLastRefusal() {
    budget.recordLoad(1, 100);
    budget.recordLoad(0, 200);
    assertThat(budget.allows(Work.SITE_MOVE, 100)).isFalse();
    assertThat(budget.allows(Work.SITE_MOVE, 101)).isTrue();
    assertThat(budget.allows(Work.PARTITION_MOVE, 0)).isTrue();
  }
}
