package io.tallystream.simulation.model;

import io.tallystream.api.data.Columns;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.coordinator.metadata.jobs.JobRegistry;
import io.tallystream.engine.JobVersions;
import io.tallystream.engine.LookupChunks;
import io.tallystream.metering.CycleDayChanges;
import io.tallystream.metering.PeriodTotalsJob;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.protocol.proto.LookupTableState;
import io.tallystream.simulation.workload.SentRecord;
import io.tallystream.simulation.workload.Workload;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The model of {@code period-totals}. Simulated time starts shortly before February 2026. Its
 * operator loads cycle days, in one or more chunks, changes them from a date, and closes periods of
 * January.
 */
public final class PeriodTotalsModel implements JobModel {
  private static final LocalDate FIRST_CLOSED_DAY = LocalDate.of(2025, 12, 31);
  private static final int[] CYCLE_DAYS = {1, 2, 15, 31};

  private static final int CHANGED_CYCLE_DAY = 15;

  private final FinalizingSums sums;
  private final Map<Object, Object> cycleDays = new HashMap<>();
  private final Map<Object, Object> stagedCycleDays = new HashMap<>();

  /** By subscriber, the date from which the cycle day is {@link #CHANGED_CYCLE_DAY}. */
  private final Map<Object, Object> changeDays = new HashMap<>();

  public PeriodTotalsModel(int partitionCount) {
    sums = new FinalizingSums(getJob().getSchemas(), partitionCount);
  }

  @Override
  public Job getJob() {
    return new PeriodTotalsJob();
  }

  @Override
  public void applyBatch(BatchHeader header, List<SentRecord> records, ExpectedOutput output) {
    header.getCommandsList().stream()
        .filter(command -> command.getType().equals(JobCommands.LOOKUP_TABLE))
        .forEach(command -> applyChunk(JobCommands.parseLookupChunk(command)));
    long lastClosedDay =
        PeriodTotalsJob.getLastClosedDay(JobVersions.getParameters(header.getJobVersion()));
    for (BilledKeys.BilledRecord record : sums.getBilledKeys().takeReversedRecords(header)) {
      List<Object> key = new ArrayList<>(record.key());
      if ((long) key.get(1) <= lastClosedDay) {
        key.set(3, header.getBatch());
      }
      sums.subtractUsage(key, record.usage(), output);
    }
    for (SentRecord record : records) {
      if (!UsageSums.rejectIfTooLarge(record, output)) {
        SentRecord.Usage usage = record.getUsage();
        long period = findPeriodStart(usage);
        long adjustmentBatch = period <= lastClosedDay ? header.getBatch() : 0;
        sums.addRecord(
            List.of(usage.subscriberId(), period, usage.ratingGroup(), adjustmentBatch),
            record,
            output);
      }
    }
    long sweepTrigger = lastClosedDay == Long.MIN_VALUE ? 0 : header.getJobVersion().getNumber();
    sums.finalizeKeys(sweepTrigger, key -> (long) key.get(1) <= lastClosedDay, output);
  }

  @Override
  public boolean hasCommands() {
    return true;
  }

  @Override
  public ControlCommand drawCommand(
      RandomGenerator random, JobRegistry registry, int partitionCount) {
    return switch (random.nextInt(7)) {
      case 0 -> drawClose(random, registry);
      case 1 -> drawChange(random, registry, partitionCount);
      default -> drawChunk(random, registry, partitionCount);
    };
  }

