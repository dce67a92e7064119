package io.tallystream.archive.restore;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.coordinator.metadata.disks.WorkerDiskState;
import io.tallystream.coordinator.metadata.time.TimeState;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.proto.ArchiveChange;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.LogAdoptions;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.PossibleLoss;
import io.tallystream.protocol.proto.Release;
import io.tallystream.protocol.proto.WorkerDisks;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Derives the metadata at the end of an archive from a backup and the later manifests. Batches that
 * were planned but never archived are left out, so that resends of their records are billed.
 */
final class MetadataReplay {
  private final ObjectStore store;
  private final String url;
  private final Metadata metadata;

  /** The upgrades of the entries that followed the first omitted allocation. */
  private final List<JobUpgrade> deferredUpgrades = new ArrayList<>();

  private boolean hasOmittedAllocation;

  MetadataReplay(ObjectStore store, String url, Metadata metadata) {
    this.store = store;
    this.url = url;
    this.metadata = metadata;
  }

  Metadata getMetadata() {
    return metadata;
  }

  /** {@code lastBatch} is the last archived batch of the manifest's timeline. */
  void applyManifest(ArchiveManifest manifest, long lastBatch) throws IOException {
    if (manifest.hasClaim()) {
      applyClaim(manifest);
      return;
    }
    if (manifest.getBatch() <= metadata.getReleasedBatch()) {
      // The backup's checkpoints include this batch, and its snapshot no longer has the plan.
      return;
    }
    if (manifest.getBatch() > metadata.getIntentBatch() + 1) {
      throw createFailure(
          manifest,
          "follows a gap from batch %d, and no backup was completed after it. To restore the batches before the gap, copy the archive, and delete this manifest, all later ones and their receipts in the copy, and restore that with --from-copy"
              .formatted(metadata.getIntentBatch() + 1));
    }
    if (manifest.getBatch() > metadata.getIntentBatch()) {
      for (ByteString encoded : manifest.getArchivedBatch().getEntriesList()) {
        applyEntry(ByteStrings.toSlice(encoded), manifest, lastBatch);
      }
    }
    if (metadata.getIntentBatch() < manifest.getBatch()
        || !metadata.getPlan(manifest.getBatch()).equals(manifest.getArchivedBatch().getPlan())) {
      throw createFailure(
          manifest,
          "has a plan of batch %d that does not follow from the backup"
              .formatted(manifest.getBatch()));
    }
  }

  void applyRelease(List<Long> checkpointBatches) {
    if (!checkpointBatches.isEmpty()) {
      appendEntry(
          getBranchId(),
          MetadataEntry.newBuilder()
              .setRelease(Release.newBuilder().addAllCheckpointBatches(checkpointBatches)));
    }
  }

  /** Returns a snapshot without the former nodes, so that the first leader logs its own. */
  List<ByteSlice> encodeSnapshot(boolean keepsArchive) {
    List<ByteSlice> chunks = new ArrayList<>(metadata.captureSnapshot().get());
    MetadataSnapshot former = ByteStrings.parseMessage(MetadataSnapshot.parser(), chunks.get(0));
    int generation = hasLevel5() ? metadata.getTimeline().getResolution().getHistoryNumber() : 0;
    MetadataSnapshot.Builder restored =
        former.toBuilder()
            .setMembership(
                Membership.newBuilder()
                    .setVersion(Members.getBaseVersion(generation))
                    .setFeatureLevel(former.getMembership().getFeatureLevel())
                    .setHasBatchesBelowLevel5(former.getMembership().getHasBatchesBelowLevel5()))
            .clearLedgerView()
            .setWorkerDisks(former.getWorkerDisks().toBuilder().clearVersions())
            // The terms and indexes of the former Raft log are not comparable with the new one's.
            .setAdoptions(LogAdoptions.newBuilder().setFirstBranchId(getBranchId()));
    if (!keepsArchive) {
      restored.clearArchive();
    }
    chunks.set(0, ByteSlice.wrap(restored.build().toByteArray()));
    return chunks;
  }

  static MetadataEntry parseEntry(ByteSlice encoded) {
    return ByteStrings.parseMessage(MetadataEntry.parser(), encoded);
  }

