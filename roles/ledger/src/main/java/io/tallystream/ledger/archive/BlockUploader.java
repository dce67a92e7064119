package io.tallystream.ledger.archive;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.archive.ArchiveLayout;
import io.tallystream.protocol.archive.ArchiveObjects;
import io.tallystream.protocol.proto.ArchiveUpload;
import io.tallystream.protocol.proto.ArchiveUploadResult;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.BlockFile;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.FetchRequest;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.AsyncObjectStores;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Fetches blocks from the workers and stores them in the archive, at the leader's request. Workers
 * run users' code, and so get neither the archive's credentials nor its libraries.
 */
public final class BlockUploader {
  private static final int FILE_BYTES = 4 << 20;
  private static final int MAX_UPLOAD_COUNT = 6;
  private static final int MAX_FETCHES_PER_UPLOAD = 4;
  private static final int MAX_WRITE_COUNT = 8;

  /** A file is in the heap about three times while it is written. */
  private static final int HEAP_BYTES_PER_WRITE = 12 * FILE_BYTES;

  private final NodeEnvironment environment;
  private final Requests requests;
  private final long maxWriteCount;

  /** Oldest first. */
  private final List<Upload> uploads = new ArrayList<>();

  /** The writes to a former archive may never end, and must not delay those to the next. */
  private final Map<String, Integer> writeCountsByUrl = new HashMap<>();

  private BlockUploader(NodeEnvironment environment, Requests requests) {
    this.environment = environment;
    this.requests = requests;
    maxWriteCount =
        Math.max(
            1, Math.min(MAX_WRITE_COUNT, environment.getMaxHeapBytes() / HEAP_BYTES_PER_WRITE));
  }

  public static void start(NodeEnvironment environment, Messenger messenger) {
    BlockUploader uploader = new BlockUploader(environment, messenger.getRequests());
    messenger.setHandler(
        Envelope.BodyCase.ARCHIVE_UPLOAD,
        (sender, envelope) ->
            messenger
                .getRequests()
                .acceptRequest(sender, envelope)
                .ifPresent(
                    responder -> uploader.startUpload(envelope.getArchiveUpload(), responder)));
  }

  private void startUpload(ArchiveUpload request, Requests.Responder responder) {
    // An upload that outlasts its request's deadline continues for the repeated request.
    for (Upload upload : uploads) {
      if (upload.request.equals(request)) {
        upload.responder.sendFailure();
        upload.responder = responder;
        return;
      }
    }
    for (Upload former : List.copyOf(uploads)) {
      if (!former.request.getUrl().equals(request.getUrl())) {
        former.cancelUpload();
      }
    }
    Upload upload = new Upload(request, responder);
    if (uploads.size() >= MAX_UPLOAD_COUNT) {
      upload.result.setError("%d earlier uploads have not finished".formatted(uploads.size()));
    }
    uploads.add(upload);
    upload.advanceUpload();
  }

  private final class Upload {
    private final ArchiveUpload request;
    private final Deque<ArchiveUpload.Range> remainingRanges;
    private final ArchiveUploadResult.Builder result = ArchiveUploadResult.newBuilder();
    private final List<BlockFile.Part> parts = new ArrayList<>();
    private Requests.Responder responder;
    private long bufferedBytes;
    private int fetchCount;
    private int writeCount;

    Upload(ArchiveUpload request, Requests.Responder responder) {
      this.request = request;
      this.responder = responder;
      remainingRanges = new ArrayDeque<>(request.getRangesList());
    }

    void cancelUpload() {
      uploads.remove(this);
      remainingRanges.clear();
      parts.clear();
      responder.sendFailure();
    }

