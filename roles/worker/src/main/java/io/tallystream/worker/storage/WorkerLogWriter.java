package io.tallystream.worker.storage;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CheckpointPage;
import io.tallystream.protocol.proto.FetchResponse;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.log.RecordLog;
import io.tallystream.worker.context.StorageSettings;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Fills the logs of a worker that has not started yet. Thread-safe. */
public final class WorkerLogWriter implements Closeable {
  private final RecordLog blockLog;
  private final RecordLog checkpointLog;

  public WorkerLogWriter(Disk disk, ClusterSpec cluster, long randomSeed) throws IOException {
    long fileBytes = cluster.getSetting(StorageSettings.LOG_FILE_BYTES);
    blockLog =
        RecordLog.openWithoutScan(disk, new RecordLog.Options("block", fileBytes, 0), randomSeed);
    checkpointLog =
        RecordLog.openWithoutScan(
            disk, new RecordLog.Options("checkpoint", fileBytes, 0), ~randomSeed);
  }

  public void appendBlocks(BlockInterval interval, List<ByteSlice> blocks) throws IOException {
    SegmentId segment = SegmentId.fromProto(interval.getSegment());
    List<ByteSlice[]> records = new ArrayList<>();
    for (ByteSlice block : blocks) {
      records.add(
          new ByteSlice[] {
            new BlockKey(segment, interval.getStart() + records.size()).encodeKey(), block
          });
    }
    blockLog.appendRecords(records);
  }

  public void appendCheckpointPage(CheckpointPage page) throws IOException {
    FetchResponse content = page.getContent();
    int chunkIndex = page.getFirstChunk();
    for (ByteString chunk : content.getItemsList()) {
      CheckpointStore.ChunkKey key =
          new CheckpointStore.ChunkKey(
              page.getCheckpoint(),
              content.getParentBatch(),
              chunkIndex++,
              content.getChunkCount());
      checkpointLog.appendRecord(key.encodeKey(), ByteStrings.toSlice(chunk));
    }
  }

  public void syncLogs() throws IOException {
    for (RecordLog log : List.of(blockLog, checkpointLog)) {
      log.sync();
      log.syncEndMarker();
    }
  }

  @Override
  public void close() throws IOException {
    try (blockLog) {
      checkpointLog.close();
    }
  }
}
