package io.tallystream.kafka;

import io.tallystream.kafka.registry.LoggedEpochs;
import io.tallystream.kafka.registry.LoggedEpochs.BrokerEpoch;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.kafka.KafkaEpochs.Bounds;
import io.tallystream.protocol.sources.kafka.KafkaEpochs.EpochId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Passes the consumers' epochs to {@link LoggedEpochs} on another thread, so that no consumer waits
 * for the cluster and one published batch logs the epochs of many partitions. Thread-safe.
 */
final class EpochLookupQueue {
  private static final int MAX_EPOCHS_PER_UPDATE = 4096;

  /** The logged bounds of an epoch that the broker {@code leaderId} has described. */
  record Lookup(BrokerEpoch epoch, int leaderId, CompletableFuture<Bounds> bounds) {}

  private final SourceStore store;
  private final BlockingQueue<Lookup> lookups = new LinkedBlockingQueue<>();

  EpochLookupQueue(SourceStore store) {
    this.store = store;
  }

  Lookup startLookup(BrokerEpoch epoch, int leaderId) {
    Lookup lookup = new Lookup(epoch, leaderId, new CompletableFuture<>());
    lookups.add(lookup);
    return lookup;
  }

  void completeLookups() {
    List<Lookup> taken = new ArrayList<>();
    lookups.drainTo(taken, MAX_EPOCHS_PER_UPDATE);
    Map<EpochId, Bounds> boundsById =
        LoggedEpochs.logEpochs(store, taken.stream().map(Lookup::epoch).toList());
    taken.forEach(lookup -> lookup.bounds().complete(boundsById.get(lookup.epoch().id())));
  }
}
