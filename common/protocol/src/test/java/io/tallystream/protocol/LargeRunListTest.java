package io.tallystream.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class LargeRunListTest {
  /** A resend over the gaps of many streams splits a few runs into this many accepted ones. */
  @Test
  void readsMoreRunsThanACutMayHave() {
    int runCount = (1 << 22) + 1;
    RunList runs = new RunList();
    for (int index = 0; index < runCount; index++) {
      runs.addRun(1, 1, 2L * index, 1, 0);
    }
    ByteString encoded = runs.encodeRuns();
    assertThat(RunList.sliceRows(encoded).rowCount()).isEqualTo(runCount);
    assertThat(RunList.decodeRuns(encoded).getFirstSequence(runCount - 1))
        .isEqualTo(2L * (runCount - 1));
  }
}
