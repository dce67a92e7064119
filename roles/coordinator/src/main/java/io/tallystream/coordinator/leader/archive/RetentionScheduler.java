package io.tallystream.coordinator.leader.archive;

import io.tallystream.coordinator.config.ArchiveConfig;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.archive.ArchiveRetention;
import io.tallystream.protocol.config.Timeouts;

/** Runs {@link ArchiveRetention} on one archive now and then, one round at a time. */
final class RetentionScheduler {
  private static final AlarmType RETENTION_FAILED =
      new AlarmType(
          "archive_retention_failed",
          "Let the coordinators list and delete the archive's objects, and run `tally archive verify`.");
  private static final long MAX_INTERVAL_MILLIS = 60_000;

  private final ArchiveContext context;
  private final long retentionMillis;
  private long nextRoundMillis;
  private String error = "";

  RetentionScheduler(ArchiveContext context) {
    this.context = context;
    retentionMillis = context.state().cluster.getSetting(ArchiveConfig.RETENTION_MILLIS);
    // A new leader first needs the clocks of the other coordinators and of the workers.
    scheduleRound();
  }

  void deleteExpiredIfDue() {
    if (!error.isEmpty()) {
      context
          .alarms()
          .raiseAlarm(
              RETENTION_FAILED, "", "Expired batches stay in the archive: %s.".formatted(error));
    }
    if (retentionMillis == 0 || context.getMonotonicMillis() < nextRoundMillis) {
      return;
    }
    TimeStatus time = context.time().get();
    if (time.clockMillis() == null) {
      scheduleRound();
      return;
    }
    nextRoundMillis = Long.MAX_VALUE;
    long expiryTimeMillis = time.computeReachedMillis() - retentionMillis;
    long loggedIndex = context.getArchive().getPosition().getIndex();
    context.submitTask(
        context.getArchive().getUrl(),
        store -> {
          new ArchiveRetention(store).deleteExpired(expiryTimeMillis, loggedIndex);
          return "";
        },
        this::finishRound,
        this::finishRound);
  }

  private void finishRound(String message) {
    error = message;
    if (message.isEmpty()) {
      context.alarms().clearAlarm(RETENTION_FAILED, "");
    }
    scheduleRound();
  }

  private void scheduleRound() {
    nextRoundMillis =
        context.getMonotonicMillis()
            + Math.max(Timeouts.REPORT_MILLIS, Math.min(retentionMillis, MAX_INTERVAL_MILLIS));
  }
}
