package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.Messenger.Lane;
import io.tallystream.protocol.proto.CheckpointOffer;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.StorageMessage;
import io.tallystream.runtime.Metrics.Metric;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps new checkpoints in memory and offers them until their holders have fetched them. Holders
 * pull page by page, so a checkpoint of any size neither floods a connection nor a slow disk.
 */
final class CheckpointOutbox {
  private static final class Offer {
    final List<ByteSlice> chunks;
    final long byteCount;
    final Set<String> remainingHolders;
    int idleStepCount;

    Offer(List<ByteSlice> chunks, List<String> holders) {
      this.chunks = List.copyOf(chunks);
      byteCount = chunks.stream().mapToLong(ByteSlice::length).sum();
      remainingHolders = new TreeSet<>(holders);
    }
  }

  private static final long MAX_RETAINED_BYTES = 512 << 20;

  /** The calls of {@link #repeatOffers} without a fetch after which an offer is dropped. */
  private static final int MAX_IDLE_STEPS = 10;

  private final WorkerContext context;
  private final Map<CheckpointRef, Offer> offers = new TreeMap<>(CheckpointStore.CHECKPOINT_ORDER);
  private final Metric dropCount;
  private long retainedBytes;

  CheckpointOutbox(WorkerContext context) {
    this.context = context;
    dropCount =
        context.getMetric(
            "checkpoint_offers_dropped_total", "New checkpoints that missed at least one holder.");
  }

  void offerCheckpoint(CheckpointRef checkpoint, List<ByteSlice> chunks, List<String> holders) {
    if (chunks.isEmpty()) {
      throw new IllegalArgumentException("chunks must not be empty");
    }
    removeOffer(checkpoint);
    if (retainedBytes >= MAX_RETAINED_BYTES) {
      dropCount.increment();
      return;
    }
    Offer offer = new Offer(chunks, holders);
    offers.put(checkpoint, offer);
    retainedBytes += offer.byteCount;
    sendOffer(checkpoint, offer);
  }

  /** Returns the chunks of an offered checkpoint and extends the offer, or an empty list. */
  List<ByteSlice> accessChunks(CheckpointRef checkpoint) {
    Offer offer = offers.get(checkpoint);
    if (offer == null) {
      return List.of();
    }
    offer.idleStepCount = 0;
    return offer.chunks;
  }

  void handleStored(String holder, CheckpointRef checkpoint) {
    Offer offer = offers.get(checkpoint);
    if (offer != null
        && offer.remainingHolders.remove(holder)
        && offer.remainingHolders.isEmpty()) {
      removeOffer(checkpoint);
    }
  }

  void removeOffer(CheckpointRef checkpoint) {
    Offer offer = offers.remove(checkpoint);
    if (offer != null) {
      retainedBytes -= offer.byteCount;
    }
  }

  void repeatOffers() {
    for (CheckpointRef checkpoint : List.copyOf(offers.keySet())) {
      Offer offer = offers.get(checkpoint);
      if (offer != null && ++offer.idleStepCount > MAX_IDLE_STEPS) {
        dropCount.increment();
        removeOffer(checkpoint);
      } else if (offer != null && offer.idleStepCount > 1) {
        sendOffer(checkpoint, offer);
      }
    }
  }

  private void sendOffer(CheckpointRef checkpoint, Offer offer) {
    CheckpointOffer message = CheckpointOffer.newBuilder().setCheckpoint(checkpoint).build();
    for (String holder : offer.remainingHolders) {
      context.sendMessage(
          holder, Lane.DEFAULT, StorageMessage.newBuilder().setCheckpointOffer(message));
    }
  }
}
