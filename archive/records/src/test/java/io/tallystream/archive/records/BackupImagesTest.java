package io.tallystream.archive.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.CheckpointPage;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.FetchResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every image has two chunks, and every page one. */
class BackupImagesTest {
  private final BackupImages images = new BackupImages();

  @Test
  void putsAnIncrementAfterItsParent() {
    addPage(5, 3, 0, "c");
    addPage(5, 3, 1, "d");
    addPage(3, 0, 0, "a");
    addPage(3, 0, 1, "b");

    assertThat(listChunks(5)).containsExactly("a", "b", "c", "d");
  }

  @Test
  void ignoresAbandonedFetches() {
    addPage(3, 0, 0, "earlier");
    addPage(5, 3, 0, "abandoned");
    addPage(5, 0, 0, "a");
    addPage(5, 0, 1, "b");

    assertThat(listChunks(5)).containsExactly("a", "b");
    assertThatThrownBy(() -> listChunks(3)).hasMessageContaining("no complete checkpoint");
  }

  private void addPage(long batch, long parentBatch, int firstChunk, String chunk) {
    images.addPage(
        CheckpointPage.newBuilder()
            .setCheckpoint(CheckpointRef.newBuilder().setBatch(batch))
            .setFirstChunk(firstChunk)
            .setContent(
                FetchResponse.newBuilder()
                    .setParentBatch(parentBatch)
                    .setChunkCount(2)
                    .addItems(ByteString.copyFromUtf8(chunk)))
            .build());
  }

  private List<String> listChunks(long batch) {
    return images.listChunks(batch).stream()
        .map(chunk -> ByteStrings.wrapSlice(chunk).toStringUtf8())
        .toList();
  }
}
