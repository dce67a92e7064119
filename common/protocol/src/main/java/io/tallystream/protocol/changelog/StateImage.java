package io.tallystream.protocol.changelog;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.ImageHeader;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.runtime.Checksums;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Consumer;

/**
 * A partition's state between two batches, as checkpoints, the ledger and backups receive it. Each
 * chunk is an encoded {@link StateChanges} with its own checksum, and reading needs no job code.
 * Rows keep their order, so equal states give equal chunks.
 */
public record StateImage(ImageHeader header, StateContent content) {
  private static final int FORMAT_VERSION = 4;
  private static final int TARGET_CHUNK_BYTES = 1 << 20;

  /** Passes the chunks to {@code onChunk}, and retains none. The first one has no rows. */
  public void writeImage(Consumer<ByteSlice> onChunk) {
    ChunkWriter writer =
        new ChunkWriter(header.toBuilder().setFormatVersion(FORMAT_VERSION).build(), onChunk);
    content.visitImageSteps(writer::addStep);
    writer.finishChunk(/* last= */ true);
  }

  /** Throws {@link MalformedDataException} unless {@code chunks} are all of one image, in order. */
  public static StateImage readImage(List<ByteSlice> chunks) {
    StateReplica replica = new StateReplica();
    ImageHeader header = ImageHeader.getDefaultInstance();
    for (int index = 0; index < chunks.size(); index++) {
      StateChanges chunk = decodeChunk(chunks.get(index));
      header = index == 0 ? chunk.getImageHeader() : header;
      if (chunk.getChunkIndex() != index
          || chunk.getLastChunk() != (index == chunks.size() - 1)
          || !chunk.getImageHeader().equals(header)) {
        throw new MalformedDataException(
            "image of partition=%d has a foreign, reordered or missing chunk at index=%d of %d"
                .formatted(header.getPartition(), index, chunks.size()));
      }
      replica.applyChanges(chunk, null);
    }
    return new StateImage(header, replica.getContent());
  }

  /** Verifies and parses one chunk. Its rows stay encoded. */
  public static StateChanges decodeChunk(ByteSlice encoded) {
    verifyChecksum(encoded);
    StateChanges chunk = ByteStrings.parseMessage(StateChanges.parser(), encoded);
    if (chunk.getImageHeader().getFormatVersion() != FORMAT_VERSION) {
      throw new MalformedDataException(
          "image chunk has format_version=%d, expected %d"
              .formatted(chunk.getImageHeader().getFormatVersion(), FORMAT_VERSION));
    }
    return chunk;
  }

  /** Returns a chunk of any format version without its verified checksum. */
  public static ByteSlice verifyChecksum(ByteSlice chunk) {
    ByteReader input = new ByteReader(chunk);
    ByteSlice content = input.readSlice(input.getRemaining() - Integer.BYTES);
    if (input.readInt() != Checksums.computeNestedChecksum(content)) {
      throw new MalformedDataException(
          "image chunk of length=%d has a wrong checksum".formatted(chunk.length()));
    }
    return content;
  }

  private static final class ChunkWriter {
    private final StateChanges.Builder chunk;
    private final Consumer<ByteSlice> onChunk;
    private long stepBytes;

    ChunkWriter(ImageHeader header, Consumer<ByteSlice> onChunk) {
      this.onChunk = onChunk;
      chunk = StateChanges.newBuilder().setImageHeader(header).setChunkChecksum(0);
    }

    void addStep(StateStep step) {
      if (stepBytes >= (chunk.getChunkIndex() == 0 ? 1 : TARGET_CHUNK_BYTES)) {
        finishChunk(/* last= */ false);
      }
      chunk.addSteps(step);
      stepBytes += step.getSerializedSize();
    }

    void finishChunk(boolean last) {
      byte[] encoded = chunk.setLastChunk(last).build().toByteArray();
      int contentLength = encoded.length - Integer.BYTES;
      ByteBuffer.wrap(encoded)
          .order(ByteOrder.LITTLE_ENDIAN)
          .putInt(
              contentLength,
              Checksums.computeNestedChecksum(ByteSlice.wrap(encoded).slice(0, contentLength)));
      onChunk.accept(ByteSlice.wrap(encoded));
      chunk.clearSteps().setChunkIndex(chunk.getChunkIndex() + 1);
      stepBytes = 0;
    }
  }
}
