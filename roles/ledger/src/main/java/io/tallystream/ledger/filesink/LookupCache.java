package io.tallystream.ledger.filesink;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.filesink.LayerStack.Layers;
import io.tallystream.ledger.store.DataLog;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.changelog.DecodedStep;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.log.CorruptDataException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link IndexedState} of each partition that gets many lookups, as far as they fit.
 * Lookups load and advance them, so a ledger without readers does no work for them. Thread-safe.
 * See journal/lookup-cache.md.
 */
final class LookupCache {
  /** A partition is loaded after this many lookups. */
  private static final int MIN_LOOKUP_COUNT = 8;

  /** A state stays one batch behind, for concurrent lookups, until a batch has had this many. */
  private static final int SETTLED_LOOKUP_COUNT = 1024;

  /**
   * After this many batches, an unused state is dropped, and one that did not fit is tried again.
   */
  private static final int IDLE_BATCH_COUNT = 600;

  /** A state is cached only if this many of its size fit, because a merge needs a second copy. */
  private static final int MIN_STATE_COUNT = 4;

  private final SinkSpec spec;
  private final SinkFiles files;
  private final IntFunction<VersionReader> readers;
  private final DecodeBudget decodeBudget;
  private final long maxBytes;
  private final List<CachedPartition> partitions;

  /** Shared by the sinks of a node, and so is {@link #maxBytes}. */
  private final Metrics.Metric usedBytes;

  LookupCache(
      SinkSpec spec,
      SinkFiles files,
      IntFunction<VersionReader> readers,
      DecodeBudget decodeBudget,
      Metrics metrics,
      long maxBytes) {
    this.spec = spec;
    this.files = files;
    this.readers = readers;
    this.decodeBudget = decodeBudget;
    this.maxBytes = maxBytes;
    usedBytes =
        metrics.getMetric("ledger_lookup_cache_bytes", "Heap of the states that serve lookups.");
    partitions = spec.listPartitions().stream().map(CachedPartition::new).toList();
  }

  /** Returns the totals that pass {@code filter}, or empty if the caller must read the files. */
  Optional<List<PackedRows>> findTotals(long batch, int partition, KeyFilter filter)
      throws IOException {
    if (!filter.bindsPrefix(spec.getSchemas(partition).partitionFieldCount())) {
      return Optional.empty();
    }
    CachedPartition cached = partitions.get(spec.getLocalIndex(partition));
    try {
      Lookup lookup = cached.startLookup(batch, filter);
      return lookup == null
          ? Optional.empty()
          : Optional.of(
              readers.apply(partition).mergeLookup(lookup.stateRows(), lookup.keyed(), filter));
    } catch (CorruptDataException | MalformedDataException compactedOrDamaged) {
      return Optional.empty(); // The read of the whole version tells which.
    }
  }

  void dropIdleStates(long currentBatch) {
    partitions.forEach(cached -> cached.dropIfIdle(currentBatch));
  }

  private record Lookup(Columns stateRows, Layers keyed) {}

  private final class CachedPartition {
    private final int partition;
    private @Nullable IndexedState state;
    private long stateBatch;
    private long generation;
    private long retainedBytes;
    private long latestLookupBatch;
    private long latestBatchLookupCount;
    private long missCount;
    private long retryBatch;

    CachedPartition(int partition) {
      this.partition = partition;
    }

    synchronized void dropIfIdle(long currentBatch) {
      if (currentBatch - latestLookupBatch > IDLE_BATCH_COUNT) {
        dropState();
      }
    }

    synchronized @Nullable Lookup startLookup(long batch, KeyFilter filter) throws IOException {
      latestBatchLookupCount = batch == latestLookupBatch ? latestBatchLookupCount + 1 : 0;
      latestLookupBatch = batch;
      if (state == null && (++missCount < MIN_LOOKUP_COUNT || batch < retryBatch)) {
        return null;
      }
      PartitionIndex.Version missing = findMissingLayers(batch);
      try {
        return missing == null ? null : readRows(missing, batch, filter);
      } catch (IOException | RuntimeException failure) {
        dropState();
        throw failure;
      }
    }

