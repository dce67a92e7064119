package io.tallystream.coordinator.leader.resends;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.replication.RepairPolicy;
import io.tallystream.coordinator.leader.resends.OriginalMatcher.Match;
import io.tallystream.coordinator.leader.resends.OriginalMatcher.Original;
import io.tallystream.coordinator.leader.state.BlockDirectory;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.UnreportedInput;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.resends.ExcludedRecords;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.ComparisonCommand;
import io.tallystream.protocol.proto.ComparisonResult;
import io.tallystream.protocol.proto.CopyQuery;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.ResendReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Obtains comparison results for the pending records, in rounds of one page each. A round asks
 * every worker for the frames with the page's ids, and then has each resend compared with one
 * original. Whatever a round leaves undecided stays pending, and is in a later page.
 */
public final class ResendVerifier {
  private record Route(String resendReplica, String originalReplica) {}

  private static final class Round {
    final ResendPage page;
    final boolean exhaustive;
    final OriginalMatcher matcher;

    /** By request id, the workers on which its answer depends. */
    final Map<Long, List<String>> awaitedRequests = new HashMap<>();

    /** The workers that have reported every copy that they store. */
    final Set<String> searchedWorkers = new HashSet<>();

    long deadlineMillis;
    boolean comparing;
    boolean truncated;
    boolean progressed;
    boolean incomplete;

    Round(ResendPage page, boolean exhaustive) {
      this.page = page;
      this.exhaustive = exhaustive;
      matcher = new OriginalMatcher(page.getRanges());
    }
  }

  private final LeaderContext context;
  private final ClusterState state;
  private final ExcludedRecords excluded;
  private final ComparisonResultQueue comparisonResults;
  private @Nullable Round round;

  /** The next page starts here. */
  private @Nullable FrameRange cursor;

  private int maxIdRangeCount = ResendPage.MAX_PAGE_RANGES;
  private boolean nextRoundExhaustive;
  private long nextRoundMillis = Long.MIN_VALUE;

  public ResendVerifier(LeaderContext context, ClusterState state) {
    this.context = context;
    this.state = state;
    excluded = context.metadata.getExcludedRecords();
    comparisonResults = new ComparisonResultQueue(excluded.getPending());
    updateMetrics();
  }

  /** Only the leader reports the cluster's totals, so that they add up over the coordinators. */
  public void stop() {
    setMetrics(0, 0, 0);
  }

  public ComparisonResultQueue.Selection selectComparisonResults() {
    comparisonResults.removeCommitted(countDecidedRecords());
    return comparisonResults.selectComparisonResults();
  }

  /** Called when an allocation has been applied, or its outcome is unknown. */
  public void handleAllocation() {
    comparisonResults.removeCommitted(countDecidedRecords());
    updateMetrics();
    advanceRound();
  }

  public void handleReport(String sender, ResendReport report) {
    boolean decidedAny = false;
    for (ComparisonResult comparisonResult : report.getComparisonResultsList()) {
      decidedAny |= comparisonResults.addComparisonResult(comparisonResult);
    }
    Round current = round;
    if (current == null || current.awaitedRequests.remove(report.getRequestId()) == null) {
      return;
    }
    current.progressed |= decidedAny || (current.exhaustive && report.getIndexing());
    current.incomplete |= current.comparing && !decidedAny;
    current.truncated |= report.getTruncated();
    if (!report.getIndexing()
        && !report.getHasUnreadableBlocks()
        && (!report.getTruncated() || current.page.getIdRangeCount() == 1)) {
      current.searchedWorkers.add(sender);
    }
    for (FrameRange copy : FrameRange.decodeRanges(report.getCopies())) {
      excluded
          .listOriginals(copy)
          .forEach(original -> current.matcher.addOriginal(original, sender));
    }
    advanceRound();
  }

