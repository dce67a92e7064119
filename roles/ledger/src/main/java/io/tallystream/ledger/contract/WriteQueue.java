package io.tallystream.ledger.contract;

import io.tallystream.api.sink.WriteToken;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.ledger.store.StorageTasks;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.CommitResponse;
import io.tallystream.protocol.proto.CommitStatus;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PartitionCommit;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Requests.Responder;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hands a shard's write requests in groups to the {@link ContractEnforcer}'s thread, and sends the
 * answers once a group is durable. Runs on the main event loop.
 */
public final class WriteQueue {
  private static final int MAX_CONTROL_REQUESTS = 256;
  private static final int REQUEST_OVERHEAD_BYTES = 256;

  /** A group ends at this size, so that a backlog delays a fence or a publish only briefly. */
  private static final long MAX_GROUP_BYTES = 16 << 20;

  /** The enforcer, its state when it was created, and its thread. */
  public record Writer(
      ContractEnforcer enforcer, DurableShardState initialView, StorageTasks.Lane tasks) {}

  /** A write of a standby, which stores what its primary has checked. */
  public interface StandbyWrite {
    void writeCopy(StateSink sink, WriteToken token) throws IOException;
  }

  private record CopyRequest(long epoch, StandbyWrite write, Runnable onFinished) {}

  private record Request(
      String sender, Envelope envelope, long byteCount, @Nullable Responder responder) {}

  private record Reply(Request request, CommitResponse response) {}

  private record GroupResult(List<Reply> replies, DurableShardState view) {}

  private static final int HEAP_REPORT_LEVEL = 5;

  private final NodeEnvironment environment;
  private final EventLoop eventLoop;
  private final Messenger messenger;
  private final Writer writer;

  /** Adds to a status what the enforcer does not know. */
  private final Consumer<ShardStatus.Builder> statusCompleter;

  private final Runnable onPublished;
  private final long maxQueuedBytes;
  private final long groupIntervalMillis;
  private final Metrics.Metric refusedRequests;
  private final Deque<Request> dataRequests = new ArrayDeque<>();
  private final Deque<CopyRequest> copyRequests = new ArrayDeque<>();
  private final List<Request> controlRequests = new ArrayList<>();
  private final Map<String, Long> requestNumbersBySender = new HashMap<>();
  private final Set<String> refusedSenders = new TreeSet<>();
  private final List<NodeSpec> coordinators;
  private volatile DurableShardState view;
  private long lastFenceMillis;
  private long queuedBytes;
  private long statusNumber;
  private long nextGroupMillis;
  private boolean writing;
  private boolean writingBatch;
  private boolean timerPending;
  private boolean diskProbeRequested;

  public WriteQueue(
      NodeEnvironment environment,
      ClusterSpec cluster,
      Messenger messenger,
      Writer writer,
      Consumer<ShardStatus.Builder> statusCompleter,
      Runnable onPublished) {
    this.environment = environment;
    eventLoop = environment.getEventLoop();
    this.messenger = messenger;
    this.writer = writer;
    this.statusCompleter = statusCompleter;
    this.onPublished = onPublished;
    coordinators = cluster.getNodes(Role.COORDINATOR);
    view = writer.initialView();
    lastFenceMillis = eventLoop.getMonotonicMillis();
    nextGroupMillis = eventLoop.getMonotonicMillis();
    maxQueuedBytes = cluster.getSettingPerShard(LedgerSettings.WRITE_QUEUE_BYTES);
    groupIntervalMillis = cluster.getSetting(LedgerSettings.GROUP_COMMIT_MILLIS);
    refusedRequests =
        environment
            .getMetrics()
            .getMetric("ledger_busy_refusals_total", "Write requests refused by a full queue.");
  }

  /** Answers a commit or bootstrap request with RETRY, and ignores any other. */
  public static void refuseRequest(Messenger messenger, String sender, Envelope envelope) {
    if (!isDataRequest(envelope)) {
      return;
    }
    CommitResponse.Builder response = CommitResponse.newBuilder();
    for (PartitionCommit commit : envelope.getCommitRequest().getCommitsList()) {
      response.addResults(ContractEnforcer.createResult(commit, CommitStatus.COMMIT_STATUS_RETRY));
    }
    if (envelope.hasBootstrapRequest()) {
      response.addResults(
          ContractEnforcer.createResult(
              envelope.getBootstrapRequest(), CommitStatus.COMMIT_STATUS_RETRY));
    }
    messenger
        .getRequests()
        .acceptRequest(sender, envelope)
        .ifPresent(
            responder -> responder.sendResponse(Envelope.newBuilder().setCommitResponse(response)));
  }

