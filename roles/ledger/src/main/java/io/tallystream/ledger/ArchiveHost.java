package io.tallystream.ledger;

import io.tallystream.ledger.audit.AuditScrubber;
import io.tallystream.ledger.audit.AuditStore;
import io.tallystream.ledger.audit.DamagedItemException;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.ArchiveRequest;
import io.tallystream.protocol.proto.ArchiveResponse;
import io.tallystream.protocol.proto.AuditRepair;
import io.tallystream.protocol.proto.AuditTruncation;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LedgerMessage;
import io.tallystream.protocol.transport.Requests;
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
public final class ArchiveHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveHost.class);

  private static final class Archive {
    final int shardIndex;

    /** The ledger nodes with a running request. */
    final Set<String> busySenders = new HashSet<>();

    /** Used on the executor only. Null before the first request and after a failure. */
    @Nullable AuditStore store;

    Archive(int shardIndex) {
      this.shardIndex = shardIndex;
    }
  }

  private interface ScrubberCall<T> {
    T callScrubber(AuditScrubber scrubber) throws IOException;
  }

  private final NodeEnvironment environment;
  private final RepairSender repairs;
  private final ClusterSpec cluster;
  private final Messenger messenger;
  private final TaskExecutor executor;
  private final Map<Integer, Archive> archivesByShard = new TreeMap<>();

  private ArchiveHost(
      NodeEnvironment environment, ClusterSpec cluster, String nodeName, Messenger messenger) {
    this.environment = environment;
    this.cluster = cluster;
    this.messenger = messenger;
    repairs = new RepairSender(cluster, nodeName, messenger);
    executor = environment.createSerialExecutor(nodeName + "-archive");
    for (int index = 0; index < cluster.getShardCount(); index++) {
      archivesByShard.put(index, new Archive(index));
    }
  }

  /** Starts the host. Call it on the main event loop. */
  public static ArchiveHost start(
      NodeEnvironment environment, ClusterSpec cluster, String nodeName, Messenger messenger) {
    ArchiveHost host = new ArchiveHost(environment, cluster, nodeName, messenger);
    messenger.setHandler(
        Envelope.BodyCase.LEDGER, (sender, envelope) -> host.handleMessage(sender, envelope));
    host.archivesByShard.values().forEach(host::scrubArchive);
    return host;
  }

  private void scrubArchive(Archive archive) {
    submitScrubberCall(
        archive,
        AuditScrubber::verifyItems,
        List.<AuditRepair>of(),
        requests -> {
          repairs.sendRequests(requests);
          environment
              .getEventLoop()
              .schedule(AuditScrubber.STEP_MILLIS, () -> scrubArchive(archive));
        });
  }

  private void handleRepair(String sender, AuditRepair repair) {
    for (Archive archive : archivesByShard.values()) {
      if (archive.shardIndex == repair.getItem().getShardIndex()) {
        submitScrubberCall(
            archive,
            scrubber -> scrubber.handleRepair(sender, repair, repairs::coversOtherHolders),
            Optional.<AuditRepair>empty(),
            answer -> answer.ifPresent(value -> repairs.sendRepair(sender, value)));
      }
    }
  }

  /** Delivers {@code fallback} if the archive is not open, or fails. */
  private <T> void submitScrubberCall(
      Archive archive, ScrubberCall<T> call, T fallback, Consumer<T> onResult) {
    executor.submitTask(
        () -> {
          try {
            return archive.store == null
                ? fallback
                : call.callScrubber(archive.store.getScrubber());
          } catch (IOException failure) {
            closeFailedStore(archive, failure);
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
    Archive archive = archivesByShard.get(message.getArchiveRequest().getShardIndex());
    if (archive == null
        || !message.hasArchiveRequest()
        || cluster.findNode(sender).filter(node -> node.role() == Role.LEDGER).isEmpty()
        || archive.busySenders.contains(sender)) {
      return;
    }
    messenger
        .getRequests()
        .acceptRequest(sender, envelope)
        .ifPresent(
            responder -> serveRequest(archive, sender, message.getArchiveRequest(), responder));
  }

  private void serveRequest(
      Archive archive, String sender, ArchiveRequest request, Requests.Responder responder) {
    archive.busySenders.add(sender);
    StoreContext context = LedgerSettings.createStoreContext(environment, cluster);
    executor.submitTask(
        () -> executeRequest(archive, context, request),
        response -> {
          archive.busySenders.remove(sender);
          response.ifPresentOrElse(
              value ->
                  responder.sendResponse(
                      Envelope.newBuilder()
                          .setLedger(LedgerMessage.newBuilder().setArchiveResponse(value))),
              responder::sendFailure);
        });
  }

  private AuditStore getOpenStore(Archive archive, StoreContext context) throws IOException {
    if (archive.store == null) {
      archive.store =
          AuditStore.openStore(
              context, archive.shardIndex, cluster.getSettingPerShard(LedgerSettings.AUDIT_BYTES));
      archive.store.limitIndexToHeap(environment.getMaxHeapBytes(), archivesByShard.size());
    }
    return archive.store;
  }

  private Optional<ArchiveResponse> executeRequest(
      Archive archive, StoreContext context, ArchiveRequest request) throws IOException {
    try {
      AuditStore store = getOpenStore(archive, context);
      for (AuditTruncation truncation : request.getTruncationsList()) {
        if (store.truncateBatches(truncation)) {
          archive.store = null;
          store.close();
          return Optional.empty();
        }
      }
      ArchiveResponse.Builder response =
          ArchiveResponse.newBuilder()
              .setPosition(
                  request.hasPage() ? store.appendPage(request.getPage()) : store.getPosition())
              .setFirstBatch(store.getFirstBatch())
              .setRejectSpaceBytes(store.computeRejectSpaceBytes(archivesByShard.size()));
      if (request.hasFetchPosition()) {
        response.setPage(
            store.readPage(
                request.getFetchPosition(), cluster.getSetting(LedgerSettings.PAGE_BYTES)));
      }
      return Optional.of(response.build());
    } catch (DamagedItemException awaitingRepair) {
      return Optional.empty(); // The shard asks again, or asks another holder.
    } catch (IOException failure) {
      closeFailedStore(archive, failure);
      return Optional.empty();
    }
  }

  private void closeFailedStore(Archive archive, IOException failure) throws IOException {
    LOGGER.warn(
        "The archive of shard {} failed and will be opened again: {}",
        archive.shardIndex,
        failure.toString());
    environment
        .getMetrics()
        .getMetric("archive_failures_total", "Disk failures of the ledger's archive.")
        .increment();
    if (archive.store != null) {
      archive.store.close();
      archive.store = null;
    }
  }
}
