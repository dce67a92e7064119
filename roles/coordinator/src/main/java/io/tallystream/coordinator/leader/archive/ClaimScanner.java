package io.tallystream.coordinator.leader.archive;

import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ArchiveManifest;
import java.util.Optional;

/**
 * Looks for a restore's claim while the leader cannot compare its log with the ledger. It passes
 * over batches, which an old log may lack without being fenced.
 */
final class ClaimScanner {
  private final ArchiveContext context;
  private final String url;
  private final int timeline;
  private long nextIndex;
  private long nextReadMillis;
  private String fenceReason = "";

  ClaimScanner(ArchiveContext context) {
    this.context = context;
    url = context.getArchive().getUrl();
    timeline = context.getArchive().getPosition().getTimeline();
    // Most leaders have confirmed their log by then.
    nextReadMillis = context.getMonotonicMillis() + Timeouts.SETTLE_MILLIS;
  }

  /** Reads the next manifest if that is due, and returns the reason once it has found a claim. */
  Optional<String> findFenceReason() {
    if (fenceReason.isEmpty() && context.getMonotonicMillis() >= nextReadMillis) {
      nextReadMillis = Long.MAX_VALUE;
      nextIndex = Math.max(nextIndex, context.getArchive().getPosition().getIndex() + 1);
      long index = nextIndex;
      // A store that has lost its last manifests has the claim at a lower index.
      context.submitTask(
          url,
          store -> new ArchiveReader(store).findLastManifest(index),
          this::handleManifest,
          error -> handleManifest(Optional.empty()));
    }
    return Optional.of(fenceReason).filter(reason -> !reason.isEmpty());
  }

  private void handleManifest(Optional<ArchiveManifest> manifest) {
    boolean hasNext = manifest.filter(found -> found.getIndex() == nextIndex).isPresent();
    nextReadMillis = context.getMonotonicMillis() + (hasNext ? 0 : Timeouts.SETTLE_MILLIS);
    if (hasNext) {
      nextIndex++;
    }
    manifest
        .filter(
            found ->
                found.getTimeline() > timeline || ManifestWriter.isForeignClaim(context, found))
        .ifPresent(found -> fenceReason = ManifestWriter.describeClaim(url, found));
  }
}
