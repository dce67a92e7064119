package io.tallystream.cli.send;

import io.tallystream.cluster.ClusterException;
import io.tallystream.cluster.EarlierInput;
import io.tallystream.cluster.Polling;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.node.AcceptedIdsRoute.ResendStatus;
import io.tallystream.formats.RecordReader.Chunk;
import java.time.Duration;

/** Compares records by resending them and awaiting their verdicts, as a sender cannot read any. */
record ResendComparer(
    ClusterConfig config, AcceptedIds acceptedIds, SpoolSender sender, Duration timeout)
    implements IdAssigner.RecordComparer {
  @Override
  public boolean matchesOriginals(Chunk chunk) throws InterruptedException {
    long siteId = chunk.runs().get(0).siteId();
    long earlierRejectCount = readStatus(siteId).rejectCount();
    sender.resendRecords(chunk);
    if (!EarlierInput.waitUntilPlanned(config, timeout, acceptedIds::readPlanningDelayMillis)
        || !Polling.waitUntil(
            timeout.plusMillis(3 * config.spec().batchIntervalMillis()),
            () -> !readStatus(siteId).pending())) {
      throw createTimeoutError();
    }
    return readStatus(siteId).lastRejectNumber() <= earlierRejectCount;
  }

  private ResendStatus readStatus(long siteId) {
    return acceptedIds.readResendStatus(siteId, timeout).orElseThrow(this::createTimeoutError);
  }

  private ClusterException createTimeoutError() {
    return new ClusterException(
        "the rows that were sent before were not compared with their originals within %d s; see 'tally cluster status', and repeat the command (nothing was billed)"
            .formatted(timeout.toSeconds()));
  }
}
