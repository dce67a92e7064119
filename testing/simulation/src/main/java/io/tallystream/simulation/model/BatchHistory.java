package io.tallystream.simulation.model;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.RejectFilter;
import io.tallystream.protocol.site.Placeholder;
import io.tallystream.simulation.workload.RecordHistory;
import io.tallystream.simulation.workload.SentRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Every plan that a coordinator has applied, with the output that the model expects of it. */
public final class BatchHistory {
  private static final long YEAR_2001_MILLIS = 978_307_200_000L;

  /** The stored size of a reject that has an entry of its own, without its reason. */
  private static final int MAX_REJECT_BYTES = 100;

  private final RecordHistory records;
  private final JobModel model;
  private final ExclusionModel exclusions;
  private final KafkaTopicHistory kafkaTopics = new KafkaTopicHistory();
  private final List<BatchPlan> plans = new ArrayList<>();
  private final List<ExpectedOutput> outputs = new ArrayList<>(List.of(new ExpectedOutput(null)));
  private final Map<SegmentId, IntervalSet> plannedBlocksBySegment = new HashMap<>();
  private final Map<Long, BatchPlan> plansByHash = new HashMap<>();

  /** By batch, from 1: the accepted records, and the rejects that no function causes. */
  private final List<List<SentRecord>> acceptedRecords = new ArrayList<>();

  private final List<ExpectedOutput> exclusionOutputs = new ArrayList<>();
  private long releasedBatch;

  public BatchHistory(
      RecordHistory records,
      JobModel model,
      BlockContents blocks,
      LongSupplier clock,
      Consumer<UnverifiedDuplicate> unverifiedCheck) {
    exclusions = new ExclusionModel(records, blocks, clock, unverifiedCheck);
    this.records = records;
    this.model = model;
  }

  /** Passes every id of {@code runs}, with the latest event time of its run. */
  public static void visitIds(RunList runs, ObjLongConsumer<SentRecord.Id> visitor) {
    for (int index = 0; index < runs.getRunCount(); index++) {
      for (long offset = 0; offset < runs.getCount(index); offset++) {
        visitor.accept(
            new SentRecord.Id(
                runs.getSiteId(index),
                runs.getStreamId(index),
                runs.getFirstSequence(index) + offset),
            runs.getMaxEventTime(index));
      }
    }
  }

  public static void visitIds(ByteString encodedRuns, ObjLongConsumer<SentRecord.Id> visitor) {
    visitIds(RunList.decodeRuns(encodedRuns), visitor);
  }

  public RecordHistory getRecords() {
    return records;
  }

  public KafkaTopicHistory getKafkaTopics() {
    return kafkaTopics;
  }

  public ExclusionModel getExclusions() {
    return exclusions;
  }

  public long getPlannedBatch() {
    return plans.size();
  }

  public BatchPlan getPlan(long batch) {
    return plans.get((int) batch - 1);
  }

  /** Passes the segment and the index of every block of {@code batch}. */
  public void visitBlocks(long batch, ObjLongConsumer<SegmentId> visitor) {
    for (PlanRange range : getPlan(batch).getRangesList()) {
      BlockInterval blocks = range.getBlocks();
      for (long index = blocks.getStart(); index < blocks.getEnd(); index++) {
        visitor.accept(SegmentId.fromProto(blocks.getSegment()), index);
      }
    }
  }

  /** Returns the current or a replaced plan, or null if no coordinator had one with this hash. */
  public @Nullable BatchPlan findPlan(long planHash) {
    return plansByHash.get(planHash);
  }

  /** Returns the latest batch with a publish intent. Its plan and the earlier ones are final. */
  public long getIntentBatch() {
    return outputs.size() - 1L;
  }

  /** Returns the output of {@code batch}, which must have an intent; that of batch 0 is empty. */
  public ExpectedOutput getExpectedOutput(long batch) {
    if (batch > getIntentBatch()) {
      throw new AssertionError(
          "batch=%d is visible, but intentBatch=%d".formatted(batch, getIntentBatch()));
    }
    return outputs.get((int) batch);
  }

  public boolean hasRejects(long batch) {
    return !getExpectedOutput(batch).getRejects().isEmpty();
  }

