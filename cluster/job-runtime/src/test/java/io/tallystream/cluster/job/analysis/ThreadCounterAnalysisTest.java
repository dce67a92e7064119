package io.tallystream.cluster.job.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.cluster.job.LoadedJob;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThreadCounterAnalysisTest {
  private static final String SOURCE =
      """
      import io.tallystream.api.data.*;
      import io.tallystream.api.job.*;
      import java.text.DecimalFormat;
      import java.util.Arrays;
      import java.util.concurrent.atomic.AtomicLong;

      public final class CounterJob implements Job {
        static final class Counter {
          long count;
          long addCall() { return ++count; }
          void resetCount() { count = 0; }
        }
        static final Field KEY = Field.ofInteger("key"), CHARGE = Field.ofInteger("charge");
        static final ThreadLocal<long[]> ARRAY = ThreadLocal.withInitial(() -> new long[2]);
        static final ThreadLocal<Long> NUMBER = ThreadLocal.withInitial(() -> 0L);
        static final ThreadLocal<AtomicLong> ATOMIC = ThreadLocal.withInitial(AtomicLong::new);
        static final ThreadLocal<StringBuilder> TEXT = ThreadLocal.withInitial(StringBuilder::new);
        static final ThreadLocal<DecimalFormat> FORMAT = ThreadLocal.withInitial(DecimalFormat::new);
        final ThreadLocal<Counter> counter = ThreadLocal.withInitial(Counter::new);

        static long addCall() { return ARRAY.get()[1]++; }

        public Pipeline definePipeline(JobParameters parameters) {
          return Pipeline.readFrom(Schema.of(KEY))
              .withLong(CHARGE, row -> { BODY })
              .keyBy(KEY)
              .aggregate(Aggregate.sum(CHARGE));
        }
      }
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return row.getLong(KEY) * ARRAY.get()[0]++;",
        "long[] sum = ARRAY.get(); if (row.getLong(KEY) > 0) sum[0] += row.getLong(KEY); return sum[0];",
        "NUMBER.set(NUMBER.get() + 1); return NUMBER.get();",
        "return ATOMIC.get().incrementAndGet() % 7;",
        "return counter.get().count++;",
        "return counter.get().addCall();",
        "return addCall();",
        "return row.getLong(KEY) == 0 ? 0 : addCall();",
        "return row.getLong(KEY) != 0 ? addCall() : 100;",
        "((MutableRow) row).setLong(CHARGE, addCall()); return 0;"
      })
  void refusesACounterThatReachesAResult(String body, @TempDir Path directory) {
    assertThatThrownBy(() -> checkFunction(body, directory))
        .hasMessageContainingAll("nondeterministic: CounterJob", "in the ThreadLocal");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return FORMAT.get().format(row.getLong(KEY)).length();",
        "TEXT.get().setLength(0); return TEXT.get().append(row.getLong(KEY)).length();",
        "long[] sum = ARRAY.get(); sum[0] = 0; while (sum[0] < 3) sum[0]++; return sum[0];",
        "Arrays.fill(ARRAY.get(), 0); return addCall();",
        "for (int index = 0; index < 2; index++) ARRAY.get()[index] = 0; return addCall();",
        "try { return addCall(); } finally { ARRAY.remove(); }",
        "try { return addCall(); } finally { ARRAY.get()[1]--; }",
        "Runnable reset = ARRAY::remove; reset.run(); return addCall();",
        "ARRAY.get()[1] = ARRAY.get()[0] + 1; return ARRAY.get()[0];",
        "long start = addCall(); return addCall() - start;",
        "NUMBER.set(0L); NUMBER.set(NUMBER.get() + 1); return NUMBER.get();",
        "ATOMIC.get().set(0); return ATOMIC.get().incrementAndGet();",
        "counter.get().resetCount(); return counter.get().addCall();",
        "counter.get().addCall(); return new Counter().addCall();",
        "if (addCall() % 1000 == 0) TEXT.remove(); return row.getLong(KEY);"
      })
  void acceptsBuffersAndCountersThatChangeNoResult(String body, @TempDir Path directory) {
    assertThatCode(() -> checkFunction(body, directory)).doesNotThrowAnyException();
  }

  private static void checkFunction(String body, Path directory) throws Exception {
    Path source =
        Files.writeString(directory.resolve("CounterJob.java"), SOURCE.replace("BODY", body));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", source.toString()))
        .isZero();
    try (URLClassLoader loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      Job job = loader.loadClass("CounterJob").asSubclass(Job.class).getConstructor().newInstance();
      DeterminismScanner.checkJob(
          new LoadedJob("test", job, JobParameters.EMPTY, job.definePipeline(JobParameters.EMPTY)));
    }
  }
}
