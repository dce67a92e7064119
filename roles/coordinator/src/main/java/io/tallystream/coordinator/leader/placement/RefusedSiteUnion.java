package io.tallystream.coordinator.leader.placement;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.KeyHash;
import io.tallystream.coordinator.leader.resends.ResendLimit;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.RefusedSites;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sites that any shard refuses for its reject budget, and those of the {@link ResendLimit}.
 * Workers keep the last set that they were sent, so nothing is sent until every shard has reported.
 */
public final class RefusedSiteUnion {
  private static final int OPEN_REJECT_COUNT_LEVEL = 5;

  private final int shardCount;
  private final Map<Integer, RefusedSites> sitesByShard = new TreeMap<>();
  private final Map<Integer, Long> openRejectCountsByShard = new TreeMap<>();
  private RefusedSites union = RefusedSites.getDefaultInstance();

  /** 0 if {@link #union} is empty, as on a worker that has just started. */
  private long hash;

  private final ResendLimit resendLimit = new ResendLimit();

  RefusedSiteUnion(int shardCount) {
    this.shardCount = shardCount;
  }

  void applyStatus(int shardIndex, ShardStatus status) {
    RefusedSites sites = status.getRefusedSites();
    if (status.hasRefusedSites()) {
      openRejectCountsByShard.put(shardIndex, status.getOpenRejectCount());
    }
    if (status.hasRefusedSites() && !sites.equals(sitesByShard.put(shardIndex, sites))) {
      updateUnion(
          union.toBuilder()
              .setRefusesNewSites(
                  sitesByShard.values().stream().anyMatch(RefusedSites::getRefusesNewSites))
              .setHasSiteReserve(hasSiteReserve())
              .clearSiteIds()
              .addAllSiteIds(
                  sitesByShard.values().stream()
                      .flatMap(shardSites -> shardSites.getSiteIdsList().stream())
                      .distinct()
                      .sorted()
                      .toList()));
    }
  }

  private boolean hasSiteReserve() {
    return sitesByShard.values().stream().anyMatch(RefusedSites::getHasSiteReserve)
        && sitesByShard.values().stream()
            .allMatch(sites -> sites.getHasSiteReserve() || !sites.getRefusesNewSites());
  }

  /** Adds the count by which workers bound corrections, if {@code featureLevel} allows it. */
  public void addOpenRejectCount(int featureLevel, WorkerPoll.Builder poll) {
    if (featureLevel >= OPEN_REJECT_COUNT_LEVEL && openRejectCountsByShard.size() == shardCount) {
      poll.setOpenRejectCount(
          openRejectCountsByShard.values().stream().mapToLong(Long::longValue).sum());
    }
  }

  /** Adds the sites to {@code poll} unless the worker's {@code report} shows that it has them. */
  public void addToPoll(WorkerReport report, WorkerPoll.Builder poll) {
    if (sitesByShard.size() == shardCount && report.getRefusedSitesHash() != hash) {
      poll.setRefusedSites(union).setRefusedSitesHash(hash);
    }
  }

  /** Renews the credit of the resending sites once per batch. */
  public void updateResendLimit(Metadata metadata, int workerCount, long nowMillis) {
    RefusedSites.Builder sites = union.toBuilder();
    resendLimit.applyLimit(
        metadata.getExcludedRecords().getPending(),
        metadata.getPlannedBatch(),
        workerCount,
        nowMillis,
        sites);
    if (sites.getCreditBatch() != union.getCreditBatch()) {
      updateUnion(sites);
    }
  }

  private void updateUnion(RefusedSites.Builder sites) {
    union = sites.build();
    hash =
        union.getSerializedSize() == 0
            ? 0
            : KeyHash.combineBytes(0, ByteSlice.wrap(union.toByteArray()));
  }
}
