package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PoisonRecordIT {
  private static final String SOURCE =
      """
      import io.tallystream.api.data.*;
      import io.tallystream.api.job.*;
      import java.util.*;

      public final class DefectiveJob implements Job {
        static final Field ACCOUNT = Field.ofInteger("account");
        static final Field MAP_DEFECT = Field.ofString("map_defect");
        static final Field KEYED_DEFECT = Field.ofString("keyed_defect");
        static final Field COUNT = Field.ofInteger("count");

        public Pipeline definePipeline(JobParameters parameters) {
          boolean corrected = parameters.findValue("corrected", Boolean::valueOf).orElse(false);
          return Pipeline.readFrom(Schema.of(ACCOUNT, MAP_DEFECT, KEYED_DEFECT))
              .filter(row -> corrected || runDefect(row.getString(MAP_DEFECT)) != 0)
              .keyBy(ACCOUNT)
              .process(List.of(COUNT), List.of(), (row, state) -> {
                state.addLong(COUNT, corrected ? 1 : readWeight(row.getString(KEYED_DEFECT)));
                runDefect(row.getString(KEYED_DEFECT));
              });
        }

        static long readWeight(String defect) {
          try {
            // The scan refuses a direct call.
            return defect.startsWith("/")
                ? (Long) java.io.File.class.getMethod("length").invoke(new java.io.File(defect))
                : 1;
          } catch (ReflectiveOperationException failure) {
            throw new IllegalStateException(failure);
          }
        }

        static long runDefect(String defect) {
          List<long[]> retained = new ArrayList<>();
          switch (defect) {
            case "loop":
              for (long value = 1; value != 0; ) value = value * 2 + 1;
              return 0;
            case "heap":
              while (true) retained.add(new long[65536]);
            case "array":
              return new long[Integer.MAX_VALUE - 8].length;
            case "error":
              throw new InternalError();
            case "stack":
              return runDefect(defect) + 1;
            case "slow":
              try {
                Thread.sleep(1_500);
              } catch (InterruptedException interrupted) {
                throw new IllegalStateException(interrupted);
              }
              return 1;
            default:
              return 1;
          }
        }
      }
      """;

  @TempDir Path directory;

  private int sentCount;

  @Test
  void rejectsEachKindOfPoisonRecordAndBillsItsNeighbours() throws IOException {
    try (ClusterFixture cluster = startCluster()) {
      List<String> processIds = listProcessIds(cluster);

      sendRows(
          cluster,
          List.of(
              "none,none",
              "loop,none",
              "heap,none",
              "array,none",
              "stack,none",
              "slow,none",
              "none,loop",
              "none,heap",
              "none,error",
              "none,none"));

      waitForCount(cluster, 3);
      assertThat(
              runTally("ledger", "rejects", "-d", cluster.directory)
                  .requireSuccess()
                  .lines()
                  .skip(1))
          .map(line -> line.replaceFirst(".*?,7,(\\w+,\\w+),.*poison_record: ([^,]*).*", "$1 $2"))
          .containsExactlyInAnyOrder(
              "loop,none step 1 (filter) did not return",
              "heap,none step 1 (filter) exhausted the heap",
              "array,none step 1 (filter) exhausted the heap",
              "stack,none step 1 (filter) threw java.lang.StackOverflowError",
              "none,loop the keyed function did not return",
              "none,heap the keyed function exhausted the heap",
              "none,error the keyed function threw java.lang.InternalError");
      assertThat(listProcessIds(cluster)).isEqualTo(processIds);
    }
  }

  @Test
  void stopsAtAJobThatFailsWidelyUntilAnUpgradeRerunsTheBatch() throws Exception {
    try (ClusterFixture cluster = startCluster()) {
      // One request is one block, and so is in one batch.
      String rows =
          formatRows(
              IntStream.range(0, 12_000)
                  .mapToObj(index -> index % 50 == 0 ? "error,none" : "none,none")
                  .toList());
      waitUpToTimeout()
          .until(() -> cluster.postRecords("worker-0", "text/csv", rows).statusCode() == 200);
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(cluster.runClusterCommand("status").requireSuccess())
                      .containsPattern("over 1% of its 12000 records.*tally job upgrade"));

      assertThat(
              runTally("job", "upgrade", "-d", cluster.directory, "--job-option", "corrected=true")
                  .requireSuccess())
          .contains("version 1, from batch 1");

      waitForCount(cluster, 12_000);
    }
  }

  /** The weight of a record is the size of a file, which changes after its batch is published. */
  @Test
  void continuesFromPublishedTotalsThatTheJobCannotReproduce() throws IOException {
    try (ClusterFixture cluster = startCluster()) {
      Path weightFile = Files.writeString(directory.resolve("weight"), "12345");
      sendRows(cluster, List.of("none," + weightFile));
      waitForCount(cluster, 5);

      Files.writeString(weightFile, "12");
      cluster.runClusterCommand("stop").requireSuccess();
      cluster.runClusterCommand("start").requireSuccess();
      sendRows(cluster, List.of("none," + weightFile));

      waitForCount(cluster, 7);
    }
  }

  private ClusterFixture startCluster() throws IOException {
    ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"));
    cluster.createCluster(
        "--job-jar",
        buildJar(directory, "DefectiveJob", SOURCE),
        "--job",
        "DefectiveJob",
        "--set",
        "function_timeout_millis=3000");
    return cluster;
  }

  static Path buildJar(Path directory, String className, String sourceText) throws IOException {
    Path source = Files.writeString(directory.resolve(className + ".java"), sourceText);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "--release", "17", source.toString()))
        .isZero();
    Path jar = directory.resolve("job.jar");
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new JarEntry(className + ".class"));
      Files.copy(directory.resolve(className + ".class"), output);
    }
    return jar;
  }

  private void sendRows(ClusterFixture cluster, List<String> defects) throws IOException {
    cluster
        .sendFile(Files.writeString(directory.resolve("records.csv"), formatRows(defects)))
        .requireSuccess();
  }

  private String formatRows(List<String> defects) {
    StringBuilder rows =
        new StringBuilder("site_id,stream_id,sequence,account,map_defect,keyed_defect\n");
    defects.forEach(defect -> rows.append("1,1,%d,7,%s\n".formatted(sentCount++, defect)));
    return rows.toString();
  }

  private static List<String> listProcessIds(ClusterFixture cluster) throws IOException {
    List<String> processIds = cluster.getStatus().findValuesAsText("pid");
    assertThat(processIds).isNotEmpty();
    return processIds;
  }

  private static void waitForCount(ClusterFixture cluster, int expectedCount) {
    waitUpToTimeout()
        .untilAsserted(
            () ->
                assertThat(cluster.getPath("ledger-0", "/v1/totals?account=7").body())
                    .contains("\"count\":" + expectedCount + "}"));
  }
}
