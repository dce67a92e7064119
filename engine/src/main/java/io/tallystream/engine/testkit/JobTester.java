package io.tallystream.engine.testkit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.api.job.Window;
import io.tallystream.engine.JobCompiler;
import io.tallystream.engine.JobVersions;
import io.tallystream.engine.LookupChunks;
import io.tallystream.engine.PartitionState;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SplitRecords;
import io.tallystream.protocol.config.EventTimeLimits;
import io.tallystream.protocol.events.EventChunks;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.EventChunk;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.SplitOutcomes;
import io.tallystream.protocol.time.StreamTimes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs a job on the production engine in the calling thread. Every batch is also recomputed from a
 * checkpoint, so a nondeterministic job fails the test.
 *
 * <p>A row is a list with a {@code Long} for an integer field, an {@code Instant} for a timestamp,
 * a {@code LocalDate} for a date, and a {@code String} for a string or digits field. Records get
 * {@code site_id} 0, {@code stream_id} 0 and sequences from 0.
 */
public final class JobTester {
  /**
   * What one batch wrote to the ledger.
   *
   * @param changedRows the new values of the keys that changed
   * @param finalRows the last values of the keys that left the state
   * @param rejects the record id, the input fields and the reason
   */
  public record BatchResult(
      List<List<Object>> changedRows,
      List<List<Object>> finalRows,
      List<List<Object>> rejects,
      long processedCount,
      long filteredCount) {
    public List<String> getRejectReasons() {
      return rejects.stream().map(row -> (String) row.get(row.size() - 1)).toList();
    }
  }

  private static final int PARTITIONS_PER_STAGE = 3;
  private static final int FRAME_RECORD_COUNT = 50;

  private JobSchemas schemas;
  private final int partitionCount;
  private final LocalRunner runner;
  private Columns pendingRecords;
  private final List<Pipeline> versions = new ArrayList<>();
  private final Map<Integer, Map<List<Object>, List<Object>>> rowsByStage = new LinkedHashMap<>();
  private final BatchHeader.Builder nextHeader =
      BatchHeader.newBuilder().setBatch(1).setPlanVersion(5);
  private final List<EventChunk> eventChunks = new ArrayList<>();
  private final StreamTimes streamTimes = new StreamTimes();
  private JobParameters parameters;
  private long nextSequence;

  public JobTester(Job job, Instant startTime) {
    this(job, startTime, Map.of());
  }

  /** Throws {@link IllegalArgumentException} if the job's expiry does not name its fields. */
  public JobTester(Job job, Instant startTime, Map<String, String> parameterValues) {
    this(job, startTime, new JobParameters(parameterValues));
    JobVersions.checkResetsAreNamed(versions.get(0));
  }

  /** Runs a job that an earlier release has accepted. */
  JobTester(Job job, Instant startTime, JobParameters parameters) {
    this.parameters = parameters;
    Pipeline pipeline = job.definePipeline(parameters);
    versions.add(pipeline);
    schemas = pipeline.getSchemas();
    partitionCount = PARTITIONS_PER_STAGE * schemas.getStageCount();
    pendingRecords = new Columns(schemas.inputSchema(), 0);
    runner =
        new LocalRunner(
            JobCompiler.compileVersions(
                pipeline,
                (version, jar) -> versions.get((int) version.getNumber()),
                partitionCount),
            partitionCount);
    nextHeader.setCutTimeMillis(startTime.toEpochMilli());
  }

  /** Returns {@code values} as a row, with each {@code Integer} widened to a {@code Long}. */
  public static List<Object> createRow(Object... values) {
    return Arrays.stream(values)
        .map(value -> value instanceof Integer number ? (Object) number.longValue() : value)
        .toList();
  }

  /** Adds a record, with one value per input field, to the next batch. */
  public JobTester addRecord(Object... values) {
    RowValues.appendRow(createRow(values), pendingRecords);
    return this;
  }

