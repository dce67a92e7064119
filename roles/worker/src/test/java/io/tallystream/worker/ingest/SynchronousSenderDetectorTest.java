package io.tallystream.worker.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SynchronousSenderDetectorTest {
  @ParameterizedTest
  @CsvSource({
    // frameCounts, delayMillis, expected
    "1 1 1 1 1,      10, true",
    "8 8 8 8 8,      75, true",
    "1 1 1 1 1,      76, false",
    "9 14 11 11 12,  10, false",
    "1 1 1,          10, false",
  })
  void recognizesEqualRoundsThatFollowAnswers(
      String frameCounts, long delayMillis, boolean expected) {
    SynchronousSenderDetector detector = new SynchronousSenderDetector();
    boolean synchronous = false;
    long nowMillis = 0;
    for (String frameCount : frameCounts.split(" ", -1)) {
      for (int index = 0; index < Integer.parseInt(frameCount); index++) {
        synchronous |= detector.recordFrame(nowMillis, 60);
      }
      detector.recordAnswer(nowMillis);
      nowMillis += delayMillis;
    }
    assertThat(synchronous).isEqualTo(expected);
  }
}
