package io.tallystream.simulation.model;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.MutableRow;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.api.job.RecordStream;
import io.tallystream.coordinator.metadata.jobs.JobRegistry;
import io.tallystream.engine.JobVersions;
import io.tallystream.engine.operator.RowDigest;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.simulation.workload.SentRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The model of a job whose versions have different tariffs and defects. Of three versions, one has
 * poison records in both stages, one a predicate that throws an {@link Error} for some keys, which
 * only an upgrade ends, and one no defect. With two stages, the defects of the keyed functions are
 * in the second, which also refuses some records.
 */
public final class FaultyJobModel implements JobModel {
  private static final Field CENTS = Field.ofInteger("cents");
  private static final Field RECORD_COUNT = Field.ofInteger("record_count");
  private static final Field UNITS = Field.ofInteger("units");
  private static final Schema FORWARDED =
      Schema.of(UsageRecord.SUBSCRIBER_ID, UsageRecord.DOWNLINK_BYTES, UNITS);
  private static final long MAX_UNITS = 1_000;
  private static final long REFUSED_UNITS = 13;
  private static final long FAILING_KEY_MODULUS = 37;
  private static final long POISON_MODULUS = 1_499;

  private final Map<Long, List<Long>> totalsBySubscriber = new HashMap<>();

  private final Map<Long, Long> forwardedCountsBySubscriber = new HashMap<>();
  private final boolean hasTwoStages;

  public FaultyJobModel() {
    this(false);
  }

  public FaultyJobModel(boolean hasTwoStages) {
    this.hasTwoStages = hasTwoStages;
  }

  /** What the job's defects throw. */
  private static final class PlantedError extends Error {
    private static final long serialVersionUID = 1L;
  }

  @Override
  public Job getJob() {
    return parameters -> definePipeline(0);
  }

  @Override
  public Pipeline resolvePipeline(JobVersion version, ByteSlice jar) {
    return definePipeline(version.getNumber());
  }

  @Override
  public void applyBatch(BatchHeader header, List<SentRecord> records, ExpectedOutput output) {
    long versionNumber = header.getJobVersion().getNumber();
    for (SentRecord record : records) {
      SentRecord.Usage usage = record.getUsage();
      List<Long> totals = totalsBySubscriber.getOrDefault(usage.subscriberId(), List.of(0L, 0L));
      long cents = usage.uplinkBytes() % MAX_UNITS * (versionNumber + 1);
      if (isPoison(versionNumber, usage.uplinkBytes())) {
        output.addReject(record, formatReason("step 1 (withLong)"));
        continue;
      }
      if (isPoison(versionNumber, usage.downlinkBytes() % MAX_UNITS + totals.get(0))) {
        output.addReject(record, formatReason("the keyed function"));
        continue;
      }
      if (hasTwoStages) {
        output.putNamedRow(
            "forwarded",
            List.of(usage.subscriberId()),
            List.of(forwardedCountsBySubscriber.merge(usage.subscriberId(), 1L, Long::sum)));
        if (usage.uplinkBytes() % MAX_UNITS == REFUSED_UNITS) {
          output.addReject(record, formatRefusal(header, usage));
          continue;
        }
      }
      List<Long> next = List.of(totals.get(0) + cents, totals.get(1) + 1);
      totalsBySubscriber.put(usage.subscriberId(), next);
      output.putRow(List.of(usage.subscriberId()), next);
    }
  }

  @Override
  public boolean hasCommands() {
    return true;
  }

  @Override
  public boolean canFail() {
    return true;
  }

  @Override
  public boolean needsUpgrade(JobVersion version) {
    return hasFailingPredicate(version.getNumber());
  }

  @Override
  public ControlCommand drawCommand(
      RandomGenerator random, JobRegistry registry, int partitionCount) {
    long number = registry.getVersion().getNumber() + 1;
    return JobCommands.createUpgrade(
        "upgrade-" + random.nextLong(),
        JobUpgrade.newBuilder()
            .setVersion(JobVersions.createVersion(number, "faulty", "", JobParameters.EMPTY))
            .build());
  }

  private static String formatReason(String stepName) {
    return "poison_record: %s threw %s".formatted(stepName, PlantedError.class.getName());
  }

  private static String formatRefusal(BatchHeader header, SentRecord.Usage usage) {
    String reason = "partial_record: refused by stage 2: refused_units";
    if (header.getPlanVersion() < 5) {
      return reason;
    }
    Columns rows = new Columns(FORWARDED, 1);
    rows.setLong(0, rows.addRows(1), usage.subscriberId());
    rows.setLong(1, 0, usage.downlinkBytes());
    rows.setLong(2, 0, REFUSED_UNITS);
    return "%s (rows %07x)".formatted(reason, RowDigest.computeOrderedDigest(rows, 0) & 0xFFF_FFFF);
  }

  private static boolean isPoison(long versionNumber, long value) {
    return versionNumber % 3 == 0 && value % POISON_MODULUS == 7;
  }

  private static long checkValue(long versionNumber, long value) {
    if (isPoison(versionNumber, value)) {
      throw new PlantedError();
    }
    return value;
  }

  private static boolean hasFailingPredicate(long versionNumber) {
    return versionNumber % 3 == 1;
  }

  private Pipeline definePipeline(long versionNumber) {
    RecordStream records =
        Pipeline.readFrom(UsageRecord.SCHEMA)
            .withLong(
                UNITS,
                row ->
                    checkValue(versionNumber, row.getLong(UsageRecord.UPLINK_BYTES)) % MAX_UNITS);
    if (!hasTwoStages) {
      return defineTotals(records, versionNumber);
    }
    return records
        .keyBy(UsageRecord.SUBSCRIBER_ID)
        .process(
            List.of(RECORD_COUNT),
            List.of(),
            (row, state) -> {
              state.addLong(RECORD_COUNT, 1);
              MutableRow target = state.forwardRow();
              FORWARDED.fields().forEach(field -> target.setLong(field, row.getLong(field)));
            })
        .nameOutput("forwarded")
        .forwardTo(defineTotals(Pipeline.readFrom(FORWARDED), versionNumber));
  }

  private Pipeline defineTotals(RecordStream rows, long versionNumber) {
    return rows.keyBy(UsageRecord.SUBSCRIBER_ID)
        .process(
            List.of(CENTS, RECORD_COUNT),
            List.of(),
            (row, state) -> {
              state.addLong(RECORD_COUNT, 1);
              checkValue(
                  versionNumber,
                  row.getLong(UsageRecord.DOWNLINK_BYTES) % MAX_UNITS + state.getLong(CENTS));
              if (hasTwoStages && row.getLong(UNITS) == REFUSED_UNITS) {
                throw new RecordRejectedException("refused_units");
              }
              state.addLong(CENTS, row.getLong(UNITS) * (versionNumber + 1));
            })
        .finalizeWhen(
            key -> {
              if (hasFailingPredicate(versionNumber)
                  && key.getLong(CENTS) % FAILING_KEY_MODULUS == 1) {
                throw new PlantedError();
              }
              return false;
            });
  }
}
