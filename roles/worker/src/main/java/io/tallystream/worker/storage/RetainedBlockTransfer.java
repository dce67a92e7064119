package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BlockCopyCommand;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.FetchRequest;
import io.tallystream.protocol.proto.FetchResponse;
import io.tallystream.worker.context.WorkerContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches released blocks into the {@link RetainedBlocks}. The newest come first, in case the
 * capacity does not suffice for all.
 */
final class RetainedBlockTransfer implements Transfer {
  private final WorkerContext context;
  private final BlockCopyCommand command;
  private final BlockStore blocks;
  private final RetainedBlocks retained;

  /** The timeline that released the blocks. A later one may plan them again. */
  private final int historyNumber;

  /** Precedes the source's measurement of the ages, so that copying makes no block younger. */
  private long ageReferenceMillis;

  RetainedBlockTransfer(WorkerContext context, BlockCopyCommand command, BlockStore blocks) {
    this.context = context;
    this.command = command;
    this.blocks = blocks;
    retained = blocks.getRetainedBlocks();
    historyNumber = retained.getHistoryNumber();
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
    List<Interval> missing = retained.listMissingBlocks(command.getBlocks());
    if (missing.isEmpty()
        || !(retained.hasCapacity() || command.getEvictsOlderBlocks())
        || historyNumber != retained.getHistoryNumber()) {
      return null;
    }
    Interval last = missing.get(missing.size() - 1);
    // A short response to a request for expired blocks might hold only those, again and again.
    long firstIndex = Math.max(last.start(), retained.getExpiredEnd(getExclusionKey()));
    if (last.end() <= firstIndex) {
      return null;
    }
    ageReferenceMillis = context.getMonotonicMillis() - 1;
    long start = Math.max(firstIndex, last.end() - BlockTransfer.MAX_PAGE_BLOCK_COUNT);
    return FetchRequest.newBuilder()
        .setBlocks(new Interval(start, last.end()).toBlockInterval(getExclusionKey()));
  }

  @Override
  public boolean storePage(
      FetchRequest request, FetchResponse response, List<ByteSlice> items, Runnable onSynced) {
    long index = request.getBlocks().getStart();
    for (ByteSlice block : items) {
      if (!blocks.storeBlock(getExclusionKey(), index++, block, () -> {})) {
        return false;
      }
    }
    blocks
        .getStore()
        .runAfterSync(
            () -> {
              if (historyNumber == retained.getHistoryNumber()) {
                releasePage(request.getBlocks().getStart(), response);
              }
              onSynced.run();
            });
    return true;
  }

  private void releasePage(long start, FetchResponse response) {
    for (int offset = 0; offset < response.getItemsCount(); offset++) {
      blocks.releaseBlocks(
          new Interval(start + offset, start + offset + 1).toBlockInterval(getExclusionKey()),
          ageReferenceMillis
              - RetainedBlocks.getListedAgeMillis(response.getReleaseAgesMillisList(), offset));
    }
    retained.recordRepair();
    retained.expireOldestBlocks();
  }
}