  private void applyEntry(ByteSlice encoded, ArchiveManifest manifest, long lastBatch) {
    MetadataEntry entry = parseEntry(encoded);
    // The restored workers have only the backup's checkpoints, so no later release applies.
    // Idle time after an omitted batch must not expire the keys of that batch's resends.
    if (entry.hasRelease()
        || (hasOmittedAllocation && entry.hasIdleExpiryTimeMillis())
        || new TimelineView(metadata)
            .containsEntry(TimelineMarks.createEntryMark(entry.getLink()))) {
      return;
    }
    if (entry.hasAllocation() && metadata.getPlannedBatch() >= lastBatch) {
      hasOmittedAllocation = true;
      entry.getAllocation().getCommandsList().forEach(this::deferUpgrade);
    } else if (entry.hasReplan() && hasOmittedAllocation) {
      // Its outcome depends on the omitted batches, so the archived plans decide.
      deferUpgrade(entry.getReplan().getUpgrade());
    } else {
      if (entry.getPublishIntent() == manifest.getBatch() && hasOmittedAllocation) {
        adoptPlan(manifest.getArchivedBatch().getPlan());
      }
      metadata.getTimeline().skipToEntry(entry.getLink());
      metadata.applyEntry(encoded);
    }
  }

  private void deferUpgrade(ControlCommand command) {
    if (command.getType().equals(JobCommands.UPGRADE)) {
      deferredUpgrades.add(JobCommands.parseUpgrade(command));
    }
  }

  private void adoptPlan(BatchPlan plan) {
    BatchHeader header = plan.getManifest().getHeader();
    metadata.getPlans().adoptPlan(plan);
    for (JobUpgrade upgrade : deferredUpgrades) {
      if (upgrade.getVersion().getNumber() < header.getJobVersion().getNumber()
          || upgrade.getVersion().equals(header.getJobVersion())) {
        metadata.getJobRegistry().applyUpgrade(upgrade, header.getBatch());
      }
    }
  }

  /** Depends only on the claim, so that a later restore derives the same timeline. */
  private void applyClaim(ArchiveManifest claim) {
    hasOmittedAllocation = false;
    deferredUpgrades.clear();
    int branchId = ManifestChain.getBranchId(claim);
    TimelineView timeline = new TimelineView(metadata);
    appendEntry(
        branchId,
        MetadataEntry.newBuilder()
            .setForkResolution(
                hasLevel5()
                    ? timeline.createRestoreResolution(claim.getTimeline())
                    : timeline.createResolution(claim.getTimeline())));
    ArchiveChange.Start.Builder start =
        ArchiveChange.Start.newBuilder().setUrl(url).setPosition(ManifestChain.getPosition(claim));
    appendEntry(
        branchId,
        MetadataEntry.newBuilder().setArchiveChange(ArchiveChange.newBuilder().setStart(start)));
    WorkerDisks.Builder change = WorkerDisks.newBuilder().setPossibleLoss(createLoss(claim));
    if (hasLevel5()) {
      change.setRestoreLossNumber(change.getPossibleLoss().getNumber());
    }
    appendEntry(branchId, MetadataEntry.newBuilder().setWorkerDisks(change));
  }

  private boolean hasLevel5() {
    return metadata.getFormatVersion() >= FeatureLevel.LEVEL_5;
  }

  /** Keeps windows open for the acknowledged records that were not archived. */
  private PossibleLoss.Builder createLoss(ArchiveManifest claim) {
    WorkerDiskState disks = metadata.getWorkerDisks();
    long startTimeMillis = TimeState.getResendTimeMillis(metadata.getLastHeader());
    return PossibleLoss.newBuilder()
        .setNumber(disks.getLatestLoss().getNumber() + 1)
        .setStartTimeMillis(
            disks.hasOpenLoss()
                ? Math.min(startTimeMillis, disks.getLatestLoss().getStartTimeMillis())
                : startTimeMillis)
        .setDetectionTimeMillis(claim.getTimeMillis());
  }

  private void appendEntry(int branchId, MetadataEntry.Builder entry) {
    metadata.applyEntry(
        Metadata.encodeEntry(entry.setLink(metadata.getTimeline().createLink(branchId))));
  }

  private int getBranchId() {
    return metadata.getTimeline().getLastBranch().getId();
  }

  private InvalidArchiveException createFailure(ArchiveManifest manifest, String problem) {
    return new InvalidArchiveException(
        store, ArchiveLayout.getManifestKey(manifest.getIndex()), problem);
  }
}
