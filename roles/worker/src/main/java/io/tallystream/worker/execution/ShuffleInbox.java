package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ShuffleMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Map output that awaits its reducer. A shuffle block depends only on its plan, range and
 * partition, so any sender's copy is valid and a repeated one replaces the first.
 */
final class ShuffleInbox {
  /** How long input that no attempt needs is kept, in case its assignment is still on the way. */
  private static final long EXPIRY_MILLIS = Timeouts.SETTLE_MILLIS;

  /** The complete input of one partition for one batch. */
  record BatchInput(BatchHeader header, List<ByteSlice> shuffleBlocks, long byteCount) {}

  private static final class PartitionInput {
    final List<ByteSlice> shuffleBlocks = new ArrayList<>();
    final BitSet receivedRanges = new BitSet();
    int receivedCount;
    long byteCount;

    void addShuffleBlock(int rangeIndex, ByteSlice shuffleBlock) {
      if (!receivedRanges.get(rangeIndex)) {
        while (shuffleBlocks.size() <= rangeIndex) {
          shuffleBlocks.add(ByteSlice.EMPTY);
        }
        shuffleBlocks.set(rangeIndex, shuffleBlock);
        receivedRanges.set(rangeIndex);
        receivedCount++;
        byteCount += shuffleBlock.length();
      }
    }
  }

  private static final class Batch {
    final Int2ObjectMap<PartitionInput> inputs = new Int2ObjectLinkedOpenHashMap<>();
    @Nullable BatchHeader header;
    long updateMillis;

    PartitionInput getInput(int partition) {
      return inputs.computeIfAbsent(partition, key -> new PartitionInput());
    }
  }

  private record PlanKey(long batch, long planHash) {}

  private final Map<PlanKey, Batch> batches = new LinkedHashMap<>();

  /** The batches that have a header, by number. */
  private final Map<Long, Batch> launchedBatches = new HashMap<>();

  void addHeader(BatchHeader header, long nowMillis) {
    Batch batch = touchBatch(new PlanKey(header.getBatch(), header.getPlanHash()), nowMillis);
    batch.header = header;
    launchedBatches.put(header.getBatch(), batch);
  }

  /** Forgets which plan each batch has, because a replan has replaced some. */
  void clearHeaders() {
    launchedBatches.clear();
  }

  /** Returns whether {@code message} completed the input of a partition. */
  boolean addMessage(ShuffleMessage message, long nowMillis) {
    if (message.getStage() != 0) {
      return false; // No attempt reduces a later stage.
    }
    Batch batch = touchBatch(new PlanKey(message.getBatch(), message.getPlanHash()), nowMillis);
    int rangeCount = batch.header == null ? Integer.MAX_VALUE : batch.header.getRangeCount();
    boolean[] completed = {false};
    ShuffleBlocks.decodeShuffleBlocks(
        message.getShuffleBlocks(),
        (rangeIndex, partition, shuffleBlock) -> {
          PartitionInput input = batch.getInput(partition);
          input.addShuffleBlock(rangeIndex, shuffleBlock);
          completed[0] |= input.receivedCount == rangeCount;
        });
    return completed[0];
  }

  @Nullable BatchHeader findHeader(long batchNumber) {
    Batch batch = launchedBatches.get(batchNumber);
    return batch == null ? null : batch.header;
  }

  boolean isComplete(int partition, long batchNumber) {
    Batch batch = launchedBatches.get(batchNumber);
    return batch != null
        && batch.header != null
        && batch.getInput(partition).receivedCount == batch.header.getRangeCount();
  }

  /** Returns the input if it is complete. */
  @Nullable BatchInput findInput(int partition, long batchNumber) {
    Batch batch = launchedBatches.get(batchNumber);
    if (batch == null || batch.header == null || !isComplete(partition, batchNumber)) {
      return null;
    }
    PartitionInput input = batch.getInput(partition);
    return new BatchInput(batch.header, input.shuffleBlocks, input.byteCount);
  }

  void removeInput(int partition, long batchNumber) {
    Objects.requireNonNull(launchedBatches.get(batchNumber)).inputs.remove(partition);
  }

  BitSet getReceivedRanges(int partition, long batchNumber) {
    Batch batch = launchedBatches.get(batchNumber);
    return batch == null ? new BitSet() : (BitSet) batch.getInput(partition).receivedRanges.clone();
  }

  /** Returns the time since input of the batch last arrived, or the maximum if none has. */
  int getSilenceMillis(long batchNumber, long nowMillis) {
    Batch batch = launchedBatches.get(batchNumber);
    return batch == null
        ? Integer.MAX_VALUE
        : (int) Math.min(Integer.MAX_VALUE, nowMillis - batch.updateMillis);
  }

  /**
   * Drops expired input.
   *
   * @param appliedBatches by partition; {@link Long#MAX_VALUE} if it has no attempt here
   */
  void removeExpired(IntToLongFunction appliedBatches, long leastAppliedBatch, long nowMillis) {
    batches
        .entrySet()
        .removeIf(
            entry -> {
              if (nowMillis - entry.getValue().updateMillis < EXPIRY_MILLIS) {
                return false;
              }
              entry
                  .getValue()
                  .inputs
                  .keySet()
                  .removeIf(
                      (int partition) ->
                          appliedBatches.applyAsLong(partition) >= entry.getKey().batch());
              return entry.getKey().batch() <= leastAppliedBatch
                  || launchedBatches.getOrDefault(entry.getKey().batch(), entry.getValue())
                      != entry.getValue();
            });
    launchedBatches.values().retainAll(new HashSet<>(batches.values()));
  }

  private Batch touchBatch(PlanKey plan, long nowMillis) {
    Batch batch = batches.computeIfAbsent(plan, key -> new Batch());
    batch.updateMillis = nowMillis;
    return batch;
  }
}
