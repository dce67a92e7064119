package io.tallystream.coordinator.leader.state;

import com.google.protobuf.ByteString;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.state.BlockDirectory.SegmentView;
import io.tallystream.coordinator.leader.state.BlockDirectory.Span;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.RunPage;
import io.tallystream.protocol.proto.StorageInventory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Fetches the runs of unplanned blocks from their replicas, and keeps them until they are planned.
 */
public final class RunCollector {
  /**
   * The runs of one unplanned block. Without any event time, {@code minEventTimeMillis} is {@link
   * Long#MAX_VALUE}. It may omit the runs of duplicates.
   */
  public record PendingBlock(
      long index,
      ByteString encodedRuns,
      int runCount,
      long recordCount,
      int byteCount,
      long minEventTimeMillis) {}

  /** Blocks whose runs {@code replica} is to report. */
  public record RunRequest(WorkerView replica, BlockInterval blocks) {}

  private static final int BACKLOG_BLOCK_COUNT = 32;

  private final ClusterSpec cluster;
  private final Metadata metadata;
  private final BlockDirectory blocks;
  private final Map<SegmentId, TreeMap<Long, PendingBlock>> pendingBySegment = new TreeMap<>();

  /** The keys of {@link #pendingBySegment} as intervals, since a backlog may have a million. */
  private final Map<SegmentId, IntervalSet> pendingIndexesBySegment = new TreeMap<>();

  /** The block index up to which {@link #ignoreDuplicateEventTimes} has checked each segment. */
  private final Map<SegmentId, Long> checkedEndsBySegment = new TreeMap<>();

  private final LostBlocks lostBlocks = new LostBlocks();
  private final ScannedPages scannedPages = new ScannedPages();

  /** The segments whose pages are summarized instead of kept, as of the latest requests. */
  private final Set<SegmentId> scannedSegments = new HashSet<>();

  private boolean scansBacklog;
  private long pendingRecordCount;
  private long pendingByteCount;

  RunCollector(ClusterSpec cluster, Metadata metadata, BlockDirectory blocks) {
    this.cluster = cluster;
    this.metadata = metadata;
    this.blocks = blocks;
  }

  public LostBlocks getLostBlocks() {
    return lostBlocks;
  }

  public long getPendingRecordCount() {
    return pendingRecordCount;
  }

  public long getPendingByteCount() {
    return pendingByteCount;
  }

  /** Returns the encoded runs of every fetched block. */
  public List<ByteString> listPendingRuns() {
    return streamPendingBlocks().map(PendingBlock::encodedRuns).toList();
  }

  public Stream<PendingBlock> streamPendingBlocks() {
    return pendingBySegment.values().stream().flatMap(pending -> pending.values().stream());
  }

  /** Returns the fetched blocks of {@code segment} from {@code start} up to {@code end}. */
  public List<PendingBlock> listPending(SegmentId segment, long start, long end) {
    TreeMap<Long, PendingBlock> pending = pendingBySegment.get(segment);
    return pending == null ? List.of() : new ArrayList<>(pending.subMap(start, end).values());
  }

  /** Sets whether to find the event times of the blocks beyond the limit of fetched runs too. */
  public void setScansBacklog(boolean scans) {
    scansBacklog = scans;
  }

  /**
   * Returns a lower bound of the event times in {@code span}, if each block is fetched or scanned.
   */
  public OptionalLong findMinEventTimeMillis(SegmentId segment, Span span) {
    IntervalSet covered = copyPendingIndexes(segment);
    long minMillis = Long.MAX_VALUE;
    for (PendingBlock block : listPending(segment, span.start(), span.end())) {
      minMillis = Math.min(minMillis, block.minEventTimeMillis());
    }
    for (ScannedPages.Page page : scannedPages.listPages(segment)) {
      covered.addInterval(page.start(), page.end());
      minMillis = Math.min(minMillis, page.minEventTimeMillis());
    }
    return covered.containsInterval(span.start(), span.end())
        ? OptionalLong.of(minMillis)
        : OptionalLong.empty();
  }

  void addPage(RunPage page) {
    SegmentId segment = SegmentId.fromProto(page.getBlocks().getSegment());
    IntervalSet planned = metadata.getPlans().getPlannedBlocks().getBlocks(segment);
    TreeMap<Long, PendingBlock> pending =
        pendingBySegment.computeIfAbsent(segment, key -> new TreeMap<>());
    List<PendingBlock> newBlocks = new ArrayList<>();
    for (int offset = 0; offset < page.getBlockRunsCount(); offset++) {
      long index = page.getBlocks().getStart() + offset;
      if (!planned.containsInterval(index, index + 1) && !pending.containsKey(index)) {
        newBlocks.add(
            decodeBlock(
                index,
                page.getBlockRuns(offset),
                page.getBlockBytes(offset),
                /* ignoresDuplicates= */ false));
      }
    }
    if (scannedSegments.contains(segment)) {
      scannedPages.addPage(segment, newBlocks);
      return;
    }
    for (PendingBlock block : newBlocks) {
      pending.put(block.index(), block);
      pendingRecordCount += block.recordCount();
      pendingByteCount += block.byteCount();
      getPendingIndexes(segment).addInterval(block.index(), block.index() + 1);
      lostBlocks.recordListedBlock(segment, block.index());
    }
  }

