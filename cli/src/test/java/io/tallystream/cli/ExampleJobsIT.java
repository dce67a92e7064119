package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds the example project as a user would, and runs its jobs on real processes. */
class ExampleJobsIT {
  private static final String MESSAGE_HEADER = "site_id,stream_id,sequence,sent_at,text\n";

  @TempDir static Path scratchDirectory;
  private static ExampleProject project;
  private static Path originalJar;

  @TempDir Path directory;

  @BeforeAll
  static void buildExamples() throws IOException {
    project = new ExampleProject(scratchDirectory);
    originalJar = Files.copy(project.buildJar(true), scratchDirectory.resolve("original.jar"));
  }

  @Test
  void wordCountKeepsItsStateThroughAnUpgradeAndARestart() throws IOException {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--job-jar", originalJar, "--job", "com.example.WordCountJob");
      cluster.sendFile(project.directory.resolve("messages.csv")).requireSuccess();
      waitForWordCounts(cluster, 3, 1);

      project.replaceSourceText(
          "WordCountJob", "matcher.group()", "matcher.group().replace(\"teh\", \"the\")");
      assertThat(upgradeJob(cluster).requireSuccess()).contains("version 1");
      cluster
          .sendFile(writeFile(MESSAGE_HEADER + "1,1,3,2026-01-05T10:00:00Z,teh\n"))
          .requireSuccess();
      waitForWordCounts(cluster, 4, 1);

      project.replaceSourceText("WordCountJob", "count(\"count\")", "count(\"total\")");
      Tally.Result incompatible = upgradeJob(cluster);
      assertThat(incompatible.exitCode()).isEqualTo(ExitCode.USAGE);
      assertThat(incompatible.errors())
          .contains("incompatible upgrade: the output fields", "total INTEGER");

      project.replaceSourceText(
          "WordCountJob", "message.getLong(SENT_AT)", "System.currentTimeMillis()");
      assertThat(upgradeJob(cluster).errors())
          .contains(
              "nondeterministic: com.example.WordCountJob.splitWords", "System.currentTimeMillis");

      // Restarted workers replay both versions, and fetch the second one's JAR from the leader.
      cluster.runClusterCommand("stop").requireSuccess();
      cluster.runClusterCommand("start").requireSuccess();
      cluster
          .sendFile(writeFile(MESSAGE_HEADER + "1,1,4,2026-01-05T10:01:00Z,teh\n"))
          .requireSuccess();
      waitForWordCounts(cluster, 4, 2);
    }
  }

  @Test
  void sendMakesNoRowOfAnUnorderedFileLate() throws IOException {
    int rowCount = 1_000_000;
    StringBuilder messages = new StringBuilder(MESSAGE_HEADER);
    for (long sequence = 0; sequence < rowCount; sequence++) {
      long timeMillis = 1_767_225_600_000L + sequence * 611_953 % 1_800_000;
      messages.append("1,1,").append(sequence).append(',').append(timeMillis).append(",a\n");
    }
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--job-jar", originalJar, "--job", "com.example.WordCountJob");
      cluster.sendFile(writeFile(messages.toString())).requireSuccess();

      JsonNode counts =
          waitUpToTimeout()
              .until(
                  () -> Json.parseJson(cluster.getPath("ledger-0", "/v1/audit/totals").body()),
                  totals ->
                      totals.path("billed").asLong() + totals.path("rejected").asLong()
                          >= rowCount);
      assertThat(counts.path("billed").asLong()).isEqualTo(rowCount);
    }
  }

  @Test
  void runningNodesIgnoreAnOverwrittenJar() throws IOException {
    ExampleProject lazyProject = new ExampleProject(directory);
    // The anonymous class is loaded for the first word.
    lazyProject.replaceSourceText(
        "WordCountJob",
        "matcher.group()",
        "new Object() { String getWord() { return matcher.group(); } }.getWord()");
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster(
          "--job-jar", lazyProject.buildJar(false), "--job", "com.example.WordCountJob");
      Path installedJar = cluster.openCluster().getConfig().job().classpath().get(0);
      byte[] content = Files.readAllBytes(installedJar);
      Files.write(installedJar, new byte[content.length]);
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(
                          cluster
                              .postRecords(
                                  "worker-0",
                                  "text/csv",
                                  MESSAGE_HEADER + "1,1,0,2026-01-05T10:00:00Z,roaming\n")
                              .statusCode())
                      .isEqualTo(200));
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(cluster.getPath("ledger-0", "/v1/totals").body()).contains("roaming"));
    }
  }

  @Test
  void thresholdAlertUsesALoadedLookupTable() throws IOException {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster("--job-jar", originalJar, "--job", "com.example.ThresholdAlertJob");
      Tally.Result invalid = loadLimits(cluster, "sensor,limit\nboiler,1\npump,many\n");
      assertThat(invalid.exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
      assertThat(invalid.errors()).contains("line 3", "limit", "many");
      String loaded = loadLimits(cluster, "sensor,limit\nboiler,90\npump,100\n").requireSuccess();
      assertThat(Json.parseJson(loaded).path("row_count").asLong()).isEqualTo(2);

      Tally.Result repeated = loadLimits(cluster, "sensor,limit\nboiler,1\npump,2\nboiler,3\n");
      assertThat(repeated.errors()).contains("row 3 repeats the key sensor=boiler");
      for (String lackingRows :
          List.of("sensor,limit\n", "sensor,limit\nfan,5\n", "sensor,limit\nfan,5\npump,6\n")) {
        assertThat(loadLimits(cluster, lackingRows).errors())
            .contains("has 2 rows", "--allow-shrink");
      }
      assertThat(
              runTally("job", "export", "limits", "-d", cluster.directory).requireSuccess().lines())
          .containsExactlyInAnyOrder("sensor,limit", "boiler,90", "pump,100");

      StringBuilder readings =
          new StringBuilder("site_id,stream_id,sequence,sensor,measured_at,reading\n");
      for (int index = 0; index < 6; index++) {
        readings.append(
            "1,1,%d,%s,%d,%d\n"
                .formatted(
                    index,
                    index % 2 == 0 ? "boiler" : "pump",
                    1_767_225_600_000L + 1000L * index,
                    91 + index));
      }
      cluster.sendFile(writeFile(readings.toString())).requireSuccess();

      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(cluster.getPath("ledger-0", "/v1/totals").body().lines())
                      .singleElement()
                      .asString()
                      .contains("\"sensor\":\"boiler\"", "2026-01-01T00:00:04", "\"reading\":95"));
    }
  }

  @Test
  void settlesAPartlyCountedRecordKeepsItsTableAndExposesAJvmDependentUpgrade() throws IOException {
    ExampleProject joining = new ExampleProject(directory);
    String join =
        ".join(io.tallystream.api.job.LookupTable.of(\"words\", WORD, Field.ofInteger(\"weight\")))";
    joining.replaceSourceText("WordCountJob", ".keyBy(WORD)", join + ".keyBy(WORD)");
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.createCluster(
          "--job-jar", joining.buildJar(false), "--job", "com.example.WordCountJob");
      runTally(
              "job",
              "load",
              "words",
              writeFile("word,weight\nthe,1\nend,1\n"),
              "-d",
              cluster.directory)
          .requireSuccess();
      runTally(
              "job",
              "load",
              "words",
              writeFile("word,weight\nthe,1\n"),
              "-d",
              cluster.directory,
              "--allow-shrink")
          .requireSuccess();
      cluster
          .sendFile(writeFile(MESSAGE_HEADER + "1,1,0,2026-01-05T10:00:00Z,the quick brown fox\n"))
          .requireSuccess();
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(
                          runTally("audit", "reconcile", "-d", cluster.directory, "--json")
                              .requireSuccess())
                      .contains("\"received\":1,", "\"billed\":0,", "\"rejected\":1,"));

      // Sending the export again must not count "the" a second time.
      Path rejects = directory.resolve("rejects.csv");
      runTally("ledger", "rejects", "-d", cluster.directory, "--output", rejects).requireSuccess();
      cluster.sendFile(rejects);
      cluster
          .sendFile(writeFile(MESSAGE_HEADER + "1,1,1,2026-01-05T10:01:00Z,the\n"))
          .requireSuccess();
      waitForWordCounts(cluster, 1, 1);

      joining.replaceSourceText("WordCountJob", join, "");
      // The scan cannot see a call by reflection.
      joining.replaceSourceText(
          "WordCountJob",
          "matcher.group()",
          """
          matcher.group() + new Object() {
            Object getProcess() {
              try {
                return ProcessHandle.class.getMethod("current").invoke(null);
              } catch (ReflectiveOperationException failure) {
                throw new IllegalStateException(failure);
              }
            }
          }.getProcess()
          """);
      assertThat(
              runTally(
                      "job",
                      "upgrade",
                      "-d",
                      cluster.directory,
                      "--job-jar",
                      joining.buildJar(false))
                  .requireSuccess())
          .contains("lookup table words", "not joined");
      assertThat(
              runTally("job", "export", "words", "-d", cluster.directory).requireSuccess().lines())
          .containsExactly("word,weight", "the,1");
      assertThat(
              runTally("job", "upgrade", "-d", cluster.directory, "--drop-table", "words")
                  .requireSuccess())
          .doesNotContain("lookup table");
      cluster
          .sendFile(writeFile(MESSAGE_HEADER + "1,1,2,2026-01-05T10:01:00Z,the\n"))
          .requireSuccess();
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(cluster.runClusterCommand("status").requireSuccess())
                      .contains("Version 2 of the job gave different results"));

      // The held batch runs again with the corrected code, so its word has no process id.
      runTally("job", "upgrade", "-d", cluster.directory, "--job-jar", originalJar)
          .requireSuccess();
      waitForWordCounts(cluster, 1, 2);
    }
  }

  private static Tally.Result upgradeJob(ClusterFixture cluster) {
    return runTally(
        "job", "upgrade", "-d", cluster.directory, "--job-jar", project.buildJar(false));
  }

  private Tally.Result loadLimits(ClusterFixture cluster, String csv) throws IOException {
    return runTally("job", "load", "limits", writeFile(csv), "-d", cluster.directory, "--json");
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "input", ".csv"), content);
  }

  /** Waits for the counts of "the" in the two minutes that the messages cover. */
  private static void waitForWordCounts(ClusterFixture cluster, int firstCount, int secondCount) {
    waitUpToTimeout()
        .untilAsserted(
            () ->
                assertThat(
                        cluster.getPath("ledger-0", "/v1/totals?word=the").body().lines().sorted())
                    .satisfiesExactly(
                        first ->
                            assertThat(first)
                                .contains("T10:00:00", "\"count\":" + firstCount + "}"),
                        second ->
                            assertThat(second)
                                .contains("T10:01:00", "\"count\":" + secondCount + "}")));
  }
}
