package io.tallystream.simulation.model;

import static io.tallystream.simulation.model.SharedChargesJob.GROUP_ACCOUNT_COUNT;
import static io.tallystream.simulation.model.SharedChargesJob.LATENESS_MILLIS;
import static io.tallystream.simulation.model.SharedChargesJob.MAX_UNITS;
import static io.tallystream.simulation.model.SharedChargesJob.RATES;
import static io.tallystream.simulation.model.SharedChargesJob.SLIDE_MILLIS;
import static io.tallystream.simulation.model.SharedChargesJob.SUBSCRIBER_ACCOUNT_COUNT;
import static io.tallystream.simulation.model.SharedChargesJob.WINDOW_MILLIS;
import static io.tallystream.simulation.model.SharedChargesJob.getTimeToLiveMillis;
import static io.tallystream.simulation.model.SharedChargesJob.joinsRates;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.coordinator.metadata.jobs.JobRegistry;
import io.tallystream.engine.JobVersions;
import io.tallystream.engine.LookupChunks;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.simulation.workload.SentRecord;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The model of {@link SharedChargesJob}. Its operator loads rates and upgrades the job. */
public final class SharedChargesModel implements JobModel {
  private record Share(long account, long units) {}

  private record Session(long length, long lastUpdateMillis) {}

  private final boolean windowed;
  private final JobSchemas schemas;
  private final List<KeySweep> sweepsByPartition;
  private final Map<List<Object>, Long> centsByKey = new HashMap<>();
  private final Map<Long, Session> sessionsByAccount = new HashMap<>();

  /** Null until the first load. */
  private @Nullable Map<Object, Object> ratesByAccount;

  private final Set<SentRecord.Id> countedIds = new HashSet<>();

  private long versionNumber;
  private long watermarkMillis;
  private long expiryTimeMillis;
  private long expiryDelayMillis;

  public SharedChargesModel(boolean windowed, int partitionCount) {
    this.windowed = windowed;
    schemas = getJob().getSchemas();
    sweepsByPartition = Stream.generate(KeySweep::new).limit(partitionCount).toList();
  }

  @Override
  public Job getJob() {
    return parameters -> SharedChargesJob.definePipeline(windowed, 0);
  }

  @Override
  public Pipeline resolvePipeline(JobVersion version, ByteSlice jar) {
    return SharedChargesJob.definePipeline(windowed, version.getNumber());
  }

  @Override
  public void applyBatch(BatchHeader header, List<SentRecord> records, ExpectedOutput output) {
    for (ControlCommand command : header.getCommandsList()) {
      if (command.getType().equals(JobCommands.LOOKUP_TABLE)) {
        replaceRates(JobCommands.parseLookupChunk(command));
      }
    }
    watermarkMillis = header.hasWatermarkMillis() ? header.getWatermarkMillis() : Long.MIN_VALUE;
    expiryTimeMillis =
        header.hasTimes()
            ? header.getTimes().getExpiryTimeMillis() - header.getTimes().getKeyExpiryPauseMillis()
            : header.getCutTimeMillis();
    expiryDelayMillis = header.getTimes().getExpiryDelayMillis();
    // The previous version's time to live holds up to this batch.
    expireSessions();
    versionNumber = header.getJobVersion().getNumber();
    expireSessions();
    records.forEach(record -> applyRecord(record, output));
    if (windowed) {
      closeWindows(output);
    }
  }

  @Override
  public boolean hasCommands() {
    return true;
  }

  @Override
  public ControlCommand drawCommand(
      RandomGenerator random, JobRegistry registry, int partitionCount) {
    long number = registry.getVersion().getNumber();
    if (!joinsRates(number) || random.nextInt(3) == 0) {
      JobUpgrade.Builder upgrade =
          JobUpgrade.newBuilder()
              .setVersion(
                  JobVersions.createVersion(number + 1, "charges", "", JobParameters.EMPTY));
      if (joinsRates(number + 1)) {
        upgrade.addLookupTableNames(RATES.name());
      }
      return JobCommands.createUpgrade("upgrade-" + random.nextLong(), upgrade.build());
    }
    Columns rows = new Columns(RATES.getSchema(), 0);
    for (int account = 0; account < SUBSCRIBER_ACCOUNT_COUNT + GROUP_ACCOUNT_COUNT; account++) {
      if (random.nextInt(8) > 0) {
        int rowIndex = rows.addRows(1);
        rows.setLong(0, rowIndex, account);
        rows.setLong(1, rowIndex, random.nextInt(4));
      }
    }
    return JobCommands.createLookupChunk(
        LookupChunks.encodeChunk(RATES, rows, partitionCount)
            .setJobVersionNumber(number)
            .setLoadId("load-" + random.nextLong())
            .setLast(true)
            .build());
  }

  /** Returns the records that are in some total. */
  public Set<SentRecord.Id> getCountedIds() {
    return Collections.unmodifiableSet(countedIds);
  }

  private void replaceRates(LookupChunk chunk) {
    Map<Object, Object> rates = new HashMap<>();
    for (LookupChunk.PartitionRows part : chunk.getPartitionsList()) {
      Rows.decodeRows(RATES.getSchema(), part.getRows())
          .forEach(row -> rates.put(row.get(0), row.get(1)));
    }
    ratesByAccount = rates;
  }

