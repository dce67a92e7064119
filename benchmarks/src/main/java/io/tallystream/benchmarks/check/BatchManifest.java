package io.tallystream.benchmarks.check;

import java.util.List;

/** The response to {@code GET /v1/batches/{batch}}. */
public record BatchManifest(
    long batch,
    long recordCount,
    long duplicateCount,
    long rejectedCount,
    long conflictCount,
    List<Run> runs,
    List<Partition> partitions) {
  /** Consecutive sequences of one stream. */
  public record Run(long siteId, long streamId, long firstSequence, long count) {}

  /** One partition's winning commit. */
  public record Partition(int partition) {}
}
