package io.tallystream.worker;

import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobSandbox;
import io.tallystream.http.HttpRoutes;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.execution.Executor;
import io.tallystream.worker.ingest.HttpIngest;
import io.tallystream.worker.ingest.Receiver;
import io.tallystream.worker.ingest.SiteRedirector;
import io.tallystream.worker.ingest.SiteServer;
import io.tallystream.worker.ingest.TextIngest;
import io.tallystream.worker.polling.PollDispatcher;
import io.tallystream.worker.storage.StorageService;
import io.tallystream.worker.storage.WorkerHealth;
import io.tallystream.worker.storage.WorkerStorage;
import io.tallystream.worker.timelines.PeerVerification;
import java.util.Optional;
import java.util.function.Consumer;

/** A running worker: storage, the receiver in front of it, and the executor that reads it. */
public final class Worker {
  /**
   * A job with this many windows per row gets small blocks, so that one block adds little state.
   */
  private static final int MIN_EXPANDING_WINDOW_COUNT = 16;

  private final WorkerStorage storage;
  private final Receiver receiver;
  private final TextIngest ingest;
  private final PollDispatcher polls;

  private Worker(
      WorkerStorage storage, Receiver receiver, TextIngest ingest, PollDispatcher polls) {
    this.polls = polls;
    this.storage = storage;
    this.receiver = receiver;
    this.ingest = ingest;
  }

  /** Recovers the data directory, which blocks, and starts to serve. Call on the main loop. */
  public static Worker start(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger messenger,
      CompiledJob job,
      JobSandbox sandbox) {
    WorkerContext context = WorkerContext.createContext(environment, cluster, nodeName, messenger);
    StorageService storage = StorageService.start(context);
    storage.serveComparisons(job.getInputSchema());
    context
        .membership()
        .start(() -> storage.applyCommands(StorageCommands.getDefaultInstance()).getBlocksList());
    PeerVerification.start(context);
    Receiver receiver =
        new Receiver(
            context,
            storage.getBlockLog(),
            () ->
                job.expandsRecords()
                    || job.emitsRows()
                    || job.getMaxWindowsPerRow() >= MIN_EXPANDING_WINDOW_COUNT);
    WorkerHealth health = storage.startHealthReports();
    SiteRedirector redirector = new SiteRedirector(context, health::isDegraded);
    SiteServer.start(context, receiver, redirector, job.getInputSchema());
    PollDispatcher polls = PollDispatcher.start(context, job, sandbox, storage, redirector, health);
    return new Worker(
        storage, receiver, new TextIngest(context, receiver, job.getInputSchema()), polls);
  }

  public void findCurrentSchema(Consumer<Optional<SchemaVersion>> onResult) {
    polls.findCurrentSchema(onResult);
  }

  /** Returns whether a restore may have omitted an upgrade that appended an input field. */
  public boolean mayLackFields() {
    return polls.mayLackFields();
  }

  public SchemaVersion getSchemaVersion() {
    return polls.getSchemaVersion();
  }

  public WorkerStorage getStorage() {
    return storage;
  }

  /** Returns why this worker refuses all input now, if it does. */
  public Optional<String> findInputRefusalReason() {
    return receiver.findRefusalReason();
  }

  /** Adds {@code POST /v1/records} and the executor's routes to {@code routes}. */
  public void addRoutes(HttpRoutes routes) {
    HttpIngest.addRoutes(routes, ingest);
    Executor.addRoutes(routes, polls::getExecutor);
  }
}
