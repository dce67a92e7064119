package io.tallystream.worker.polling;

import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobSandbox;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Envelope.BodyCase;
import io.tallystream.protocol.proto.RecordLookup;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.execution.Executor;
import io.tallystream.worker.ingest.IngestHandler;
import io.tallystream.worker.ingest.SiteRedirector;
import io.tallystream.worker.spill.SpillDirectory;
import io.tallystream.worker.storage.WorkerHealth;
import io.tallystream.worker.storage.WorkerStorage;
import io.tallystream.worker.timelines.TimelineHandler;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Follows the leader of the highest epoch. It passes each poll to the features of the worker, in a
 * fixed order, and answers with their reports.
 */
public final class PollDispatcher {
  private final WorkerContext worker;
  private final WorkerStorage storage;
  private final IngestHandler ingest;
  private final WorkerHealth health;
  private final Executor.Factory executorFactory;
  private Session session;

  /** The state that is discarded when a fork is resolved, as if the process had restarted. */
  private final class Session {
    final long incarnation = worker.environment().getRandom().nextLong();
    final TimelineHandler timelines = new TimelineHandler(worker, storage);
    final LoadReporter load = new LoadReporter(worker);
    final Executor executor =
        executorFactory.startExecutor(incarnation, PollDispatcher.this::sendUnsolicitedReport);
    String leader = "";
    long epoch;
    long pollNumber;
    long reportNumber;
  }

  private PollDispatcher(
      WorkerContext worker,
      WorkerStorage storage,
      IngestHandler ingest,
      WorkerHealth health,
      Executor.Factory executorFactory) {
    this.worker = worker;
    this.storage = storage;
    this.ingest = ingest;
    this.health = health;
    this.executorFactory = executorFactory;
    session = new Session();
  }

  public static PollDispatcher start(
      WorkerContext worker,
      CompiledJob job,
      JobSandbox sandbox,
      WorkerStorage storage,
      SiteRedirector redirector,
      WorkerHealth health) {
    PollDispatcher dispatcher =
        new PollDispatcher(
            worker,
            storage,
            new IngestHandler(worker, redirector),
            health,
            new Executor.Factory(
                worker, job, sandbox, storage, SpillDirectory.openDirectory(worker.environment())));
    worker
        .messenger()
        .setHandler(
            BodyCase.WORKER_POLL,
            (sender, envelope) -> dispatcher.handlePoll(sender, envelope.getWorkerPoll()));
    return dispatcher;
  }

  public boolean mayLackFields() {
    return worker.schemas().mayLackFields();
  }

  public SchemaVersion getSchemaVersion() {
    return worker.schemas().getVersion();
  }

  /** Passes nothing while the job may have a later schema than this worker. */
  public void findCurrentSchema(Consumer<Optional<SchemaVersion>> onResult) {
    worker.confirmSchema(
        current -> onResult.accept(current ? Optional.of(getSchemaVersion()) : Optional.empty()));
  }

  /** Returns the current executor. The resolution of a fork replaces it. */
  public Executor getExecutor() {
    return session.executor;
  }

  private void handlePoll(String sender, WorkerPoll poll) {
    if (poll.getEpoch() < session.epoch
        || (poll.getEpoch() == session.epoch && poll.getPollNumber() <= session.pollNumber)) {
      session.timelines.answerIgnoredPoll(sender, poll, session.epoch);
      if (session.timelines.followsStoppedForkLeader()) {
        restartSession();
      }
    } else if (session.timelines.handlePoll(poll)) {
      restartSession();
    } else {
      session.leader = sender;
      session.epoch = poll.getEpoch();
      session.pollNumber = poll.getPollNumber();
      dispatchPoll(poll);
    }
  }

  private void dispatchPoll(WorkerPoll poll) {
    worker.schemas().handlePoll(poll, session.incarnation);
    boolean mayAdvance = session.executor.handlePoll(poll);
    worker.membership().applyMembership(poll.getMembership());
    session.load.handlePoll(poll);
    health.handlePoll(poll);
    ingest.handlePoll(poll);
    worker.confirmations().handlePoll(poll);
    if (poll.getHeartbeat()) {
      sendToLeader(WorkerReport.newBuilder().setHeartbeat(true));
    } else {
      sendReport(session.timelines.filterCommands(poll), List.of());
    }
    if (mayAdvance) {
      session.executor.scheduleAdvance();
    }
  }

  private void sendReport(StorageCommands commands, List<RecordLookup> lookups) {
    WorkerReport.Builder report = WorkerReport.newBuilder().setReportNumber(++session.reportNumber);
    session.timelines.addToReport(report);
    report.setStorage(storage.applyCommands(commands));
    report.setMembershipVersion(worker.membership().getVersion());
    session.executor.addToReport(report.addAllRecordLookups(lookups));
    session.load.addToReport(report);
    ingest.addToReport(report);
    sendToLeader(report);
  }

  private void sendUnsolicitedReport(List<RecordLookup> lookups) {
    if (!session.leader.isEmpty()) {
      sendReport(StorageCommands.getDefaultInstance(), lookups);
    }
  }

  /** Adds the fields that a heartbeat has too. */
  private void sendToLeader(WorkerReport.Builder report) {
    report
        .setEpoch(session.epoch)
        .setPollNumber(session.pollNumber)
        .setIncarnation(session.incarnation);
    worker.confirmations().addToReport(report);
    report.setHealth(health.createReport());
    report.setAdmittedRecordCount(worker.inputLimiter().getAdmittedRecordCount());
    worker.messenger().sendMessage(session.leader, Envelope.newBuilder().setWorkerReport(report));
  }

  /** Discards all attempts, because their state may be that of an abandoned timeline. */
  private void restartSession() {
    session.executor.stop();
    session = new Session();
  }
}
