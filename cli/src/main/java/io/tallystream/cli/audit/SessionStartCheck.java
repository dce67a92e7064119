package io.tallystream.cli.audit;

import static io.tallystream.metering.SessionTotalsJob.CHECK_SESSIONS_FROM;
import static io.tallystream.metering.SessionTotalsJob.SESSION_START_DATE;

import io.tallystream.api.data.Columns;
import io.tallystream.api.job.JobParameters;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.job.command.JobStatus;
import io.tallystream.metering.SessionTotalsJob;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Refuses a new {@code check_sessions_from} that would change the key of a session in the ledger.
 * The leader's own check knows only the event times that were accepted at feature level 5.
 */
public record SessionStartCheck(ClusterConfig config, Duration timeout, JobClient client) {
  public void checkParameterChanges(Map<String, String> changes)
      throws IOException, InterruptedException {
    Optional<LocalDate> date = findDate(changes);
    if (date.isEmpty()) {
      return;
    }
    JobStatus status = client.getStatus();
    if (!status.job().equals(SessionTotalsJob.NAME)
        || status.parameters().containsKey(CHECK_SESSIONS_FROM)) {
      return;
    }
    LedgerConnection ledger = new LedgerConnection(config, timeout);
    ledger.waitUntilVisible(client.getPlannedBatch());
    OptionalLong latestDay = findLatestStartDay(ledger, date.get());
    if (latestDay.isEmpty()) {
      return;
    }
    try {
      SessionTotalsJob.checkFirstCheckedDate(
          new JobParameters(status.parameters()),
          new JobParameters(changes),
          client.getTimeStatus().computeReachedMillis(),
          Duration.ofDays(latestDay.getAsLong()).toMillis());
    } catch (IllegalArgumentException refusal) {
      throw new ClusterException(refusal.getMessage() + " (nothing was changed)", refusal);
    }
  }

  /** Returns the epoch day of the latest session that starts on or after {@code minDate}. */
  private static OptionalLong findLatestStartDay(LedgerConnection ledger, LocalDate minDate)
      throws IOException, InterruptedException {
    OptionalLong latestDay = OptionalLong.empty();
    try (LedgerConnection.RowSource source =
        ledger.openRows(
            "/v1/totals?output_name=%s&min.%s=%s"
                .formatted(SessionTotalsJob.SESSIONS_OUTPUT, SESSION_START_DATE.name(), minDate))) {
      int dateField = source.schema().getFieldIndex(SESSION_START_DATE.name());
      for (Columns page = new Columns(source.schema(), 0); source.readPage(page); page.clear()) {
        for (int row = 0; row < page.getRowCount(); row++) {
          long day = page.getLong(dateField, row);
          latestDay = OptionalLong.of(Math.max(day, latestDay.orElse(day)));
        }
      }
    }
    return latestDay;
  }

  /** The leader reports an invalid value. */
  private static Optional<LocalDate> findDate(Map<String, String> changes) {
    try {
      return Optional.ofNullable(changes.get(CHECK_SESSIONS_FROM)).map(LocalDate::parse);
    } catch (DateTimeParseException invalid) {
      return Optional.empty();
    }
  }
}