  /**
   * Ends the phase of the current round if nothing is awaited, and starts a round if one is due.
   */
  public void advanceRound() {
    long nowMillis = context.getMonotonicMillis();
    Round current = round;
    if (current != null) {
      current.incomplete |=
          current
              .awaitedRequests
              .values()
              .removeIf(
                  names ->
                      nowMillis >= current.deadlineMillis
                          || !names.stream().allMatch(this::isLive));
      if (current.awaitedRequests.isEmpty() && !current.comparing) {
        requestComparisons(current);
      }
      if (current.awaitedRequests.isEmpty()) {
        finishRound(current);
      }
    }
    if (round == null
        && nowMillis >= nextRoundMillis
        && comparisonResults.needsComparisonResults()) {
      startRound();
    }
  }

  private void startRound() {
    Round started = new Round(selectPage(), nextRoundExhaustive);
    round = started;
    started.deadlineMillis = context.getMonotonicMillis() + Timeouts.SETTLE_MILLIS;
    CopyQuery.Builder query =
        CopyQuery.newBuilder()
            .setRuns(started.matcher.listMissingIds().encodeRuns())
            .setExhaustive(started.exhaustive);
    for (WorkerView worker : state.workers.getWorkers()) {
      if (worker.isLive()) {
        query.setRequestId(addRequest(started, List.of(worker.name)));
        context.sendMessage(worker.name, Envelope.newBuilder().setCopyQuery(query));
      }
    }
  }

  private ResendPage selectPage() {
    NavigableSet<FrameRange> pending = excluded.getPending().getRanges();
    ResendPage page = new ResendPage(maxIdRangeCount);
    for (Set<FrameRange> part :
        cursor == null
            ? List.of(pending)
            : List.of(pending.tailSet(cursor, false), pending.headSet(cursor, true))) {
      for (FrameRange records : part) {
        for (FrameRange undecided : comparisonResults.listUndecided(records)) {
          page.offerRange(undecided);
          if (page.isFull()) {
            return page;
          }
        }
      }
    }
    return page;
  }

  private void requestComparisons(Round current) {
    current.comparing = true;
    current.deadlineMillis = context.getMonotonicMillis() + Timeouts.SETTLE_MILLIS;
    boolean searchComplete = isSearchComplete(current);
    current.incomplete |= current.matcher.hasMissingIds() && !searchComplete;
    Map<Route, List<Match>> matchesByRoute = new LinkedHashMap<>();
    FrameRange previous = null;
    String resendReplica = null;
    for (FrameRange resend : current.page.getRanges()) {
      if (previous == null || !previous.isInSameBlock(resend)) {
        resendReplica = chooseReplica(resend, current.exhaustive);
      }
      previous = resend;
      for (Match match : current.matcher.listMatches(resend)) {
        Original original = match.original();
        if (resendReplica == null || (original == null && !searchComplete)) {
          continue;
        }
        Route route =
            new Route(resendReplica, original == null ? resendReplica : original.replica());
        matchesByRoute.computeIfAbsent(route, key -> new ArrayList<>()).add(match);
      }
    }
    matchesByRoute.forEach((route, matches) -> sendComparison(current, route, matches));
  }

  private void sendComparison(Round current, Route route, List<Match> matches) {
    List<FrameRange> resends = new ArrayList<>();
    List<FrameRange> originals = new ArrayList<>();
    for (Match match : matches) {
      Original original = match.original();
      resends.add(match.resend());
      originals.add(original == null ? match.resend().sliceRecords(0, 0) : original.records());
    }
    ComparisonCommand.Builder command =
        ComparisonCommand.newBuilder()
            .setRequestId(
                addRequest(current, List.of(route.resendReplica(), route.originalReplica())))
            .setOriginalReplica(route.originalReplica())
            .setResends(FrameRange.encodeRanges(resends))
            .setOriginals(FrameRange.encodeRanges(originals));
    context.sendMessage(route.resendReplica(), Envelope.newBuilder().setComparisonCommand(command));
  }

