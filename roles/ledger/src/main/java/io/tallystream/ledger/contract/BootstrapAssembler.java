package io.tallystream.ledger.contract;

import io.tallystream.api.sink.PackedRows;
import io.tallystream.protocol.proto.BootstrapRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Collects the chunks of bootstraps in memory. A restart drops them, and the workers send them
 * again.
 */
final class BootstrapAssembler {
  /** Above this size, the bootstraps that have waited longest for a chunk are dropped. */
  private static final long MAX_BYTES = 512 << 20;

  private static final int CHUNK_OVERHEAD_BYTES = 256;

  private record BootstrapKey(
      int partition, long attempt, long batch, long outputHash, int chunkCount) {}

  private final Map<BootstrapKey, SortedMap<Integer, PackedRows>> chunksByBootstrap =
      new LinkedHashMap<>(16, 0.75f, true);
  private long byteCount;

  /** Returns all chunks of the request's bootstrap once they are complete. */
  Optional<List<PackedRows>> addChunk(BootstrapRequest request, PackedRows rows) {
    BootstrapKey key =
        new BootstrapKey(
            request.getPartition(),
            request.getAttempt(),
            request.getBatch(),
            request.getOutputHash(),
            request.getChunkCount());
    SortedMap<Integer, PackedRows> chunks =
        chunksByBootstrap.computeIfAbsent(key, unused -> new TreeMap<>());
    if (chunks.putIfAbsent(request.getChunkIndex(), rows) == null) {
      byteCount += CHUNK_OVERHEAD_BYTES + rows.bytes().length();
    }
    if (chunks.size() == key.chunkCount()) {
      removeBootstrap(key);
      return Optional.of(chunks.values().stream().filter(chunk -> chunk.rowCount() > 0).toList());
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
    for (PackedRows chunk : Objects.requireNonNull(chunksByBootstrap.remove(key)).values()) {
      byteCount -= CHUNK_OVERHEAD_BYTES + chunk.bytes().length();
    }
  }
}
