package io.tallystream.coordinator.leader.jobs;

import io.tallystream.coordinator.leader.replication.PlanMemoryGuard;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.sources.SourceCommands;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Control commands that await a batch. */
public final class ControlCommandQueue {
  private static final int MAX_COMMAND_COUNT = 64;
  private static final int MAX_BATCH_COMMAND_BYTES = 8 << 20;

  private record Submission(
      ControlCommand command,
      boolean changesSchema,
      boolean closesPeriod,
      long submittedMillis,
      long timeoutMillis,
      Consumer<OptionalLong> onResult) {}

  private final Metadata metadata;
  private final LongSupplier planTimeMillis;
  private final LongSupplier monotonicMillis;
  private final SchemaBarrier schemaBarrier;
  private final PlanMemoryGuard memoryGuard;
  private final List<Submission> submissions = new ArrayList<>();

  /** The commands that are in an appended entry, which may be committed after their deadline. */
  private final Set<String> proposedIds = new HashSet<>();

  public ControlCommandQueue(
      Metadata metadata,
      LongSupplier planTimeMillis,
      LongSupplier monotonicMillis,
      SchemaBarrier schemaBarrier,
      PlanMemoryGuard memoryGuard) {
    this.memoryGuard = memoryGuard;
    this.monotonicMillis = monotonicMillis;
    this.schemaBarrier = schemaBarrier;
    this.metadata = metadata;
    this.planTimeMillis = planTimeMillis;
  }

  public void submitCommand(ControlCommand command, Consumer<OptionalLong> onResult) {
    completePlanned();
    boolean closesPeriod = JobCommands.closesPeriod(command);
    if (closesPeriod) {
      // The retries of a waiting close must not fill the queue, which a repairing upgrade needs.
      cancelSubmissions(command.getId());
    }
    long queuedBytes =
        submissions.stream().mapToLong(queued -> queued.command().getSerializedSize()).sum();
    if (submissions.size() >= MAX_COMMAND_COUNT
        || !memoryGuard.admitsCommand(command, queuedBytes)) {
      // The retry of a planned command gets its batch; any other must be repeated.
      onResult.accept(metadata.findCommandBatch(command.getId()));
      return;
    }
    submissions.add(
        new Submission(
            command,
            JobCommands.changesSchema(command),
            closesPeriod,
            monotonicMillis.getAsLong(),
            command.getDeadlineMillis() - planTimeMillis.getAsLong(),
            onResult));
    completePlanned();
  }

  /** Returns the commands for the next batch, each id once. */
  public List<ControlCommand> listNextCommands() {
    completePlanned();
    Map<String, ControlCommand> commands = new LinkedHashMap<>();
    long byteCount = 0;
    for (int index = 0;
        index < submissions.size() && byteCount < MAX_BATCH_COMMAND_BYTES;
        index++) {
      if ((submissions.get(index).changesSchema() && !schemaBarrier.isPassed())
          || isAwaitingPublication(submissions.get(index))) {
        continue;
      }
      ControlCommand command = submissions.get(index).command();
      commands.putIfAbsent(command.getId(), command);
      byteCount += command.getSerializedSize();
    }
    List<ControlCommand> ordered = new ArrayList<>(commands.values());
    if (submissions.stream().anyMatch(Submission::closesPeriod)) {
      // The batch's predicted job version assumes that no source update precedes a close.
      ordered.sort(Comparator.comparing(SourceCommands::isUpdate));
    }
    return ordered;
  }

  /**
   * Returns whether a close waits for the planned batches, so that no further one may be planned.
   */
  public boolean hasWaitingClose() {
    completePlanned();
    return submissions.stream().anyMatch(this::isAwaitingPublication);
  }

  public void markProposed(ControlCommand command) {
    proposedIds.add(command.getId());
  }

  /** Returns the type of each command that is not planned and still may be. */
  public List<String> listPendingTypes() {
    completePlanned();
    Map<String, String> typesById = new LinkedHashMap<>();
    submissions.forEach(
        submission -> typesById.put(submission.command().getId(), submission.command().getType()));
    return List.copyOf(typesById.values());
  }

  public boolean isPending(String commandId) {
    completePlanned();
    return submissions.stream()
        .anyMatch(submission -> submission.command().getId().equals(commandId));
  }

  /** Answers the submissions that are planned, refused or expired. */
  public void completePlanned() {
    for (Submission submission : List.copyOf(submissions)) {
      OptionalLong batch = metadata.findCommandBatch(submission.command().getId());
      if ((batch.isPresent() || isExpired(submission)) && submissions.remove(submission)) {
        proposedIds.remove(submission.command().getId());
        submission.onResult().accept(batch);
      }
    }
    List<Submission> schemaChanges =
        submissions.stream().filter(Submission::changesSchema).toList();
    schemaBarrier.updateAnnouncement(
        !schemaChanges.isEmpty(),
        schemaChanges.stream().anyMatch(change -> proposedIds.contains(change.command().getId())));
  }

  /**
   * Returns the silent workers that keep {@code command} from being planned. If there is one, the
   * earlier submissions of the command are cancelled.
   */
  public List<String> cancelIfBlocked(ControlCommand command, long nowMillis) {
    if (!JobCommands.changesSchema(command)
        || proposedIds.contains(command.getId())
        || metadata.findCommandBatch(command.getId()).isPresent()) {
      return List.of();
    }
    List<String> workerNames = schemaBarrier.listBlockingWorkers(nowMillis);
    if (!workerNames.isEmpty()) {
      cancelSubmissions(command.getId());
    }
    return workerNames;
  }

  public void failAll() {
    List<Submission> failed = List.copyOf(submissions);
    submissions.clear();
    failed.forEach(submission -> submission.onResult().accept(OptionalLong.empty()));
  }

  private void cancelSubmissions(String commandId) {
    for (Submission submission : List.copyOf(submissions)) {
      if (submission.command().getId().equals(commandId)) {
        submissions.remove(submission);
        submission.onResult().accept(OptionalLong.empty());
      }
    }
  }

  /**
   * A close follows only batches that no upgrade can replan. A replan gives every later batch one
   * version, so it would either close their periods too early or have to be refused.
   */
  private boolean isAwaitingPublication(Submission submission) {
    return submission.closesPeriod() && metadata.getIntentBatch() < metadata.getPlannedBatch();
  }

  /** Plan time can stand still, so the monotonic clock measures the timeout too. */
  private boolean isExpired(Submission submission) {
    ControlCommand command = submission.command();
    return command.hasDeadlineMillis()
        && !proposedIds.contains(command.getId())
        && (planTimeMillis.getAsLong() > command.getDeadlineMillis()
            || monotonicMillis.getAsLong() - submission.submittedMillis()
                > submission.timeoutMillis());
  }
}
