package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.simulation.cluster.SimulatedArchive;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.worker.context.StorageSettings;
import java.io.IOException;
import java.util.List;

/** With an archive, the leader confirms only records that a restore would have. */
class ArchiveConfirmationTest extends ScenarioTestBase {
  private static final String CONFIRMATIONS = "publication_confirmed";

  ArchiveConfirmationTest() {
    traffic = new TrafficProfile(2, 10, 8, 400, 0, 0, 0, 0, false);
  }

  @SeededTest
  void confirmsNothingOfAGapUntilABackupFollowsIt(long seed) throws IOException {
    shape.putSetting(StorageSettings.MAX_LOG_BYTES, 30_000);
    startWithBackup(seed);
    ArchivePhase phase = new ArchivePhase(run);
    phase.setPaused(true);
    long pausedBatch = run.getHistory().getIntentBatch();
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() > pausedBatch);

    assertNoConfirmation(35_000);
    phase.setPaused(false);
    checkRestoreAtNextConfirmation();
  }

  @SeededTest
  void confirmsNothingAfterALateStartUntilABackup(long seed) throws IOException {
    startCluster(seed);
    run.getWorkload().enableAllSpools();
    Faults.ActiveFault backupDelay = withholdCheckpoints();
    ArchivePhase phase = new ArchivePhase(run);
    run.waitUntil(
        "the archive's start",
        () ->
            phase
                .callLeader(archive -> archive.enableArchive(SimulatedArchive.URL).done())
                .orElse(false));

    assertNoConfirmation(62_000);
    assertThat(listAlarms("confirmations wait")).hasSize(1);
    backupDelay.endFault();
    checkRestoreAtNextConfirmation();
  }

  @SeededTest
  void confirmsWithTheBackupOfAnEarlierLeader(long seed) throws IOException {
    startWithBackup(seed);
    withholdCheckpoints();
    faults.killNodes(List.of(getLeader()));
    simulator.runFor(1_000);

    checkRestoreAtNextConfirmation();
  }

  private void startWithBackup(long seed) {
    createCluster(seed);
    cluster.getArchive().configureArchive();
    run.getWorkload().enableAllSpools();
    run.waitUntil(
        "a backup and a release",
        () -> getCount("backups_total") > 0 && run.getHistory().getReleasedBatch() > 0);
  }

  private Faults.ActiveFault withholdCheckpoints() {
    return faults.withholdMessages(message -> message.envelope().getArchiveFetch().hasCheckpoint());
  }

  private void assertNoConfirmation(long durationMillis) {
    long confirmationCount = getCount(CONFIRMATIONS);
    simulator.runFor(durationMillis);
    assertThat(getCount(CONFIRMATIONS)).isEqualTo(confirmationCount);
  }

  private void checkRestoreAtNextConfirmation() throws IOException {
    waitForMessage(message -> message.envelope().getWorkerPoll().getConfirmation().getComplete());
    new RestoredCluster(cluster).checkRestore(run);
  }
}
