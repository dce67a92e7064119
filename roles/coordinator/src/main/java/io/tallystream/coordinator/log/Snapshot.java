package io.tallystream.coordinator.log;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.protocol.proto.RaftSnapshotChunk;
import java.util.List;

/** The state machine's image after the entry at {@code position}. */
record Snapshot(RaftPosition position, List<ByteString> chunks) {
  static final Snapshot NONE = new Snapshot(Positions.ZERO, List.of());

  long getIndex() {
    return position.getIndex();
  }

  long getByteCount() {
    return chunks.stream().mapToLong(ByteString::size).sum();
  }

  RaftSnapshotChunk getChunk(int chunkIndex) {
    return RaftSnapshotChunk.newBuilder()
        .setPosition(position)
        .setChunkCount(chunks.size())
        .setChunkIndex(chunkIndex)
        .setData(chunks.get(chunkIndex))
        .build();
  }
}