  /**
   * Omits runs that plans have accepted from the event times of up to {@code maxRunCount} further
   * runs. Duplicates enter no window, so neither the watermark nor other input need wait for them.
   * No allocation may be in preparation, since that changes the id index.
   */
  public void ignoreDuplicateEventTimes(long maxRunCount) {
    pendingBySegment.forEach(
        (segment, pending) -> {
          // A scanned page holds the watermark until its old blocks are planned, duplicates too.
          if (!scannedPages.listPages(segment).isEmpty()) {
            return;
          }
          long runBudget = Math.max(1, maxRunCount / pendingBySegment.size());
          for (Map.Entry<Long, PendingBlock> entry :
              pending.tailMap(checkedEndsBySegment.getOrDefault(segment, 0L)).entrySet()) {
            PendingBlock block = entry.getValue();
            entry.setValue(
                decodeBlock(
                    block.index(),
                    block.encodedRuns(),
                    block.byteCount(),
                    /* ignoresDuplicates= */ true));
            checkedEndsBySegment.put(segment, block.index() + 1);
            runBudget -= block.runCount();
            if (runBudget <= 0) {
              break;
            }
          }
        });
  }

  private boolean isDuplicateRun(RunList runs, int runIndex) {
    long recordCount = runs.getCount(runIndex);
    return metadata
            .getSequenceIndex()
            .countIds(
                runs.getSiteId(runIndex),
                runs.getStreamId(runIndex),
                runs.getFirstSequence(runIndex),
                recordCount)
        == recordCount;
  }

  private PendingBlock decodeBlock(
      long index, ByteString encodedRuns, int byteCount, boolean ignoresDuplicates) {
    RunList runs = new RunList();
    runs.readBlockRuns(encodedRuns);
    long recordCount = 0;
    long minEventTimeMillis = Long.MAX_VALUE;
    for (int runIndex = 0; runIndex < runs.getRunCount(); runIndex++) {
      recordCount += runs.getCount(runIndex);
      if (runs.getMaxEventTime(runIndex) != 0
          && !(ignoresDuplicates && isDuplicateRun(runs, runIndex))) {
        minEventTimeMillis =
            Math.min(minEventTimeMillis, runs.computeEventTimeLowerBound(runIndex));
      }
    }
    return new PendingBlock(
        index, encodedRuns, runs.getRunCount(), recordCount, byteCount, minEventTimeMillis);
  }

  public void removePlanned() {
    pendingBySegment.forEach(
        (segment, pending) -> {
          for (Interval planned :
              metadata.getPlans().getPlannedBlocks().getBlocks(segment).listIntervals()) {
            Map<Long, PendingBlock> removed = pending.subMap(planned.start(), planned.end());
            removed.values().forEach(block -> recordRemoval(segment, block));
            removed.keySet().forEach(index -> lostBlocks.recordPlannedBlock(segment, index));
            removed.clear();
          }
        });
    pendingBySegment.values().removeIf(Map::isEmpty);
    pendingIndexesBySegment.keySet().retainAll(pendingBySegment.keySet());
    checkedEndsBySegment.keySet().retainAll(pendingBySegment.keySet());
    scannedPages.removePlanned(metadata.getPlans().getPlannedBlocks());
  }

  /** Forgets the fetched blocks that an inventory has lost, unless another one lists them. */
  void removeUnlisted(StorageInventory previous, WorkerView worker) {
    for (BlockInterval interval : previous.getBlocksList()) {
      SegmentView segment = blocks.getSegment(interval);
      if (segment.isHeldBy(worker, interval.getStart(), interval.getEnd())) {
        continue;
      }
      for (PendingBlock block : listPending(segment.id, interval.getStart(), interval.getEnd())) {
        List<WorkerView> replicas = segment.listReplicas(block.index(), block.index() + 1);
        List<WorkerView> previousReplicas =
            Stream.concat(replicas.stream(), Stream.of(worker)).toList();
        if (WorkerRegistry.countDomains(previousReplicas) >= cluster.getDurableDomainCount()) {
          lostBlocks.recordDurableBlock(segment.id, block.index());
        }
        if (replicas.isEmpty()) {
          lostBlocks.recordUnlistedBlock(segment.id, block);
          Objects.requireNonNull(pendingBySegment.get(segment.id)).remove(block.index());
          recordRemoval(segment.id, block);
        }
      }
    }
  }

  private IntervalSet getPendingIndexes(SegmentId segment) {
    return pendingIndexesBySegment.computeIfAbsent(segment, absent -> new IntervalSet());
  }

  private IntervalSet copyPendingIndexes(SegmentId segment) {
    IntervalSet indexes = new IntervalSet();
    getPendingIndexes(segment)
        .listIntervals()
        .forEach(pending -> indexes.addInterval(pending.start(), pending.end()));
    return indexes;
  }

