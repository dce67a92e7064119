package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.SegmentId;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the records in a worker's block log without running the worker. */
public final class StoredBlocks {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredBlocks.class);

  /** Receives each intact block, released ones included. A block may occur repeatedly. */
  public interface Visitor {
    void visitBlock(SegmentId segment, long index, ByteSlice block) throws IOException;
  }

  private StoredBlocks() {}

  public static void visitBlocks(Disk disk, Visitor visitor) throws IOException {
    RecordLog.openLog(
            disk,
            new RecordLog.Options("block", Long.MAX_VALUE, 0),
            0,
            new RecordLog.Visitor() {
              @Override
              public void visitRecord(RecordLocation location, ByteSlice content)
                  throws IOException {
                BlockKey key = BlockKey.decodeKey(content.slice(0, BlockKey.BYTES));
                visitor.visitBlock(
                    key.segment(),
                    key.index(),
                    content.slice(BlockKey.BYTES, content.length() - BlockKey.BYTES));
              }

              @Override
              public void handleDamage(RecordLog.Damage damage) {
                LOGGER.warn(
                    "A block log lost {}; only other workers' copies of it are read", damage);
              }
            })
        .close();
  }
}
