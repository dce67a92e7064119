package io.tallystream.api.sink;

import io.tallystream.api.data.JobSchemas;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * What one shard's sink stores: the partitions {@code p} with {@code p % shardCount == shardIndex}.
 *
 * @param partitionCount the number of partitions of all shards together
 */
public record SinkSpec(
    String clusterId, int shardIndex, int shardCount, int partitionCount, JobSchemas schemas) {
  /** Returns the shard's partitions in ascending order. */
  public List<Integer> listPartitions() {
    return IntStream.range(0, partitionCount).filter(this::ownsPartition).boxed().toList();
  }

  public SinkSpec withSchemas(JobSchemas newSchemas) {
    return new SinkSpec(clusterId, shardIndex, shardCount, partitionCount, newSchemas);
  }

  public boolean ownsPartition(int partition) {
    return partition >= 0 && partition < partitionCount && partition % shardCount == shardIndex;
  }

  /** Returns the schemas with the output that {@code partition} stores. */
  public JobSchemas getSchemas(int partition) {
    return schemas.selectPartition(partition, partitionCount);
  }

  /** Creates one value for each stage's schemas, and returns a lookup by partition. */
  public <T> IntFunction<T> mapStages(Function<JobSchemas, T> createValue) {
    List<T> values =
        IntStream.range(0, schemas.getStageCount())
            .mapToObj(schemas::selectStage)
            .map(createValue)
            .toList();
    return partition -> values.get(getSchemas(partition).stageIndex());
  }

  /** Returns the index of {@code partition} in {@link #listPartitions}. */
  public int getLocalIndex(int partition) {
    return partition / shardCount;
  }

  /** Returns everything that must not change during the life of the stored data. */
  public String getIdentity() {
    List<String> fields =
        schemas.outputSchema().fields().stream()
            .map(field -> field.name() + ":" + field.type())
            .toList();
    return "cluster=%s shard=%s/%s partitions=%s keyFields=%s fields=%s"
        .formatted(
            clusterId, shardIndex, shardCount, partitionCount, schemas.keyFieldCount(), fields);
  }
}
