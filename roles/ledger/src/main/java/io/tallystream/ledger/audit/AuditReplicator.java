package io.tallystream.ledger.audit;

import io.tallystream.ledger.store.StorageTasks;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.AuditCopy;
import io.tallystream.protocol.proto.AuditPage;
import io.tallystream.protocol.proto.AuditPosition;
import io.tallystream.protocol.proto.AuditReplicaRequest;
import io.tallystream.protocol.proto.AuditReplicaResponse;
import io.tallystream.protocol.proto.AuditTruncation;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LedgerMessage;
import io.tallystream.protocol.proto.ScrubProgress;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the copies of a shard's audit trail equal, on the main event loop: it records published
 * batches, sends pages to each coordinator that is behind, and fetches pages from one that is
 * ahead.
 */
public final class AuditReplicator {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditReplicator.class);

  /** The shard's own copy, and the thread that uses it. */
  public record LocalCopy(
      int shardIndex,
      AuditTrail trail,
      AuditStore store,
      StorageTasks.Lane tasks,
      long pageBytes) {}

  private static final class Host {
    final NodeSpec node;
    AuditPosition position = AuditPosition.getDefaultInstance();
    long firstBatch;
    long rejectSpaceBytes = Long.MAX_VALUE;
    ScrubProgress scrub = ScrubProgress.getDefaultInstance();

    boolean responsive;
    boolean waiting;

    /** Whether it has lost batches since the last fence, so that its log may be restored too. */
    boolean rolledBack;

    /** Identifies the latest exchange, which replaces any earlier one. */
    long requestNumber;

    long requestMillis = Long.MIN_VALUE / 2;

    /** The time of its last response, or of the replicator's start. */
    long responseMillis;

    Host(NodeSpec node) {
      this.node = node;
    }
  }

  private final EventLoop eventLoop;
  private final Messenger messenger;
  private final String shardName;
  private final LocalCopy local;

  private final List<Host> hosts;
  private final List<Host> otherDomainHosts;
  private final Metrics.Metric restoredPages;
  private final Metrics.Metric missingBatch;
  private AuditPosition localPosition;
  private long publishedBatch;
  private long scrubId;

  /** A copy that ends before this batch, as an erased one does, has not finished the scrub. */
  private long scrubBatch;

  private boolean recording;
  private boolean fenced;
  private boolean standby;

  /** Until then, a promoted copy learns which batches the former primary has replicated. */
  private long firstRecordingMillis = Long.MIN_VALUE;

  private @Nullable Host fetchHost;

  public AuditReplicator(
      NodeEnvironment environment,
      ClusterSpec cluster,
      NodeSpec shard,
      Messenger messenger,
      LocalCopy local) {
    eventLoop = environment.getEventLoop();
    this.messenger = messenger;
    this.local = local;

    shardName = shard.name();
    hosts = cluster.getNodes(Role.COORDINATOR).stream().map(Host::new).toList();
    otherDomainHosts =
        hosts.stream().filter(host -> !host.node.domain().equals(shard.domain())).toList();
    hosts.forEach(host -> host.responseMillis = eventLoop.getMonotonicMillis());
    localPosition = local.store().getPosition();
    local.store().limitExpiry(0);
    missingBatch =
        environment
            .getMetrics()
            .getMetric(
                "ledger_audit_missing_batch",
                "A batch whose audit trail has no copy left, or 0; an alarm.");
    restoredPages =
        environment
            .getMetrics()
            .getMetric(
                "ledger_restored_pages_total",
                "Audit pages that the shard fetched from its audit replica.");
  }

  /**
   * Returns the last batch that a majority of the coordinators hold, one of them in another domain.
   */
  public long getReplicatedAuditBatch() {
    long[] batches = hosts.stream().mapToLong(host -> host.position.getBatch()).sorted().toArray();
    long majorityBatch = batches[(batches.length - 1) / 2];
    return Math.min(
        majorityBatch,
        otherDomainHosts.stream()
            .mapToLong(host -> host.position.getBatch())
            .max()
            .orElse(majorityBatch));
  }

  /** Returns the last batch of the longest copy, or empty unless every coordinator answers. */
  public OptionalLong findLongestCopyBatch() {
    if (!hosts.stream().allMatch(host -> host.responsive)) {
      return OptionalLong.empty();
    }
    return Stream.concat(Stream.of(localPosition), hosts.stream().map(host -> host.position))
        .mapToLong(AuditPosition::getBatch)
        .max();
  }

  /** Returns the last batch that every coordinator holds; 0 while one of them does not answer. */
  public long getFullyReplicatedAuditBatch() {
    return hosts.stream()
        .mapToLong(host -> host.responsive ? host.position.getBatch() : 0)
        .min()
        .orElse(0);
  }

  /** Returns where each copy ends, as far as it is known. */
  public List<AuditCopy> listCopies() {
    return Stream.concat(
            Stream.of(createCopy(shardName, localPosition)),
            hosts.stream().map(host -> createCopy(host.node.name(), host.position)))
        .toList();
  }

  /** Has this copy, and on a primary every coordinator's, reread, once for each id but 0. */
  public void requestScrub(long requestedId) {
    if (requestedId != 0 && requestedId != scrubId) {
      scrubId = requestedId;
      scrubBatch = publishedBatch;
      local.store().getScrubber().requestScrub(requestedId);
    }
  }

  /** Returns the least progress among the copies that {@link #requestScrub} covers. */
  public ScrubProgress getScrubProgress() {
    long nowMillis = eventLoop.getMonotonicMillis();
    ScrubProgress.Builder least = local.store().getScrubber().getProgress(nowMillis).toBuilder();
    boolean isFinished = least.getFinishedId() == scrubId && localPosition.getBatch() >= scrubBatch;
    for (Host host : standby ? List.<Host>of() : hosts) {
      ScrubProgress scrub = host.scrub;
      isFinished &=
          host.responsive
              && host.position.getBatch() >= scrubBatch
              && scrub.getFinishedId() == scrubId;
      if (scrub.hasAgeMillis() && least.hasAgeMillis()) {
        least.setAgeMillis(
            Math.max(least.getAgeMillis(), scrub.getAgeMillis() + nowMillis - host.responseMillis));
      } else {
        least.clearAgeMillis();
      }
    }
    return least.setFinishedId(isFinished ? scrubId : 0).build();
  }

  /** Notes that a leader has just compared the shard with its log. */
  public void confirmHistory() {
    hosts.forEach(host -> host.rolledBack = false);
  }

  public TimelineMark getLocalMark() {
    return localPosition.getMark();
  }

  /** Returns the last batch of this node's copy. */
  public long getLocalBatch() {
    return localPosition.getBatch();
  }

  /**
   * Pages are exchanged only while a leader vouches for the shard's history. A standby only fetches
   * them, so that a batch is recorded once.
   */
  public void setRole(boolean shardFenced, boolean shardIsCopy) {
    if (standby && !shardIsCopy) {
      firstRecordingMillis = eventLoop.getMonotonicMillis() + Timeouts.RETRY_MILLIS;
    }
    standby = shardIsCopy;
    fenced = shardFenced;
  }

  /**
   * Removes an abandoned history from the coordinators' copies or, once none has it, from the
   * shard's, which would otherwise fetch it again. The leader repeats the order while a copy has
   * it.
   */
  public void truncateCopies(List<AuditTruncation> truncations) {
    if (truncations.isEmpty()) {
      return;
    }
    List<TimelineMark> marks = truncations.stream().map(AuditTruncation::getLastMark).toList();
    List<Host> affectedHosts =
        hosts.stream().filter(host -> marks.contains(host.position.getMark())).toList();
    for (Host host : affectedHosts) {
      host.position = AuditPosition.getDefaultInstance();
      host.responsive = false;
      sendRequest(
          host,
          startRequest(host),
          AuditReplicaRequest.newBuilder().addAllTruncations(truncations));
    }
    int localIndex = marks.indexOf(localPosition.getMark());
    if (affectedHosts.isEmpty() && localIndex >= 0) {
      local
          .tasks()
          .submitTask(
              () -> {
                if (local.store().truncateBatches(truncations.get(localIndex))) {
                  throw new IOException(
                      "the audit trail was truncated to the history that continues");
                }
                return false;
              },
              truncated -> {});
    }
  }

  /** Starts whatever work is due. It is called periodically and after every publish. */
  public void advanceCopies(long currentPublishedBatch) {
    publishedBatch = currentPublishedBatch;
    local.store().limitExpiry(getReplicatedAuditBatch());
    // Recording drops the pages of a partly fetched batch, and fails if the sink's copy is damaged.
    boolean fetching = hosts.stream().anyMatch(this::canFetchFrom);
    // No other node can hold the shard of a sole node, which therefore needs no fence.
    boolean soleNode = messenger.listLedgerNames().equals(List.of(shardName));
    boolean mayRecord =
        (fenced || soleNode) && !standby && eventLoop.getMonotonicMillis() >= firstRecordingMillis;
    if (mayRecord && !recording && !fetching && localPosition.getBatch() < publishedBatch) {
      recording = true;
      local
          .tasks()
          .submitTask(
              () -> local.trail().recordBatches(currentPublishedBatch),
              position -> {
                recording = false;
                updateLocalPosition(position, currentPublishedBatch);
              });
    }
    for (Host host : hosts) {
      if (!host.waiting) {
        contactHost(host);
      }
    }
  }

  private void handleResponse(Host host, AuditReplicaResponse response) {
    host.rolledBack |= response.getPosition().getBatch() < host.position.getBatch();
    host.position = response.getPosition();
    host.firstBatch = response.getFirstBatch();
    host.rejectSpaceBytes = response.getRejectSpaceBytes();
    host.scrub = response.getScrub();
    host.responsive = true;
    local
        .trail()
        .setAuditReplicaSpaceBytes(
            hosts.stream()
                .filter(other -> other.responsive)
                .mapToLong(other -> other.rejectSpaceBytes)
                .min()
                .orElseThrow());

    host.responseMillis = eventLoop.getMonotonicMillis();
    if (response.hasPage() && skipsFewestBatches(host)) {
      restorePage(host, response.getPage());
    } else {
      host.waiting = false;
      contactHost(host);
    }
  }

  private void contactHost(Host host) {
    long hostBatch = host.position.getBatch();
    if (fenced
        && !standby
        && !host.rolledBack
        && host.responsive
        && hostBatch < localPosition.getBatch()) {
      long requestNumber = startRequest(host);
      AuditPosition start = host.position;
      local
          .tasks()
          .submitTask(
              () -> readPage(start),
              result ->
                  result.ifPresentOrElse(
                      page ->
                          sendRequest(
                              host, requestNumber, AuditReplicaRequest.newBuilder().setPage(page)),
                      () -> handleFailure(host, requestNumber)));
    } else if (fenced
        && isBestSource(host)
        && (fetchHost == null || fetchHost.equals(host) || !isBestSource(fetchHost))) {
      // A batch of several pages must come from one host.
      fetchHost = host;
      sendRequest(
          host,
          startRequest(host),
          AuditReplicaRequest.newBuilder().setFetchPosition(localPosition));
    } else if (eventLoop.getMonotonicMillis() - host.requestMillis >= Timeouts.RETRY_MILLIS) {
      sendRequest(host, startRequest(host), AuditReplicaRequest.newBuilder());
    }
  }

  /** Returns empty while an item awaits its repair. */
  private Optional<AuditPage> readPage(AuditPosition start) throws IOException {
    try {
      return Optional.of(local.store().readPage(start, local.pageBytes()));
    } catch (DamagedItemException awaitingRepair) {
      return Optional.empty();
    }
  }

  private static AuditCopy createCopy(String node, AuditPosition position) {
    return AuditCopy.newBuilder().setNode(node).setLastMark(position.getMark()).build();
  }

  private boolean canFetchFrom(Host host) {
    return host.responsive && host.position.getBatch() > localPosition.getBatch();
  }

  private boolean isBestSource(Host host) {
    return canFetchFrom(host) && skipsFewestBatches(host);
  }

  /**
   * A page that skips batches also deletes the earlier ones of this copy, so it is accepted only if
   * no other coordinator has more. One that may only be restarting is awaited.
   */
  private boolean skipsFewestBatches(Host host) {
    long minResponseMillis = eventLoop.getMonotonicMillis() - Timeouts.RESTART_MILLIS;
    return !AuditStore.skipsBatches(host.firstBatch, localPosition)
        || hosts.stream()
            .noneMatch(
                other ->
                    other.responsive
                        ? canFetchFrom(other) && other.firstBatch < host.firstBatch
                        : other.responseMillis > minResponseMillis);
  }

  private long startRequest(Host host) {
    host.waiting = true;
    host.requestMillis = eventLoop.getMonotonicMillis();
    return ++host.requestNumber;
  }

  private void sendRequest(Host host, long requestNumber, AuditReplicaRequest.Builder request) {
    LedgerMessage.Builder message =
        LedgerMessage.newBuilder()
            .setAuditReplicaRequest(
                request.setShardIndex(local.shardIndex()).setScrubId(standby ? 0 : scrubId));
    messenger
        .getRequests()
        .sendRequest(
            new Requests.Target(host.node.name(), Priority.SPARE_COPY, Requests.Deadline.SHORT),
            Envelope.newBuilder().setLedger(message),
            response -> {
              if (host.requestNumber == requestNumber) {
                handleResponse(host, response.getLedger().getAuditReplicaResponse());
              }
            },
            () -> handleFailure(host, requestNumber));
  }

  private static void handleFailure(Host host, long requestNumber) {
    if (host.requestNumber == requestNumber) {
      host.waiting = false;
      host.responsive = false;
    }
  }

  private void restorePage(Host host, AuditPage page) {
    restoredPages.increment();
    local
        .tasks()
        .submitTask(
            () -> local.store().appendPage(page),
            position -> {
              localPosition = position;
              host.waiting = false;
              advanceCopies(publishedBatch);
            });
  }

  private void updateLocalPosition(AuditPosition position, long requestedBatch) {
    boolean advanced = position.getBatch() > localPosition.getBatch();
    localPosition = position;
    if (advanced) {
      advanceCopies(publishedBatch);
    }
    boolean lost =
        !advanced
            && position.getBatch() < requestedBatch
            && hosts.stream().allMatch(host -> host.responsive && !canFetchFrom(host));
    if (lost && missingBatch.value().get() == 0) {
      LOGGER.error(
          "The audit trail of batch {} is missing from this shard and from every coordinator; workers cannot release their logs",
          position.getBatch() + 1);
    }
    missingBatch.set(lost ? position.getBatch() + 1 : 0);
  }
}
