package io.tallystream.ledger;

import io.tallystream.ledger.audit.AuditScrubber;
import io.tallystream.ledger.audit.AuditStore;
import io.tallystream.ledger.audit.DamagedItemException;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.AuditRepair;
import io.tallystream.protocol.proto.AuditReplicaRequest;
import io.tallystream.protocol.proto.AuditReplicaResponse;
import io.tallystream.protocol.proto.AuditTruncation;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LedgerMessage;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds, in a coordinator's process, a copy of every shard's audit trail. The shards drive it. */
public final class AuditReplicaHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditReplicaHost.class);

  private static final class AuditReplica {
    final int shardIndex;

    /** The ledger nodes with a running request. */
    final Set<String> busySenders = new HashSet<>();

    /** Used on the executor only. Null before the first request and after a failure. */
    @Nullable AuditStore store;

    AuditReplica(int shardIndex) {
      this.shardIndex = shardIndex;
    }
  }

  private record ScrubStep(List<AuditRepair> requests, long pauseMillis) {}

  private interface ScrubberCall<T> {
    T callScrubber(AuditScrubber scrubber) throws IOException;
  }

  private final NodeEnvironment environment;
  private final RepairSender repairs;
  private final ClusterSpec cluster;
  private final Messenger messenger;
  private final String nodeName;
  private final TaskExecutor executor;
  private final Map<Integer, AuditReplica> auditReplicasByShard = new TreeMap<>();

  private AuditReplicaHost(
      NodeEnvironment environment, ClusterSpec cluster, String nodeName, Messenger messenger) {
    this.environment = environment;
    this.cluster = cluster;
    this.messenger = messenger;
    this.nodeName = nodeName;
    repairs = new RepairSender(cluster, nodeName, messenger);
    executor = environment.createSerialExecutor(nodeName + "-audit-replica");
    for (int index = 0; index < cluster.getShardCount(); index++) {
      auditReplicasByShard.put(index, new AuditReplica(index));
    }
  }

  /** Starts the host. Call it on the main event loop. */
  public static AuditReplicaHost start(
      NodeEnvironment environment, ClusterSpec cluster, String nodeName, Messenger messenger) {
    AuditReplicaHost host = new AuditReplicaHost(environment, cluster, nodeName, messenger);
    messenger.setHandler(
        Envelope.BodyCase.LEDGER, (sender, envelope) -> host.handleMessage(sender, envelope));
    host.auditReplicasByShard.values().forEach(host::scrubAuditReplica);
    return host;
  }

  private void scrubAuditReplica(AuditReplica auditReplica) {
    EventLoop eventLoop = environment.getEventLoop();
    long nowMillis = eventLoop.getMonotonicMillis();
    submitScrubberCall(
        auditReplica,
        scrubber -> new ScrubStep(scrubber.verifyItems(nowMillis), scrubber.getPauseMillis()),
        new ScrubStep(List.of(), AuditScrubber.STEP_MILLIS),
        step -> {
          repairs.sendRequests(step.requests());
          eventLoop.schedule(step.pauseMillis(), () -> scrubAuditReplica(auditReplica));
        });
  }

  private void handleRepair(String sender, AuditRepair repair) {
    for (AuditReplica auditReplica : auditReplicasByShard.values()) {
      if (auditReplica.shardIndex == repair.getItem().getShardIndex()) {
        submitScrubberCall(
            auditReplica,
            scrubber -> scrubber.handleRepair(sender, repair, repairs::coversOtherHolders),
            Optional.<AuditRepair>empty(),
            answer -> answer.ifPresent(value -> repairs.sendRepair(sender, value)));
      }
    }
  }

  /** Delivers {@code fallback} if the audit replica is not open, or fails. */
  private <T> void submitScrubberCall(
      AuditReplica auditReplica, ScrubberCall<T> call, T fallback, Consumer<T> onResult) {
    executor.submitTask(
        () -> {
          try {
            return auditReplica.store == null
                ? fallback
                : call.callScrubber(auditReplica.store.getScrubber());
          } catch (IOException failure) {
            closeFailedStore(auditReplica, failure);
            return fallback;
          }
        },
        onResult);
  }

  private void handleMessage(String sender, Envelope envelope) {
    LedgerMessage message = envelope.getLedger();
    if (message.hasAuditRepair()) {
      handleRepair(sender, message.getAuditRepair());
    }
    AuditReplica auditReplica =
        auditReplicasByShard.get(message.getAuditReplicaRequest().getShardIndex());
    if (auditReplica == null
        || !message.hasAuditReplicaRequest()
        // This node reads its own replicas for a backup.
        || (!sender.equals(nodeName) && !messenger.listLedgerNames().contains(sender))
        || auditReplica.busySenders.contains(sender)) {
      return;
    }
    messenger
        .getRequests()
        .acceptRequest(sender, envelope)
        .ifPresent(
            responder ->
                serveRequest(auditReplica, sender, message.getAuditReplicaRequest(), responder));
  }

  private void serveRequest(
      AuditReplica auditReplica,
      String sender,
      AuditReplicaRequest request,
      Requests.Responder responder) {
    auditReplica.busySenders.add(sender);
    StoreContext context = LedgerSettings.createStoreContext(environment, cluster);
    executor.submitTask(
        () -> executeRequest(auditReplica, context, request),
        response -> {
          auditReplica.busySenders.remove(sender);
          response.ifPresentOrElse(
              value ->
                  responder.sendResponse(
                      Envelope.newBuilder()
                          .setLedger(LedgerMessage.newBuilder().setAuditReplicaResponse(value))),
              responder::sendFailure);
        });
  }

  private AuditStore getOpenStore(AuditReplica auditReplica, StoreContext context)
      throws IOException {
    if (auditReplica.store == null) {
      auditReplica.store =
          AuditStore.openStore(
              context,
              auditReplica.shardIndex,
              cluster.getSettingPerShard(LedgerSettings.AUDIT_BYTES));
      auditReplica.store.setFeatureLevel(environment.getFeatureLevel()::getActiveLevel);
      auditReplica.store.limitIndexToHeap(
          environment.getMaxHeapBytes(), auditReplicasByShard.size());
    }
    return auditReplica.store;
  }

  private Optional<AuditReplicaResponse> executeRequest(
      AuditReplica auditReplica, StoreContext context, AuditReplicaRequest request)
      throws IOException {
    try {
      AuditStore store = getOpenStore(auditReplica, context);
      for (AuditTruncation truncation : request.getTruncationsList()) {
        if (store.truncateBatches(truncation)) {
          auditReplica.store = null;
          store.close();
          return Optional.empty();
        }
      }
      store.getScrubber().requestScrub(request.getScrubId());
      AuditReplicaResponse.Builder response =
          AuditReplicaResponse.newBuilder()
              .setPosition(
                  request.hasPage() ? store.appendPage(request.getPage()) : store.getPosition())
              .setFirstBatch(store.getFirstBatch())
              .setRejectSpaceBytes(store.computeRejectSpaceBytes(auditReplicasByShard.size()));
      if (environment.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_5)) {
        response.setScrub(
            store.getScrubber().getProgress(environment.getEventLoop().getMonotonicMillis()));
      }
      if (request.hasFetchPosition()) {
        response.setPage(
            store.readPage(
                request.getFetchPosition(), cluster.getSetting(LedgerSettings.PAGE_BYTES)));
      }
      return Optional.of(response.build());
    } catch (DamagedItemException awaitingRepair) {
      return Optional.empty(); // The shard asks again, or asks another primary.
    } catch (IOException failure) {
      closeFailedStore(auditReplica, failure);
      return Optional.empty();
    }
  }

  private void closeFailedStore(AuditReplica auditReplica, IOException failure) throws IOException {
    LOGGER.warn(
        "The audit replica of shard {} failed and will be opened again: {}",
        auditReplica.shardIndex,
        failure.toString());
    environment
        .getMetrics()
        .getMetric("audit_replica_failures_total", "Disk failures of the ledger's audit replica.")
        .increment();
    if (auditReplica.store != null) {
      auditReplica.store.close();
      auditReplica.store = null;
    }
  }
}
