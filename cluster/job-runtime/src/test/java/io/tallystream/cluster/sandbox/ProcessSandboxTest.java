package io.tallystream.cluster.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.Columns;
import io.tallystream.api.job.JobParameters;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.process.ChildJvm;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobSandbox;
import io.tallystream.engine.JobVersions;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.IsolatedRunRequest;
import io.tallystream.protocol.proto.IsolatedRunResult;
import io.tallystream.protocol.proto.JobVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ProcessSandboxTest {
  /** Its queue is empty after every call that returns. */
  private static final String SOURCE =
      """
      import io.tallystream.api.data.*;
      import io.tallystream.api.job.*;
      import java.util.*;

      public final class QueueJob implements Job {
        static final Field DEFECT = Field.ofString("defect");
        static final ThreadLocal<Deque<String>> QUEUE = ThreadLocal.withInitial(ArrayDeque::new);

        public Pipeline definePipeline(JobParameters parameters) {
          int percent = parameters.findValue("table_percent", Integer::parseInt).orElse(0);
          long pageCount = Runtime.getRuntime().maxMemory() * percent / 100 >> 16;
          byte[][] table = new byte[(int) pageCount][1 << 16];
          boolean hasNote = parameters.values().containsKey("note");
          Field note = Field.ofString("note").asOptional();
          return Pipeline.readFrom(hasNote ? Schema.of(DEFECT, note) : Schema.of(DEFECT))
              .filter(row -> {
                Deque<String> queue = QUEUE.get();
                for (queue.add(row.getString(DEFECT)); !queue.isEmpty(); queue.remove()) {
                  runDefect(queue.peek());
                }
                return table.length >= 0;
              })
              .keyBy(DEFECT)
              .aggregate(Aggregate.count("count"));
        }

        static long runDefect(String defect) {
          switch (defect) {
            case "loop":
              for (long value = 1; value != 0; ) value = value * 2 + 1;
              return 0;
            case "stack":
              return runDefect(defect) + 1;
            case "error":
              throw new InternalError();
            case "caught loop":
              try {
                return runDefect("loop");
              } catch (Throwable failure) {
                return 0;
              }
            case "wrapped stack":
              try {
                return runDefect("stack");
              } catch (Throwable failure) {
                throw new IllegalStateException(failure);
              }
            default:
              return 1;
          }
        }
      }
      """;

  private Path classDirectory;
  private CompiledJob job;
  private ProcessSandbox sandbox;

  @BeforeAll
  void compileJob(@TempDir Path directory) throws IOException {
    Path source = Files.writeString(directory.resolve("QueueJob.java"), SOURCE);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", source.toString()))
        .isZero();
    classDirectory = directory;
    JobConfig config = new JobConfig("QueueJob", Map.of(), List.of(directory));
    job = new JobLoader(config).compileJob(1);
    sandbox = new ProcessSandbox(job, config, 1_000);
  }

  @Test
  void failedCallMakesNoLaterRecordPoison() throws IOException {
    assertThat(listPoisonRecords("stack", "none", "loop", "none"))
        .containsExactly("[0] threw java.lang.StackOverflowError", "[2] did not return");
    assertThat(listPoisonRecords("none")).isEmpty();
  }

  @Test
  void thrownErrorMakesNoLaterRecordPoison() throws IOException {
    assertThat(listPoisonRecords("error", "none"))
        .containsExactly("[0] threw java.lang.InternalError");
  }

  @Test
  void findsPoisonRecordOfAVersionWithAnAppendedField() throws IOException {
    JobVersion version =
        JobVersions.createVersion(1, "QueueJob", "", new JobParameters(Map.of("note", "true")));

    assertThat(listPoisonRecords(sandbox, version, "none", "error"))
        .containsExactly("[1] threw java.lang.InternalError");
  }

  @Test
  void screensAJobWhoseTableFitsTheHeapOnlyOnce() throws IOException {
    JobConfig config =
        new JobConfig("QueueJob", Map.of("table_percent", "55"), List.of(classDirectory));
    ProcessSandbox tableSandbox = new ProcessSandbox(job, config, 1_000);

    for (int taskIndex = 0; taskIndex < 2; taskIndex++) {
      assertThat(listPoisonRecords(tableSandbox, "stack", "none", "error"))
          .containsExactly(
              "[0] threw java.lang.StackOverflowError", "[2] threw java.lang.InternalError");
    }
  }

  @Test
  void callIsPoisonAlthoughItCatchesItsStopOrWrapsItsError() throws IOException {
    assertThat(listPoisonRecords("wrapped stack", "none", "caught loop", "none"))
        .containsExactly("[0] threw java.lang.StackOverflowError", "[2] did not return");
  }

  @Test
  void endlessCallEndsItsThread() throws Exception {
    Columns records = new Columns(job.getInputSchema(), 0);
    records.setString(0, records.addRows(1), "loop");
    TestRange range = TestRange.encodeRange(0, 1, 0, records, 10);
    BatchHeader header = BatchHeader.newBuilder().setBatch(1).setPlanVersion(3).build();
    CompletableFuture<Thread> thread = new CompletableFuture<>();
    Supplier<?> task =
        () -> {
          thread.complete(Thread.currentThread());
          return job.mapRange(header, range.plan(), range.blocks(), BitSet.valueOf(new long[] {1}));
        };

    assertThatThrownBy(() -> sandbox.runTask(JobSandbox.Limit.STRICT, task))
        .isInstanceOf(JobSandbox.LimitError.class);
    thread.get().join(30_000);
    assertThat(thread.get().isAlive()).isFalse();
  }

  @Test
  void verifiedTaskGetsALargerStackAfterAnOverflow() {
    Supplier<Integer> task = () -> countFrames(300_000);

    assertThatThrownBy(() -> sandbox.runTask(JobSandbox.Limit.VERIFIED, task))
        .isInstanceOf(StackOverflowError.class);
    assertThat(sandbox.runTask(JobSandbox.Limit.VERIFIED, task)).isEqualTo(300_000);
    assertThatThrownBy(() -> sandbox.runTask(JobSandbox.Limit.STRICT, task))
        .isInstanceOf(StackOverflowError.class);
  }

  @Test
  void childProcessGetsTheOptionsOfTheJobButNoJmxPort() {
    List<String> jobOptions =
        List.of("-Xss2m", "-Drate=2", "--add-opens=java.base/java.lang=ALL-UNNAMED");

    assertThat(jobOptions).allMatch(ChildJvm::isInheritedOption);
    assertThat(List.of("-Dcom.sun.management.jmxremote.port=9010", "-Xmx8g"))
        .noneMatch(ChildJvm::isInheritedOption);
  }

  private static int countFrames(int depth) {
    return depth == 0 ? 0 : 1 + countFrames(depth - 1);
  }

  private List<String> listPoisonRecords(String... defects) throws IOException {
    return listPoisonRecords(sandbox, defects);
  }

  private List<String> listPoisonRecords(ProcessSandbox sandbox, String... defects)
      throws IOException {
    return listPoisonRecords(sandbox, JobVersion.getDefaultInstance(), defects);
  }

  private List<String> listPoisonRecords(
      ProcessSandbox sandbox, JobVersion version, String... defects) throws IOException {
    Columns records = new Columns(job.getInputSchema(), 0);
    for (String defect : defects) {
      records.setString(0, records.addRows(1), defect);
    }
    TestRange range = TestRange.encodeRange(0, 1, 0, records, 10);
    IsolatedRunResult result =
        sandbox.isolateTask(
            IsolatedRunRequest.newBuilder()
                .setHeader(
                    BatchHeader.newBuilder()
                        .setBatch(1)
                        .setRangeCount(1)
                        .setPlanVersion(3)
                        .setJobVersion(version))
                .setRange(range.plan())
                .setMaxPoisonCount(defects.length)
                .build(),
            List.of(),
            range.blocks());
    assertThat(result.getInconclusive()).isFalse();
    return result.getRecordsList().stream()
        .map(
            group ->
                group.getRecordIndexesList()
                    + group.getReason().replace("poison_record: step 1 (filter)", ""))
        .toList();
  }
}
