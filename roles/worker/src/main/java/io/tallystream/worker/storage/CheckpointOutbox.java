package io.tallystream.worker.storage;

import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.CheckpointOffer;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StorageMessage;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.worker.context.WorkerContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps new checkpoints in memory and offers them until their holders have fetched them. Holders
 * pull page by page, so a checkpoint of any size neither floods a connection nor a slow disk.
 */
final class CheckpointOutbox {
  private record Offer(CheckpointImage image, Map<String, Requests.Call> callsByHolder) {}

  private static final long MAX_RETAINED_BYTES = 512 << 20;
  private static final int HEAP_DIVISOR = 8;

  private final WorkerContext context;
  private final Map<CheckpointRef, Offer> offers = new TreeMap<>(CheckpointStore.CHECKPOINT_ORDER);
  private final Map<String, Long> fetchCountsByHolder = new HashMap<>();
  private final Map<String, Long> fetchMillisByHolder = new HashMap<>();
  private final Metric dropCount;
  private long retainedBytes;

  CheckpointOutbox(WorkerContext context) {
    this.context = context;
    dropCount =
        context.getMetric(
            "checkpoint_offers_dropped_total", "Offers of a new checkpoint that were not stored.");
  }

  void offerCheckpoint(CheckpointImage image, List<String> holders) {
    CheckpointRef checkpoint = image.checkpoint();
    removeOffer(checkpoint);
    if (retainedBytes >= Math.min(MAX_RETAINED_BYTES, context.getHeapShareBytes(HEAP_DIVISOR))) {
      dropCount.increment();
      return;
    }
    Offer offer = new Offer(image, new TreeMap<>());
    offers.put(checkpoint, offer);
    retainedBytes += image.getByteCount();
    holders.stream().distinct().forEach(holder -> sendOffer(holder, offer));
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the offered image that {@code holder} fetches, or null. */
  @Nullable CheckpointImage accessImage(String holder, CheckpointRef checkpoint) {
    Offer offer = offers.get(checkpoint);
    if (offer == null) {
      return null;
    }
    fetchCountsByHolder.merge(holder, 1L, Long::sum);
    fetchMillisByHolder.put(holder, context.getMonotonicMillis());
    return offer.image;
  }

  /** Returns whether {@code checkpoint} awaits a holder that is fetching this worker's offers. */
  boolean isReplicating(CheckpointRef checkpoint) {
    Offer offer = offers.get(checkpoint);
    long minFetchMillis = context.getMonotonicMillis() - Timeouts.SETTLE_MILLIS;
    return offer != null
        && offer.callsByHolder.keySet().stream()
            .anyMatch(
                holder ->
                    fetchMillisByHolder.getOrDefault(holder, Long.MIN_VALUE) > minFetchMillis);
  }

  /** A holder that fetches other offers meanwhile has only not reached this one yet. */
  private void sendOffer(String holder, Offer offer) {
    long fetchCount = fetchCountsByHolder.getOrDefault(holder, 0L);
    StorageMessage.Builder message =
        StorageMessage.newBuilder()
            .setCheckpointOffer(
                CheckpointOffer.newBuilder().setCheckpoint(offer.image.checkpoint()));
    Requests.Call call =
        context
            .messenger()
            .getRequests()
            .sendRequest(
                new Requests.Target(holder, Priority.CONTROL, Requests.Deadline.LONG),
                Envelope.newBuilder().setStorage(message),
                response -> finishOffer(holder, offer, response.getStorage().hasCheckpointStored()),
                () -> {
                  if (fetchCountsByHolder.getOrDefault(holder, 0L) > fetchCount) {
                    sendOffer(holder, offer);
                  } else {
                    finishOffer(holder, offer, false);
                  }
                });
    offer.callsByHolder.put(holder, call);
  }

  private void finishOffer(String holder, Offer offer, boolean stored) {
    dropCount.add(stored ? 0 : 1);
    offer.callsByHolder.remove(holder);
    if (offer.callsByHolder.isEmpty()) {
      removeOffer(offer.image.checkpoint());
    }
  }

  private void removeOffer(CheckpointRef checkpoint) {
    Offer offer = offers.remove(checkpoint);
    if (offer != null) {
      retainedBytes -= offer.image.getByteCount();
      offer.callsByHolder.values().forEach(Requests.Call::cancelRequest);
    }
  }
}
