package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.FetchRequest;
import io.tallystream.protocol.proto.FetchResponse;
import io.tallystream.protocol.proto.StorageMessage;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.worker.blob.StoredBlob;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.storage.WorkerStorage.Reader;
import java.io.IOException;
import java.util.List;

/** Serves pages of blocks and checkpoints to the workers that copy them. */
final class FetchServer {
  private static final int MAX_CONCURRENT_READS = 8;

  private final WorkerContext context;
  private final BlockStore blocks;
  private final CheckpointStore checkpoints;
  private final CheckpointOutbox outbox;
  private final long pageBytes;
  private int readCount;

  FetchServer(
      WorkerContext context,
      BlockStore blocks,
      CheckpointStore checkpoints,
      CheckpointOutbox outbox) {
    this.context = context;
    this.blocks = blocks;
    this.checkpoints = checkpoints;
    this.outbox = outbox;
    pageBytes = context.getScaledSetting(StorageSettings.COPY_PAGE_BYTES);
  }

  void handleRequest(String sender, FetchRequest request) {
    FetchResponse.Builder response =
        FetchResponse.newBuilder().setRequestId(request.getRequestId());
    if (request.hasBlocks()) {
      List<StoredBlob> page =
          StoredBlobReader.selectPage(blocks.getLeadingRecords(request.getBlocks()), pageBytes);
      readAndRespond(sender, response, blocks.createReader(page));
      return;
    }
    CheckpointImage image = outbox.accessImage(sender, request.getCheckpoint());
    if (image != null) {
      List<ByteSlice> offered = image.chunks();
      int end = request.getFirstChunk();
      for (long byteCount = 0; end < offered.size() && byteCount < pageBytes; end++) {
        byteCount += offered.get(end).length();
      }
      response.setChunkCount(offered.size()).setParentBatch(image.parentBatch());
      sendResponse(
          sender, Priority.CHECKPOINT, response, offered.subList(request.getFirstChunk(), end));
    } else if (checkpoints.containsCheckpoint(request.getCheckpoint())) {
      List<StoredBlob> chunks = checkpoints.listChunks(request.getCheckpoint());
      List<StoredBlob> page =
          StoredBlobReader.selectPage(
              chunks.subList(request.getFirstChunk(), chunks.size()), pageBytes);
      response
          .setChunkCount(chunks.size())
          .setParentBatch(checkpoints.getParentBatch(request.getCheckpoint()));
      readAndRespond(sender, response, checkpoints.createReader(page));
    } else {
      sendResponse(sender, Priority.CONTROL, response, List.of());
    }
  }

  private void readAndRespond(String recipient, FetchResponse.Builder response, Reader reader) {
    if (readCount >= MAX_CONCURRENT_READS) {
      sendResponse(recipient, Priority.CONTROL, response, List.of());
      return;
    }
    readCount++;
    context
        .environment()
        .getComputeExecutor()
        .<List<ByteSlice>>submitTask(
            () -> {
              try {
                return reader.readAll();
              } catch (IOException deletedOrDamaged) {
                return List.of();
              }
            },
            items -> {
              readCount--;
              sendResponse(recipient, Priority.SPARE_COPY, response, items);
            });
  }

  private void sendResponse(
      String recipient, Priority priority, FetchResponse.Builder response, List<ByteSlice> items) {
    items.forEach(item -> response.addItems(ByteStrings.wrapSlice(item)));
    context.sendMessage(
        recipient, priority, StorageMessage.newBuilder().setFetchResponse(response));
  }
}
