package io.tallystream.worker.ingest;

import io.tallystream.api.data.KeyHash;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.SiteLookup;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.worker.context.WorkerContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Caches which sites the ledger has records of. A receiver needs that only at a limit, to tell an
 * invented site id from a site that it has not seen since its start, and for its {@link
 * NewSiteQuota}.
 */
final class KnownSites implements GapRateLimiter.NewSiteLimit {
  private static final int MAX_CACHED_COUNT = 1 << 18;
  private static final int MAX_QUEUED_COUNT = 1 << 16;

  /** Up to this many admitted sites stay unconfirmed without a lookup. */
  private static final int MAX_UNCHECKED_COUNT = 1 << 10;

  /** Several lookups fit into the lifetime of an answer, since some ledger nodes may be down. */
  private static final long REFRESH_INTERVAL_MILLIS = NewSiteQuota.ANSWER_EXPIRY_MILLIS / 5;

  private static final int SITE_QUOTA_LEVEL = 5;

  private final WorkerContext context;
  private final NewSiteQuota quota;
  private final Set<Long> knownIds = new LinkedHashSet<>();
  private final Set<Long> queuedIds = new LinkedHashSet<>();
  private boolean lookingUp;
  private boolean refreshStarted;
  private int lookupCount;

  KnownSites(WorkerContext context) {
    this.context = context;
    quota =
        new NewSiteQuota(
            () -> context.membership().getActiveWorkers().size(),
            KeyHash.combineHash(KeyHash.PARTITION_SEED, context.getMonotonicMillis()));
  }

  @Override
  public @Nullable Deferral checkSites(List<Long> siteIds) {
    long nowMillis = context.getMonotonicMillis();
    if (!hasQuota() || quota.hasRoomFor(siteIds, nowMillis)) {
      return null;
    }
    List<Long> unknownIds = lookUpSites(siteIds);
    if (quota.hasRoomFor(unknownIds, nowMillis)) {
      return null;
    }
    if (!refreshStarted) {
      refreshStarted = true;
      refreshFreeCount();
    }
    return Deferral.createSiteLimit(
        (int) Timeouts.RETRY_MILLIS,
        "site_id=%d is one of %d sites that the ledger has not confirmed; this worker has admitted %d of at most %d such sites, %s"
            .formatted(
                unknownIds.get(0),
                unknownIds.size(),
                quota.getUnconfirmedCount(),
                quota.computeQuota(nowMillis),
                quota.hasRecentAnswer(nowMillis)
                    ? "its share of the ledger's free site ids"
                    : "its limit until a ledger node reports the free site ids"));
  }

  /**
   * Runs periodically from the first deferral on, so that a retry after any delay has an answer.
   */
  private void refreshFreeCount() {
    if (!lookingUp) {
      lookingUp = true;
      sendLookup();
    }
    context.getEventLoop().schedule(REFRESH_INTERVAL_MILLIS, this::refreshFreeCount);
  }

  @Override
  public void recordSites(List<Long> siteIds) {
    if (hasQuota()) {
      quota.addSites(selectUnknownSites(siteIds));
      scheduleLookup();
    }
  }

  private boolean hasQuota() {
    return context.environment().getFeatureLevel().getActiveLevel() >= SITE_QUOTA_LEVEL;
  }

  private List<Long> selectUnknownSites(List<Long> siteIds) {
    return siteIds.stream().filter(id -> !knownIds.contains(id)).toList();
  }

  /**
   * Returns those of {@code siteIds} that no lookup has confirmed, and starts one for them.
   * Requests for many sites get only half of the queue, so that they cannot starve single sites.
   */
  List<Long> lookUpSites(List<Long> siteIds) {
    List<Long> unknownIds = selectUnknownSites(siteIds);
    int maxCount = siteIds.size() == 1 ? MAX_QUEUED_COUNT : MAX_QUEUED_COUNT / 2;
    unknownIds.stream().limit(Math.max(0, maxCount - queuedIds.size())).forEach(queuedIds::add);
    scheduleLookup();
    return unknownIds;
  }

  private void scheduleLookup() {
    if (!lookingUp && (!queuedIds.isEmpty() || quota.getUnconfirmedCount() > MAX_UNCHECKED_COUNT)) {
      lookingUp = true;
      context
          .getEventLoop()
          .schedule(
              queuedIds.isEmpty() ? Timeouts.RETRY_MILLIS : Timeouts.POLL_MILLIS, this::sendLookup);
    }
  }

  /** Every shard has all sites. The nodes take turns, since some may be down or hold no shard. */
  private void sendLookup() {
    List<NodeSpec> nodes = context.messenger().listLedgerNodes();
    String nodeName = nodes.get(Math.floorMod(lookupCount++, nodes.size())).name();
    queuedIds.addAll(quota.selectUnconfirmedSites(MAX_QUEUED_COUNT / 2));
    SiteLookup lookup = SiteLookup.newBuilder().addAllSiteIds(queuedIds).build();
    queuedIds.clear();
    context
        .messenger()
        .getRequests()
        .sendRequest(
            new Requests.Target(nodeName, Priority.QUERY, Requests.Deadline.SHORT),
            Envelope.newBuilder().setSiteLookup(lookup),
            response -> finishLookup(response.getSiteLookupResult()),
            () -> finishLookup(SiteLookup.getDefaultInstance()));
  }

  private void finishLookup(SiteLookup result) {
    quota.applyAnswer(
        result.getSiteIdsList(),
        result.hasFreeSiteCount()
            ? OptionalLong.of(result.getFreeSiteCount())
            : OptionalLong.empty(),
        context.getMonotonicMillis());
    knownIds.addAll(result.getSiteIdsList());
    while (knownIds.size() > MAX_CACHED_COUNT) {
      knownIds.remove(knownIds.iterator().next());
    }
    lookingUp = false;
    scheduleLookup();
  }
}
