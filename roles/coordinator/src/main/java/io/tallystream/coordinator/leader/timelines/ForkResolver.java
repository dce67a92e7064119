package io.tallystream.coordinator.leader.timelines;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.ShardTable;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.logcopy.CommittedLog;
import io.tallystream.coordinator.metadata.HoldView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.proto.LogCopyRequest;
import io.tallystream.protocol.proto.LogCopyResponse;
import io.tallystream.protocol.proto.LogCopyStatus;
import io.tallystream.protocol.proto.LogPosition;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.TimelineFence;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a fork by rolling forward. It fences the log copy of every ledger node, so that an earlier
 * quorum publishes nothing more, and then continues the latest committed log. It refuses if that
 * log lacks a batch that any node saw published. See journal/roll-forward.md.
 */
public final class ForkResolver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForkResolver.class);
  private static final String RECOVERY_OPTIONS =
      "Put back a current data directory of a ledger node, or those of the coordinators; if only one"
          + " coordinator has a current one, empty the others'. Without any, stop the cluster, run"
          + " `tally cluster export-records`, and send the export to a new cluster with a new cluster_id.";

  /** Applies for as long as the log copies have these statuses. */
  private record Refusal(Map<String, LogCopyStatus> statuses, String reason) {}

  private final LeaderContext context;
  private final ShardTable shards;
  private final ForkDetector forks;
  private final LogCopier copier;
  private final TimelineView ownTimeline;

  private boolean running;
  private @Nullable Refusal refusal;

  /** The selected log of the running attempt, unless that is the leader's own. */
  private LogFetcher.@Nullable FetchedLog fetchedLog;

  public ForkResolver(
      LeaderContext context, ShardTable shards, ForkDetector forks, LogCopier copier) {
    this.context = context;
    this.shards = shards;
    this.forks = forks;
    this.copier = copier;
    ownTimeline = new TimelineView(context.metadata);
  }

  public TimelineStatus getStatus() {
    Metadata metadata = context.metadata;
    boolean forked = forks.isForked();
    return new TimelineStatus(
        context.cluster.clusterId(),
        metadata.getTimeline().getResolution().getHistoryNumber(),
        metadata.getPlannedBatch(),
        metadata.getLastHeader().getBranchId(),
        forked,
        List.copyOf(forks.getDisagreements().values()),
        forked ? findUnresolvableReason().orElse("") : "",
        metadata.getTimeline().getBranches().stream()
            .map(branch -> new TimelineStatus.Branch(branch.getId(), branch.getLastBatch()))
            .toList());
  }

  /**
   * Proposes the end of the hold, and returns whether it has already ended.
   *
   * @param keepsWindowsOpen whether the watermark and the expiry time stay fixed
   */
  public boolean endHold(boolean keepsWindowsOpen) {
    HoldView hold = new HoldView(context.metadata);
    if (!(keepsWindowsOpen ? hold.isBillingHeld() : hold.isEventTimeHeld())) {
      return true;
    }
    int historyNumber = context.metadata.getTimeline().getResolution().getHistoryNumber();
    MetadataEntry.Builder entry = MetadataEntry.newBuilder();
    context.appendEntry(
        keepsWindowsOpen
            ? entry.setBillingResumption(historyNumber)
            : entry.setHoldEnd(historyNumber),
        () -> {});
    return false;
  }

  /**
   * Starts a resolution if timeline {@code historyNumber} has forked. One that is interrupted ends
   * without a result, so the caller repeats this until the status has a later number or an
   * obstacle.
   */
  public void resolveFork(int historyNumber) {
    if (running
        || !forks.isForked()
        || historyNumber != ownTimeline.getResolution().getHistoryNumber()
        || findUnresolvableReason().isPresent()) {
      return;
    }
    running = true;
    // The first selection only keeps a refused resolution from fencing anything.
    selectLog(copier.getStatuses(), () -> fenceNodes(createFence(), new TreeMap<>()));
  }

  /** Runs {@code onSelected} if the latest log has every published batch. */
  private void selectLog(Map<String, LogCopyStatus> statuses, Runnable onSelected) {
    statuses.forEach(forks::checkLogCopy);
    Map<String, TimelineMark> publishedMarks = forks.getPublishedMarks();
    Runnable onFetched = () -> checkCoverage(statuses, publishedMarks, onSelected);
    Optional<Map.Entry<String, LogCopyStatus>> latest =
        statuses.entrySet().stream()
            .filter(copy -> extendsOwnLog(copy.getValue().getEnd()))
            .max(
                Comparator.comparing(
                    copy -> copy.getValue().getEnd(),
                    CommittedLog.POSITION_ORDER.thenComparingLong(
                        LogPosition::getTotalEntryCount)));
    if (latest.isEmpty()) {
      fetchedLog = null;
      onFetched.run();
    } else if (fetchedLog != null
        && fetchedLog.timeline().containsEntry(latest.get().getValue().getEnd().getMark())) {
      onFetched.run();
    } else {
      fetchedLog = null;
      fetchLog(latest.get().getKey(), latest.get().getValue().getBaseId(), onFetched);
    }
  }

  private void fetchLog(String nodeName, long baseId, Runnable onFetched) {
    Requests.Target target =
        new Requests.Target(nodeName, Priority.PUBLICATION, Requests.Deadline.LONG);
    new LogFetcher(
            (request, onResult) -> context.sendLogCopyRequest(target, request, onResult),
            context.environment.getComputeExecutor(),
            baseId)
        .fetchLog(
            result -> {
              fetchedLog = result.orElse(null);
              context.schedule(0, result.isPresent() ? onFetched : this::endAttempt);
            });
  }

  private boolean extendsOwnLog(LogPosition end) {
    return !ownTimeline.containsEntry(end.getMark())
        && CommittedLog.POSITION_ORDER.compare(end, ownTimeline.getPosition()) >= 0;
  }

  private void checkCoverage(
      Map<String, LogCopyStatus> statuses,
      Map<String, TimelineMark> publishedMarks,
      Runnable onCovered) {
    TimelineView selected = fetchedLog == null ? ownTimeline : fetchedLog.timeline();
    refusal =
        publishedMarks.entrySet().stream()
            .filter(seen -> !selected.coversBatch(seen.getValue()))
            .max(Comparator.comparingLong(seen -> seen.getValue().getBatch()))
            .map(
                seen ->
                    new Refusal(
                        statuses,
                        "No metadata log has the plan of batch=%d, which %s saw published; the latest log has published batch=%d. %s"
                            .formatted(
                                seen.getValue().getBatch(),
                                seen.getKey(),
                                selected.metadata().getIntentBatch(),
                                RECOVERY_OPTIONS)))
            .orElse(null);
    if (refusal == null && forks.isForked()) {
      onCovered.run();
    } else {
      endAttempt();
    }
  }

  private TimelineFence createFence() {
    int timeline =
        Math.max(
            ownTimeline.getResolution().getHistoryNumber(), forks.getMaxCoordinatorHistoryNumber());
    for (LogCopyStatus status : copier.getStatuses().values()) {
      timeline =
          Math.max(
              timeline,
              Math.max(
                  status.getFence().getTimeline(), status.getEnd().getMark().getHistoryNumber()));
    }
    for (WorkerReport report : forks.getWorkerReports()) {
      timeline =
          Math.max(
              timeline,
              Math.max(
                  report.getTimelineMark().getHistoryNumber(), getTimeline(report.getEpoch())));
    }
    for (ShardView shard : shards.listReplicas()) {
      timeline = Math.max(timeline, getTimeline(shard.getStatus().getEpoch()));
    }
    if (fetchedLog != null) {
      timeline = Math.max(timeline, fetchedLog.timeline().getResolution().getHistoryNumber());
    }
    return TimelineFence.newBuilder()
        .setTimeline(timeline + 1)
        .setResolverId(context.environment.getRandom().nextLong())
        .build();
  }

  private static int getTimeline(long epoch) {
    return (int) (epoch >>> Integer.SIZE);
  }

  /** Fences one node after another. A fenced copy no longer grows, so its status is final. */
  private void fenceNodes(TimelineFence fence, Map<String, LogCopyStatus> fencedStatuses) {
    Optional<String> unfenced =
        context.listLedgerNames().stream()
            .filter(name -> !fencedStatuses.containsKey(name))
            .findFirst();
    if (unfenced.isEmpty()) {
      selectLog(fencedStatuses, () -> writeResolution(fence.getTimeline()));
      return;
    }
    String nodeName = unfenced.get();
    context.sendLogCopyRequest(
        new Requests.Target(nodeName, Priority.CONTROL, Requests.Deadline.LONG),
        LogCopyRequest.newBuilder().setFence(fence),
        response ->
            response
                .filter(LogCopyResponse::getAccepted)
                .ifPresentOrElse(
                    accepted -> {
                      fencedStatuses.put(nodeName, accepted.getStatus());
                      if (!ownTimeline.precedesAbandonment(
                          accepted.getStatus().getEnd().getMark())) {
                        context.mergeLedgerMembers(accepted.getLedgerMembersList());
                      }
                      fenceNodes(fence, fencedStatuses);
                    },
                    this::endAttempt));
  }

  private void writeResolution(int timeline) {
    forks.startResolution();
    ResolutionWriter writer = new ResolutionWriter(context::appendEntryAtFork, timeline);
    if (fetchedLog == null) {
      LOGGER.warn("Resolving the fork: timeline={} continues this log", timeline);
      writer.continueOwnLog(ownTimeline);
    } else {
      LOGGER.warn(
          "Resolving the fork: timeline={} adopts a log copy with plannedBatch={}",
          timeline,
          fetchedLog.timeline().metadata().getPlannedBatch());
      writer.adoptLog(fetchedLog, context.environment.getRandom());
      fetchedLog = null;
    }
  }

  private void endAttempt() {
    running = false;
    fetchedLog = null;
  }

  private Optional<String> findUnresolvableReason() {
    Optional<String> coordinator =
        forks
            .findDivergedFollower()
            .or(
                () ->
                    context
                        .getLogStatus()
                        .leader()
                        .filter(leader -> context.metadata.getTimeline().isDiverged()));
    if (coordinator.isPresent()) {
      return Optional.of(
          "%s has applied entries that the other coordinators lost. Stop it, move its data directory away, and start it again."
              .formatted(coordinator.get()));
    }
    Map<String, LogCopyStatus> statuses = copier.getStatuses();
    return Stream.concat(
            context.listLedgerNames().stream().filter(name -> !statuses.containsKey(name)),
            shards.getShards().stream()
                .filter(shard -> shard.getStatus().getStatusNumber() == 0)
                .map(shard -> shard.name)
                .filter(context.listLedgerNames()::contains))
        .findFirst()
        .map(
            "%s has not answered the leader. Start it, on an empty data directory if its disk is lost."
                ::formatted)
        .or(
            () ->
                Optional.ofNullable(refusal)
                    .filter(last -> last.statuses().equals(statuses))
                    .map(Refusal::reason));
  }
}