  private void expireSessions() {
    sessionsByAccount
        .values()
        .removeIf(
            session ->
                expiryTimeMillis - expiryDelayMillis - session.lastUpdateMillis()
                    >= getTimeToLiveMillis(versionNumber));
  }

  private void applyRecord(SentRecord record, ExpectedOutput output) {
    SentRecord.Usage usage = record.getUsage();
    if (joinsRates(versionNumber) && ratesByAccount == null) {
      output.addReject(record, "lookup_table_not_loaded: rates");
      return;
    }
    if (!joinsRates(versionNumber) && windowed && listOpenWindows(usage).isEmpty()) {
      output.addReject(record, "late");
      return;
    }
    Map<Integer, List<Share>> sharesByPartition =
        Stream.of(
                new Share(
                    usage.subscriberId() % SUBSCRIBER_ACCOUNT_COUNT,
                    usage.uplinkBytes() % MAX_UNITS),
                new Share(
                    SUBSCRIBER_ACCOUNT_COUNT + usage.ratingGroup() % GROUP_ACCOUNT_COUNT,
                    usage.downlinkBytes() % MAX_UNITS))
            .collect(Collectors.groupingBy(share -> findPartition(share.account())));
    String prefix = sharesByPartition.size() > 1 ? "partial_record 1/2: " : "";
    for (List<Share> shares : sharesByPartition.values()) {
      applyShares(shares, record, output)
          .ifPresent(reason -> output.addReject(record, prefix + reason));
    }
  }

  /**
   * Applies one partition's shares of a record, and returns the reason under which it lists the
   * record.
   */
  private Optional<String> applyShares(
      List<Share> shares, SentRecord record, ExpectedOutput output) {
    if (shares.stream().anyMatch(share -> findRate(share).isEmpty())) {
      return Optional.of("lookup_key_absent: rates");
    }
    List<Long> windowStarts = listOpenWindows(record.getUsage());
    boolean charged = false;
    for (Share share : shares) {
      long rate = findRate(share).orElseThrow();
      if (rate == 0) {
        continue;
      }
      charged = true;
      if (windowed) {
        windowStarts.forEach(
            start -> addToWindow(List.of(share.account(), start), share.units() * rate, output));
      } else {
        addToSession(share.account(), share.units() * rate, output);
      }
    }
    if (charged && (!windowed || !windowStarts.isEmpty())) {
      countedIds.add(record.getId());
    }
    long missedCount = WINDOW_MILLIS / SLIDE_MILLIS - windowStarts.size();
    if (!windowed || !charged || missedCount == 0) {
      return Optional.empty();
    }
    return Optional.of(
        windowStarts.isEmpty()
            ? "late"
            : "partial_record: late for " + missedCount + " of its windows, counted in the others");
  }

  private Optional<Long> findRate(Share share) {
    return joinsRates(versionNumber)
        ? Optional.ofNullable((Long) Objects.requireNonNull(ratesByAccount).get(share.account()))
        : Optional.of(1L);
  }

  private void addToSession(long account, long cents, ExpectedOutput output) {
    long length = sessionsByAccount.getOrDefault(account, new Session(0, 0)).length() + 1;
    sessionsByAccount.put(account, new Session(length, expiryTimeMillis));
    List<Object> key = List.of(account);
    output.putRow(key, List.of(centsByKey.merge(key, cents, Long::sum), length));
  }

  private void addToWindow(List<Object> key, long cents, ExpectedOutput output) {
    sweepsByPartition
        .get(findPartition((long) key.get(0)))
        .touchKey(key, !centsByKey.containsKey(key));
    output.putRow(key, List.of(centsByKey.merge(key, cents, Long::sum)));
  }

  private void closeWindows(ExpectedOutput output) {
    long trigger =
        watermarkMillis == Long.MIN_VALUE ? 0 : (watermarkMillis - LATENESS_MILLIS) / SLIDE_MILLIS;
    for (KeySweep sweep : sweepsByPartition) {
      for (List<Object> key : sweep.removeFinalKeys(trigger, key -> isClosed((long) key.get(1)))) {
        output.putRow(key, List.of(Objects.requireNonNull(centsByKey.remove(key))));
      }
    }
  }

  private List<Long> listOpenWindows(SentRecord.Usage usage) {
    return LongStream.range(0, WINDOW_MILLIS / SLIDE_MILLIS)
        .mapToObj(index -> (usage.eventTime() / SLIDE_MILLIS - index) * SLIDE_MILLIS)
        .filter(start -> !isClosed(start))
        .toList();
  }

  private boolean isClosed(long startMillis) {
    return watermarkMillis >= startMillis + WINDOW_MILLIS + LATENESS_MILLIS;
  }

  private int findPartition(long account) {
    Columns row = new Columns(schemas.getKeySchema(), 1);
    row.setLong(0, row.addRows(1), account);
    return schemas.getPartition(row, 0, sweepsByPartition.size());
  }
}
