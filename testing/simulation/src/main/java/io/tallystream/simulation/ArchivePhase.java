package io.tallystream.simulation;

import io.tallystream.coordinator.leader.archive.ArchiveController;
import io.tallystream.coordinator.status.ArchiveStatus;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.simulation.cluster.SimulatedArchive;
import io.tallystream.simulation.runtime.SimulatedObjectStores;
import io.tallystream.simulation.runtime.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Function;

/**
 * An operator who enables, pauses and resumes the archive, faults of its store, and a restore's
 * claim.
 */
final class ArchivePhase {
  /**
   * Every fourth seed has an archive. No random draw selects it, so other seeds keep their runs.
   */
  private static final int SEED_DIVISOR = 4;

  private static final long MAX_STEP_MILLIS = 4_000;

  private final SimulationRun run;
  private final Simulator simulator;
  private boolean injecting;

  ArchivePhase(SimulationRun run) {
    this.run = run;
    simulator = run.getSimulator();
  }

  /** A coordinator that is already running gets a configured archive at its next start. */
  void startFaults() {
    if (isSelected()) {
      if (simulator.drawChance(0.5)) {
        run.getCluster().getArchive().configureArchive();
      }
      injecting = true;
      runRandomStep(simulator.drawChance(0.5));
    }
  }

  void stopFaults() {
    if (isSelected()) {
      injecting = false;
      setStoreFaults(0, SimulatedObjectStores.DEFAULT_MAX_LATENCY_MICROS);
      run.waitUntil(
          "the archive's start", () -> activateArchive() && hasState(ArchiveStatus.State.ACTIVE));
    }
  }

  /** Ends a random run with a claim under load, and a restore. */
  void finishPhase() {
    if (isSelected()) {
      waitForState(ArchiveStatus.State.ACTIVE);
      run.getWorkload().setProducing(true);
      run.waitUntil("a backup after the last gap", this::hasRestorableBackup);
      simulator.runFor(simulator.drawLogUniform(1, MAX_STEP_MILLIS));
      fenceCluster();
      checkRestore();
    }
  }

  /** Claims the archive, and requires that the cluster stops at the claim's batch. */
  void fenceCluster() {
    long lastBatch = run.getCluster().getArchive().claimArchive();
    waitForState(ArchiveStatus.State.FENCED);
    simulator.runFor(Timeouts.SETTLE_MILLIS);
    if (run.getPublishedBatch() > lastBatch) {
      simulator.reportFailure(
          new AssertionError(
              "publishedBatch=%d follows the claim at batch=%d"
                  .formatted(run.getPublishedBatch(), lastBatch)));
      simulator.runFor(0);
    }
  }

  void setPaused(boolean paused) {
    run.waitUntil("paused=" + paused, () -> requestPause(paused));
  }

  void setStoreFaults(double failureProbability, long maxLatencyMicros) {
    if (failureProbability > 0
        || maxLatencyMicros > SimulatedObjectStores.DEFAULT_MAX_LATENCY_MICROS) {
      simulator.countOccurrence("archive_fault");
    }
    simulator.getObjectStores().setFailureProbability(failureProbability);
    simulator.getObjectStores().setMaxLatencyMicros(maxLatencyMicros);
  }

  void waitForState(ArchiveStatus.State state) {
    run.waitUntil("the archive's state " + state, () -> hasState(state));
  }

  <T> Optional<T> callLeader(Function<ArchiveController, T> call) {
    return run.getCluster()
        .findLeader()
        .flatMap(leader -> leader.node().callCoordinator(role -> role.findArchive().map(call)));
  }

  private boolean isSelected() {
    return simulator.getSeed() % SEED_DIVISOR == 0;
  }

  private boolean hasState(ArchiveStatus.State state) {
    return callLeader(archive -> archive.getStatus().state() == state).orElse(false);
  }

  private boolean requestPause(boolean paused) {
    if (paused) {
      simulator.countOccurrence("archive_pause");
    }
    return callLeader(archive -> archive.setPaused(paused).done()).orElse(false);
  }

  private boolean activateArchive() {
    boolean resumed = requestPause(false);
    return callLeader(archive -> archive.enableArchive(SimulatedArchive.URL).done()).orElse(false)
        && resumed;
  }

  private void runRandomStep(boolean pauses) {
    if (!injecting) {
      return;
    }
    long latencyMicros = SimulatedObjectStores.DEFAULT_MAX_LATENCY_MICROS;
    switch (simulator.getRandom().nextInt(8)) {
      case 0 -> setStoreFaults(1, latencyMicros);
      case 1, 2 -> setStoreFaults(simulator.getRandom().nextDouble(0.3), latencyMicros);
      case 3 -> setStoreFaults(0, simulator.drawLogUniform(100_000, 10_000_000));
      default -> setStoreFaults(0, latencyMicros);
    }
    if (pauses && simulator.drawChance(0.3)) {
      requestPause(true);
    } else {
      activateArchive();
    }
    simulator.schedule(simulator.drawLogUniform(100, MAX_STEP_MILLIS), () -> runRandomStep(pauses));
  }

  private boolean hasRestorableBackup() {
    SimulatedArchive archive = run.getCluster().getArchive();
    BackupCatalog catalog = new BackupCatalog(archive.getStore());
    long batchAfterGap =
        archive.listManifests().stream()
            .filter(manifest -> manifest.getArchivedBatch().getFollowsGap())
            .mapToLong(ArchiveManifest::getBatch)
            .max()
            .orElse(0);
    try {
      Optional<ObjectKey> key = catalog.findLatestKey();
      return key.isPresent()
          && catalog.readDescriptor(key.get()).getPlannedBatch() >= batchAfterGap - 1;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void checkRestore() {
    simulator.countOccurrence("archive_restore");
    try {
      new RestoredCluster(run.getCluster()).checkRestore(run);
    } catch (IOException | AssertionError failure) {
      simulator.reportFailure(new AssertionError("The restore failed: " + failure, failure));
      simulator.runFor(0);
    }
  }
}
