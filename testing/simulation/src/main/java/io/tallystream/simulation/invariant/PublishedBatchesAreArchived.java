package io.tallystream.simulation.invariant;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.metadata.archive.ArchiveState;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.TimelineLink;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.runtime.MessageFaults;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Unless a pause is logged, no batch is published or released before the archive has its plan, its
 * blocks and every metadata entry since the previous batch.
 */
final class PublishedBatchesAreArchived implements Invariant {
  private final SimulatedCluster cluster;
  private final BatchHistory history;

  /** The batches that are archived, or whose publication needed no archive. */
  private final Set<Long> permittedBatches = new HashSet<>();

  private TimelineLink lastLink = TimelineLink.getDefaultInstance();
  private int checkedManifestCount;
  private long checkedReleaseBatch;

  /** The last batch whose intent a leader without a configured archive can have proposed. */
  private long lastUnconfiguredBatch;

  PublishedBatchesAreArchived(SimulatedCluster cluster, BatchHistory history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void checkSentMessage(MessageFaults.Message message) {
    long batch = message.envelope().getPublish().getManifest().getHeader().getBatch();
    Coordinator sender = cluster.getNode(message.sender()).findCoordinator();
    if (sender != null
        && sender.findArchive().isPresent()
        && !cluster.getArchive().isConfigured(message.sender())) {
      lastUnconfiguredBatch =
          Math.max(lastUnconfiguredBatch, sender.getMetadata().getPlannedBatch());
    }
    if (sender == null || batch == 0) {
      return;
    }
    ArchiveState archive = sender.getMetadata().getArchive();
    if (archive.isPaused()
        || (batch <= lastUnconfiguredBatch
            && (!archive.isEnabled() || batch < archive.getFirstBatch()))) {
      permittedBatches.add(batch);
    }
    checkPermitted(batch, "published");
  }

  @Override
  public void checkRelease(long releasedBatch) {
    while (checkedReleaseBatch < releasedBatch) {
      checkPermitted(++checkedReleaseBatch, "released");
    }
  }

  @Override
  public void checkFinalState(long visibleBatch) {
    checkNewManifests();
  }

  private void checkPermitted(long batch, String event) {
    checkNewManifests();
    if (!permittedBatches.contains(batch)) {
      throw createViolation("batch=%d is %s without a manifest".formatted(batch, event));
    }
  }

  private void checkNewManifests() {
    List<ArchiveManifest> manifests = cluster.getArchive().listManifests();
    while (checkedManifestCount < manifests.size()) {
      ArchiveManifest manifest = manifests.get(checkedManifestCount++);
      if (manifest.hasClaim() || manifest.getArchivedBatch().getFollowsGap()) {
        lastLink = TimelineLink.getDefaultInstance();
      }
      if (manifest.hasArchivedBatch()) {
        checkPlan(manifest);
        checkBlocks(manifest);
        checkEntries(manifest);
        permittedBatches.add(manifest.getBatch());
        cluster
            .getSimulator()
            .countOccurrence(
                manifest.getArchivedBatch().getFollowsGap() && manifest.getIndex() > 1
                    ? "archive_gap"
                    : "archived_batch");
      }
    }
  }

  private void checkPlan(ArchiveManifest manifest) {
    long batch = manifest.getBatch();
    if (batch > history.getIntentBatch()
        || !manifest.getArchivedBatch().getPlan().equals(history.getPlan(batch))) {
      throw createViolation(
          "the manifest of batch=%d lacks the plan of an intent".formatted(batch));
    }
    if (manifest.getArchivedBatch().getFollowsGap()
        && manifest.getIndex() > 1
        && !cluster.getSimulator().getOccurrenceCounts().containsKey("archive_pause")) {
      throw createViolation("batch=%d follows a gap without a pause".formatted(batch));
    }
  }

  private void checkBlocks(ArchiveManifest manifest) {
    List<List<ByteSlice>> blocksByRange;
    try {
      blocksByRange = new ArchiveReader(cluster.getArchive().getStore()).readRangeBlocks(manifest);
    } catch (IOException invalid) {
      throw createViolation(invalid.toString());
    }
    for (PlanRange range : manifest.getArchivedBatch().getPlan().getRangesList()) {
      long recordCount = 0;
      for (ByteSlice block : blocksByRange.get(range.getRangeIndex())) {
        RunList runs = new RunList();
        runs.readBlockRuns(ByteStrings.wrapSlice(Block.decodeBlock(block).encodedRuns()));
        recordCount += IntStream.range(0, runs.getRunCount()).mapToLong(runs::getCount).sum();
      }
      if (range.getRejectsOnly()
          ? recordCount < range.getRecordCount()
          : recordCount != range.getRecordCount()) {
        throw createViolation(
            "batch=%d has recordCount=%d in rangeIndex=%d"
                .formatted(manifest.getBatch(), recordCount, range.getRangeIndex()));
      }
    }
  }

  private void checkEntries(ArchiveManifest manifest) {
    for (ByteString encoded : manifest.getArchivedBatch().getEntriesList()) {
      MetadataEntry entry =
          ByteStrings.parseMessage(MetadataEntry.parser(), ByteStrings.toSlice(encoded));
      TimelineLink link = entry.getLink();
      long omittedCount = entry.hasIdleExpiryTimeMillis() ? entry.getOmittedIdleEntryCount() : 0;
      long entryCount =
          lastLink.getBranchId() == lastLink.getPreviousBranchId()
              ? lastLink.getPreviousEntryCount() + 1
              : 1;
      if (lastLink.getBranchId() != 0
          && (link.getPreviousBranchId() != lastLink.getBranchId()
              || link.getPreviousEntryCount() != entryCount + omittedCount)) {
        throw createViolation(
            "the manifest of batch=%d skips or repeats an entry".formatted(manifest.getBatch()));
      }
      lastLink = link;
    }
  }
}