    void advanceUpload() {
      if (!uploads.contains(this)) {
        return;
      }
      if (!result.getError().isEmpty()) {
        remainingRanges.clear();
        parts.clear();
      }
      boolean fetchedAll = remainingRanges.isEmpty() && fetchCount == 0;
      if (!parts.isEmpty()
          && (fetchedAll || bufferedBytes >= FILE_BYTES)
          && writeCountsByUrl.getOrDefault(request.getUrl(), 0) < maxWriteCount) {
        writeFile();
      }
      while (!remainingRanges.isEmpty()
          && fetchCount < MAX_FETCHES_PER_UPLOAD
          && bufferedBytes < FILE_BYTES) {
        fetchPage(remainingRanges.remove());
      }
      if (fetchedAll && parts.isEmpty() && writeCount == 0) {
        uploads.remove(this);
        responder.sendResponse(Envelope.newBuilder().setArchiveUploadResult(result));
      }
    }

    private void fetchPage(ArchiveUpload.Range range) {
      fetchCount++;
      requests.sendRequest(
          new Requests.Target(range.getSources(0), Priority.PUBLICATION, Requests.Deadline.SHORT),
          Envelope.newBuilder()
              .setArchiveFetch(FetchRequest.newBuilder().setBlocks(range.getBlocks())),
          response -> receivePage(range, response.getStorage().getFetchResponse().getItemsList()),
          () -> receivePage(range, List.of()));
    }

    private void receivePage(ArchiveUpload.Range range, List<ByteString> blocks) {
      fetchCount--;
      BlockInterval interval = range.getBlocks();
      if (!blocks.isEmpty()) {
        long end = interval.getStart() + blocks.size();
        parts.add(
            BlockFile.Part.newBuilder()
                .setInterval(interval.toBuilder().setEnd(end))
                .addAllBlocks(blocks)
                .build());
        bufferedBytes += blocks.stream().mapToLong(ByteString::size).sum();
        if (end < interval.getEnd()) {
          remainingRanges.addFirst(
              range.toBuilder().setBlocks(interval.toBuilder().setStart(end)).build());
        }
      } else if (range.getSourcesCount() > 1) {
        remainingRanges.addFirst(
            range.toBuilder()
                .clearSources()
                .addAllSources(range.getSourcesList().subList(1, range.getSourcesCount()))
                .build());
      } else {
        result.setError(
            "no worker sent block %d of segment %s"
                .formatted(interval.getStart(), SegmentId.fromProto(interval.getSegment())));
      }
      advanceUpload();
    }

    private void writeFile() {
      BlockFile file = BlockFile.newBuilder().addAllParts(parts).build();
      parts.clear();
      bufferedBytes = 0;
      writeCount++;
      writeCountsByUrl.merge(request.getUrl(), 1, Integer::sum);
      environment
          .getObjectStores()
          .submitTask(
              request.getUrl(),
              store -> writeBlockFile(store, request.getBatch(), file),
              written -> {
                environment
                    .getMetrics()
                    .getMetric(
                        "archive_uploaded_bytes_total",
                        "Bytes of block files written to the archive.")
                    .add(written.getByteCount());
                result.addFiles(written);
                finishWrite();
              },
              failure -> {
                result.setError(AsyncObjectStores.describeFailure(failure));
                finishWrite();
              });
    }

    private void finishWrite() {
      writeCount--;
      writeCountsByUrl.computeIfPresent(
          request.getUrl(), (url, count) -> count > 1 ? count - 1 : null);
      List.copyOf(uploads).forEach(Upload::advanceUpload);
    }
  }

  private static ArchivedFile writeBlockFile(ObjectStore store, long batch, BlockFile file)
      throws IOException {
    // Checks the receiver's checksums, since the archive will soon hold the only copy.
    file.getPartsList()
        .forEach(
            part ->
                part.getBlocksList()
                    .forEach(block -> Block.decodeBlock(ByteStrings.toSlice(block))));
    return ArchiveObjects.writeFile(
            store, ArchiveLayout.getBlockFilePrefix(batch), file.toByteArray())
        .toBuilder()
        .addAllBlocks(file.getPartsList().stream().map(BlockFile.Part::getInterval).toList())
        .build();
  }
}
