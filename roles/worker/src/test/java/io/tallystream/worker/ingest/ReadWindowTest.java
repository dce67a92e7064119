package io.tallystream.worker.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadWindowTest {
  @ParameterizedTest
  @CsvSource({
    // answerDelayMillis, acknowledged, expectedBytes
    " 250,  true, 400",
    " 500,  true, 100",
    "2000,  true, 100",
    " 250, false, 100",
  })
  void growsWhileFramesAreAcknowledgedWithinHalfASecond(
      long answerDelayMillis, boolean acknowledged, int expectedBytes) {
    ReadWindow window = new ReadWindow(100, 400, 0);
    for (long nowMillis = answerDelayMillis; nowMillis <= 10_000; nowMillis += answerDelayMillis) {
      window.recordAnswer(fillWindow(window), acknowledged, nowMillis);
    }
    assertThat(fillWindow(window)).isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @CsvSource({"2000, 200", "10000, 100"})
  void shrinksAfterSlowAnswers(long delayMillis, int expectedBytes) {
    ReadWindow window = new ReadWindow(100, 800, 0);
    window.recordFrame(10_000);
    window.recordAnswer(10_000, true, 1_000);
    window.recordAnswer(fillWindow(window), true, 1_000 + delayMillis);
    assertThat(fillWindow(window)).isEqualTo(expectedBytes);
  }

  private static int fillWindow(ReadWindow window) {
    int byteCount = 0;
    for (; window.isOpen(); byteCount++) {
      window.recordFrame(1);
    }
    return byteCount;
  }
}
