package io.tallystream.coordinator.leader.archive;

import com.google.protobuf.ByteString;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.ArchivedBatch;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.TimelineLink;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.runtime.AsyncObjectStores;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Extends one archive's chain, a manifest at a time. Whatever holds the next index, after a write
 * or a read, either stems from this cluster's log and is adopted, or fences the cluster.
 */
final class ManifestWriter {
  /** An idle cluster looks for a claim this often, so that it stops accepting input. */
  private static final long PROBE_INTERVAL_MILLIS = Timeouts.SETTLE_MILLIS;

  private sealed interface Outcome {}

  private record ChainEnd(Optional<ArchiveManifest> nextManifest, boolean expired)
      implements Outcome {}

  /** The store lacks the position, and has {@code lastManifest} at or before its index. */
  private record LostPosition(ArchiveManifest lastManifest, String error) implements Outcome {}

  private final ArchiveContext context;
  private final String url;
  private ArchivePosition position;
  private String error = "";
  private String fenceReason = "";
  private long nextProbeMillis = Long.MIN_VALUE;
  private boolean busy;

  /** Whether the archive has shown, since the last error, that its chain includes the position. */
  private boolean verified;

  ManifestWriter(ArchiveContext context) {
    this.context = context;
    url = context.getArchive().getUrl();
    position = context.getArchive().getPosition();
  }

  ArchivePosition getPosition() {
    return position;
  }

  /** Returns the error of the latest request, or an empty string. */
  String getError() {
    return error;
  }

  /** Returns why this writer has stopped for good, or an empty string. */
  String getFenceReason() {
    return fenceReason;
  }

  boolean canWrite() {
    return verified && !busy && fenceReason.isEmpty();
  }

  void writeManifest(long batch, ArchivedBatch.Builder content) {
    ArchiveManifest manifest =
        ManifestChain.startManifest(
                position, context.state().cluster.clusterId(), context.getPlanTimeMillis())
            .setBatch(batch)
            .setArchivedBatch(content)
            .build();
    ArchivePosition end = position;
    submitTask(
        store -> {
          // A store can fail over to a lagging replica without an error.
          new ArchiveReader(store).checkPosition(end);
          return new ChainEnd(Optional.of(ManifestChain.createManifest(store, manifest)), false);
        });
  }

  void probeIfDue() {
    if (busy || !fenceReason.isEmpty() || context.getMonotonicMillis() < nextProbeMillis) {
      return;
    }
    ArchivePosition end = position;
    submitTask(
        store -> {
          ArchiveReader reader = new ArchiveReader(store);
          Optional<ArchiveManifest> next = reader.findManifest(end.getIndex() + 1);
          if (next.isPresent()) {
            // Its writer may have failed before the receipt.
            ManifestChain.createReceipt(store, end.getIndex() + 1);
            return new ChainEnd(next, false);
          }
          // Retention frees old indexes, which a cluster on old disks could otherwise take again.
          boolean expired = reader.findFirstIndex() > end.getIndex();
          return expired ? new ChainEnd(next, true) : checkPosition(reader, end);
        });
  }

  /** A store that has lost {@code end} can have a restore's claim at or before its index. */
  private static Outcome checkPosition(ArchiveReader reader, ArchivePosition end)
      throws IOException {
    try {
      reader.checkPosition(end);
      return new ChainEnd(Optional.empty(), false);
    } catch (InvalidArchiveException invalid) {
      return new LostPosition(
          reader.findLastManifest(end.getIndex()).orElseThrow(() -> invalid),
          String.valueOf(invalid.getMessage()));
    }
  }

  private void submitTask(AsyncObjectStores.Task<Outcome> task) {
    busy = true;
    context.submitTask(
        url,
        task,
        outcome -> {
          if (outcome instanceof ChainEnd end) {
            handleChainEnd(end);
          } else if (outcome instanceof LostPosition lost) {
            handleLostPosition(lost);
          }
        },
        message -> finishTask(message, Timeouts.RETRY_MILLIS));
  }

