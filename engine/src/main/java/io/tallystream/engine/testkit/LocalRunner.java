package io.tallystream.engine.testkit;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.StageLayout;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.PartitionState;
import io.tallystream.engine.ReduceResult;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.PartitionOutput;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Runs batches on all partitions of a compiled job. It also recovers each partition as a worker
 * would, from a checkpoint and a filtered map, and checks that the result is the same.
 */
public final class LocalRunner {
  private final CompiledJob job;
  private final List<PartitionState> states = new ArrayList<>();

  public LocalRunner(CompiledJob job, int partitionCount) {
    this.job = job;
    for (int partition = 0; partition < partitionCount; partition++) {
      states.add(job.createState(partition));
    }
  }

  public List<PartitionState> getStates() {
    return List.copyOf(states);
  }

  /**
   * Returns each partition's output.
   *
   * @throws IllegalStateException if a recomputed partition differs
   */
  public List<PartitionOutput> runBatch(BatchHeader header, List<TestRange> ranges) {
    List<ByteSlice[]> shuffleBlocks = mapRanges(header, ranges, 0, states.size());
    List<PartitionOutput> outputs = new ArrayList<>();
    List<List<ByteSlice>> forwardedBlocks = new ArrayList<>();
    StageLayout stages = job.getStageLayout();
    for (int partition = 0; partition < states.size(); partition++) {
      PartitionState recovered = job.readCheckpoint(states.get(partition).writeCheckpoint());
      int stageIndex = stages.getStageIndex(partition);
      int blockIndex = partition - stages.getFirstPartition(stageIndex);
      List<ByteSlice> input =
          stageIndex == 0
              ? select(shuffleBlocks, partition)
              : stages
                  .listPartitions(stageIndex - 1)
                  .mapToObj(source -> forwardedBlocks.get(source).get(blockIndex))
                  .toList();
      ReduceResult result = states.get(partition).applyBatch(header, input);
      forwardedBlocks.add(result.getForwardedBlocks());
      Map<Integer, ByteSlice> records = new TreeMap<>();
      result
          .getRejectedRecordIndexes()
          .forEach(
              (rangeIndex, recordIndexes) ->
                  records.put(
                      rangeIndex,
                      job.extractRecords(
                          result.getRankSchema(), ranges.get(rangeIndex).blocks(), recordIndexes)));
      outputs.add(result.completeOutput(records));
      recovered.replayBatch(
          header,
          stageIndex == 0
              ? select(mapRanges(header, ranges, partition, partition + 1), partition)
              : input);
      if (recovered.getOutputHash() != states.get(partition).getOutputHash()) {
        throw new IllegalStateException(
            "the job is nondeterministic: recomputing partition=%d of batch=%d gave another output"
                .formatted(partition, header.getBatch()));
      }
      // A restored state must continue as the original would.
      if (header.getBatch() % 3 == 0) {
        states.set(partition, recovered);
      }
    }
    return outputs;
  }

  private List<ByteSlice[]> mapRanges(
      BatchHeader header, List<TestRange> ranges, int firstPartition, int endPartition) {
    BitSet partitions = new BitSet();
    partitions.set(firstPartition, endPartition);
    return ranges.stream()
        .map(range -> job.mapRange(header, range.plan(), range.blocks(), partitions))
        .toList();
  }

  private static List<ByteSlice> select(List<ByteSlice[]> shuffleBlocks, int partition) {
    return shuffleBlocks.stream().map(rangeShuffleBlocks -> rangeShuffleBlocks[partition]).toList();
  }
}
