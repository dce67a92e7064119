package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.simulation.cluster.ClusterShape;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.simulation.workload.TrafficProfile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Whole-cluster runs under random faults. {@code -Dsimulation.seeds=N} sets their number. */
class RandomRunTest {
  private static final int SEED_COUNT = Integer.getInteger("simulation.seeds", 600);

  private static final List<String> REQUIRED_COVERAGE =
      List.of(
          "archive_claim",
          "archive_fault",
          "archive_gap",
          "archived_batch",
          "attempts_adopted_total",
          "attempts_redriven_total",
          "bit_rot",
          "block_log_damage_total",
          "block_log_deleted_files_total",
          "block_repaired_bytes_total",
          "checkpoint_repaired_bytes_total",
          "checkpoints_loaded_total",
          "coordinator_moved",
          "crash_in_task",
          "damage_repaired",
          "disk_rollback",
          "disk_wipe",
          "duplicate_records_total",
          "finalization_refused",
          "ingest_log_full_deferrals_total",
          "ingest_opening_deferrals_total",
          "ingest_request_refusals_total",
          "ledger_compactions_total",
          "ledger_received_images_total",
          "ledger_duplicate_writes_total",
          "ledger_failovers_total",
          "ledger_node_added",
          "ledger_node_removed",
          "ledger_reseeds_total",
          "ledger_stale_epoch_writes_total",
          "load_share_changes_total",
          "metadata_snapshots_installed_total",
          "no_space_left",
          "old_release_refused",
          "partition_moves_total",
          "relayed_ranges_total",
          "releases_total",
          "replayed_batches_total",
          "sequence_conflicts_total",
          "site_connections_dropped_total",
          "site_placeholder",
          "site_refusals_total",
          "site_transfers_total",
          "speculative_attempts_total",
          "states_restored_total",
          "sync_failure",
          "unsynced_write_at_power_loss",
          "upgrade_finalized",
          "warm_states_used_total",
          "worker_added",
          "worker_removed");

  @Test
  void holdsEveryInvariantAndReachesEveryRecoveryPath() {
    StringWriter output = new StringWriter();
    SimulateCommand command = new SimulateCommand(new PrintWriter(output));
    int exitCode = new CommandLine(command).execute("--count=" + SEED_COUNT, "--coverage");
    System.out.println(output);
    assertThat(output.toString().lines().filter(line -> line.startsWith("FAILED"))).isEmpty();
    assertThat(exitCode).isZero();
    assertThat(REQUIRED_COVERAGE).allMatch(name -> command.getReport().getSeedCount(name) > 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {9_724_058, 9_726_129})
  void raisesNoUnjustifiedThrottlingAlarm(long seed) {
    StringWriter output = new StringWriter();

    int exitCode =
        new CommandLine(new SimulateCommand(new PrintWriter(output))).execute("--seed=" + seed);

    assertThat(exitCode).as(output.toString()).isZero();
  }

  /** One seed in 200 has such a sweep, which is too few for {@link #REQUIRED_COVERAGE}. */
  @Test
  void reachesSweepThatSpansBatches() {
    assertThat(
            LongStream.rangeClosed(1, 3_000)
                .filter(RandomRunTest::drawsLargePartitions)
                .anyMatch(
                    seed -> {
                      SimulationRun run = SimulationRun.drawRun(new Simulator(seed));
                      run.runWithRandomFaults();
                      return run.getHistory().countUnfinishedSweeps() > 0;
                    }))
        .isTrue();
  }

  /** Repeats the first draws of {@link SimulationRun#drawRun}. */
  private static boolean drawsLargePartitions(long seed) {
    Simulator simulator = new Simulator(seed);
    ClusterShape shape = ClusterShape.drawShape(simulator);
    return TrafficProfile.drawProfile(simulator, shape).subscriberCount()
        > 1_024 * shape.getPartitionCount();
  }

  @Test
  void repeatsTraceInAnotherJvm() throws IOException, InterruptedException {
    int seedCount = 24;
    List<String> expectedLines = new ArrayList<>();
    for (int seed = 1; seed <= seedCount; seed++) {
      expectedLines.add(SeedResult.runSeed(seed).formatHash());
    }
    // Sequential identity hashes change the order of every collection that depends on them.
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:hashCode=3",
                "-cp",
                System.getProperty("java.class.path"),
                SimulateCommand.class.getName(),
                "--hashes",
                "--threads=4",
                "--count=" + seedCount)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output.lines()).containsAll(expectedLines);
  }

  @Test
  void tracingDoesNotChangeRun() {
    List<String> lines = new ArrayList<>();
    SeedResult traced = SeedResult.runSeed(1, SimulateCommand::traceMessages, lines::add);
    assertThat(traced.traceHash())
        .isEqualTo(SeedResult.runSeed(1).traceHash())
        .isNotEqualTo(SeedResult.runSeed(2).traceHash());
    assertThat(lines).anyMatch(line -> line.contains("Publish{epoch="));
  }
}
