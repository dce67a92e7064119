package io.tallystream.simulation.model;

import static io.tallystream.metering.UsageRecord.DOWNLINK_BYTES;
import static io.tallystream.metering.UsageRecord.EVENT_TIME;
import static io.tallystream.metering.UsageRecord.MAX_VOLUME_BYTES;
import static io.tallystream.metering.UsageRecord.RATING_GROUP;
import static io.tallystream.metering.UsageRecord.SUBSCRIBER_ID;
import static io.tallystream.metering.UsageRecord.UPLINK_BYTES;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Window;
import io.tallystream.coordinator.metadata.jobs.JobRegistry;
import io.tallystream.engine.JobVersions;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.schema.SchemaVersions;
import io.tallystream.simulation.workload.SentRecord;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A user's job and its model: a filter, a string key, event-time windows and a user-defined
 * aggregate. Its operator upgrades the code. A version's JAR is one byte, the rating group that the
 * version filters out, so a worker that ran a batch without fetching it would give other rows.
 */
public final class WindowedUsageModel implements JobModel {
  private static final Field NAME = Field.ofString("name");
  private static final Field RECORD_COUNT = Field.ofInteger("record_count");
  private static final long WINDOW_MILLIS = 5_000;
  private static final long LATENESS_MILLIS = 3_000;
  private static final int GROUP_COUNT = 4;

  private final FinalizingSums sums;
  private long leastWatermarkMillis = Long.MIN_VALUE;

  public WindowedUsageModel(int partitionCount) {
    sums = new FinalizingSums(getJob().getSchemas(), partitionCount);
  }

  @Override
  public Job getJob() {
    return parameters -> definePipeline(getFilteredGroup(0), 0);
  }

  @Override
  public Pipeline resolvePipeline(JobVersion version, ByteSlice jar) {
    return definePipeline(jar.toByteArray()[0], version.getNumber());
  }

  @Override
  public void applyBatch(BatchHeader header, List<SentRecord> records, ExpectedOutput output) {
    // The invariant OnlySendersMakeRecordsLate checks the watermark against what the sites sent.
    long watermarkMillis =
        header.hasWatermarkMillis() ? header.getWatermarkMillis() : Long.MIN_VALUE;
    if (watermarkMillis < leastWatermarkMillis || watermarkMillis > header.getCutTimeMillis()) {
      throw new AssertionError(
          "watermarkMillis=%d of batch=%d must be between %d and the cut time"
              .formatted(watermarkMillis, header.getBatch(), leastWatermarkMillis));
    }
    leastWatermarkMillis = watermarkMillis;
    for (SentRecord record : records) {
      SentRecord.Usage usage = record.getUsage();
      if (usage.ratingGroup() == getFilteredGroup(header.getJobVersion().getNumber())
          || UsageSums.rejectIfTooLarge(record, output)) {
        continue;
      }
      long startMillis = usage.eventTime() / WINDOW_MILLIS * WINDOW_MILLIS;
      if (isClosed(startMillis, watermarkMillis)) {
        output.addReject(record, "late");
      } else {
        sums.addRecord(
            List.of(Digits.decodeDigits(usage.subscriberId()), startMillis), record, output);
      }
    }
    long sweepTrigger =
        header.hasWatermarkMillis() ? (watermarkMillis - LATENESS_MILLIS) / WINDOW_MILLIS : 0;
    sums.finalizeKeys(sweepTrigger, key -> isClosed((long) key.get(1), watermarkMillis), output);
  }

  @Override
  public boolean hasCommands() {
    return true;
  }

  @Override
  public boolean appendsFields() {
    return true;
  }

  @Override
  public ControlCommand drawCommand(
      RandomGenerator random, JobRegistry registry, int partitionCount) {
    long number = registry.getVersion().getNumber() + 1;
    ByteString jar = ByteString.copyFrom(new byte[] {(byte) getFilteredGroup(number)});
    String jarHash = JobCommands.computeJarHash(ByteStrings.toSlice(jar));
    JobUpgrade upgrade =
        JobUpgrade.newBuilder()
            .setVersion(JobVersions.createVersion(number, "windows", jarHash, JobParameters.EMPTY))
            .setJar(jar)
            .build();
    return JobCommands.createUpgrade(
        "upgrade-" + random.nextLong(),
        SchemaVersions.attachSchemas(
                upgrade,
                registry.getVersion(),
                definePipeline(0, number - 1).getSchemas(),
                definePipeline(0, number).getSchemas())
            .build());
  }

  private static long getFilteredGroup(long versionNumber) {
    return 1 + versionNumber % GROUP_COUNT;
  }

  private static boolean isClosed(long startMillis, long watermarkMillis) {
    return watermarkMillis >= startMillis + WINDOW_MILLIS + LATENESS_MILLIS;
  }

  /** Version 1 appends a number, 2 a string, and 3 widens the number's range. */
  private static Schema createInputSchema(long versionNumber) {
    List<Field> addedFields =
        List.of(
            Field.ofInteger("rat_type", 0, versionNumber < 3 ? 9 : 255).asOptional(),
            Field.ofString("apn").asOptional());
    return UsageRecord.SCHEMA.appendFields(addedFields.stream().limit(versionNumber).toList());
  }

  private static Pipeline definePipeline(long filteredGroup, long versionNumber) {
    return Pipeline.readFrom(createInputSchema(versionNumber))
        .filter(row -> row.getLong(RATING_GROUP) != filteredGroup)
        .rejectIf(
            row ->
                Math.max(row.getLong(UPLINK_BYTES), row.getLong(DOWNLINK_BYTES)) > MAX_VOLUME_BYTES,
            "volume_too_large")
        .withString(NAME, row -> row.getString(SUBSCRIBER_ID))
        .keyBy(NAME)
        .aggregate(
            Window.ofTumbling(
                EVENT_TIME, Duration.ofMillis(WINDOW_MILLIS), Duration.ofMillis(LATENESS_MILLIS)),
            Aggregate.sum(UPLINK_BYTES),
            Aggregate.sum(DOWNLINK_BYTES),
            Aggregate.ofFunction(
                List.of(RECORD_COUNT), List.of(), (row, state) -> state.addLong(RECORD_COUNT, 1)));
  }
}
