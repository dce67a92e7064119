package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BlockCopyOrder;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.FetchRequest;
import io.tallystream.protocol.proto.FetchResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fetches the blocks of a copy order that this worker lacks, in ascending order. */
final class BlockTransfer implements Transfer {
  private final BlockCopyOrder order;
  private final BlockStore blocks;
  private final DiskSpace diskSpace;
  private long nextIndex;

  BlockTransfer(BlockCopyOrder order, BlockStore blocks, DiskSpace diskSpace) {
    this.order = order;
    this.blocks = blocks;
    this.diskSpace = diskSpace;
    nextIndex = order.getBlocks().getStart();
  }

  @Override
  public SegmentId getKey() {
    return SegmentId.fromProto(order.getBlocks().getSegment());
  }

  @Override
  public String getSource() {
    return order.getSource();
  }

  @Override
  public FetchRequest.@Nullable Builder createRequest() {
    BlockInterval missing =
        blocks.findMissingBlocks(order.getBlocks().toBuilder().setStart(nextIndex).build());
    return missing == null ? null : FetchRequest.newBuilder().setBlocks(missing);
  }

  @Override
  public boolean storePage(
      FetchRequest request, FetchResponse response, List<ByteSlice> items, Runnable onSynced) {

    if (!diskSpace.canRepairBlocks(Transfer.sumLengths(items))) {
      return false;
    }
    nextIndex = request.getBlocks().getStart();
    for (ByteSlice block : items) {
      if (!blocks.storeBlock(getKey(), nextIndex, block, () -> {})) {
        return false;
      }
      nextIndex++;
    }
    blocks.getStore().runAfterSync(onSynced);
    return true;
  }
}
