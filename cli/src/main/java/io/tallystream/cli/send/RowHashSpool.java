package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;

/** Holds the hash of each record without an id. It covers a partial id, which the spool lacks. */
final class RowHashSpool implements Closeable {
  private static final Schema SCHEMA = Schema.of(Field.ofInteger("hash"));
  private static final int CHUNK_ROW_COUNT = 1 << 14;

  private final ChunkSpool chunks;
  private final Columns pendingHashes = new Columns(SCHEMA, CHUNK_ROW_COUNT);

  RowHashSpool() throws IOException {
    chunks = new ChunkSpool(SCHEMA);
  }

  /** All calls precede the first {@link #visitHashes}. */
  void addHash(long rowHash) throws IOException {
    pendingHashes.setLong(0, pendingHashes.addRows(1), rowHash);
    if (pendingHashes.getRowCount() == CHUNK_ROW_COUNT) {
      flushHashes();
    }
  }

  /** Visits the hashes from {@code startPosition} to before {@code endPosition}. */
  void visitHashes(long startPosition, long endPosition, LongConsumer visitor) throws IOException {
    flushHashes();
    chunks.restartReading();
    long position = 0;
    while (chunks.hasNextChunk()) {
      Columns hashes = chunks.readChunk().records();
      for (int index = 0; index < hashes.getRowCount(); index++, position++) {
        if (position >= startPosition && position < endPosition) {
          visitor.accept(hashes.getLong(0, index));
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    chunks.close();
  }

  private void flushHashes() throws IOException {
    if (pendingHashes.getRowCount() > 0) {
      Run run = new Run(0, 0, chunks.getRecordCount(), 0, pendingHashes.getRowCount());
      chunks.writeChunk(new Chunk(pendingHashes, List.of(run)));
      pendingHashes.clear();
    }
  }
}
