package io.tallystream.archive.records;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.CheckpointPage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Assembles one partition's checkpoint from a backup's pages. They may include abandoned fetches,
 * and the earlier images that an increment of release 0.3.0 extends.
 */
final class BackupImages {
  private record Image(long parentBatch, int chunkCount, List<ByteSlice> chunks) {}

  private final Map<Long, Image> imagesByBatch = new HashMap<>();

  /** Pages must be in the backup's order. A repeated fetch replaces the earlier one. */
  void addPage(CheckpointPage page) {
    long batch = page.getCheckpoint().getBatch();
    if (page.getFirstChunk() == 0) {
      imagesByBatch.put(
          batch,
          new Image(
              page.getContent().getParentBatch(),
              page.getContent().getChunkCount(),
              new ArrayList<>()));
    }
    Image image = imagesByBatch.get(batch);
    if (image == null || image.chunks().size() != page.getFirstChunk()) {
      throw new MalformedDataException(
          "the backup's checkpoint of batch=%d lacks the chunks before first_chunk=%d"
              .formatted(batch, page.getFirstChunk()));
    }
    page.getContent().getItemsList().forEach(item -> image.chunks().add(ByteStrings.toSlice(item)));
  }

  /**
   * Returns the chunks of the image of {@code batch}, after those of the images that it extends.
   */
  List<ByteSlice> listChunks(long batch) {
    Image image = imagesByBatch.get(batch);
    if (image == null
        || image.chunks().size() != image.chunkCount()
        || (image.parentBatch() > 0 && image.parentBatch() >= batch)) {
      throw new MalformedDataException(
          "the backup has no complete checkpoint of batch=%d".formatted(batch));
    }
    List<ByteSlice> chunks =
        image.parentBatch() == 0 ? new ArrayList<>() : listChunks(image.parentBatch());
    chunks.addAll(image.chunks());
    return chunks;
  }
}
