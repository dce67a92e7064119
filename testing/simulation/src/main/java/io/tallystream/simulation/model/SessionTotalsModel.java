package io.tallystream.simulation.model;

import static io.tallystream.metering.UsageRecord.DOWNLINK_BYTES;
import static io.tallystream.metering.UsageRecord.EVENT_TIME;
import static io.tallystream.metering.UsageRecord.UPLINK_BYTES;

import io.tallystream.api.data.Columns;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.MutableRow;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Row;
import io.tallystream.coordinator.metadata.jobs.JobRegistry;
import io.tallystream.engine.LookupChunks;
import io.tallystream.metering.SessionTotalsJob;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.simulation.workload.SentRecord;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs {@code session-totals} on usage records, whose volumes select a session and one of three
 * months. Counters and months therefore arrive in any order. The model recomputes a session's usage
 * from all of its updates.
 */
public final class SessionTotalsModel implements JobModel {
  private static final List<Long> PERIODS =
      Stream.of("2020-11-01", "2020-12-01", "2021-01-01")
          .map(date -> LocalDate.parse(date).toEpochDay())
          .toList();
  private static final int ACCOUNT_COUNT = 7;

  private final Map<List<Object>, List<SentRecord.Usage>> updatesBySession = new LinkedHashMap<>();
  private final Map<List<Object>, List<Long>> totalsByKey = new HashMap<>();
  private final Map<Object, Object> accountsBySubscriber = new HashMap<>();

  @Override
  public Job getJob() {
    return parameters ->
        SessionTotalsJob.defineStages(
            Pipeline.readFrom(UsageRecord.SCHEMA)
                .map(SessionTotalsJob.SCHEMA, SessionTotalsModel::convertRecord),
            parameters);
  }

  @Override
  public void applyBatch(BatchHeader header, List<SentRecord> records, ExpectedOutput output) {
    for (ControlCommand command : header.getCommandsList()) {
      if (command.getType().equals(JobCommands.LOOKUP_TABLE)) {
        accountsBySubscriber.clear();
        JobCommands.parseLookupChunk(command).getPartitionsList().stream()
            .flatMap(
                part ->
                    Rows.decodeRows(SessionTotalsJob.ACCOUNTS.getSchema(), part.getRows()).stream())
            .forEach(row -> accountsBySubscriber.put(row.get(0), row.get(1)));
      }
    }
    for (SentRecord record : records) {
      SentRecord.Usage usage = record.getUsage();
      if (Math.max(usage.uplinkBytes(), usage.downlinkBytes()) > UsageRecord.MAX_VOLUME_BYTES) {
        output.addReject(record, "volume_too_large");
      } else {
        applyUpdate(usage, output);
      }
    }
  }

  @Override
  public boolean hasCommands() {
    return true;
  }

  @Override
  public ControlCommand drawCommand(
      RandomGenerator random, JobRegistry registry, int partitionCount) {
    Columns rows = new Columns(SessionTotalsJob.ACCOUNTS.getSchema(), 0);
    updatesBySession.keySet().stream()
        .map(session -> (Long) session.get(0))
        .distinct()
        .limit(200)
        .forEach(
            subscriberId -> {
              int rowIndex = rows.addRows(1);
              rows.setLong(0, rowIndex, subscriberId);
              rows.setString(1, rowIndex, "account-" + random.nextInt(ACCOUNT_COUNT));
            });
    return JobCommands.createLookupChunk(
        LookupChunks.encodeChunk(SessionTotalsJob.ACCOUNTS, rows, partitionCount)
            .setLoadId("load-" + random.nextLong())
            .setLast(true)
            .build());
  }

  private void applyUpdate(SentRecord.Usage usage, ExpectedOutput output) {
    List<Object> session =
        List.of(
            usage.subscriberId(),
            "session-" + usage.uplinkBytes() % 2,
            usage.ratingGroup(),
            LocalDate.of(9999, 12, 31).toEpochDay());
    List<SentRecord.Usage> before = updatesBySession.getOrDefault(session, List.of());
    List<SentRecord.Usage> after = Stream.concat(before.stream(), Stream.of(usage)).toList();
    updatesBySession.put(session, after);
    output.putNamedRow(
        "sessions", session, computeUsageThrough(after, PERIODS.size()).subList(0, 2));
    for (int index = 0; index < PERIODS.size(); index++) {
      List<Long> previous = computeUsage(before, index);
      List<Long> current = computeUsage(after, index);
      if (!current.equals(previous)) {
        List<Long> change = addScaled(current, previous, -1);
        List<Object> subscriber =
            List.of(usage.subscriberId(), PERIODS.get(index), usage.ratingGroup(), 0L);
        List<Object> account =
            List.of(
                accountsBySubscriber.getOrDefault(usage.subscriberId(), ""), PERIODS.get(index));
        output.putRow(subscriber, addToTotals(subscriber, change));
        output.putNamedRow("accounts", account, addToTotals(account, change));
      }
    }
  }

  private List<Long> addToTotals(List<Object> key, List<Long> change) {
    List<Long> totals = addScaled(totalsByKey.getOrDefault(key, List.of(0L, 0L, 0L)), change, 1);
    totalsByKey.put(key, totals);
    return totals;
  }

  private static List<Long> computeUsage(List<SentRecord.Usage> updates, int periodIndex) {
    return addScaled(
        computeUsageThrough(updates, periodIndex),
        computeUsageThrough(updates, periodIndex - 1),
        -1);
  }

  /**
   * Returns the uplink bytes, the downlink bytes and the record count up to the end of a period.
   */
  private static List<Long> computeUsageThrough(List<SentRecord.Usage> updates, int periodIndex) {
    List<SentRecord.Usage> earlier =
        updates.stream()
            .filter(update -> update.downlinkBytes() % PERIODS.size() <= periodIndex)
            .toList();
    return List.of(
        earlier.stream().mapToLong(SentRecord.Usage::uplinkBytes).max().orElse(0),
        earlier.stream().mapToLong(SentRecord.Usage::downlinkBytes).max().orElse(0),
        (long) earlier.size());
  }

  private static List<Long> addScaled(List<Long> first, List<Long> second, int factor) {
    return IntStream.range(0, first.size())
        .mapToObj(index -> first.get(index) + factor * second.get(index))
        .toList();
  }

  private static void convertRecord(Row usage, MutableRow update) {
    UsageRecord.SCHEMA.fields().forEach(field -> update.setLong(field, usage.getLong(field)));
    long period = PERIODS.get((int) (usage.getLong(DOWNLINK_BYTES) % PERIODS.size()));
    update
        .setLong(EVENT_TIME, Duration.ofDays(period).toMillis())
        .setString(SessionTotalsJob.SESSION_ID, "session-" + usage.getLong(UPLINK_BYTES) % 2);
  }
}
