package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.JobTester;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StringGrowthTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field TEXT = Field.ofString("text");

  @Test
  void growsALargeStringHeapOutsideTheCallsOfTheJob() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    LongSummaryStatistics allocatedBytes = new LongSummaryStatistics();
    String text = "x".repeat(8000);
    Pipeline pipeline =
        Pipeline.readFrom(Schema.of(KEY))
            .keyBy(KEY)
            .process(
                List.of(Field.ofInteger("total")),
                List.of(TEXT),
                (row, state) -> {
                  long startBytes = threads.getCurrentThreadAllocatedBytes();
                  state.setString(TEXT, text);
                  allocatedBytes.accept(threads.getCurrentThreadAllocatedBytes() - startBytes);
                });
    JobTester tester = new JobTester(parameters -> pipeline, Instant.EPOCH);
    IntStream.range(0, 2400).forEach(key -> tester.addRecord(key));

    tester.runBatch();

    assertThat(tester.getKeyCount()).isEqualTo(2400);
    assertThat(allocatedBytes.getMax()).isLessThan(4 << 20);
  }
}
