package io.tallystream.cli.send;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.job.EarlierInput;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.site.IdRange;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.List;

/** Reads the accepted ids of a running cluster, and fails if no leader answers in time. */
record ClusterIdStore(ClusterConfig config, AcceptedIds acceptedIds, Duration timeout)
    implements IdStore {
  @Override
  public long countIds(List<IdRange> ranges) {
    return acceptedIds.countIds(ranges, timeout).orElseThrow(this::createLeaderError);
  }

  @Override
  public LongSet listHashedSiteIds() {
    return acceptedIds.readHashedSiteIds(timeout).orElseThrow(this::createLeaderError);
  }

  @Override
  public void waitForEarlierInput() {
    if (!EarlierInput.waitUntilPlanned(config, timeout, acceptedIds::readPlanningDelayMillis)) {
      throw new ClusterException(
          "no leader planned the earlier input within %d s, so it is unknown whether the cluster has this file; see 'tally cluster status' (nothing was sent)"
              .formatted(timeout.toSeconds()));
    }
  }

  private ClusterException createLeaderError() {
    return new ClusterException(
        "no leader answered within %d s whether it has this file (nothing was sent)"
            .formatted(timeout.toSeconds()));
  }
}
