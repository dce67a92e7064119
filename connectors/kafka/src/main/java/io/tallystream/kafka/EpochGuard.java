package io.tallystream.kafka;

import io.tallystream.kafka.EpochLookupQueue.Lookup;
import io.tallystream.kafka.EpochVerifier.ComparisonResult;
import io.tallystream.kafka.registry.LoggedEpochs.BrokerEpoch;
import io.tallystream.protocol.sources.kafka.KafkaEpochs.EpochId;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/** Accepts a message's leader epoch only if both its broker and the cluster's registry agree. */
final class EpochGuard {
  private final BatchFetcher fetcher;
  private final EpochVerifier verifier;
  private final EpochLookupQueue queue;
  private final CommandHints hints;
  private final Map<TopicPartition, Lookup> lookups = new HashMap<>();
  private String refusalReason = "";

  EpochGuard(BatchFetcher fetcher, EpochLookupQueue queue, CommandHints hints) {
    this.hints = hints;
    this.fetcher = fetcher;
    this.queue = queue;
    verifier = new EpochVerifier(fetcher);
  }

  ComparisonResult verifyEpoch(TopicPartition partition, long siteId, long offset, int epoch) {
    ComparisonResult result = verifier.verifyEpoch(partition, offset, epoch);
    if (result != ComparisonResult.VALID) {
      refusalReason =
          "leader_epoch=%s contradicts the broker's epoch boundaries or the next batch"
              .formatted(epoch);
      return result;
    }
    Lookup lookup = lookups.get(partition);
    if (lookup == null || lookup.epoch().id().epoch() != epoch) {
      EpochVerifier.EpochStart start = verifier.getEpochStart(partition);
      EpochId id = new EpochId(siteId, partition.partition(), epoch);
      lookup =
          queue.startLookup(
              new BrokerEpoch(id, start.offset(), start.batchEndOffset()), getLeaderId(partition));
      lookups.put(partition, lookup);
    }
    if (!lookup.bounds().isDone()) {
      return ComparisonResult.UNKNOWN;
    } else if (lookup.bounds().join().containsOffset(offset)) {
      return ComparisonResult.VALID;
    }
    refusalReason =
        "it has leader_epoch=%s, but the cluster has logged another epoch for this offset. If Kafka has instead replaced billed messages with new ones, run '%s'"
            .formatted(epoch, hints.formatConfirmEpoch(siteId, partition.partition(), epoch));
    return ComparisonResult.CORRUPT;
  }

  /** Explains the {@link ComparisonResult#CORRUPT} that was just returned. */
  String getRefusalReason() {
    return refusalReason;
  }

  boolean isWaiting(TopicPartition partition) {
    Lookup lookup = lookups.get(partition);
    return lookup != null && !lookup.bounds().isDone();
  }

  /** Call it when the broker's boundaries or the cluster's history may have changed. */
  void invalidateBounds(TopicPartition partition) {
    lookups.remove(partition);
  }

  /** Another replica has its own boundaries, and another source may have logged a later epoch. */
  void checkLeader(TopicPartition partition) {
    Lookup lookup = lookups.get(partition);
    if (lookup != null && lookup.leaderId() != getLeaderId(partition)) {
      invalidateBounds(partition);
    }
  }

  private int getLeaderId(TopicPartition partition) {
    try {
      return fetcher.getLeader(partition).id();
    } catch (IOException noLeader) {
      return Node.noNode().id();
    }
  }
}
