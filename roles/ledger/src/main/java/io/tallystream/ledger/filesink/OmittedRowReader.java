package io.tallystream.ledger.filesink;

import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.runtime.log.CorruptDataException;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/**
 * Derives the changed rows that commits omitted. That replays a partition's changelog, so the rows
 * of the following batches are kept for a reader that follows the ledger. Thread-safe.
 */
final class OmittedRowReader {
  private static final long MAX_READ_AHEAD_BYTES = 128 << 20;

  /** The rows of one partition by batch, which are valid in one generation of the sink. */
  private record Window(long generation, Map<Long, PackedRows> rowsByBatch) {}

  private final SinkIndex index;
  private final IntFunction<VersionReader> readers;
  private final long windowBytes;
  private final Map<Integer, Window> windowsByPartition = new ConcurrentHashMap<>();

  OmittedRowReader(
      SinkSpec spec, SinkIndex index, IntFunction<VersionReader> readers, long maxHeapBytes) {
    this.index = index;
    this.readers = readers;
    windowBytes = Math.min(MAX_READ_AHEAD_BYTES, maxHeapBytes) / spec.partitionCount();
  }

  /** Throws {@link CorruptDataException} if the records are damaged or no longer in the history. */
  PackedRows readRows(long batch, int partition) throws IOException {
    LayerStack.Layers layers;
    long generation;
    synchronized (index) {
      generation = index.getToken().generation();
      Window window = windowsByPartition.get(partition);
      PackedRows kept =
          window == null || window.generation() != generation
              ? null
              : window.rowsByBatch().get(batch);
      if (kept != null) {
        return kept;
      }
      layers = index.getPartition(partition).findStateLayers(batch);
    }
    Map<Long, PackedRows> rowsByBatch = deriveRows(layers, batch, partition);
    PackedRows rows = rowsByBatch.remove(batch);
    if (rows == null) {
      throw new CorruptDataException(
          "the changelog of partition=%d lacks batch=%d".formatted(partition, batch));
    }
    windowsByPartition.put(partition, new Window(generation, rowsByBatch));
    return rows;
  }

  /**
   * Starts again whenever a compaction has replaced the layers, and may have deleted their files.
   */
  private Map<Long, PackedRows> deriveRows(LayerStack.Layers firstLayers, long batch, int partition)
      throws IOException {
    LayerStack.Layers layers = firstLayers;
    while (true) {
      try {
        return readers.apply(partition).deriveChangedRows(layers, batch, windowBytes);
      } catch (CorruptDataException failure) {
        LayerStack.Layers current;
        synchronized (index) {
          current = index.getPartition(partition).findStateLayers(batch);
        }
        if (current.chunks().equals(layers.chunks())
            && current.deltas().stream().findFirst().equals(layers.deltas().stream().findFirst())) {
          throw failure;
        }
        layers = current;
      }
    }
  }
}
