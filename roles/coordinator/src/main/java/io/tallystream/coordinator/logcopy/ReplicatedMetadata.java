package io.tallystream.coordinator.logcopy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.metadata.HistoryView;
import io.tallystream.coordinator.metadata.Metadata;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The state that Raft replicates: the metadata, and the committed log that led to it. */
public final class ReplicatedMetadata {
  private final Metadata metadata;
  private final CommittedLog committedLog;

  public ReplicatedMetadata() {
    this(new Metadata(), List.of());
  }

  private ReplicatedMetadata(Metadata metadata, List<ByteSlice> snapshotChunks) {
    this.metadata = metadata;
    committedLog = new CommittedLog(snapshotChunks, new HistoryView(metadata).getPosition());
  }

  public static ReplicatedMetadata readSnapshot(List<ByteSlice> chunks) {
    return new ReplicatedMetadata(Metadata.readSnapshot(chunks), chunks);
  }

  public Metadata getMetadata() {
    return metadata;
  }

  public CommittedLog getCommittedLog() {
    return committedLog;
  }

  /** See {@link Metadata#prepareEntry}. */
  public Optional<Runnable> prepareEntry(ByteSlice encoded) {
    return metadata.prepareEntry(encoded);
  }

  /** See {@link Metadata#applyEntry}. */
  public void applyEntry(ByteSlice encoded) {
    metadata.applyEntry(encoded);
    committedLog.addEntry(encoded, new HistoryView(metadata).getPosition());
  }

  /** See {@link Metadata#captureSnapshot}. */
  public Supplier<List<ByteSlice>> captureSnapshot() {
    Supplier<List<ByteSlice>> image = metadata.captureSnapshot();
    Consumer<List<ByteSlice>> onEncoded = committedLog.startSnapshot();
    return () -> {
      List<ByteSlice> chunks = image.get();
      onEncoded.accept(chunks);
      return chunks;
    };
  }
}
