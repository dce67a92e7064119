package io.tallystream.simulation.model;

import static io.tallystream.metering.UsageRecord.EVENT_TIME;
import static io.tallystream.metering.UsageRecord.SUBSCRIBER_ID;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.KeyBound;
import io.tallystream.api.job.Pipeline;
import io.tallystream.coordinator.metadata.jobs.JobRegistry;
import io.tallystream.engine.JobVersions;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.simulation.workload.SentRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Counts the records of each subscriber and period in a private field, and those of the latest
 * session in a field that expires by event time. Each upgrade finalizes other subscribers, reopens
 * the previous ones, and may close periods.
 */
public final class ClosingCountsModel implements JobModel {
  private record Counts(long recordCount, long sessionLength, long latestMillis) {
    List<Long> listOutputs() {
      return List.of(recordCount, sessionLength);
    }
  }

  private static final Field PERIOD = Field.ofInteger("period");
  private static final Field COUNT = Field.ofInteger("count");
  private static final Field SESSION_LENGTH = Field.ofInteger("session_length");
  private static final Field PRIVATE_COUNT = Field.ofInteger("private_count");
  private static final long PERIOD_MILLIS = 8_000;
  private static final long SESSION_GAP_MILLIS = 500;

  private final JobSchemas schemas = getJob().getSchemas();
  private final List<KeySweep> sweepsByPartition;
  private final Map<List<Object>, Counts> countsByKey = new HashMap<>();
  private long currentPeriod;

  public ClosingCountsModel(int partitionCount) {
    sweepsByPartition = Stream.generate(KeySweep::new).limit(partitionCount).toList();
  }

  @Override
  public Job getJob() {
    return parameters -> definePipeline(0, parameters);
  }

  @Override
  public Pipeline resolvePipeline(JobVersion version, ByteSlice jar) {
    return definePipeline(version.getNumber(), JobVersions.getParameters(version));
  }

  @Override
  public void applyBatch(BatchHeader header, List<SentRecord> records, ExpectedOutput output) {
    JobVersion version = header.getJobVersion();
    long lastClosedPeriod = getLastClosedPeriod(version);
    currentPeriod = header.getCutTimeMillis() / PERIOD_MILLIS;
    for (SentRecord record : records) {
      SentRecord.Usage usage = record.getUsage();
      long period = usage.eventTime() / PERIOD_MILLIS;
      if (period <= lastClosedPeriod || isFinal(usage.subscriberId(), version.getNumber())) {
        output.addReject(record, "key_finalized");
      } else {
        countRecord(List.of(usage.subscriberId(), period), usage.eventTime(), output);
      }
    }
    for (KeySweep sweep : sweepsByPartition) {
      sweep
          .removeFinalKeys(version.getNumber(), key -> (long) key.get(1) <= lastClosedPeriod)
          .forEach(
              key ->
                  output.putRow(
                      key, Objects.requireNonNull(countsByKey.remove(key)).listOutputs()));
      if (sweep.isSweeping()) {
        output.markUnfinishedSweep();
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
    JobVersion version = registry.getVersion();
    long period = Math.max(getLastClosedPeriod(version), currentPeriod - random.nextInt(4));
    JobParameters parameters =
        new JobParameters(Map.of(KeyBound.CLOSED_THROUGH, Long.toString(period)));
    JobVersion next = JobVersions.createVersion(version.getNumber() + 1, "counts", "", parameters);
    return JobCommands.createUpgrade(
        "close-" + random.nextLong(), JobUpgrade.newBuilder().setVersion(next).build());
  }

  private void countRecord(List<Object> key, long timeMillis, ExpectedOutput output) {
    Counts previous = countsByKey.getOrDefault(key, new Counts(0, 0, timeMillis));
    boolean startsSession = timeMillis - previous.latestMillis() >= SESSION_GAP_MILLIS;
    Counts next =
        new Counts(
            previous.recordCount() + 1,
            startsSession ? 1 : previous.sessionLength() + 1,
            Math.max(timeMillis, previous.latestMillis()));
    sweepsByPartition
        .get(Rows.findPartition(schemas, key, sweepsByPartition.size()))
        .touchKey(key, countsByKey.put(key, next) == null);
    output.putRow(key, next.listOutputs());
  }

  private static long getLastClosedPeriod(JobVersion version) {
    return JobVersions.getParameters(version)
        .findValue(KeyBound.CLOSED_THROUGH, Long::parseLong)
        .orElse(0L);
  }

  private static boolean isFinal(long subscriberId, long versionNumber) {
    return subscriberId % 4 == versionNumber % 5;
  }

  private static Pipeline definePipeline(long versionNumber, JobParameters parameters) {
    return Pipeline.readFrom(UsageRecord.SCHEMA)
        .withLong(PERIOD, row -> row.getLong(EVENT_TIME) / PERIOD_MILLIS)
        .keyBy(SUBSCRIBER_ID, PERIOD)
        .process(
            List.of(COUNT, SESSION_LENGTH),
            List.of(PRIVATE_COUNT),
            (row, state) ->
                state.setLong(COUNT, state.addLong(PRIVATE_COUNT, 1)).addLong(SESSION_LENGTH, 1))
        .expireAfterEventTime(EVENT_TIME, Duration.ofMillis(SESSION_GAP_MILLIS), SESSION_LENGTH)
        .finalizeWhen(key -> isFinal(key.getLong(SUBSCRIBER_ID), versionNumber))
        .closeBy(PERIOD, parameters);
  }
}
