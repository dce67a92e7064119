package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Collects parts of chunks in a temporary file, and returns them by ascending bucket. */
final class ChunkBuckets implements Closeable {
  static final Comparator<Run> ID_ORDER =
      Comparator.comparingLong(Run::siteId)
          .thenComparingLong(Run::streamId)
          .thenComparingLong(Run::firstSequence);

  private final ChunkSpool parts;
  private final int bucketRowCount;
  private final NavigableMap<Integer, LongArrayFIFOQueue> partPositionsByBucket = new TreeMap<>();

  ChunkBuckets(Schema schema, int bucketRowCount) throws IOException {
    this.bucketRowCount = bucketRowCount;
    parts = new ChunkSpool(schema);
  }

  /** Stores {@code runs} of {@code records}, and returns them. All calls precede the first read. */
  Chunk addPart(int bucket, Columns records, List<Run> runs) throws IOException {
    Chunk part = createEmptyChunk();
    appendRuns(records, runs, part);
    partPositionsByBucket
        .computeIfAbsent(bucket, absent -> new LongArrayFIFOQueue())
        .enqueue(parts.writeChunk(part));
    return part;
  }

  boolean hasNextChunk() {
    return !partPositionsByBucket.isEmpty();
  }

  int getNextBucket() {
    return partPositionsByBucket.firstKey();
  }

  /** Returns the next bucket, or a part of one that is too large, in the order of its parts. */
  Chunk readChunk() throws IOException {
    LongArrayFIFOQueue positions = partPositionsByBucket.firstEntry().getValue();
    Chunk chunk = createEmptyChunk();
    while (!positions.isEmpty()
        && chunk.records().getRowCount() < 2 * bucketRowCount
        && chunk.records().getStringByteCount() < RecordReader.MAX_CHUNK_STRING_BYTES) {
      Chunk part = parts.readChunkAt(positions.dequeueLong());
      appendRuns(part.records(), part.runs(), chunk);
    }
    if (positions.isEmpty()) {
      partPositionsByBucket.pollFirstEntry();
    }
    return chunk;
  }

  @Override
  public void close() throws IOException {
    parts.close();
  }

  private Chunk createEmptyChunk() {
    return new Chunk(new Columns(parts.getSchema(), 0), new ArrayList<>());
  }

  private static void appendRuns(Columns records, List<Run> runs, Chunk target) {
    for (Run run : runs) {
      target
          .runs()
          .add(
              new Run(
                  run.siteId(),
                  run.streamId(),
                  run.firstSequence(),
                  target.records().getRowCount(),
                  run.rowCount()));
      for (int index = 0; index < run.rowCount(); index++) {
        target.records().appendRow(records, run.firstRow() + index);
      }
    }
  }
}
