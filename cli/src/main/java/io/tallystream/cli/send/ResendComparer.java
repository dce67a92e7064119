package io.tallystream.cli.send;

import io.tallystream.cli.send.IdAssigner.Comparison;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.admin.job.EarlierInput;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.routes.AcceptedIdsRoute.ResendStatus;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.protocol.config.Timeouts;
import java.time.Duration;

/** Compares records by resending them and awaiting their verdicts, as a sender cannot read any. */
record ResendComparer(
    ClusterConfig config, AcceptedIds acceptedIds, SpoolSender sender, Duration timeout)
    implements IdAssigner.RecordComparer {
  @Override
  public Comparison compareRecords(Chunk chunk) throws InterruptedException {
    long siteId = chunk.runs().get(0).siteId();
    ResendStatus before = readStatus(siteId);
    sender.resendRecords(chunk);
    // The verdict on a missing original waits for an unreachable worker.
    if (!EarlierInput.waitUntilPlanned(config, timeout, acceptedIds::readPlanningDelayMillis)
        || !Polling.waitUntil(
            timeout.plusMillis(Timeouts.ORIGINAL_MILLIS + 3 * config.spec().batchIntervalMillis()),
            () -> !readStatus(siteId).pending())) {
      throw createTimeoutError();
    }
    ResendStatus after = readStatus(siteId);
    if (after.lastConflictNumber() > before.conflictCount()) {
      return Comparison.DIFFERENT;
    }
    return after.unverifiedCount() > before.unverifiedCount()
        ? Comparison.UNVERIFIED
        : Comparison.EQUAL;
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
