package io.tallystream.worker;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.http.HttpRoutes;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.membership.MembershipTracker;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.proto.TimelineUpdate;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.runtime.Disk;
import io.tallystream.simulation.runtime.MessageFaults;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.worker.TestRecords.StoredRow;
import io.tallystream.worker.admission.InputRateLimiter;
import io.tallystream.worker.context.InputReporter;
import io.tallystream.worker.context.InputSchemaTracker;
import io.tallystream.worker.context.TimelineStore;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.ingest.HttpIngest;
import io.tallystream.worker.ingest.Receiver;
import io.tallystream.worker.ingest.SiteRedirector;
import io.tallystream.worker.ingest.SiteServer;
import io.tallystream.worker.ingest.TextIngest;
import io.tallystream.worker.storage.StorageService;
import io.tallystream.worker.storage.WorkerStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A simulated worker without an executor. The test takes the leader's role. */
public final class TestWorker {
  public static final long INCARNATION = 1;

  public final NodeSpec node;
  public final SimulatedHost host;
  public InputRateLimiter inputLimiter;
  public InputReporter inputReporter;
  public Disk disk;
  public boolean degraded;
  public boolean expandsRecords;
  private final Simulator simulator;
  private StorageService storage;
  private HttpRoutes routes;
  private TimelineStore timeline;
  private InputSchemaTracker schemas;

  TestWorker(Simulator simulator, MessageFaults faults, ClusterSpec cluster, NodeSpec node) {
    this.simulator = simulator;
    this.node = node;
    host = simulator.createHost(node.name());
    host.startProcess(
        environment -> {
          NetworkMessenger messenger = NetworkMessenger.start(environment, cluster, node.name());
          WorkerContext context =
              WorkerContext.createContext(
                  environment, cluster, node.name(), faults.wrapMessenger(host, messenger));
          disk = environment.getDisk();
          inputLimiter = context.inputLimiter();
          inputReporter = context.inputReporter();
          timeline = context.timeline();
          timeline.markVerified();
          schemas = context.schemas();
          schemas.handlePoll(
              WorkerPoll.newBuilder().setSchemaConfirmedIncarnation(INCARNATION).build(),
              INCARNATION);
          StorageService service = StorageService.start(context);
          MembershipTracker tracker = context.membership().getTracker();
          tracker.applyMembership(Members.createInitial(cluster, Membership.getDefaultInstance()));
          tracker.confirmMembership();
          tracker.start();
          Receiver receiver = new Receiver(context, service.getBlockLog(), () -> expandsRecords);
          SiteServer.start(
              context, receiver, new SiteRedirector(context, () -> degraded), TestRecords.SCHEMA);
          routes = new HttpRoutes();
          HttpIngest.addRoutes(routes, new TextIngest(context, receiver, TestRecords.SCHEMA));
          service.serveComparisons(TestRecords.SCHEMA);
          storage = service;
        });
    waitUntilStarted();
  }

  /** Starts the process again after a kill, power loss or halt. */
  public void restartProcess() {
    storage = null;
    host.restartProcess();
    waitUntilStarted();
  }

  public HttpRoutes getRoutes() {
    return routes;
  }

  public <T> T callStorage(Function<WorkerStorage, T> action) {
    return host.callOnEventLoop(() -> action.apply(storage));
  }

  public StorageInventory applyCommands(StorageCommands.Builder commands) {
    return callStorage(target -> target.applyCommands(commands.build()));
  }

  public StorageInventory getInventory() {
    return applyCommands(StorageCommands.newBuilder());
  }

  public void announceSchemaChange() {
    deliverSchemaPoll(WorkerPoll.newBuilder().setSchemaChangePending(true).build());
  }

  public void confirmSchema(long incarnation) {
    deliverSchemaPoll(WorkerPoll.newBuilder().setSchemaConfirmedIncarnation(incarnation).build());
  }

  private void deliverSchemaPoll(WorkerPoll poll) {
    host.callOnEventLoop(
        () -> {
          schemas.handlePoll(poll, INCARNATION);
          return poll;
        });
  }

  public void resolveFork(int historyNumber) {
    TimelineUpdate update =
        TimelineUpdate.newBuilder()
            .setMark(TimelineMark.newBuilder().setHistoryNumber(historyNumber))
            .build();
    host.callOnEventLoop(() -> timeline.applyUpdate(update));
  }

  public void releaseAllBlocks() {
    applyCommands(
        StorageCommands.newBuilder().addAllReleasedBlocks(getInventory().getBlocksList()));
  }

  public long getMetric(String name) {
    return host.getEnvironment().getMetrics().listMetrics().stream()
        .filter(metric -> metric.name().equals(name))
        .findFirst()
        .orElseThrow()
        .value()
        .get();
  }

  /** Reads every block that the inventory lists. */
  public List<ByteSlice> readAllBlocks() {
    List<ByteSlice> blocks = new ArrayList<>();
    for (BlockInterval interval : getInventory().getBlocksList()) {
      blocks.addAll(readItems(target -> target.createBlockReader(interval)));
    }
    return blocks;
  }

  public List<StoredRow> readAllRows() {
    return readAllBlocks().stream().map(TestRecords::decodeBlock).flatMap(List::stream).toList();
  }

  public List<ByteSlice> readItems(Function<WorkerStorage, WorkerStorage.Reader> readerFactory) {
    return callStorage(
        target -> {
          try {
            return readerFactory.apply(target).readAll();
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
  }

  private void waitUntilStarted() {
    simulator.runUntil(node.name() + " has started", 60_000, () -> storage != null);
    simulator.runFor(200);
  }
}