  /** Returns whether an original that the round did not find counts as no longer retained. */
  private boolean isSearchComplete(Round current) {
    boolean awaitsUnreachable =
        excluded.getFreeRangeCount() > excluded.getPending().getRangeCount();
    long nowMillis = context.getMonotonicMillis();
    // After damage on another worker, an unreachable one may hold a recent original's only copy.
    boolean mayHoldOnlyCopy =
        !new UnreportedInput(state).listPossibleHolders().isEmpty()
            || context.alarms.isRaised(RepairPolicy.BLOCKS_MISSING);
    return current.exhaustive
        && state.workers.getWorkers().stream()
            .filter(
                worker ->
                    worker.isLive()
                        || (awaitsUnreachable
                            && (mayHoldOnlyCopy
                                || nowMillis - worker.getLivenessChangeMillis()
                                    < Timeouts.ORIGINAL_MILLIS)))
            .allMatch(worker -> current.searchedWorkers.contains(worker.name));
  }

  /** Returns the writer, which has the block cached, or for a retry any live replica. */
  private @Nullable String chooseReplica(FrameRange resend, boolean retry) {
    BlockInterval block = resend.toBlockInterval();
    BlockDirectory.SegmentView segment = state.blocks.getSegment(block);
    List<WorkerView> replicas =
        WorkerView.selectSources(segment.listLiveReplicas(block.getStart(), block.getEnd()));
    if (replicas.isEmpty()) {
      // A late comparison result of an earlier round can release the block while its page is being
      // searched.
      if (state.hasAllInventories(context.getMonotonicMillis())
          && !context
              .metadata
              .getPlans()
              .getReleasedBlocks()
              .getBlocks(resend.segment())
              .containsInterval(block.getStart(), block.getEnd())) {
        context.alarms.raiseAlarm(
            RepairPolicy.BLOCKS_MISSING,
            "",
            "Resends of site %d cannot be compared: block %d of segment %s is missing on every worker."
                .formatted(resend.siteId(), resend.blockIndex(), resend.segment()));
      }
      return null;
    }
    WorkerView writer = segment.findLiveWriter();
    return !retry && writer != null && replicas.contains(writer)
        ? writer.name
        : replicas.get(context.environment.getRandom().nextInt(replicas.size())).name;
  }

  private void finishRound(Round finished) {
    round = null;
    nextRoundExhaustive = finished.incomplete;
    maxIdRangeCount =
        finished.truncated && finished.matcher.hasMissingIds()
            ? Math.max(1, finished.page.getIdRangeCount() / 2)
            : Math.min(ResendPage.MAX_PAGE_RANGES, 2 * maxIdRangeCount);
    if (finished.incomplete
        && (!finished.exhaustive || maxIdRangeCount < finished.page.getIdRangeCount())) {
      return; // The same page is next, with an exhaustive search or fewer ids.
    }
    cursor = finished.page.getCursor();
    if (!finished.progressed) {
      nextRoundMillis = context.getMonotonicMillis() + Timeouts.RETRY_MILLIS;
    }
  }

  private long countDecidedRecords() {
    return excluded.getDuplicateCount()
        + excluded.getConflictCount()
        + excluded.getUnverifiedCount();
  }

  private void updateMetrics() {
    setMetrics(
        excluded.getDuplicateCount(), excluded.getConflictCount(), excluded.getUnverifiedCount());
  }

  private void setMetrics(long duplicateCount, long conflictCount, long unverifiedCount) {
    context
        .getMetric("duplicate_records_total", "Resends that equal the accepted record.")
        .set(duplicateCount);
    context
        .getMetric("sequence_conflicts_total", "Records with a used id and other values.")
        .set(conflictCount);
    context
        .getMetric(
            "unverified_duplicates_total", "Records with a used id and no retained original.")
        .set(unverifiedCount);
  }

  private long addRequest(Round current, List<String> workerNames) {
    long requestId = context.environment.getRandom().nextLong();
    current.awaitedRequests.put(requestId, workerNames);
    return requestId;
  }

  private boolean isLive(String workerName) {
    WorkerView worker = state.workers.findWorker(workerName);
    return worker != null && worker.isLive();
  }
}