  /** Returns an upper bound on the stored size of all dismissed rejects. */
  public long computeMaxDismissedBytes() {
    List<RejectFilter> dismissals =
        plans.subList(0, (int) getIntentBatch()).stream()
            .flatMap(plan -> RejectFilters.listDismissals(plan.getManifest().getHeader()).stream())
            .toList();
    return LongStream.rangeClosed(1, getIntentBatch())
        .filter(
            batch ->
                dismissals.stream().anyMatch(filter -> RejectFilters.coversBatch(filter, batch)))
        .mapToObj(this::getExpectedOutput)
        .flatMap(output -> output.getRejects().stream())
        .mapToLong(row -> MAX_REJECT_BYTES + row.get(row.size() - 1).toString().length())
        .sum();
  }

  /** Returns the reason of every expected reject. */
  public List<Object> listRejectReasons() {
    return outputs.stream()
        .flatMap(output -> output.getRejects().stream())
        .map(row -> row.get(row.size() - 1))
        .toList();
  }

  public long countUnfinishedSweeps() {
    return outputs.stream().filter(ExpectedOutput::hasUnfinishedSweep).count();
  }

  public IntervalSet getPlannedBlocks(SegmentId segment) {
    return plannedBlocksBySegment.computeIfAbsent(segment, key -> new IntervalSet());
  }

  /** Returns the latest batch that a committed release covers. */
  public long getReleasedBatch() {
    return releasedBatch;
  }

  public void setReleasedBatch(long batch) {
    releasedBatch = batch;
  }

  /** Appends the plan of the next batch, whose blocks must hold only records that were sent. */
  public void addPlan(BatchPlan plan) {
    plans.add(plan);
    plansByHash.put(plan.getManifest().getHeader().getPlanHash(), plan);
    for (PlanRange range : plan.getRangesList()) {
      BlockInterval blocks = range.getBlocks();
      getPlannedBlocks(SegmentId.fromProto(blocks.getSegment()))
          .addInterval(blocks.getStart(), blocks.getEnd());
    }
    ExpectedOutput output = new ExpectedOutput(null);
    exclusionOutputs.add(output);
    acceptedRecords.add(exclusions.applyPlan(plan, output));
  }

  /** Remembers an earlier version of a batch's plan. */
  public void addReplacedPlan(BatchPlan plan) {
    plansByHash.put(plan.getManifest().getHeader().getPlanHash(), plan);
  }

  public void replacePlan(BatchPlan plan) {
    BatchHeader header = plan.getManifest().getHeader();
    plans.set((int) header.getBatch() - 1, plan);
    plansByHash.put(header.getPlanHash(), plan);
  }

  /** Applies the batch after {@link #getIntentBatch} to the model. */
  public void addIntent() {
    int index = (int) getIntentBatch();
    BatchPlan plan = plans.get(index);
    ExpectedOutput output = new ExpectedOutput(outputs.get(index));
    outputs.add(output);
    output.getRejects().addAll(exclusionOutputs.get(index).getRejects());
    List<SentRecord> accepted = acceptedRecords.get(index);
    List<SentRecord> jobInput = new ArrayList<>();
    long maxEventTimeMillis = plan.getManifest().getHeader().getTimes().getMaxEventTimeMillis();
    for (SentRecord record : accepted) {
      Placeholder placeholder = record.getPlaceholder();
      if (placeholder == null && kafkaTopics.isExcluded(record.getId(), index + 1L)) {
        output.addReject(record, "offset_not_admitted");
      } else if (placeholder == null && record.getUsage().eventTime() < YEAR_2001_MILLIS) {
        output.addReject(
            record,
            "implausible_time: epoch seconds instead of milliseconds, or a clock reset to 1970");
      } else if (placeholder == null && record.getUsage().eventTime() > maxEventTimeMillis) {
        output.addReject(record, "implausible_time: over a day ahead; a wrong clock or unit");
      } else if (placeholder == null) {
        jobInput.add(record);
      } else if (!placeholder.reason().isEmpty()) {
        output.addReject(record, "source_error: " + placeholder.reason());
      }
    }
    model.applyBatch(plan.getManifest().getHeader(), jobInput, output);
  }
}
