package io.tallystream.kafka.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageSizerTest {
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(60);

  private final PageSizer sizer = new PageSizer();

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 5_000})
  void findsAPageThatFitsATransactionAfterTheRateDrops(int eventsPerSecond) {
    commitPages(1_000_000);
    assertThat(commitPages(eventsPerSecond)).isLessThan(TRANSACTION_TIMEOUT.dividedBy(2));
  }

  @Test
  void growsToTheFullPageOnAFastLink() {
    commitPages(1_000_000);
    assertThat(sizer.getEventLimit()).isEqualTo(10_000);
  }

  /** Returns the duration of the last of ten attempts. */
  private Duration commitPages(int eventsPerSecond) {
    Duration duration = Duration.ZERO;
    for (int attempt = 0; attempt < 10; attempt++) {
      int eventCount = sizer.getEventLimit();
      duration = Duration.ofSeconds(eventCount).dividedBy(eventsPerSecond);
      if (duration.compareTo(TRANSACTION_TIMEOUT) > 0) {
        sizer.recordFailure(eventCount);
      } else {
        sizer.recordCommit(eventCount, duration);
      }
    }
    return duration;
  }
}
