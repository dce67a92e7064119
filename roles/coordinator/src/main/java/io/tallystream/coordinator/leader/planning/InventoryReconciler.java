package io.tallystream.coordinator.leader.planning;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.disks.DiskLossDetector;
import io.tallystream.coordinator.leader.state.BlockDirectory.SegmentView;
import io.tallystream.coordinator.leader.state.BlockDirectory.Span;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.ReportTimes;
import io.tallystream.coordinator.leader.state.UnreportedInput;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.InputAlarms;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.WorkerPoll;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a worker that has started, or has lost a block, when every acknowledged block that its disk
 * may lack is planned or durable again. Only from then on does its inventory show which blocks an
 * unreachable worker can have acknowledged with it.
 */
public final class InventoryReconciler {

  private static final int MAX_LISTED_WORKER_COUNT = 10;

  private final LeaderContext context;
  private final ClusterState state;
  private final DiskLossDetector diskLosses;
  private final UncopiedInputMonitor uncopiedInput;
  private final ReportTimes reportTimes = new ReportTimes();
  private final Map<String, Long> reconciledIdsByName = new HashMap<>();
  private final Map<String, Long> joinMillisByName = new HashMap<>();

  /** The inventories of the current round, which all existed at {@link #roundMillis}. */
  private final Map<String, Long> pendingIdsByName = new HashMap<>();

  private long roundMillis;

  /** By segment, an index above every block acknowledged before the round; null until known. */
  private @Nullable Map<SegmentId, Long> segmentEnds;

  private long completeMillis;

  public InventoryReconciler(
      LeaderContext context, ClusterState state, DiskLossDetector diskLosses) {
    this.context = context;
    this.state = state;
    this.diskLosses = diskLosses;
    uncopiedInput = new UncopiedInputMonitor(context, state.workers);
    completeMillis = state.startMillis;
  }

  /** Records that this leader proposes {@code workerName}, which has no block yet, as a member. */
  public void recordJoin(String workerName) {
    joinMillisByName.put(workerName, context.getMonotonicMillis());
  }

  public void addToPoll(WorkerView worker, WorkerPoll.Builder poll) {
    if (worker.hasLostData()) {
      poll.setExpectedDirectoryVersion(worker.getExpectedDirectoryVersion());
    }
    if (!worker.isLive() || getPendingId(worker) != 0) {
      poll.setReconciledInventoryId(reconciledIdsByName.getOrDefault(worker.name, 0L));
    }
  }

  /**
   * Called on every tick, before its polls.
   *
   * @param isLogVerified false if the log may be restored. Reconciling would then raise the
   *     directory versions of workers that were restored with it, and hide their rollback.
   */
  public void reconcileInventories(boolean isLogVerified) {
    long nowMillis = context.getMonotonicMillis();
    reconcileNewMembers(nowMillis);
    uncopiedInput.updateAlarms(listAwaitedSpans());
    if (new UnreadableInput(state, context.metadata).mayHideEveryCopy()) {
      context.alarms.raiseAlarm(
          InputAlarms.INPUT_UNREADABLE,
          "",
          "Reads fail on disks that may hold every copy of some acknowledged records.");
    } else {
      context.alarms.clearAlarm(InputAlarms.INPUT_UNREADABLE, "");
    }
    List<WorkerView> holders = new UnreportedInput(state).listPossibleHolders();
    if (holders.isEmpty()) {
      completeMillis = nowMillis;
      context.alarms.clearAlarm(InputAlarms.INPUT_UNREPORTED, "");
      if (isLogVerified && !diskLosses.hasUnloggedLoss()) {
        advanceRound(nowMillis);
      }
    } else if (context.metadata.getTimeline().isForked()) {
      context.alarms.clearAlarm(InputAlarms.INPUT_UNREPORTED, "");
    } else if (nowMillis - completeMillis > Timeouts.LOSS_MILLIS) {
      context.alarms.raiseAlarm(InputAlarms.INPUT_UNREPORTED, "", describeHolders(holders));
    }
  }

  /** A member that reports before it could have restarted has lost nothing. */
  private void reconcileNewMembers(long nowMillis) {
    joinMillisByName
        .values()
        .removeIf(joinMillis -> nowMillis - joinMillis > Timeouts.RESTART_MILLIS);
    for (String name : List.copyOf(joinMillisByName.keySet())) {
      WorkerView worker = state.workers.findWorker(name);
      if (worker != null && worker.getReport().getReportNumber() > 0) {
        joinMillisByName.remove(name);
        reconciledIdsByName.put(name, worker.getReport().getUnreconciledInventoryId());
      }
    }
  }

