package io.tallystream.simulation.model;

import static io.tallystream.metering.PeriodTotalsJob.CLOSED_THROUGH;
import static io.tallystream.metering.SessionTotalsJob.ACCOUNTS;
import static io.tallystream.metering.SessionTotalsJob.ALLOWANCES;
import static io.tallystream.metering.SessionTotalsJob.SESSIONS_CLOSED_THROUGH;
import static io.tallystream.metering.UsageRecord.DOWNLINK_BYTES;
import static io.tallystream.metering.UsageRecord.EVENT_TIME;
import static io.tallystream.metering.UsageRecord.UPLINK_BYTES;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.MutableRow;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Row;
import io.tallystream.coordinator.metadata.jobs.JobRegistry;
import io.tallystream.engine.JobVersions;
import io.tallystream.engine.LookupChunks;
import io.tallystream.metering.SessionTotalsJob;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.simulation.workload.SentRecord;
import io.tallystream.simulation.workload.Workload;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs {@code session-totals} on usage records, whose volumes select a session, its start date, and
 * the first or last millisecond of one of three months. Counters and months therefore arrive in any
 * order, and over a year lies between the first two months. The operator loads accounts and
 * allowances, and closes months and sessions.
 */
public final class SessionTotalsModel implements JobModel {
  private static final List<LocalDate> PERIODS =
      Stream.of("2019-11-01", "2020-12-01", "2021-01-01").map(LocalDate::parse).toList();
  private static final List<LocalDate> START_DATES =
      Stream.of("1970-01-01", "2019-10-01", "2019-10-02", "2019-10-03")
          .map(LocalDate::parse)
          .toList();
  private static final List<Long> ZEROS = List.of(0L, 0L, 0L);
  private static final int ACCOUNT_COUNT = 7;

  private final StageTable sessions;
  private final StageTable subscribers;
  private final StageTable accounts;

  /** By session and month: the greatest counters of that month's updates, and their count. */
  private final Map<List<Object>, long[][]> maximaBySession = new HashMap<>();

  private final Map<List<Object>, Long> latestEventTimesBySession = new HashMap<>();
  private final Map<Object, Object> accountsBySubscriber = new HashMap<>();
  private final Map<Object, Object> allowancesByAccount = new HashMap<>();
  private final Set<List<Object>> alerts = new HashSet<>();

