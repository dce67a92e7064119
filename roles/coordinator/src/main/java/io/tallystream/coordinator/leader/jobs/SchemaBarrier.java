package io.tallystream.coordinator.leader.jobs;

import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.proto.WorkerPoll;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps a worker from relying on an outdated input schema. A change of the schema is proposed only
 * after every worker has answered a poll that announces it. A worker relies on its schema again
 * once a later poll confirms that no change is pending.
 */
public final class SchemaBarrier {
  /** A shorter silence may be a pause, or the start of this leader's epoch. */
  private static final long BLOCKING_SILENCE_MILLIS = 3_000;

  private final Supplier<? extends Collection<WorkerView>> workers;
  private final Consumer<Consumer<Boolean>> leadershipCheck;

  /**
   * By worker, the process that had reported before a quorum confirmed this leader. A process that
   * started after a later leader's announcement is therefore never confirmed by this one.
   */
  private Map<String, Long> incarnationsByWorker = Map.of();

  private boolean checkingLeadership;
  private boolean announcing;

  /** The first poll of the current announcement. */
  private long firstPollNumber = Long.MAX_VALUE;

  public SchemaBarrier(
      Supplier<? extends Collection<WorkerView>> workers,
      Consumer<Consumer<Boolean>> leadershipCheck) {
    this.workers = workers;
    this.leadershipCheck = leadershipCheck;
  }

  /** Starts or ends the announcement. While a worker is silent, none starts that must fail. */
  void updateAnnouncement(boolean changeQueued, boolean changeProposed) {
    announcing =
        changeProposed || (changeQueued && workers.get().stream().allMatch(WorkerView::isLive));
    if (!announcing) {
      firstPollNumber = Long.MAX_VALUE;
    }
  }

  /** Returns whether a change of the schema may be proposed. */
  boolean isPassed() {
    return workers.get().stream()
        .allMatch(worker -> worker.getAnsweredPollNumber() >= firstPollNumber);
  }

  List<String> listBlockingWorkers(long nowMillis) {
    return workers.get().stream()
        .filter(worker -> !worker.isLive())
        .filter(worker -> nowMillis - worker.getLivenessChangeMillis() >= BLOCKING_SILENCE_MILLIS)
        .map(worker -> worker.name)
        .toList();
  }

  public void addToPoll(WorkerView worker, WorkerPoll.Builder poll) {
    if (announcing) {
      firstPollNumber = Math.min(firstPollNumber, worker.getSentPollNumber());
      poll.setSchemaChangePending(true);
    } else {
      poll.setSchemaConfirmedIncarnation(incarnationsByWorker.getOrDefault(worker.name, 0L));
    }
  }

  /** Call it after each accepted full report. */
  public void handleReport(WorkerView reporter) {
    if (checkingLeadership
        || incarnationsByWorker.getOrDefault(reporter.name, 0L)
            == reporter.getReport().getIncarnation()) {
      return;
    }
    checkingLeadership = true;
    Map<String, Long> reported = new HashMap<>();
    workers.get().forEach(worker -> reported.put(worker.name, worker.getReport().getIncarnation()));
    leadershipCheck.accept(
        confirmed -> {
          checkingLeadership = false;
          if (confirmed) {
            incarnationsByWorker = reported;
            workers.get().forEach(this::handleReport);
          }
        });
  }
}