    /** Returns the version without the layers that the state includes, or null if it is later. */
    private PartitionIndex.@Nullable Version findMissingLayers(long batch) {
      SinkIndex index = files.index;
      synchronized (index) {
        if (!index.isReadable(batch, partition)) {
          return null;
        }
        PartitionIndex stored = index.getPartition(partition);
        if (state != null && generation == index.getToken().generation()) {
          if (batch < stateBatch) {
            return null;
          }
          Optional<List<Layer>> deltas = stored.findStateDeltas(stateBatch, batch);
          if (deltas.isPresent()) {
            return new PartitionIndex.Version(
                partition, stored.keyed.getLayers(batch), new Layers(List.of(), deltas.get()));
          }
        }
        dropState();
        generation = index.getToken().generation();
        stateBatch = stored.state.getSnapshot().getBatch();
        return stored.getVersion(batch);
      }
    }

    private @Nullable Lookup readRows(PartitionIndex.Version missing, long batch, KeyFilter filter)
        throws IOException {
      long settledBatch = latestBatchLookupCount < SETTLED_LOOKUP_COUNT ? batch - 1 : batch;
      List<Layer> deltas = missing.state().deltas();
      int settledCount = deltas.size();
      while (settledCount > 0 && deltas.get(settledCount - 1).batch > settledBatch) {
        settledCount--;
      }
      if ((state == null && isOversized(deltas))
          || !applyLayers(missing.state().chunks(), files.stateLog)
          || !applyLayers(deltas.subList(0, settledCount), files.commitLog)) {
        dropState();
        retryBatch = batch + IDLE_BATCH_COUNT;
      }
      if (state == null) {
        return null;
      }
      stateBatch = Math.max(stateBatch, settledBatch);
      RowTracker tracker = state.findRows(filter);
      tracker.applyLayers(
          deltas.subList(settledCount, deltas.size()), files.commitLog, decodeBudget);
      Columns rows = new Columns(spec.getSchemas(partition).outputSchema(), 0);
      tracker.exportRows(rows);
      return new Lookup(rows, missing.keyed());
    }

    /** The last delta states the row count, which saves loading a state that cannot fit. */
    private boolean isOversized(List<Layer> deltas) throws IOException {
      if (deltas.isEmpty()) {
        return false;
      }
      Layer last = deltas.get(deltas.size() - 1);
      long rowCount =
          decodeBudget.runDecoding(
              last.rows,
              () ->
                  readSteps(last, files.commitLog).stream()
                      .mapToLong(StateStep::getRowCount)
                      .max()
                      .orElse(0));
      long byteCount =
          rowCount * Long.BYTES * spec.getSchemas(partition).outputSchema().getFieldCount();
      return byteCount > Math.min(maxBytes / MIN_STATE_COUNT, maxBytes - usedBytes.value().get());
    }

    private List<StateStep> readSteps(Layer layer, DataLog log) throws IOException {
      return ByteStrings.parseMessage(StateChanges.parser(), log.readBytes(layer.rows))
          .getStepsList();
    }

    /** Returns false once the state no longer fits. */
    private boolean applyLayers(List<Layer> layers, DataLog log) throws IOException {
      for (Layer layer : layers) {
        layer.keys = null; // The cached state replaces the filter, which no budget counts here.
        if (!decodeBudget.runDecoding(layer.rows, () -> applyLayer(layer, log))) {
          return false;
        }
      }
      return true;
    }

    private boolean applyLayer(Layer layer, DataLog log) throws IOException {
      for (StateStep step : readSteps(layer, log)) {
        if (step.hasReset()) {
          state =
              new IndexedState(step.getReset(), spec.getSchemas(partition).partitionFieldCount());
        }
        if (state == null) {
          throw new MalformedDataException("the changelog does not start with a reset");
        }
        if (DecodedStep.changesRows(step)) {
          state.applyRowChanges(step);
        }
        if (setRetainedBytes(state.getRetainedBytes()) > maxBytes
            || retainedBytes > maxBytes / MIN_STATE_COUNT) {
          return false;
        }
      }
      return true;
    }

    private void dropState() {
      state = null;
      missCount = 0;
      setRetainedBytes(0);
    }

    /** Returns the size of all states of the node. */
    private long setRetainedBytes(long byteCount) {
      long growthBytes = byteCount - retainedBytes;
      retainedBytes = byteCount;
      return usedBytes.value().addAndGet(growthBytes);
    }
  }
}