  public SessionTotalsModel(int partitionCount) {
    JobSchemas schemas = getJob().getSchemas();
    sessions = new StageTable(schemas, 0, partitionCount);
    subscribers = new StageTable(schemas, 1, partitionCount);
    accounts = new StageTable(schemas, 2, partitionCount);
  }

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
    header.getCommandsList().stream()
        .filter(command -> command.getType().equals(JobCommands.LOOKUP_TABLE))
        .forEach(command -> applyChunk(JobCommands.parseLookupChunk(command)));
    JobVersion version = header.getJobVersion();
    long lastClosedStart = getBound(version, SESSIONS_CLOSED_THROUGH);
    for (SentRecord record : records) {
      if (UsageSums.rejectIfTooLarge(record, output)) {
        continue;
      }
      long startDay = getStartDay(record.getUsage().uplinkBytes());
      if (startDay <= lastClosedStart) {
        output.addReject(record, startDay == 0 ? "session_start_date_missing" : "key_finalized");
      } else {
        applyUpdate(header, record, output);
      }
    }
    sessions.evictKeys(version.getNumber(), 3, lastClosedStart, output);
    subscribers.evictKeys(version.getNumber(), 1, getBound(version, CLOSED_THROUGH), output);
    accounts.evictKeys(version.getNumber(), 1, getBound(version, CLOSED_THROUGH), output);
  }

  @Override
  public boolean hasCommands() {
    return true;
  }

  @Override
  public ControlCommand drawCommand(
      RandomGenerator random, JobRegistry registry, int partitionCount) {
    int choice = random.nextInt(10);
    if (choice == 0) {
      return drawClose(
          random, registry.getVersion(), CLOSED_THROUGH, PERIODS.get(random.nextInt(2)));
    }
    if (choice == 1) {
      return drawClose(
          random,
          registry.getVersion(),
          SESSIONS_CLOSED_THROUGH,
          START_DATES.get(random.nextInt(3)));
    }
    LookupTable table = choice < 6 ? ACCOUNTS : ALLOWANCES;
    Columns rows = new Columns(table.getSchema(), 0);
    for (int index = 0; index < (table.equals(ACCOUNTS) ? 20 : ACCOUNT_COUNT); index++) {
      int rowIndex = rows.addRows(1);
      if (table.equals(ACCOUNTS)) {
        rows.setLong(0, rowIndex, Workload.getSubscriberId(index * 3 / 2));
        rows.setString(1, rowIndex, "account-" + random.nextInt(ACCOUNT_COUNT));
      } else {
        rows.setString(0, rowIndex, "account-" + index);
        rows.setLong(1, rowIndex, random.nextLong(1L << random.nextInt(1, 45)));
      }
    }
    return JobCommands.createLookupChunk(
        LookupChunks.encodeChunk(table, rows, partitionCount)
            .setJobVersionNumber(registry.getVersion().getNumber())
            .setLoadId("load-" + random.nextLong())
            .setLast(true)
            .build());
  }

  private static ControlCommand drawClose(
      RandomGenerator random, JobVersion version, String boundName, LocalDate date) {
    Map<String, String> values = new TreeMap<>(JobVersions.getParameters(version).values());
    if (date.toEpochDay() > getBound(version, boundName)) {
      values.put(boundName, date.toString());
    }
    values.put(
        SessionTotalsJob.REQUIRE_START_DATE,
        Boolean.toString(values.containsKey(SESSIONS_CLOSED_THROUGH)));
    return JobCommands.createUpgrade(
        "close-" + random.nextLong(),
        JobUpgrade.newBuilder()
            .setVersion(
                JobVersions.createVersion(
                    version.getNumber() + 1, SessionTotalsJob.NAME, "", new JobParameters(values)))
            .addLookupTableNames(ACCOUNTS.name())
            .addLookupTableNames(ALLOWANCES.name())
            .build());
  }

  private static long getBound(JobVersion version, String name) {
    return JobVersions.getParameters(version)
        .findValue(name, text -> LocalDate.parse(text).toEpochDay())
        .orElse(Long.MIN_VALUE);
  }

  private void applyChunk(LookupChunk chunk) {
    boolean isAccounts = chunk.getTableName().equals(ACCOUNTS.name());
    Map<Object, Object> valuesByKey = isAccounts ? accountsBySubscriber : allowancesByAccount;
    valuesByKey.clear();
    for (LookupChunk.PartitionRows part : chunk.getPartitionsList()) {
      Rows.decodeRows((isAccounts ? ACCOUNTS : ALLOWANCES).getSchema(), part.getRows())
          .forEach(row -> valuesByKey.put(row.get(0), row.get(1)));
    }
  }

  private void applyUpdate(BatchHeader header, SentRecord record, ExpectedOutput output) {
    SentRecord.Usage usage = record.getUsage();
    List<Object> session =
        List.of(
            usage.subscriberId(),
            "session-" + usage.uplinkBytes() % 2,
            usage.ratingGroup(),
            getStartDay(usage.uplinkBytes()));
    long[][] maxima = maximaBySession.computeIfAbsent(session, key -> new long[PERIODS.size()][3]);
    List<Long> counters = computeUsageOfFirst(maxima, PERIODS.size());
    long eventTime = getEventTime(usage.downlinkBytes());
    if (eventTime > latestEventTimesBySession.getOrDefault(session, Long.MIN_VALUE)
        && (usage.uplinkBytes() < counters.get(0) || usage.downlinkBytes() < counters.get(1))) {
      output.addReject(record, "counter_decreased");
      return;
    }
    latestEventTimesBySession.merge(session, eventTime, Math::max);
    List<List<Long>> previous =
        IntStream.range(0, PERIODS.size()).mapToObj(index -> computeUsage(maxima, index)).toList();
    long[] month = maxima[(int) (usage.downlinkBytes() % PERIODS.size())];
    month[0] = Math.max(month[0], usage.uplinkBytes());
    month[1] = Math.max(month[1], usage.downlinkBytes());
    month[2]++;
    sessions.putValues(session, computeUsageOfFirst(maxima, PERIODS.size()).subList(0, 2), output);
    for (int index = 0; index < PERIODS.size(); index++) {
      List<Long> change = addScaled(computeUsage(maxima, index), previous.get(index), -1);
      if (!change.equals(ZEROS)) {
        billChange(header, usage, PERIODS.get(index).toEpochDay(), change, output);
      }
    }
  }

  private void billChange(
      BatchHeader header,
      SentRecord.Usage usage,
      long period,
      List<Long> change,
      ExpectedOutput output) {
    long adjustmentBatch =
        period <= getBound(header.getJobVersion(), CLOSED_THROUGH) ? header.getBatch() : 0;
    List<Object> subscriber =
        List.of(usage.subscriberId(), period, usage.ratingGroup(), adjustmentBatch);
    subscribers.putValues(
        subscriber, addScaled(subscribers.getValues(subscriber, ZEROS), change, 1), output);
    Object accountId =
        accountsBySubscriber.getOrDefault(
            usage.subscriberId(), "_unassigned_" + usage.subscriberId() % 1009);
    List<Object> account = List.of(accountId, period, adjustmentBatch);
    List<Long> totals = addScaled(accounts.getValues(account, ZEROS), change, 1);
    accounts.putValues(account, totals, output);
    long allowanceBytes = (long) allowancesByAccount.getOrDefault(accountId, 0L);
    for (long percent : List.of(80L, 100L)) {
      List<Object> alert = List.of(accountId, percent, period);
      if (adjustmentBatch == 0
          && allowanceBytes > 0
          && totals.get(0) + totals.get(1) >= (allowanceBytes * percent + 99) / 100
          && alerts.add(alert)) {
        output.getEvents().add(alert);
      }
    }
  }

  private static List<Long> computeUsage(long[][] maxima, int periodIndex) {
    return addScaled(
        computeUsageOfFirst(maxima, periodIndex + 1), computeUsageOfFirst(maxima, periodIndex), -1);
  }

  /** Returns the uplink bytes, the downlink bytes and the record count of the first months. */
  private static List<Long> computeUsageOfFirst(long[][] maxima, int periodCount) {
    List<long[]> months = Arrays.asList(maxima).subList(0, periodCount);
    return List.of(
        months.stream().mapToLong(month -> month[0]).max().orElse(0),
        months.stream().mapToLong(month -> month[1]).max().orElse(0),
        months.stream().mapToLong(month -> month[2]).sum());
  }

  private static List<Long> addScaled(List<Long> first, List<Long> second, int factor) {
    return IntStream.range(0, first.size())
        .mapToObj(index -> first.get(index) + factor * second.get(index))
        .toList();
  }

  private static long getStartDay(long uplinkBytes) {
    return START_DATES.get((int) (uplinkBytes / 2 % START_DATES.size())).toEpochDay();
  }

  private static long getEventTime(long downlinkBytes) {
    LocalDate period = PERIODS.get((int) (downlinkBytes % PERIODS.size()));
    long monthOffset = downlinkBytes % 2;
    return Duration.ofDays(period.plusMonths(monthOffset).toEpochDay()).toMillis() - monthOffset;
  }

  private static void convertRecord(Row usage, MutableRow update) {
    UsageRecord.SCHEMA.fields().forEach(field -> update.setLong(field, usage.getLong(field)));
    update
        .setLong(EVENT_TIME, getEventTime(usage.getLong(DOWNLINK_BYTES)))
        .setLong(SessionTotalsJob.SESSION_START_DATE, getStartDay(usage.getLong(UPLINK_BYTES)))
        .setString(SessionTotalsJob.SESSION_ID, "session-" + usage.getLong(UPLINK_BYTES) % 2);
  }
}
