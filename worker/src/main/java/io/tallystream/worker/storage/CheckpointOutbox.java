package io.tallystream.worker.storage;

import io.tallystream.protocol.proto.CheckpointOffer;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.StorageMessage;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.worker.context.WorkerContext;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps new checkpoints in memory and offers them until their holders have fetched them. Holders
 * pull page by page, so a checkpoint of any size neither floods a connection nor a slow disk.
 */
final class CheckpointOutbox {
  private static final class Offer {
    final CheckpointImage image;
    final Set<String> remainingHolders;
    int stepCount;
    int idleStepCount;

    Offer(CheckpointImage image, List<String> holders) {
      this.image = image;
      remainingHolders = new TreeSet<>(holders);
    }
  }

  private static final long MAX_RETAINED_BYTES = 512 << 20;

  /** The calls of {@link #repeatOffers} without a fetch after which an offer is dropped. */
  private static final int MAX_IDLE_STEPS = 10;

  /** The calls after which it is dropped in any case, as when a holder's disk stays full. */
  private static final int MAX_STEPS = 60;

  private final WorkerContext context;
  private final Map<CheckpointRef, Offer> offers = new TreeMap<>(CheckpointStore.CHECKPOINT_ORDER);
  private final Set<String> activeHolders = new TreeSet<>();
  private final Metric dropCount;
  private long retainedBytes;

  CheckpointOutbox(WorkerContext context) {
    this.context = context;
    dropCount =
        context.getMetric(
            "checkpoint_offers_dropped_total", "New checkpoints that missed at least one holder.");
  }

  void offerCheckpoint(CheckpointImage image, List<String> holders) {
    CheckpointRef checkpoint = image.checkpoint();
    removeOffer(checkpoint);
    if (retainedBytes >= MAX_RETAINED_BYTES) {
      dropCount.increment();
      return;
    }
    Offer offer = new Offer(image, holders);
    offers.put(checkpoint, offer);
    retainedBytes += image.getByteCount();
    sendOffer(checkpoint, offer);
  }

  /** Returns the offered image that {@code holder} fetches, or null. */
  @Nullable CheckpointImage accessImage(String holder, CheckpointRef checkpoint) {
    Offer offer = offers.get(checkpoint);
    if (offer == null) {
      return null;
    }
    activeHolders.add(holder);
    return offer.image;
  }

  void handleStored(String holder, CheckpointRef checkpoint) {
    Offer offer = offers.get(checkpoint);
    if (offer != null
        && offer.remainingHolders.remove(holder)
        && offer.remainingHolders.isEmpty()) {
      removeOffer(checkpoint);
    }
  }

  private void removeOffer(CheckpointRef checkpoint) {
    Offer offer = offers.remove(checkpoint);
    if (offer != null) {
      retainedBytes -= offer.image.getByteCount();
    }
  }

  /** Repeats or drops the open offers. A holder that fetches any offer keeps all of its own. */
  void repeatOffers() {
    for (Map.Entry<CheckpointRef, Offer> entry : new LinkedHashMap<>(offers).entrySet()) {
      Offer offer = entry.getValue();
      boolean idle = Collections.disjoint(offer.remainingHolders, activeHolders);
      offer.idleStepCount = idle ? offer.idleStepCount + 1 : 0;
      if (offer.idleStepCount > MAX_IDLE_STEPS || ++offer.stepCount > MAX_STEPS) {
        dropCount.increment();
        removeOffer(entry.getKey());
      } else if (offer.stepCount > 1) {
        sendOffer(entry.getKey(), offer);
      }
    }
    activeHolders.clear();
  }

  private void sendOffer(CheckpointRef checkpoint, Offer offer) {
    CheckpointOffer message = CheckpointOffer.newBuilder().setCheckpoint(checkpoint).build();
    for (String holder : offer.remainingHolders) {
      context.sendMessage(
          holder, Priority.CONTROL, StorageMessage.newBuilder().setCheckpointOffer(message));
    }
  }
}