  private long findPeriodStart(SentRecord.Usage usage) {
    long cycleDay = (long) cycleDays.getOrDefault(usage.subscriberId(), 1L);
    LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(usage.eventTime()), ZoneOffset.UTC);
    long changeDay = (long) changeDays.getOrDefault(usage.subscriberId(), Long.MAX_VALUE);
    if (date.toEpochDay() >= changeDay && cycleDay != CHANGED_CYCLE_DAY) {
      while (date.getDayOfMonth() != CHANGED_CYCLE_DAY && date.toEpochDay() > changeDay) {
        date = date.minusDays(1);
      }
      return date.toEpochDay();
    }
    while (date.getDayOfMonth() != Math.min(cycleDay, date.lengthOfMonth())) {
      date = date.minusDays(1);
    }
    return date.toEpochDay();
  }

  private void applyChunk(LookupChunk chunk) {
    if (chunk.getTableName().equals(CycleDayChanges.TABLE.name())) {
      for (LookupChunk.PartitionRows part : chunk.getPartitionsList()) {
        Rows.decodeRows(CycleDayChanges.TABLE.getSchema(), part.getRows())
            .forEach(row -> changeDays.put(row.get(0), row.get(1)));
      }
      return;
    }
    if (chunk.getChunkIndex() == 0) {
      stagedCycleDays.clear();
    }
    for (LookupChunk.PartitionRows part : chunk.getPartitionsList()) {
      Rows.decodeRows(PeriodTotalsJob.CYCLE_DAYS.getSchema(), part.getRows())
          .forEach(row -> stagedCycleDays.put(row.get(0), row.get(1)));
    }
    if (chunk.getLast()) {
      if (!chunk.getMerge()) {
        cycleDays.clear();
      }
      cycleDays.putAll(stagedCycleDays);
    }
  }

  private static ControlCommand drawClose(RandomGenerator random, JobRegistry registry) {
    long closedDay =
        Math.max(
            PeriodTotalsJob.getLastClosedDay(JobVersions.getParameters(registry.getVersion())),
            FIRST_CLOSED_DAY.toEpochDay());
    String nextDate = LocalDate.ofEpochDay(closedDay + random.nextInt(10)).toString();
    JobParameters parameters = new JobParameters(Map.of(PeriodTotalsJob.CLOSED_THROUGH, nextDate));
    return JobCommands.createUpgrade(
        "close-" + random.nextLong(),
        JobUpgrade.newBuilder()
            .setVersion(
                JobVersions.createVersion(
                    registry.getVersion().getNumber() + 1, PeriodTotalsJob.NAME, "", parameters))
            .addLookupTableNames(PeriodTotalsJob.CYCLE_DAYS.name())
            .addLookupTableNames(CycleDayChanges.TABLE.name())
            .build());
  }

  private static ControlCommand drawChange(
      RandomGenerator random, JobRegistry registry, int partitionCount) {
    LocalDate date = FIRST_CLOSED_DAY.plusDays(List.of(10, 20, 31, 32).get(random.nextInt(4)));
    Columns rows = new Columns(CycleDayChanges.TABLE.getSchema(), 1);
    int rowIndex = rows.addRows(1);
    rows.setLong(0, rowIndex, Workload.getSubscriberId(random.nextInt(12)));
    rows.setLong(1, rowIndex, date.toEpochDay());
    rows.setString(2, rowIndex, date + "=" + CHANGED_CYCLE_DAY);
    return JobCommands.createLookupChunk(
        LookupChunks.encodeChunk(CycleDayChanges.TABLE, rows, partitionCount)
            .setJobVersionNumber(registry.getVersion().getNumber())
            .setLoadId("change-" + random.nextLong())
            .setLast(true)
            .setMerge(true)
            .build());
  }

  private static ControlCommand drawChunk(
      RandomGenerator random, JobRegistry registry, int partitionCount) {
    Columns rows = new Columns(PeriodTotalsJob.CYCLE_DAYS.getSchema(), 0);
    for (int count = random.nextInt(8); count > 0; count--) {
      int rowIndex = rows.addRows(1);
      rows.setLong(0, rowIndex, Workload.getSubscriberId(random.nextInt(12)));
      rows.setLong(1, rowIndex, CYCLE_DAYS[random.nextInt(CYCLE_DAYS.length)]);
    }
    LookupTableState table = registry.getTableState(PeriodTotalsJob.CYCLE_DAYS.name());
    boolean restart = table.getLoadId().isEmpty() || random.nextInt(8) == 0;
    return JobCommands.createLookupChunk(
        LookupChunks.encodeChunk(PeriodTotalsJob.CYCLE_DAYS, rows, partitionCount)
            .setJobVersionNumber(registry.getVersion().getNumber())
            .setLoadId(restart ? "load-" + random.nextLong() : table.getLoadId())
            .setChunkIndex(restart ? 0 : table.getNextChunkIndex())
            .setLast(random.nextBoolean())
            .setMerge(random.nextBoolean())
            .build());
  }
}
