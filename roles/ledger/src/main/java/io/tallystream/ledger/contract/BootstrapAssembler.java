package io.tallystream.ledger.contract;

import io.tallystream.api.sink.PackedRows;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.protocol.proto.BootstrapRequest;
import io.tallystream.protocol.proto.RecordReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Collects the chunks of bootstraps: rows in memory, and states as references into the sink. A
 * restart drops them, and the workers send them again.
 */
final class BootstrapAssembler {
  /** Above this size, the bootstraps that have waited longest for a chunk are dropped. */
  private static final long MAX_BYTES = 512 << 20;

  private static final int CHUNK_OVERHEAD_BYTES = 256;

  private record BootstrapKey(
      int partition, long attempt, long batch, long outputHash, int chunkCount) {}

  private record Chunk(PackedRows rows, List<RecordReference> stagedState) {}

  private final Map<BootstrapKey, SortedMap<Integer, Chunk>> chunksByBootstrap =
      new LinkedHashMap<>(16, 0.75f, true);
  private long byteCount;

  boolean hasChunk(BootstrapRequest request) {
    SortedMap<Integer, Chunk> chunks = chunksByBootstrap.get(createKey(request));
    return chunks != null && chunks.containsKey(request.getChunkIndex());
  }

  /** Returns all chunks of the request's bootstrap once they are complete. */
  Optional<StateSink.PartitionImage> addChunk(
      BootstrapRequest request, PackedRows rows, List<RecordReference> stagedState) {
    BootstrapKey key = createKey(request);
    SortedMap<Integer, Chunk> chunks =
        chunksByBootstrap.computeIfAbsent(key, unused -> new TreeMap<>());
    if (chunks.putIfAbsent(request.getChunkIndex(), new Chunk(rows, stagedState)) == null) {
      byteCount += CHUNK_OVERHEAD_BYTES + rows.bytes().length();
    }
    if (chunks.size() == key.chunkCount()) {
      removeBootstrap(key);
      return Optional.of(
          new StateSink.PartitionImage(
              chunks.values().stream()
                  .map(Chunk::rows)
                  .filter(part -> part.rowCount() > 0)
                  .toList(),
              chunks.values().stream().flatMap(chunk -> chunk.stagedState().stream()).toList(),
              List.of()));
    }
    while (byteCount > MAX_BYTES && chunksByBootstrap.size() > 1) {
      removeBootstrap(chunksByBootstrap.keySet().iterator().next());
    }
    return Optional.empty();
  }

  void clear() {
    chunksByBootstrap.clear();
    byteCount = 0;
  }

  private void removeBootstrap(BootstrapKey key) {
    for (Chunk chunk : Objects.requireNonNull(chunksByBootstrap.remove(key)).values()) {
      byteCount -= CHUNK_OVERHEAD_BYTES + chunk.rows().bytes().length();
    }
  }

  private static BootstrapKey createKey(BootstrapRequest request) {
    return new BootstrapKey(
        request.getPartition(),
        request.getAttempt(),
        request.getBatch(),
        request.getOutputHash(),
        request.getChunkCount());
  }
}
