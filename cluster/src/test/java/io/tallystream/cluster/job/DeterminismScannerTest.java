package io.tallystream.cluster.job;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Row;
import io.tallystream.cluster.config.ConfigurationException;
import java.time.Instant;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class DeterminismScannerTest {
  private abstract static class FilterJob implements Job {
    static final Field KEY = Field.ofInteger("key");

    abstract boolean keepRow(Row row);

    @Override
    public Pipeline definePipeline(JobParameters parameters) {
      return Pipeline.readFrom(Schema.of(KEY))
          .filter(this::keepRow)
          .keyBy(KEY)
          .aggregate(Aggregate.count("count"));
    }
  }

  private static final class SeededJob extends FilterJob {
    @Override
    boolean keepRow(Row row) {
      return new Random(row.getLong(KEY)).nextBoolean();
    }
  }

  private static final class UnseededJob extends FilterJob {
    @Override
    boolean keepRow(Row row) {
      return new Random().nextBoolean();
    }
  }

  private static final class ClockHelper {
    static Instant readTime() {
      Supplier<Instant> clock = Instant::now;
      return clock.get();
    }
  }

  private static final class IndirectClockJob extends FilterJob {
    @Override
    boolean keepRow(Row row) {
      return row.getLong(KEY) < ClockHelper.readTime().toEpochMilli();
    }
  }

  @Test
  void acceptsASeededGeneratorBesideOtherJobs() {
    assertThatCode(() -> checkJob(new SeededJob())).doesNotThrowAnyException();
  }

  @Test
  void namesAnUnseededGenerator() {
    assertThatThrownBy(() -> checkJob(new UnseededJob()))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("UnseededJob.keepRow (line ", "java.util.Random.<init>");
  }

  @Test
  void followsCallsAndMethodReferences() {
    assertThatThrownBy(() -> checkJob(new IndirectClockJob()))
        .hasMessageContainingAll("ClockHelper.readTime", "java.time.Instant.now");
  }

  private static void checkJob(Job job) {
    DeterminismScanner.checkJob(
        new LoadedJob("test", job, JobParameters.EMPTY, job.definePipeline(JobParameters.EMPTY)));
  }
}
