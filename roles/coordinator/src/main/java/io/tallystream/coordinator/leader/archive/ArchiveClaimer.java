package io.tallystream.coordinator.leader.archive;

import io.tallystream.coordinator.config.ArchiveConfig;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveObjects;
import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.config.ClusterDefinition;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.ArchiveClaim;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.function.Consumer;

/** Checks a new archive's store, and creates its first claim. Every step can be repeated. */
record ArchiveClaimer(ArchiveContext context, ArchiveConfig config) {
  void claimArchive(String url, Consumer<ArchivePosition> onSuccess, Consumer<String> onFailure) {
    ClusterSpec cluster = context.state().cluster;
    long timeMillis = context.getPlanTimeMillis();
    TimelineMark mark =
        context.metadata().getFormatVersion() >= FeatureLevel.LEVEL_5
            ? new TimelineView(context.metadata()).getMark()
            : TimelineMark.getDefaultInstance();
    TimelineMark logMark =
        TimelineMark.newBuilder()
            .setBranchId(mark.getBranchId())
            .setEntryCount(mark.getEntryCount())
            .build();
    Consumer<ArchiveManifest> onClaim =
        first -> {
          if (isOwnClaim(first.getClaim())) {
            onSuccess.accept(ManifestChain.getPosition(first));
          } else {
            onFailure.accept(
                "url=%s is claimed by another cluster with cluster_id=%s. Choose an empty directory or prefix"
                    .formatted(url, cluster.clusterId()));
          }
        };
    context.prepareStore(
        url,
        () ->
            context.submitTask(
                url, store -> createClaim(store, cluster, timeMillis, logMark), onClaim, onFailure),
        onFailure);
  }

  private boolean isOwnClaim(ArchiveClaim claim) {
    return !claim.hasLogMark()
        || new TimelineView(context.metadata()).containsEntry(claim.getLogMark());
  }

  private ArchiveManifest createClaim(
      ObjectStore store, ClusterSpec cluster, long timeMillis, TimelineMark logMark)
      throws IOException {
    ArchiveReader reader = new ArchiveReader(store);
    reader.checkUnused(cluster.clusterId());
    ArchiveClaim.Builder claim =
        ArchiveClaim.newBuilder().putAllDefinition(ClusterDefinition.fromSpec(cluster).values());
    if (logMark.getEntryCount() > 0) {
      claim.setLogMark(logMark);
    }
    for (byte[] content : config.jobFiles().readJobFiles()) {
      claim.addJobFiles(ArchiveObjects.writeFile(store, ArchiveLayout.getJobFilePrefix(), content));
    }
    ArchiveManifest first =
        ManifestChain.createManifest(
            store,
            ArchiveManifest.newBuilder()
                .setClusterId(cluster.clusterId())
                .setTimeMillis(timeMillis)
                .setClaim(claim)
                .build());
    // Another cluster may have created its claim first.
    reader.checkUnused(cluster.clusterId());
    return first;
  }
}
