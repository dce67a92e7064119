package io.tallystream.coordinator.service;

import io.tallystream.coordinator.leader.Leader;
import io.tallystream.coordinator.leader.jobs.EvictedKeyGuard;
import io.tallystream.coordinator.leader.jobs.JobController;
import io.tallystream.coordinator.leader.scheduling.MemoryGuard;
import io.tallystream.coordinator.metadata.ids.ReversedIds;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.JobJar;
import io.tallystream.protocol.transport.Requests;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Accepts control commands, reports on the job, and sends its JAR files to the workers. */
public final class JobService {
  private static final int REVERSED_IDS_HEAP_DIVISOR = 8;

  private final ServiceContext context;

  public JobService(ServiceContext context) {
    this.context = context;
    context.messenger().setHandler(Envelope.BodyCase.JAR_REQUEST, this::sendJar);
  }

  /**
   * Puts {@code command} into the next batch. {@code onResult} receives that batch once it is
   * planned, or nothing if this node does not lead or is busy; the command may then be sent again.
   */
  public void submitCommand(ControlCommand command, Consumer<OptionalLong> onResult) {
    findController()
        .ifPresentOrElse(
            current -> current.submitCommand(command, onResult),
            () -> onResult.accept(OptionalLong.empty()));
  }

  /** Returns why {@code command} must not be submitted, if it is a reversal at the heap limit. */
  public Optional<String> findRefusalReason(ControlCommand command) {
    int formatVersion = context.getMetadata().getFormatVersion();
    long byteCount = context.getMetadata().getReversedIds().estimateHeapBytes(formatVersion);
    if (!ReversalCommands.isReversal(command)
        || byteCount < context.environment().getMaxHeapBytes() / REVERSED_IDS_HEAP_DIVISOR) {
      return Optional.empty();
    }
    return Optional.of(
        "the ids of reversed records take %d bytes, an eighth of the leader's heap, so no further record is reversed; %sraise -Xmx in jvm_options.coordinator and restart the coordinators one at a time, and then repeat the command"
            .formatted(
                byteCount,
                formatVersion < ReversedIds.PACKED_FORMAT_VERSION
                    ? "run `tally cluster finalize-upgrade`, or "
                    : ""));
  }

  /** Returns the silent workers that block {@code command}, which is then cancelled. */
  public List<String> cancelIfBlocked(ControlCommand command) {
    long nowMillis = context.environment().getEventLoop().getMonotonicMillis();
    return findController().map(jobs -> jobs.cancelIfBlocked(command, nowMillis)).orElse(List.of());
  }

  /** See {@link EvictedKeyGuard#checkEvictions}. Does nothing unless this node leads. */
  public void checkEvictions(boolean evictsSafely) {
    context.findLeader().ifPresent(leader -> leader.getEvictedKeys().checkEvictions(evictsSafely));
  }

  /** Returns the type of each command that this node, as the leader, may still plan. */
  public List<String> listPendingCommands() {
    return findController().map(JobController::listPendingCommands).orElse(List.of());
  }

  /** Returns whether this node, as the leader, may still plan the command {@code commandId}. */
  public boolean isPending(String commandId) {
    return findController().filter(jobs -> jobs.isPending(commandId)).isPresent();
  }

  /** Describes why the job keeps the next batch from being published, if so and this node leads. */
  public Optional<String> findJobStall() {
    return context.findLeader().flatMap(Leader::findJobStall);
  }

  /** Returns the leader's ratio of the job's state to the size at which input is refused, or 0. */
  public double computeStateMemoryUsage() {
    return context
        .findLeader()
        .map(Leader::getMemory)
        .map(MemoryGuard::computeStateMemoryUsage)
        .orElse(0.0);
  }

  /** Returns the leader's estimate of that size, or 0. */
  public long computeStateCapacityBytes() {
    return context
        .findLeader()
        .map(Leader::getMemory)
        .map(MemoryGuard::computeStateCapacityBytes)
        .orElse(0L);
  }

  /** Returns the leader's size of the job's state, or 0. */
  public long getStateBytes() {
    return context.findLeader().map(Leader::getMemory).map(MemoryGuard::getStateBytes).orElse(0L);
  }

  private void sendJar(String worker, Envelope request) {
    Optional<Requests.Responder> responder =
        context.messenger().getRequests().acceptRequest(worker, request);
    if (!context.isLeading()) {
      responder.ifPresent(Requests.Responder::sendFailure);
      return;
    }
    JobJar.Builder answer = request.getJarRequest().toBuilder().clearContent();
    context
        .getMetadata()
        .getJobRegistry()
        .findJar(answer.getJarHash())
        .ifPresent(answer::setContent);
    responder.ifPresent(value -> value.sendResponse(Envelope.newBuilder().setJarResponse(answer)));
  }

  private Optional<JobController> findController() {
    return context.findLeader().map(Leader::getJobs);
  }
}
