package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.leader.BackgroundBudget.Work;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackgroundBudgetTest {
  private final BackgroundBudget budget = new BackgroundBudget();

  @ParameterizedTest
  @CsvSource({
    "0.5, '[SPECULATION, SITE_MOVE, PARTITION_MOVE, PROMPT_REPAIR]'",
    "0.8, '[SITE_MOVE, PARTITION_MOVE, PROMPT_REPAIR]'",
    "1.5, '[PARTITION_MOVE, PROMPT_REPAIR]'",
    "2.5, '[]'",
  })
  void stopsLeastImportantWorkFirst(double load, String expectedWork) {
    budget.recordLoad(load, 0);
    assertThat(Arrays.stream(Work.values()).filter(budget::allows).toList().toString())
        .isEqualTo(expectedWork);
  }

  @Test
  void remembersLastRefusal() {
    budget.recordLoad(1, 100);
    budget.recordLoad(0, 200);
    assertThat(budget.hasAllowedSince(Work.SITE_MOVE, 100)).isFalse();
    assertThat(budget.hasAllowedSince(Work.SITE_MOVE, 101)).isTrue();
    assertThat(budget.hasAllowedSince(Work.PARTITION_MOVE, 0)).isTrue();
  }
}
