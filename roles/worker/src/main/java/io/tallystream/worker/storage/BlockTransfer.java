package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BlockCopyCommand;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.FetchRequest;
import io.tallystream.protocol.proto.FetchResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fetches the blocks of a copy command that this worker lacks, in ascending order. */
final class BlockTransfer implements Transfer {
  /** A page is one group commit, and new input waits behind it. */
  static final int MAX_PAGE_BLOCK_COUNT = 32;

  private final BlockCopyCommand command;
  private final BlockStore blocks;
  private final DiskSpace diskSpace;
  private long nextIndex;

  BlockTransfer(BlockCopyCommand command, BlockStore blocks, DiskSpace diskSpace) {
    this.command = command;
    this.blocks = blocks;
    this.diskSpace = diskSpace;
    nextIndex = command.getBlocks().getStart();
  }

  @Override
  public BlockInterval getKey() {
    return command.getBlocks();
  }

  @Override
  public SegmentId getExclusionKey() {
    return SegmentId.fromProto(command.getBlocks().getSegment());
  }

  @Override
  public String getSource() {
    return command.getSource();
  }

  @Override
  public FetchRequest.@Nullable Builder createRequest() {
    BlockInterval missing =
        blocks.findMissingBlocks(command.getBlocks().toBuilder().setStart(nextIndex).build());
    if (missing == null) {
      return null;
    }
    long end = Math.min(missing.getEnd(), missing.getStart() + MAX_PAGE_BLOCK_COUNT);
    return FetchRequest.newBuilder().setBlocks(missing.toBuilder().setEnd(end));
  }

  @Override
  public boolean storePage(
      FetchRequest request, FetchResponse response, List<ByteSlice> items, Runnable onSynced) {

    if (!diskSpace.admitCopy(
        DiskSpace.getRepairLimit(command.getSpare()), Transfer.sumLengths(items))) {
      return false;
    }
    nextIndex = request.getBlocks().getStart();
    for (ByteSlice block : items) {
      if (!blocks.storeBlock(getExclusionKey(), nextIndex, block, () -> {})) {
        return false;
      }
      nextIndex++;
    }
    blocks.getStore().runAfterSync(onSynced);
    return true;
  }
}
