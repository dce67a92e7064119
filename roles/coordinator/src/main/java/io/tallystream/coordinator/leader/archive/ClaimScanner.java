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
  private long nextIndex;
  private long nextReadMillis;
  private String fenceReason = "";

  ClaimScanner(ArchiveContext context) {
    this.context = context;
    url = context.getArchive().getUrl();
    // Most leaders have confirmed their log by then.
    nextReadMillis = context.getMonotonicMillis() + Timeouts.SETTLE_MILLIS;
  }

  /** Reads the next manifest if that is due, and returns the reason once it has found a claim. */
  Optional<String> findFenceReason() {
    if (fenceReason.isEmpty() && context.getMonotonicMillis() >= nextReadMillis) {
      nextReadMillis = Long.MAX_VALUE;
      long index = Math.max(nextIndex, context.getArchive().getPosition().getIndex() + 1);
      context.submitTask(
          url,
          store -> new ArchiveReader(store).findManifest(index),
          this::handleManifest,
          error -> handleManifest(Optional.empty()));
    }
    return Optional.of(fenceReason).filter(reason -> !reason.isEmpty());
  }

  private void handleManifest(Optional<ArchiveManifest> manifest) {
    nextReadMillis =
        context.getMonotonicMillis() + (manifest.isPresent() ? 0 : Timeouts.SETTLE_MILLIS);
    if (manifest.isPresent()) {
      nextIndex = manifest.get().getIndex() + 1;
      if (manifest.get().hasClaim()) {
        fenceReason = ManifestWriter.describeClaim(url, manifest.get());
      }
    }
  }
}
