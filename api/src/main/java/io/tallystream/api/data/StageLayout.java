package io.tallystream.api.data;

import java.util.stream.IntStream;

/** The division of a cluster's partitions among a job's keyed stages, in consecutive ranges. */
public record StageLayout(int stageCount, int partitionCount) {
  public int getStageIndex(int partition) {
    return ((partition + 1) * stageCount - 1) / partitionCount;
  }

  /** Returns {@code partitionCount} for the index after the last stage. */
  public int getFirstPartition(int stageIndex) {
    return stageIndex * partitionCount / stageCount;
  }

  /** Returns no partitions for an index before the first stage or after the last. */
  public IntStream listPartitions(int stageIndex) {
    return stageIndex < 0 || stageIndex >= stageCount
        ? IntStream.empty()
        : IntStream.range(getFirstPartition(stageIndex), getFirstPartition(stageIndex + 1));
  }
}