  private void handleChainEnd(ChainEnd end) {
    finishTask("", PROBE_INTERVAL_MILLIS);
    end.nextManifest().ifPresent(this::adoptManifest);
    if (end.expired()) {
      fence("was written by a later state of this cluster, and has expired");
    }
  }

  private void handleLostPosition(LostPosition lost) {
    ArchiveManifest last = lost.lastManifest();
    boolean isForeign =
        last.getTimeline() > position.getTimeline()
            || isForeignClaim(context, last)
            || (last.hasArchivedBatch() && isFromRestore(context, last) && !hasLoggedIntent(last));
    finishTask(isForeign ? "" : lost.error(), Timeouts.RETRY_MILLIS);
    if (isForeign) {
      fenceReason = describeClaim(url, last);
    }
  }

  /**
   * Returns whether {@code manifest} is a claim that this cluster's log does not continue. A
   * restore from a store that has lost claims reuses their timeline numbers.
   */
  static boolean isForeignClaim(ArchiveContext context, ArchiveManifest manifest) {
    return manifest.hasClaim()
        && isFromRestore(context, manifest)
        && !new TimelineView(context.metadata())
            .containsEntry(
                TimelineMark.newBuilder().setBranchId(ManifestChain.getBranchId(manifest)).build());
  }

  private static boolean isFromRestore(ArchiveContext context, ArchiveManifest manifest) {
    return manifest.getTimeline() > 0
        && manifest.getClusterId().equals(context.state().cluster.clusterId());
  }

  private void finishTask(String message, long probeDelayMillis) {
    busy = false;
    error = message;
    verified = message.isEmpty();
    nextProbeMillis = context.getMonotonicMillis() + probeDelayMillis;
  }

  private void adoptManifest(ArchiveManifest next) {
    if (next.hasClaim() || next.getTimeline() > position.getTimeline()) {
      fenceReason = describeClaim(url, next);
    } else if (next.getPreviousHash().equals(position.getHash()) && hasLoggedIntent(next)) {
      position = ManifestChain.getPosition(next);
    } else {
      fence(
          "holds a batch %d that is not in this cluster's metadata log".formatted(next.getBatch()));
    }
  }

  /** A manifest's last entry is its intent, whose link identifies it and every earlier entry. */
  private boolean hasLoggedIntent(ArchiveManifest manifest) {
    List<ByteString> entries = manifest.getArchivedBatch().getEntriesList();
    TimelineLink link =
        ByteStrings.parseMessage(
                MetadataEntry.parser(), ByteStrings.toSlice(entries.get(entries.size() - 1)))
            .getLink();
    boolean startsBranch = link.getBranchId() != link.getPreviousBranchId();
    return new TimelineView(context.metadata())
        .containsEntry(
            TimelineMark.newBuilder()
                .setBranchId(link.getBranchId())
                .setEntryCount(startsBranch ? 1 : link.getPreviousEntryCount() + 1)
                .build());
  }

  private void fence(String predicate) {
    fenceReason = describeManifest(url, position.getIndex() + 1, predicate);
  }

  /** {@code claim} is a claim, or a batch of the timeline that one has started. */
  static String describeClaim(String url, ArchiveManifest claim) {
    String nextUrl = claim.getClaim().getNextUrl();
    return describeManifest(
        url,
        claim.getIndex(),
        nextUrl.isEmpty()
            ? "%s the claim of a restore, which started timeline %d"
                .formatted(claim.hasClaim() ? "is" : "follows", claim.getTimeline())
            : "shows that a later state of this cluster has moved to the archive " + nextUrl);
  }

  private static String describeManifest(String url, long index, String predicate) {
    return "The object %s of archive %s %s"
        .formatted(ArchiveLayout.getManifestKey(index).path(), url, predicate);
  }
}
