package io.tallystream.simulation.invariant;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Invariant 5: a batch is published with its plan's manifest, only after every shard has published
 * its predecessor, and released only after every shard has published it. {@link
 * TotalsAreBatchPrefix} checks the totals.
 */
final class BatchesArePublishedInOrder implements Invariant {
  private final BatchHistory history;

  /** Every shard gets the same split outcomes, until a release drops them. */
  private final Map<Long, Manifest> manifestsByBatch = new HashMap<>();

  private final Map<Integer, Long> publishedBatchByShard = new HashMap<>();

  BatchesArePublishedInOrder(BatchHistory history, ClusterSpec spec) {
    this.history = history;
    for (int index = 0; index < spec.getShardCount(); index++) {
      publishedBatchByShard.put(index, 0L);
    }
  }

  /** Returns the latest batch that every shard has published at some time. */
  long getPublishedBatch() {
    return Collections.min(publishedBatchByShard.values());
  }

  @Override
  public void checkSentMessage(Message message) {
    if (message.envelope().hasShardStatus()) {
      publishedBatchByShard.merge(
          message.envelope().getShardStatus().getShardIndex(),
          message.envelope().getShardStatus().getPublishedBatch(),
          Math::max);
    } else if (message.envelope().hasPublish()) {
      Manifest manifest = message.envelope().getPublish().getManifest();
      long batch = manifest.getHeader().getBatch();
      if (batch > getPublishedBatch() + 1 || !isManifestOf(manifest, batch)) {
        throw createViolation(
            "%s publishes batch=%d out of order or with another manifest; publishedBatch=%d"
                .formatted(message.sender(), batch, getPublishedBatch()));
      }
    }
  }

  /** Batch 0 has no plan. It ends a reseed from before the first release. */
  private boolean isManifestOf(Manifest published, long batch) {
    Manifest manifest = published.toBuilder().clearWinners().build();
    return batch == 0
        ? manifest.getRecordCount() == 0
        : manifest.toBuilder()
                .clearSplitOutcomes()
                .build()
                .equals(history.getPlan(batch).getManifest())
            && (batch <= history.getReleasedBatch()
                || manifest.equals(manifestsByBatch.computeIfAbsent(batch, first -> manifest)));
  }

  @Override
  public void checkRelease(long releasedBatch) {
    if (releasedBatch > getPublishedBatch()) {
      throw createViolation(
          "releasedBatch=%d exceeds publishedBatch=%d"
              .formatted(releasedBatch, getPublishedBatch()));
    }
  }
}
