package io.tallystream.ledger.audit;

import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.HashedSites;
import io.tallystream.protocol.sources.kafka.OverflowStreams;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Tells the streams of corrections, whose gaps are no loss, from those that a site has chosen with
 * the same tag. The former derive from another stream of their site. The gaps of completions and of
 * Kafka's overflow rejects are no loss either. Valid for one batch.
 */
final class DerivedStreams {
  private final List<StreamCoverage> recent;
  private final PackedStreams packed;
  private final Map<Long, LongSet> chosenPrefixesBySite = new HashMap<>();

  /** Each value is {@code siteRow << 32 | index} of a recent stream. Sorted on first use. */
  private long[] recentOrder = new long[0];

  DerivedStreams(List<StreamCoverage> recent, PackedStreams packed) {
    this.recent = recent;
    this.packed = packed;
  }

  /** {@code siteRow} is the site's row in the {@link AuditState}. */
  boolean isDerived(long siteId, int siteRow, long streamId) {
    // A completion's stream id names the missing part, and no stream of its site.
    if (CompletionIds.isCompletionStream(streamId)) {
      return true;
    }
    if (OverflowStreams.isOverflowStream(streamId)) {
      return HashedSites.isHashedSite(siteId, streamId);
    }
    // The markers of release 0.3 have the tag too, under the site ids of files.
    return CorrectionIds.isCorrectionStream(streamId)
        && (HashedSites.isHashedSite(siteId, 0)
            || !chosenPrefixesBySite
                .computeIfAbsent(siteId, id -> findChosenPrefixes(siteId, siteRow))
                .contains(toPrefix(streamId)));
  }

  private LongSet findChosenPrefixes(long siteId, int siteRow) {
    LongOpenHashSet prefixes = new LongOpenHashSet();
    visitStreams(
        siteId,
        siteRow,
        streamId -> {
          if (CorrectionIds.isCorrectionStream(streamId)) {
            prefixes.add(toPrefix(streamId));
          }
        });
    visitStreams(
        siteId,
        siteRow,
        streamId -> {
          for (long derivedId : CorrectionIds.listCorrectionStreams(streamId)) {
            prefixes.remove(toPrefix(derivedId));
          }
        });
    prefixes.trim();
    return prefixes;
  }

  private void visitStreams(long siteId, int siteRow, LongConsumer visitor) {
    if (recentOrder.length != recent.size()) {
      recentOrder = new long[recent.size()];
      Arrays.setAll(recentOrder, index -> (long) recent.get(index).siteRow << 32 | index);
      Arrays.sort(recentOrder);
    }
    int match = Arrays.binarySearch(recentOrder, (long) siteRow << 32);
    for (int position = match < 0 ? -match - 1 : match;
        position < recentOrder.length && recentOrder[position] >>> 32 == siteRow;
        position++) {
      visitor.accept(recent.get((int) recentOrder[position]).streamId);
    }
    packed.visitStreams(siteId, stream -> visitor.accept(stream.streamId()));
  }

  private static long toPrefix(long streamId) {
    return streamId & ~CorrectionIds.MISSED_WINDOW_MASK;
  }
}