  public DurableShardState getView() {
    return view;
  }

  /** Returns whether a write other than a fence is running, or has failed. */
  public boolean hasUnfinishedBatchWrite() {
    return writingBatch;
  }

  /** Tells every coordinator if no fence arrives, so that one with a working link can take over. */
  public void reportMissingLeader() {
    if (eventLoop.getMonotonicMillis() - lastFenceMillis > Timeouts.SETTLE_MILLIS) {
      coordinators.forEach(coordinator -> sendStatus(coordinator.name()));
    }
  }

  /** Makes the next group write to the disk, so that an idle shard whose disk hangs is silent. */
  public void requestDiskProbe() {
    diskProbeRequested = true;
  }

  public void submitRequest(String sender, Envelope envelope) {
    if (envelope.hasFence()) {
      lastFenceMillis = eventLoop.getMonotonicMillis();
    }
    boolean data = isDataRequest(envelope);
    if (data ? queuedBytes >= maxQueuedBytes : controlRequests.size() >= MAX_CONTROL_REQUESTS) {
      refusedRequests.increment();
      refuseRequest(messenger, sender, envelope);
      if (data) {
        refusedSenders.add(sender);
      }
    } else if (data) {
      messenger
          .getRequests()
          .acceptRequest(sender, envelope)
          .ifPresent(responder -> addDataRequest(sender, envelope, responder));
    } else {
      controlRequests.add(new Request(sender, envelope, 0, null));
    }
    startGroup();
  }

  /** Runs {@code write} if the shard is still fenced as a copy in {@code epoch}. */
  public void submitStandbyWrite(long epoch, StandbyWrite write, Runnable onFinished) {
    copyRequests.add(new CopyRequest(epoch, write, onFinished));
    startGroup();
  }

  private static boolean isDataRequest(Envelope envelope) {
    return envelope.hasCommitRequest() || envelope.hasBootstrapRequest();
  }

  private void addDataRequest(String sender, Envelope envelope, Responder responder) {
    long byteCount = (long) envelope.getSerializedSize() + REQUEST_OVERHEAD_BYTES;
    dataRequests.add(new Request(sender, envelope, byteCount, responder));
    queuedBytes += byteCount;
  }

  /** Tells the senders of {@code group} and of the queued requests that the storage has closed. */
  private void failRequests(List<Request> group) {
    Stream.concat(group.stream(), dataRequests.stream())
        .map(Request::responder)
        .filter(Objects::nonNull)
        .forEach(Responder::sendFailure);
  }

  private void startCopyWrite(CopyRequest request) {
    writing = true;
    writingBatch = true;
    writer
        .tasks()
        .submitTask(
            () -> {
              writer.enforcer().writeCopy(request.epoch(), request.write());
              return writeGroup(List.of());
            },
            result -> {
              finishGroup(List.of(), result);
              request.onFinished().run();
            },
            () -> failRequests(List.of()));
  }

  /** Control requests overtake queued commits, and are not delayed by the commits' sync. */
  private void startGroup() {
    if (!writing && controlRequests.isEmpty() && !copyRequests.isEmpty()) {
      startCopyWrite(copyRequests.removeFirst());
    }
    if (writing || (controlRequests.isEmpty() && !isDataGroupDue())) {
      return;
    }
    List<Request> group = new ArrayList<>(controlRequests);
    controlRequests.clear();
    if (group.isEmpty()) {
      nextGroupMillis = eventLoop.getMonotonicMillis() + groupIntervalMillis;
      for (long groupBytes = 0; groupBytes < MAX_GROUP_BYTES && !dataRequests.isEmpty(); ) {
        groupBytes += dataRequests.getFirst().byteCount();
        group.add(dataRequests.removeFirst());
      }
    }
    boolean probesDisk = diskProbeRequested;
    diskProbeRequested = false;
    writing = true;
    writingBatch = group.stream().anyMatch(request -> !request.envelope().hasFence());
    writer
        .tasks()
        .submitTask(
            () -> {
              if (probesDisk) {
                writer.enforcer().probeDisk();
              }
              return writeGroup(group);
            },
            result -> finishGroup(group, result),
            () -> failRequests(group));
  }

