package io.tallystream.coordinator.service;

import io.tallystream.coordinator.leader.Leader;
import io.tallystream.coordinator.leader.timelines.TimelineController;
import io.tallystream.coordinator.log.LogTimeline;
import io.tallystream.coordinator.logcopy.ReplicatedMetadata;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StoredMarks;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.runtime.FeatureLevel;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Exchanges log positions with other nodes to detect a fork, and answers requests about one. */
public final class TimelineService {
  private final ServiceContext context;

  public TimelineService(ServiceContext context) {
    this.context = context;
  }

  /** Call after the metadata log has started. */
  public void start() {
    context.setLeaderHandler(
        Envelope.BodyCase.TIMELINE_REPORT,
        (leader, sender, envelope) ->
            leader.getTimelines().handleTimelineReport(sender, envelope.getTimelineReport()));
    context.messenger().setHandler(Envelope.BodyCase.TIMELINE_VERIFICATION, this::sendLogMark);
    context
        .environment()
        .getEventLoop()
        .scheduleRepeating(Timeouts.REPORT_MILLIS, this::reportTimeline);
  }

  /** Returns whether this node leads, and enough workers agree with its log to rule out a fork. */
  public boolean isVerified() {
    return findController().filter(TimelineController::hasVerifiedTimeline).isPresent();
  }

  public LogTimeline createLogTimeline(Supplier<ReplicatedMetadata> state) {
    return new MetadataTimeline(
        state,
        (name, mark) ->
            findController().ifPresent(current -> current.handleCommittedMark(name, mark)));
  }

  /** Returns whether this node leads, and has stopped the cluster at a fork. */
  public boolean isForked() {
    return findController().filter(TimelineController::isForked).isPresent();
  }

  /** Passes the timeline once a quorum has confirmed this leader; otherwise nothing. */
  public void readTimeline(Consumer<Optional<TimelineStatus>> onResult) {
    context
        .log()
        .confirmLeadership(
            leading ->
                onResult.accept(
                    findController()
                        .filter(current -> leading)
                        .flatMap(TimelineController::findTimelineStatus)));
  }

  /** Starts to roll the forked timeline {@code historyNumber} forward, if this node leads it. */
  public void resolveFork(int historyNumber) {
    findController().ifPresent(current -> current.resolveFork(historyNumber));
  }

  /**
   * Proposes the end of a resolution's hold. Returns whether this node leads and billing is not
   * held.
   */
  public boolean endHold() {
    return findController()
        .map(current -> current.endHold(/* keepsWindowsOpen= */ false))
        .orElse(false);
  }

  /** Like {@link #endHold}, but the watermark and the expiry time stay fixed. */
  public boolean resumeBilling() {
    return findController()
        .map(current -> current.endHold(/* keepsWindowsOpen= */ true))
        .orElse(false);
  }

  /** Lets the leader find out if this node has applied entries that the log has lost. */
  private void reportTimeline() {
    context
        .log()
        .getStatus()
        .leader()
        .filter(name -> !context.isLeading())
        .ifPresent(
            name ->
                context
                    .messenger()
                    .sendMessage(
                        name,
                        Envelope.newBuilder()
                            .setTimelineReport(
                                WorkerReport.newBuilder()
                                    .setTimelineMark(
                                        new TimelineView(context.getMetadata()).getMark()))));
  }

  /** Lets a started worker find out, without a leader, that its data directory is restored. */
  private void sendLogMark(String worker, Envelope request) {
    TimelineMark applied = TimelineMarks.createMark(context.getMetadata().getLastHeader());
    TimelineMark recovered = context.log().getRecoveredAllocationMark();
    StoredMarks.Builder marks =
        StoredMarks.newBuilder()
            .setLogMark(applied.getBatch() >= recovered.getBatch() ? applied : recovered)
            .setArchiveFenced(
                context.getMetadata().getFormatVersion() >= FeatureLevel.LEVEL_5
                    && context.getMetadata().getArchive().isFenced());
    context
        .messenger()
        .sendMessage(
            worker,
            Envelope.newBuilder()
                .setTimelineVerification(
                    request.getTimelineVerification().toBuilder().setStoredMarks(marks)));
  }

  private Optional<TimelineController> findController() {
    return context.findLeader().map(Leader::getTimelines);
  }
}
