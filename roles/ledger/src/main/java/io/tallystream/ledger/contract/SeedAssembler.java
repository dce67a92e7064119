package io.tallystream.ledger.contract;

import io.tallystream.api.sink.PackedRows;
import io.tallystream.protocol.proto.SeedRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Collects the chunks of seeds in memory. A restart drops them, and the workers send them again.
 */
final class SeedAssembler {
  /** Above this size, the seeds that have waited longest for a chunk are dropped. */
  private static final long MAX_BYTES = 512 << 20;

  private static final int CHUNK_OVERHEAD_BYTES = 256;

  private record SeedKey(
      int partition, long attempt, long batch, long outputHash, int chunkCount) {}

  private final Map<SeedKey, SortedMap<Integer, PackedRows>> chunksBySeed =
      new LinkedHashMap<>(16, 0.75f, true);
  private long byteCount;

  /** Returns all chunks of the request's seed once they are complete. */
  Optional<List<PackedRows>> addChunk(SeedRequest request, PackedRows rows) {
    SeedKey key =
        new SeedKey(
            request.getPartition(),
            request.getAttempt(),
            request.getBatch(),
            request.getOutputHash(),
            request.getChunkCount());
    SortedMap<Integer, PackedRows> chunks =
        chunksBySeed.computeIfAbsent(key, unused -> new TreeMap<>());
    if (chunks.putIfAbsent(request.getChunkIndex(), rows) == null) {
      byteCount += CHUNK_OVERHEAD_BYTES + rows.bytes().length();
    }
    if (chunks.size() == key.chunkCount()) {
      removeSeed(key);
      return Optional.of(chunks.values().stream().filter(chunk -> chunk.rowCount() > 0).toList());
    }
    while (byteCount > MAX_BYTES && chunksBySeed.size() > 1) {
      removeSeed(chunksBySeed.keySet().iterator().next());
    }
    return Optional.empty();
  }

  void clear() {
    chunksBySeed.clear();
    byteCount = 0;
  }

  private void removeSeed(SeedKey key) {
    for (PackedRows chunk : Objects.requireNonNull(chunksBySeed.remove(key)).values()) {
      byteCount -= CHUNK_OVERHEAD_BYTES + chunk.bytes().length();
    }
  }
}