  private boolean isDataGroupDue() {
    long delayMillis = nextGroupMillis - eventLoop.getMonotonicMillis();
    if (!dataRequests.isEmpty() && delayMillis > 0 && !timerPending) {
      timerPending = true;
      eventLoop.schedule(
          delayMillis,
          () -> {
            timerPending = false;
            startGroup();
          });
    }
    return !dataRequests.isEmpty() && delayMillis <= 0;
  }

  private GroupResult writeGroup(List<Request> group) throws IOException {
    ContractEnforcer enforcer = writer.enforcer();
    List<Reply> replies = new ArrayList<>();
    for (Request request : group) {
      Envelope envelope = request.envelope();
      switch (envelope.getBodyCase()) {
        case FENCE -> enforcer.handleFence(request.sender(), envelope.getFence());
        case PUBLISH -> enforcer.handlePublish(envelope.getPublish());
        case DISCARD -> enforcer.handleDiscard(envelope.getDiscard());
        case COMMIT_REQUEST ->
            replies.add(new Reply(request, enforcer.handleCommits(envelope.getCommitRequest())));
        case BOOTSTRAP_REQUEST ->
            replies.add(
                new Reply(request, enforcer.handleBootstrap(envelope.getBootstrapRequest())));
        default ->
            throw new IllegalArgumentException(
                "unexpected request=" + envelope.getBodyCase().getNumber());
      }
    }
    enforcer.flushCommits();
    DurableShardState newView = enforcer.getView();
    enforcer.updateConfirmation(newView.readable());
    return new GroupResult(replies, newView);
  }

  private void finishGroup(List<Request> group, GroupResult result) {
    ShardStatus previous = view.status();
    view = result.view();
    Set<String> statusRecipients = new TreeSet<>();
    for (Request request : group) {
      queuedBytes -= request.byteCount();
      if (request.envelope().hasFence()) {
        requestNumbersBySender.put(
            request.sender(), request.envelope().getFence().getRequestNumber());
      }
      if (request.byteCount() == 0) {
        statusRecipients.add(request.sender());
      }
    }
    ShardStatus status = view.status();
    boolean newsForLeader =
        (status.hasNextTotals() && !previous.hasNextTotals())
            || !status.getConflict().equals(previous.getConflict());
    if (newsForLeader && status.getFenced()) {
      statusRecipients.add(view.leader());
    }
    statusRecipients.forEach(this::sendStatus);
    result.replies().forEach(WriteQueue::sendResponse);
    announceCapacity();
    writing = false;
    writingBatch = false;
    startGroup();
    if (status.getPublishedBatch() != previous.getPublishedBatch()) {
      onPublished.run();
    }
  }

  /** Without this, the shard would idle until the retry delay of each refused worker has passed. */
  private void announceCapacity() {
    if (queuedBytes <= maxQueuedBytes / 2) {
      for (String sender : refusedSenders) {
        messenger.sendMessage(
            sender,
            Envelope.newBuilder()
                .setCommitResponse(CommitResponse.newBuilder().setHasCapacity(true)));
      }
      refusedSenders.clear();
    }
  }

  private void sendStatus(String recipient) {
    ShardStatus.Builder status =
        view.status().toBuilder()
            .setStatusNumber(++statusNumber)
            .setRequestNumber(requestNumbersBySender.getOrDefault(recipient, 0L));
    if (environment.getFeatureLevel().getActiveLevel() >= HEAP_REPORT_LEVEL) {
      status.setMaxHeapBytes(environment.getMaxHeapBytes());
    }
    statusCompleter.accept(status);
    messenger.sendMessage(recipient, Envelope.newBuilder().setShardStatus(status));
  }

  private static void sendResponse(Reply reply) {
    Objects.requireNonNull(reply.request().responder())
        .sendResponse(Envelope.newBuilder().setCommitResponse(reply.response()));
  }
}