  private void recordRemoval(SegmentId segment, PendingBlock block) {
    getPendingIndexes(segment).removeInterval(block.index(), block.index() + 1);
    pendingRecordCount -= block.recordCount();
    pendingByteCount -= block.byteCount();
  }

  /** Returns the requests for the next polls. */
  public List<RunRequest> listRequests() {
    List<RunRequest> requests = new ArrayList<>();
    // The bound is per segment, so that blocks without a live replica cannot starve the others.
    long runLimit =
        4
            * cluster.getSetting(CoordinatorSettings.MAX_BATCH_RUNS)
            / Math.max(1, pendingBySegment.size());
    scannedSegments.clear();
    for (SegmentView segment : blocks.getSegments()) {
      if (countPlannableRuns(segment) <= runLimit) {
        addRequests(segment, requests);
      } else if (scansBacklog) {
        addScanRequest(segment, requests);
      }
    }
    return requests;
  }

  /** Returns whether more blocks await fetching than a live writer adds between two polls. */
  public boolean hasBacklog() {
    return blocks.getSegments().stream()
        .anyMatch(
            segment ->
                findUnfetched(segment, getKnownBlocks(segment))
                    .filter(
                        span ->
                            segment.findLiveWriter() == null
                                || span.end() - span.start() > BACKLOG_BLOCK_COUNT)
                    .isPresent());
  }

  private void addRequests(SegmentView segment, List<RunRequest> requests) {
    IntervalSet known = getKnownBlocks(segment);
    long knownEnd = known.listIntervals().stream().mapToLong(Interval::end).max().orElse(0);
    Optional<Span> unfetched = findUnfetched(segment, known);
    if (unfetched.isEmpty()) {
      scannedPages.removeSegment(segment.id);
    }
    // A scan may have moved knownEnd far ahead, and the blocks before it must be fetched first.
    WorkerView writer =
        scannedPages.listPages(segment.id).isEmpty() ? segment.findLiveWriter() : null;
    if (writer != null) {
      requests.add(createRequest(writer, segment, knownEnd, Long.MAX_VALUE));
    }
    unfetched
        .filter(span -> span.start() != knownEnd || !listSources(span).contains(writer))
        .ifPresent(
            span ->
                requests.add(
                    createRequest(listSources(span).get(0), segment, span.start(), span.end())));
  }

  /** Requests the next page to scan and, after the last, the block with the oldest record. */
  private void addScanRequest(SegmentView segment, List<RunRequest> requests) {
    IntervalSet known = getKnownBlocks(segment);
    Collection<ScannedPages.Page> pages = scannedPages.listPages(segment.id);
    pages.forEach(page -> known.addInterval(page.start(), page.end()));
    Span span = findUnfetched(segment, known).orElse(null);
    if (span != null) {
      scannedSegments.add(segment.id);
      requests.add(createRequest(listSources(span).get(0), segment, span.start(), span.end()));
      return;
    }
    long fetchedMillis =
        listPending(segment.id, 0, Long.MAX_VALUE).stream()
            .mapToLong(PendingBlock::minEventTimeMillis)
            .min()
            .orElse(Long.MAX_VALUE);
    pages.stream()
        .filter(page -> page.minEventTimeMillis() < fetchedMillis)
        .min(Comparator.comparingLong(ScannedPages.Page::minEventTimeMillis))
        .map(ScannedPages.Page::oldestIndex)
        .flatMap(
            index ->
                segment.listLiveReplicas(index, index + 1).stream()
                    .findFirst()
                    .map(replica -> createRequest(replica, segment, index, index + 1)))
        .ifPresent(requests::add);
  }

  /** A degraded worker may have to read the runs from a disk that hangs. */
  private static List<WorkerView> listSources(Span span) {
    return WorkerView.selectSources(span.listLiveReplicas());
  }

  private long countPlannableRuns(SegmentView segment) {
    long runCount = 0;
    for (Span span :
        segment.listSpans(metadata.getPlans().getPlannedBlocks().getBlocks(segment.id))) {
      if (!span.listLiveReplicas().isEmpty()) {
        runCount +=
            listPending(segment.id, span.start(), span.end()).stream()
                .mapToLong(PendingBlock::runCount)
                .sum();
      }
    }
    return runCount;
  }

  /** Returns the blocks that are planned or fetched. */
  private IntervalSet getKnownBlocks(SegmentView segment) {
    IntervalSet known = copyPendingIndexes(segment.id);
    metadata
        .getPlans()
        .getPlannedBlocks()
        .getBlocks(segment.id)
        .listIntervals()
        .forEach(planned -> known.addInterval(planned.start(), planned.end()));
    return known;
  }

  private static Optional<Span> findUnfetched(SegmentView segment, IntervalSet known) {
    return segment.listSpans(known).stream()
        .filter(span -> !span.listLiveReplicas().isEmpty())
        .findFirst();
  }

  private static RunRequest createRequest(
      WorkerView replica, SegmentView segment, long start, long end) {
    return new RunRequest(replica, new Interval(start, end).toBlockInterval(segment.id));
  }
}
