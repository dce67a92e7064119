package io.tallystream.coordinator.leader.planning;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.scheduling.StateMemoryPolicy;
import io.tallystream.coordinator.leader.state.BlockDirectory.SegmentView;
import io.tallystream.coordinator.leader.state.BlockDirectory.Span;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.RunCollector.PendingBlock;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.HoldView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.plans.SegmentBlocks;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.AllocatedRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.ToLongFunction;

/** Selects the durable, unplanned blocks of one batch and groups them into ranges. */
record BlockSelector(ClusterState state, Metadata metadata) {
  /**
   * The input of a batch.
   *
   * @param byteCount the size of the blocks in {@code ranges}
   * @param capped whether a limit left a backlog for the next batch
   */
  record Selection(List<AllocatedRange> ranges, long byteCount, boolean capped) {}

  private record SelectedRange(AllocatedRange.Builder builder, long recordCount) {}

  /** A segment's candidate blocks, of which the first {@code selectedCount} are in the batch. */
  private static final class Candidates {
    final SegmentId segment;
    final List<PendingBlock> blocks = new ArrayList<>();

    /** The indexes at which the live replicas change so that none has the preceding blocks too. */
    final List<Long> rangeBoundaries = new ArrayList<>();

    int selectedCount;

    Candidates(SegmentId segment) {
      this.segment = segment;
    }
  }

  /**
   * The intervals of the id index that one allocation may add or overlap. It bounds the exclusions,
   * which the main loop records, and the delay of the next allocation; see journal/id-index.md.
   */
  private static final long MAX_INDEX_INTERVALS = 45_000;

  Selection selectBlocks(long maxRecordCount, long maxByteCount) {
    boolean hasWindowedBacklog =
        hasWindows()
            && StateMemoryPolicy.hasLongBacklog(
                state, BatchLimits.computeLimits(state).windowRecordCount());
    if (hasWindowedBacklog) {
      state.runs.ignoreDuplicateEventTimes(MAX_INDEX_INTERVALS);
    }
    List<Candidates> segments = listCandidates();
    Optional<MapOutputLimits> outputLimits = MapOutputLimits.computeLimits(state);
    long recordBudget =
        Math.min(
            Math.min(maxRecordCount, new ReduceLimits(state, metadata).computeMaxRecordCount()),
            outputLimits.map(MapOutputLimits::getMaxBatchRecords).orElse(Long.MAX_VALUE));
    long weightedRecordBudget = StateMemoryPolicy.countFittingRecords(state, metadata);
    long keysPerRecord = StateMemoryPolicy.computeKeysPerRecord(state);
    long runBudget = getRunBudget();
    long byteBudget = maxByteCount;
    long intervalBudget = MAX_INDEX_INTERVALS;
    ToLongFunction<RunList> workEstimator = metadata.getSequenceIndex().createWorkEstimator();
    Queue<Candidates> priorityTurns =
        hasWindowedBacklog ? prioritizeOldBlocks(segments) : new ArrayDeque<>();
    // Segments take turns, from a rotating start, so that a capped batch is fair to all of them.
    Queue<Candidates> rotation = new ArrayDeque<>();
    for (int offset = 0; offset < segments.size(); offset++) {
      rotation.add(segments.get((int) ((metadata.getPlannedBatch() + offset) % segments.size())));
    }
    while (!rotation.isEmpty()
        && recordBudget > 0
        && weightedRecordBudget > 0
        && runBudget > 0
        && byteBudget > 0
        && intervalBudget > 0) {
      boolean hasPriority = !priorityTurns.isEmpty();
      Candidates candidates = hasPriority ? priorityTurns.remove() : rotation.remove();
      PendingBlock block = candidates.blocks.get(candidates.selectedCount++);
      recordBudget -= block.recordCount();
      weightedRecordBudget -=
          StateMemoryPolicy.countWeightedRecords(
              keysPerRecord, block.recordCount(), block.byteCount());
      runBudget -= block.runCount();
      byteBudget -= block.byteCount();
      intervalBudget -= workEstimator.applyAsLong(RunList.decodeRuns(block.encodedRuns()));
      boolean hasNextBlock = candidates.selectedCount < candidates.blocks.size();
      if (hasPriority && !hasNextBlock) {
        rotation.remove(candidates);
      } else if (!hasPriority && hasNextBlock) {
        rotation.add(candidates);
      }
    }
    return new Selection(
        createRanges(segments, outputLimits),
        sumSelectedBytes(segments),
        !rotation.isEmpty() || state.runs.hasBacklog());
  }

  private static long sumSelectedBytes(List<Candidates> segments) {
    return segments.stream()
        .flatMap(candidates -> candidates.blocks.stream().limit(candidates.selectedCount))
        .mapToLong(PendingBlock::byteCount)
        .sum();
  }