  private void advanceRound(long nowMillis) {
    Collection<WorkerView> workers = state.workers.getWorkers();
    if (pendingIdsByName.isEmpty()) {
      startRound(workers, nowMillis);
      if (pendingIdsByName.isEmpty()) {
        return;
      }
    }
    reportTimes.startRound(workers, nowMillis);
    OptionalLong reportedUntilMillis =
        reportTimes.findReportedUntilMillis(workers, state.cluster.getDurableDomainCount());
    // Without possible holders, the reports of all live workers suffice too.
    OptionalLong liveReportMillis =
        reportTimes.findReportedUntilMillis(
            workers.stream().filter(WorkerView::isLive).toList(), 1);
    if (Math.max(
            reportedUntilMillis.orElse(Long.MIN_VALUE), liveReportMillis.orElse(Long.MIN_VALUE))
        < roundMillis) {
      return;
    }
    Map<SegmentId, Long> ends = segmentEnds == null ? findSegmentEnds() : segmentEnds;
    segmentEnds = ends;
    if (state.blocks.getSegments().stream()
        .allMatch(
            segment ->
                listSingleCopies(segment).stream()
                    .allMatch(span -> span.start() >= ends.getOrDefault(segment.id, 0L)))) {
      reconciledIdsByName.putAll(pendingIdsByName);
      pendingIdsByName.clear();
    }
  }

  private void startRound(Collection<WorkerView> workers, long nowMillis) {
    roundMillis = nowMillis;
    segmentEnds = null;
    for (WorkerView worker : workers) {
      long inventoryId = getPendingId(worker);
      if (inventoryId != 0 && inventoryId != reconciledIdsByName.getOrDefault(worker.name, 0L)) {
        pendingIdsByName.put(worker.name, inventoryId);
      }
    }
  }

  /** Returns the id for which {@code worker} awaits a round, or 0. */
  private static long getPendingId(WorkerView worker) {
    return worker.getReport().getUnreconciledInventoryId();
  }

  /**
   * Returns each segment's first unplanned blocks in too few domains that a round or a drain
   * awaits.
   */
  private Map<SegmentId, Span> listAwaitedSpans() {
    Collection<WorkerView> workers = state.workers.getWorkers();
    int durableDomainCount = state.cluster.getDurableDomainCount();
    Map<SegmentId, Span> spans = new TreeMap<>();
    if ((pendingIdsByName.isEmpty() && workers.stream().noneMatch(WorkerView::isDraining))
        || WorkerRegistry.countDomains(workers.stream().filter(WorkerView::isLive).toList())
            < durableDomainCount) {
      return spans;
    }
    for (SegmentView segment : state.blocks.getSegments()) {
      Stream.concat(
              listSingleCopies(segment).stream(),
              listUnplannedSpans(segment).stream()
                  .filter(span -> span.replicas().stream().allMatch(WorkerView::isDraining)))
          .findFirst()
          .ifPresent(span -> spans.put(segment.id, span));
    }
    return spans;
  }

  private List<Span> listUnplannedSpans(SegmentView segment) {
    return segment.listSpans(context.metadata.getPlans().getPlannedBlocks().getBlocks(segment.id));
  }

  private Map<SegmentId, Long> findSegmentEnds() {
    Map<SegmentId, Long> ends = new HashMap<>();
    for (SegmentView segment : state.blocks.getSegments()) {
      listSingleCopies(segment).forEach(span -> ends.put(segment.id, span.end()));
    }
    return ends;
  }

  /** Returns the unplanned blocks that live workers hold, but in too few domains. */
  private List<Span> listSingleCopies(SegmentView segment) {
    return listUnplannedSpans(segment).stream()
        .filter(
            span -> {
              int domainCount = WorkerRegistry.countDomains(span.listLiveReplicas());
              return domainCount > 0 && domainCount < state.cluster.getDurableDomainCount();
            })
        .toList();
  }

  private static String describeHolders(List<WorkerView> holders) {
    List<String> liveNames = listNames(holders, true);
    return "Acknowledged records may exist only on the unreachable workers %s%s. The watermark, expiry and the removal of these workers wait."
        .formatted(
            listNames(holders, false),
            liveNames.isEmpty() ? "" : ", because %s restarted or lost data".formatted(liveNames));
  }

  private static List<String> listNames(List<WorkerView> workers, boolean live) {
    return workers.stream()
        .filter(worker -> worker.isLive() == live)
        .map(worker -> worker.name)
        .limit(MAX_LISTED_WORKER_COUNT)
        .toList();
  }
}