  /** Moves the plan time of the following batches forward. */
  public JobTester advanceTime(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("duration=%s must not be negative".formatted(duration));
    }
    nextHeader.setCutTimeMillis(nextHeader.getCutTimeMillis() + duration.toMillis());
    return this;
  }

  /** Replaces the content of {@code table} from the next batch on. */
  public JobTester loadLookupTable(LookupTable table, List<List<Object>> rows) {
    Columns columns = new Columns(table.getSchema(), 0);
    rows.forEach(row -> RowValues.appendRow(row, columns));
    LookupChunk chunk =
        LookupChunks.encodeChunk(table, columns, partitionCount).setLast(true).build();
    nextHeader.addCommands(JobCommands.createLookupChunk(chunk));
    if (!nextHeader.getLoadedTableNamesList().contains(table.name())) {
      nextHeader.addLoadedTableNames(table.name());
    }
    return this;
  }

  /**
   * Switches to {@code job}, with changed parameters, from the next batch on.
   *
   * @throws IllegalArgumentException if a cluster would refuse the upgrade
   */
  public JobTester upgradeJob(Job job, Map<String, String> parameterChanges) {
    JobParameters nextParameters = parameters.withChanges(parameterChanges);
    Pipeline pipeline = job.definePipeline(nextParameters);
    job.checkParameterChange(parameters, nextParameters);
    Pipeline current = versions.get(versions.size() - 1);
    JobVersions.checkCompatible(current, pipeline);
    if (!JobVersions.resetsUnnamedFields(current)) {
      JobVersions.checkResetsAreNamed(pipeline);
    }
    parameters = nextParameters;
    JobSchemas next = pipeline.getSchemas();
    schemas = versions.get(0).getSchemas().evolveSchemas(next.inputSchema(), next.outputSchema());
    EncodedRows earlierRecords = RowCodec.encodeRows(pendingRecords);
    pendingRecords = new Columns(schemas.inputSchema(), 0);
    RowCodec.appendRows(earlierRecords, pendingRecords);
    nextHeader.setJobVersion(JobVersion.newBuilder().setNumber(versions.size()));
    versions.add(pipeline);
    return this;
  }

  /** Runs one batch of the records that were added since the last one. */
  public BatchResult runBatch() {
    TestRange range = TestRange.encodeRange(0, 0, nextSequence, pendingRecords, FRAME_RECORD_COUNT);
    BatchHeader header = createHeader();
    List<PartitionOutput> outputs = runner.runBatch(header, List.of(range));
    streamTimes.addBatch(header.getCutTimeMillis(), header.getTimes(), listRuns());
    nextHeader.setBatch(nextHeader.getBatch() + 1).clearCommands();
    nextSequence += pendingRecords.getRowCount();
    pendingRecords.clear();
    List<List<Object>> changedRows = new ArrayList<>();
    List<List<Object>> finalRows = new ArrayList<>();
    List<List<Object>> rejects = new ArrayList<>();
    List<EncodedRows> splitRecords = new ArrayList<>();
    long processedCount = 0;
    long filteredCount = 0;
    for (PartitionOutput output : outputs) {
      splitRecords.add(output.getSplitRecords());
      eventChunks.addAll(output.getEventsList());
      processedCount += output.getTotals().getProcessed();
      filteredCount += output.getTotals().getFiltered();
      changedRows.addAll(storeRows(output.getPartition(), output.getRows()));
      finalRows.addAll(storeRows(output.getPartition(), output.getFinalRows()));
      rejects.addAll(RowValues.decodeRows(schemas.getRejectSchema(), output.getRejects()));
    }

    for (SplitOutcomes.Site site : SplitRecords.settleRecords(splitRecords).getSitesList()) {
      processedCount -= site.getRejectedCount() + site.getFilteredCount();
      filteredCount += site.getFilteredCount();
    }
    return new BatchResult(changedRows, finalRows, rejects, processedCount, filteredCount);
  }

  /** Returns the latest row of every key, as the ledger would, in no particular order. */
  public List<List<Object>> getLedgerRows() {
    return List.copyOf(getRowsByKey(schemas).values());
  }

  /** Returns {@link #getLedgerRows()} of the stage that {@link Pipeline#nameOutput} has named. */
  public List<List<Object>> getLedgerRows(String outputName) {
    JobSchemas stage =
        schemas
            .findTableOutput(outputName)
            .orElseThrow(
                () -> new IllegalArgumentException("no stage has outputName=" + outputName));
    return List.copyOf(getRowsByKey(stage).values());
  }

  /** Returns the events of all batches so far, without their ids, in the order of those ids. */
  public List<List<Object>> getEvents(String outputName) {
    EventOutput output =
        schemas
            .findEventOutput(outputName)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "emitTo does not declare outputName=" + outputName));
    return eventChunks.stream()
        .filter(chunk -> chunk.getOutputName().equals(outputName))
        .flatMap(
            chunk -> RowValues.decodeRows(output.schema(), EventChunks.getRows(chunk)).stream())
        .toList();
  }

  /** Returns the number of keys that the workers would hold. */
  public long getKeyCount() {
    return runner.getStates().stream().mapToLong(PartitionState::getKeyCount).sum();
  }

  /** Makes the following batches follow the rules of {@code planVersion}. */
  void setPlanVersion(int planVersion) {
    nextHeader.setPlanVersion(planVersion);
  }

  /** A test whose plan time is before the least event time has no lower limit. */
  private BatchHeader createHeader() {
    long timeMillis = nextHeader.getCutTimeMillis();
    TimeOptions options = TimeOptions.parseOptions(parameters);
    BatchTimes.Builder times =
        BatchTimes.newBuilder()
            .setExpiryTimeMillis(timeMillis)
            .setEarliestArrivalMillis(timeMillis)
            .setLatestArrivalMillis(timeMillis);
    EventTimeLimits.applyOptions(times, options);
    if (timeMillis < options.minEventTimeMillis()) {
      times.setMinEventTimeMillis(Window.START.minimum());
    }
    streamTimes
        .computeWatermark(times.build(), 0)
        .map(StreamTimes.Watermark::timeMillis)
        .filter(next -> !nextHeader.hasWatermarkMillis() || next > nextHeader.getWatermarkMillis())
        .ifPresent(nextHeader::setWatermarkMillis);
    return nextHeader.setTimes(times).setRangeCount(1).build();
  }

  /** Returns one run for each pending record. */
  private RunList listRuns() {
    RunList runs = new RunList();
    int timeField = schemas.inputSchema().findEventTimeIndex();
    for (int index = 0; timeField >= 0 && index < pendingRecords.getRowCount(); index++) {
      runs.addRun(0, 0, nextSequence + index, 1, pendingRecords.getLong(timeField, index));
    }
    return runs;
  }

  private Map<List<Object>, List<Object>> getRowsByKey(JobSchemas stage) {
    return rowsByStage.computeIfAbsent(stage.stageIndex(), index -> new LinkedHashMap<>());
  }

  /** Stores a partition's rows, and returns them if they belong to the default output. */
  private List<List<Object>> storeRows(int partition, EncodedRows encoded) {
    JobSchemas stage = schemas.selectPartition(partition, partitionCount);
    List<List<Object>> rows = RowValues.decodeRows(stage.outputSchema(), encoded);
    rows.forEach(row -> getRowsByKey(stage).put(row.subList(0, stage.keyFieldCount()), row));
    return stage.stageIndex() == schemas.stageIndex() ? rows : List.of();
  }
}
