package io.tallystream.coordinator.leader.shards;

import io.tallystream.api.data.KeyHash;
import io.tallystream.protocol.proto.RefusedSites;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sites that any shard refuses for its reject budget. Workers keep the last set that they were
 * sent, so nothing is sent until every shard has reported.
 */
public final class RefusedSiteUnion {
  private final int shardCount;
  private final Map<Integer, RefusedSites> sitesByShard = new TreeMap<>();
  private RefusedSites union = RefusedSites.getDefaultInstance();

  /** 0 if {@link #union} is empty, as on a worker that has just started. */
  private long hash;

  RefusedSiteUnion(int shardCount) {
    this.shardCount = shardCount;
  }

  void applyStatus(int shardIndex, ShardStatus status) {
    RefusedSites sites = status.getRefusedSites();
    if (status.hasRefusedSites() && !sites.equals(sitesByShard.put(shardIndex, sites))) {
      union =
          RefusedSites.newBuilder()
              .addAllSiteIds(
                  sitesByShard.values().stream()
                      .flatMap(shardSites -> shardSites.getSiteIdsList().stream())
                      .distinct()
                      .sorted()
                      .toList())
              .build();
      hash = union.getSiteIdsList().stream().reduce(0L, (sum, id) -> KeyHash.combineHash(~sum, id));
    }
  }

  /** Adds the sites to {@code poll} unless the worker's {@code report} shows that it has them. */
  public void addToPoll(WorkerReport report, WorkerPoll.Builder poll) {
    if (sitesByShard.size() == shardCount && report.getRefusedSitesHash() != hash) {
      poll.setRefusedSites(union).setRefusedSitesHash(hash);
    }
  }
}
