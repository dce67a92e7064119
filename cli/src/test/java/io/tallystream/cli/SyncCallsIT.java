package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.cluster.admin.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Traces real nodes, since a killed process keeps its page cache and cannot show a missing sync.
 */
class SyncCallsIT {
  /** The call's name, and the path that it opens or that its descriptor names. */
  private static final Pattern CALL =
      Pattern.compile("(\\w+)\\((?:AT_FDCWD[^,]*, \"|\\d+<)([^\">]+)");

  @Test
  void everyRoleSyncsItsLogAndItsDirectory(@TempDir Path scratch) throws Exception {
    assumeTrue(Tally.isInstalled("strace"), "strace is not on the PATH");
    Path traceFile = scratch.resolve("trace");
    Process tracer;
    try (ClusterFixture cluster = new ClusterFixture(scratch.resolve("cluster"))) {
      ProcessBuilder start =
          Tally.createProcess(
              "cluster",
              "start",
              "--directory",
              cluster.directory,
              "--partitions=8",
              "--base-port=" + Ports.findFreeRange(200));
      tracer = startTracedProcess(start, traceFile);
      waitUpToTimeout().until(() -> cluster.getPath("ledger-0", "/ready").statusCode() == 200);
      cluster.postCsvRows("worker-0", "1,1,0,01,2026-01-01T00:00:00Z,1,2\n");
      cluster.waitForTotals("01", 1, 2, 1);
      assertExportIsDurable(cluster, scratch);
    }
    waitUpToTimeout().until(() -> !tracer.isAlive());
    List<MatchResult> calls = CALL.matcher(Files.readString(traceFile)).results().toList();

    for (String log :
        List.of("worker-0/block-v", "coordinator-0/metadata-log-v", "ledger-0/sink-commits-v")) {
      String path =
          calls.stream()
              .filter(call -> call.group(1).equals("pwrite64") && call.group(2).contains(log))
              .findFirst()
              .orElseThrow()
              .group(2);
      List<String> names = new ArrayList<>();
      for (MatchResult call : calls) {
        if (call.group(2).equals(path)) {
          names.add(call.group(1));
        } else if (call.group(1).equals("fsync")
            && Path.of(call.group(2)).equals(Path.of(path).getParent())) {
          names.add("fsync(directory)");
        }
      }
      assertThat(names)
          .as(path)
          .containsSubsequence("openat", "fsync(directory)", "pwrite64", "fdatasync");
    }
  }

  /** An operator may dismiss rejects as soon as their export has succeeded. */
  private static void assertExportIsDurable(ClusterFixture cluster, Path outputDirectory)
      throws IOException, InterruptedException {
    Path traceFile = outputDirectory.resolve("export-trace");
    ProcessBuilder export =
        Tally.createProcess(
            "ledger",
            "export",
            "--directory",
            cluster.directory,
            "--output",
            outputDirectory.resolve("totals.csv"));

    assertThat(startTracedProcess(export, traceFile).waitFor()).isZero();
    assertThat(Files.readString(traceFile))
        .containsPattern(
            "(?s)rename[^\n]*totals.csv.*fsync\\(\\d+<" + Pattern.quote(outputDirectory + ">"));
  }

  private static Process startTracedProcess(ProcessBuilder process, Path traceFile)
      throws IOException {
    process
        .command()
        .addAll(
            0,
            List.of(
                "strace",
                "-f",
                "-y",
                "-s0",
                "--seccomp-bpf",
                "--trace=openat,pwrite64,fsync,fdatasync,/rename",
                "-o",
                traceFile.toString()));
    return process
        .redirectErrorStream(true)
        .redirectOutput(Path.of(traceFile + ".output").toFile())
        .start();
  }
}
