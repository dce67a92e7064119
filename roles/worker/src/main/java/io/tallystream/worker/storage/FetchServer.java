package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.FetchRequest;
import io.tallystream.protocol.proto.FetchResponse;
import io.tallystream.protocol.proto.StorageMessage;
import io.tallystream.protocol.transport.Requests.Responder;
import io.tallystream.worker.blob.StoredBlob;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.storage.WorkerStorage.Reader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Serves pages of blocks and checkpoints to the workers that copy them. */
final class FetchServer {
  private static final int MAX_CONCURRENT_READS = 8;

  /** Reached only if the disk hangs, since each peer has few requests at a time. */
  private static final int MAX_WAITING_READS = 256;

  private final WorkerContext context;
  private final BlockStore blocks;
  private final CheckpointStore checkpoints;
  private final CheckpointOutbox outbox;
  private final long pageBytes;
  private final Deque<Runnable> waitingReads = new ArrayDeque<>();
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

  void handleRequest(String sender, FetchRequest request, Responder responder) {
    FetchResponse.Builder response = FetchResponse.newBuilder();
    if (request.hasBlocks()) {
      List<StoredBlob> page =
          StoredBlobReader.selectPage(blocks.getLeadingCopies(request.getBlocks()), pageBytes);
      page.stream()
          .filter(record -> record.released)
          .map(blocks.getRetainedBlocks()::getAgeMillis)
          .forEach(response::addReleaseAgesMillis);
      readAndRespond(responder, response, blocks.createReader(page));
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
      sendResponse(responder, response, offered.subList(request.getFirstChunk(), end));
    } else if (checkpoints.containsCheckpoint(request.getCheckpoint())) {
      List<StoredBlob> chunks = checkpoints.listChunks(request.getCheckpoint());
      List<StoredBlob> page =
          StoredBlobReader.selectPage(
              chunks.subList(request.getFirstChunk(), chunks.size()), pageBytes);
      response
          .setChunkCount(chunks.size())
          .setParentBatch(checkpoints.getParentBatch(request.getCheckpoint()));
      readAndRespond(responder, response, checkpoints.createReader(page));
    } else {
      sendResponse(responder, response, List.of());
    }
  }

  private void readAndRespond(Responder responder, FetchResponse.Builder response, Reader reader) {
    if (waitingReads.size() >= MAX_WAITING_READS) {
      responder.sendFailure();
      return;
    }
    waitingReads.add(() -> startRead(responder, response, reader));
    startReads();
  }

  private void startReads() {
    while (readCount < MAX_CONCURRENT_READS && !waitingReads.isEmpty()) {
      waitingReads.remove().run();
    }
  }

  private void startRead(Responder responder, FetchResponse.Builder response, Reader reader) {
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
              sendResponse(responder, response, items);
              startReads();
            });
  }

  private static void sendResponse(
      Responder responder, FetchResponse.Builder response, List<ByteSlice> items) {
    items.forEach(item -> response.addItems(ByteStrings.wrapSlice(item)));
    responder.sendResponse(
        Envelope.newBuilder().setStorage(StorageMessage.newBuilder().setFetchResponse(response)));
  }
}