  /**
   * In the backlog of a job with windows, moves the blocks that are older than the next block of
   * every segment to the front, and returns a turn for each, oldest first. The watermark must wait
   * for them, so each block that preceded them would add windows and close none.
   */
  private Queue<Candidates> prioritizeOldBlocks(List<Candidates> segments) {
    long nextMillis = findNextEventTimeMillis(segments);
    List<Map.Entry<Long, Candidates>> turns = new ArrayList<>();
    for (Candidates candidates : segments) {
      candidates.blocks.sort(
          Comparator.comparingLong(block -> Math.min(block.minEventTimeMillis(), nextMillis)));
      candidates.blocks.stream()
          .takeWhile(block -> block.minEventTimeMillis() < nextMillis)
          .forEach(block -> turns.add(Map.entry(block.minEventTimeMillis(), candidates)));
    }
    turns.sort(Map.Entry.comparingByKey());
    return new ArrayDeque<>(turns.stream().map(Map.Entry::getValue).toList());
  }

  /** Returns the earliest event time in the first block of any segment. */
  private static long findNextEventTimeMillis(List<Candidates> segments) {
    return segments.stream()
        .mapToLong(candidates -> candidates.blocks.get(0).minEventTimeMillis())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private boolean hasWindows() {
    return StateMemoryPolicy.getMaxWindowsPerRow(state) > 0;
  }

  private long getRunBudget() {
    return Math.min(
        state.cluster.getSetting(CoordinatorSettings.MAX_BATCH_RUNS),
        metadata.getExcludedRecords().getFreeRangeCount());
  }

  private List<Candidates> listCandidates() {
    List<Candidates> segments =
        new ArrayList<>(state.blocks.getSegments().stream().map(this::findCandidates).toList());
    removeHeldBlocks(segments);
    removeDeferredBlocks(segments);
    segments.removeIf(candidates -> candidates.blocks.isEmpty());
    return segments;
  }

  private Candidates findCandidates(SegmentView segment) {
    Candidates candidates = new Candidates(segment.id);
    int durableDomainCount = state.cluster.getDurableDomainCount();
    List<WorkerView> commonReplicas = new ArrayList<>();
    for (Span span :
        segment.listSpans(metadata.getPlans().getPlannedBlocks().getBlocks(segment.id))) {
      List<WorkerView> replicas = span.listLiveReplicas();
      if (WorkerRegistry.countDomains(replicas) >= durableDomainCount) {
        commonReplicas.retainAll(replicas);
        if (WorkerRegistry.countDomains(commonReplicas) < durableDomainCount) {
          commonReplicas = new ArrayList<>(replicas);
          candidates.rangeBoundaries.add(span.start());
        }
        candidates.blocks.addAll(state.runs.listPending(segment.id, span.start(), span.end()));
      }
    }
    return candidates;
  }

  private void removeHeldBlocks(List<Candidates> segments) {
    if (new HoldView(metadata).isBillingHeld()) {
      segments.forEach(candidates -> candidates.blocks.clear());
    }
  }

  private void removeDeferredBlocks(List<Candidates> segments) {
    SegmentBlocks deferredBlocks = new HoldView(metadata).findDeferredBlocks();
    for (Candidates candidates : segments) {
      IntervalSet indexes = deferredBlocks.getBlocks(candidates.segment);
      candidates.blocks.removeIf(
          block -> indexes.containsInterval(block.index(), block.index() + 1));
    }
  }

  private List<AllocatedRange> createRanges(
      List<Candidates> segments, Optional<MapOutputLimits> outputLimits) {
    long maxRecordCount =
        Math.min(
            BatchLimits.computeRangeRecordCount(state),
            outputLimits.map(MapOutputLimits::getMaxRangeRecords).orElse(Long.MAX_VALUE));
    List<SelectedRange> ranges = new ArrayList<>();
    segments.forEach(candidates -> addRanges(candidates, maxRecordCount, ranges));
    long batchRecordCount = ranges.stream().mapToLong(SelectedRange::recordCount).sum();
    for (SelectedRange range : ranges) {
      outputLimits.ifPresent(
          limits ->
              range
                  .builder()
                  .setOutputLimitBytes(
                      limits.computeRangeLimitBytes(
                          range.recordCount(), batchRecordCount, ranges.size())));
    }
    return ranges.stream().map(range -> range.builder().build()).toList();
  }

  private void addRanges(Candidates candidates, long maxRecordCount, List<SelectedRange> ranges) {
    long maxByteCount = BatchLimits.computeRangeBytes(state);
    candidates
        .blocks
        .subList(0, candidates.selectedCount)
        .sort(Comparator.comparingLong(PendingBlock::index));
    int position = 0;
    while (position < candidates.selectedCount) {
      AllocatedRange.Builder range = AllocatedRange.newBuilder();
      long start = candidates.blocks.get(position).index();
      long end = start;
      long recordCount = 0;
      long byteCount = 0;
      do {
        PendingBlock block = candidates.blocks.get(position++);
        range.addBlockRuns(block.encodedRuns());
        recordCount += block.recordCount();
        byteCount += block.byteCount();
        end++;
      } while (position < candidates.selectedCount
          && candidates.blocks.get(position).index() == end
          && recordCount < maxRecordCount
          && byteCount < maxByteCount
          && !candidates.rangeBoundaries.contains(end));
      range.setBlocks(new Interval(start, end).toBlockInterval(candidates.segment));
      ranges.add(new SelectedRange(range, recordCount));
    }
  }
}
