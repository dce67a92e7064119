package com.example;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.engine.testkit.JobTester;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class WordCountJobTest {
  private static final Instant START = Instant.parse("2026-01-05T10:00:00Z");

  private final JobTester tester = new JobTester(new WordCountJob(), START);

  @Test
  void countsWordsPerMinute() {
    tester.addRecord(START, "To be, to do").addRecord(START.plusSeconds(60), "be").runBatch();

    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(
            createRow("to", START, 2),
            createRow("be", START, 1),
            createRow("do", START, 1),
            createRow("be", START.plusSeconds(60), 1));
  }

  @Test
  void rejectsAMessageWhoseWindowHasClosed() {
    Duration delay = Duration.ofMinutes(6);
    tester.advanceTime(delay).addRecord(START.plus(delay), "now").runBatch();

    assertThat(tester.addRecord(START, "then").runBatch().getRejectReasons())
        .containsExactly("late");
  }
}
