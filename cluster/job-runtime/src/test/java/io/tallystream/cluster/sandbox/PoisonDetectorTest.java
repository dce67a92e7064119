package io.tallystream.cluster.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PoisonDetectorTest {
  @Test
  void recognizesSiteAfterTheJobIsLoadedAgain() {
    assertThat(formatStack("Job$$Lambda$7/0x01", 28))
        .isEqualTo(formatStack("Job$$Lambda$9/0x02", 28))
        .isNotEqualTo(formatStack("Job$$Lambda$7/0x01", 29));
  }

  private static List<String> formatStack(String lambdaClassName, int lineNumber) {
    return PoisonDetector.formatFrames(
        List.of(
            new StackTraceElement("Job", "countBlocks", "Job.java", lineNumber),
            new StackTraceElement(lambdaClassName, "applyAsLong", null, -1)));
  }
}
