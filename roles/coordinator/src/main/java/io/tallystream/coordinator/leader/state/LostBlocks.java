package io.tallystream.coordinator.leader.state;

import io.tallystream.coordinator.leader.state.RunCollector.PendingBlock;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The unplanned blocks that this leader has seen durable, and that no inventory lists any more. */
public final class LostBlocks {
  private static final int MAX_LISTED_RUN_COUNT = 10;

  private record BlockId(SegmentId segment, long index) {}

  /** Blocks that were durable when they lost a copy. Others may never have been acknowledged. */
  private final Set<BlockId> durableIds = new HashSet<>();

  private final Map<BlockId, PendingBlock> lostBlocks = new LinkedHashMap<>();

  void recordDurableBlock(SegmentId segment, long index) {
    durableIds.add(new BlockId(segment, index));
  }

  void recordUnlistedBlock(SegmentId segment, PendingBlock block) {
    BlockId id = new BlockId(segment, block.index());
    if (durableIds.contains(id)) {
      lostBlocks.put(id, block);
    }
  }

  void recordListedBlock(SegmentId segment, long index) {
    lostBlocks.remove(new BlockId(segment, index));
  }

  void recordPlannedBlock(SegmentId segment, long index) {
    durableIds.remove(new BlockId(segment, index));
  }

  /** Describes the lost blocks, except those whose plan was in flight at their loss. */
  public Optional<String> describeLoss(Metadata metadata) {
    List<PendingBlock> blocks =
        lostBlocks.entrySet().stream()
            .filter(entry -> !isPlanned(entry.getKey(), metadata))
            .map(Map.Entry::getValue)
            .toList();
    if (blocks.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "Every copy of %d records that no batch holds is lost. The first ids: %s."
            .formatted(
                blocks.stream().mapToLong(PendingBlock::recordCount).sum(),
                blocks.stream()
                    .flatMap(LostBlocks::describeRuns)
                    .limit(MAX_LISTED_RUN_COUNT)
                    .collect(Collectors.joining("; "))));
  }

  private static boolean isPlanned(BlockId id, Metadata metadata) {
    return metadata
        .getPlans()
        .getPlannedBlocks()
        .getBlocks(id.segment())
        .containsInterval(id.index(), id.index() + 1);
  }

  private static Stream<String> describeRuns(PendingBlock block) {
    RunList runs = RunList.decodeRuns(block.encodedRuns());
    return IntStream.range(0, runs.getRunCount())
        .mapToObj(
            index ->
                "%d from site_id=%d, stream_id=%d, sequence=%d"
                    .formatted(
                        runs.getCount(index),
                        runs.getSiteId(index),
                        runs.getStreamId(index),
                        runs.getFirstSequence(index)));
  }
}
