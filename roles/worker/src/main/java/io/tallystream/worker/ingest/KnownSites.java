package io.tallystream.worker.ingest;

import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.SiteLookup;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.worker.context.WorkerContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Caches which sites the ledger has records of. A receiver needs that only at a limit, to tell an
 * invented site id from a site that it has not seen since its start.
 */
final class KnownSites {
  private static final int MAX_CACHED_COUNT = 1 << 18;
  private static final int MAX_QUEUED_COUNT = 1 << 16;

  private final WorkerContext context;
  private final Set<Long> knownIds = new LinkedHashSet<>();
  private final Set<Long> queuedIds = new LinkedHashSet<>();
  private boolean lookingUp;
  private int lookupCount;

  KnownSites(WorkerContext context) {
    this.context = context;
  }

  /**
   * Returns those of {@code siteIds} that no lookup has confirmed, and starts one for them.
   * Requests for many sites get only half of the queue, so that they cannot starve single sites.
   */
  List<Long> lookUpSites(List<Long> siteIds) {
    List<Long> unknownIds = siteIds.stream().filter(id -> !knownIds.contains(id)).toList();
    int maxCount = siteIds.size() == 1 ? MAX_QUEUED_COUNT : MAX_QUEUED_COUNT / 2;
    unknownIds.stream().limit(Math.max(0, maxCount - queuedIds.size())).forEach(queuedIds::add);
    scheduleLookup();
    return unknownIds;
  }

  private void scheduleLookup() {
    if (!lookingUp && !queuedIds.isEmpty()) {
      lookingUp = true;
      context.getEventLoop().schedule(Timeouts.POLL_MILLIS, this::sendLookup);
    }
  }

  /** Every shard has all sites. The nodes take turns, since some may be down or hold no shard. */
  private void sendLookup() {
    List<NodeSpec> nodes = context.messenger().listLedgerNodes();
    String nodeName = nodes.get(Math.floorMod(lookupCount++, nodes.size())).name();
    SiteLookup lookup = SiteLookup.newBuilder().addAllSiteIds(queuedIds).build();
    queuedIds.clear();
    context
        .messenger()
        .getRequests()
        .sendRequest(
            new Requests.Target(nodeName, Priority.QUERY, Requests.Deadline.SHORT),
            Envelope.newBuilder().setSiteLookup(lookup),
            response -> finishLookup(response.getSiteLookupResult().getSiteIdsList()),
            () -> finishLookup(List.of()));
  }

  private void finishLookup(List<Long> confirmedIds) {
    knownIds.addAll(confirmedIds);
    while (knownIds.size() > MAX_CACHED_COUNT) {
      knownIds.remove(knownIds.iterator().next());
    }
    lookingUp = false;
    scheduleLookup();
  }
}
