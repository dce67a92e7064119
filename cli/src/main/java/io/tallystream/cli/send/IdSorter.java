package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.formats.RunGrouper;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Redistributes a spool into buckets of ascending ids. Each chunk of a file in another order leaves
 * sequence gaps, which count toward {@code max_site_openings_per_hour}.
 */
final class IdSorter implements Closeable {
  /** A file with fewer gaps within its chunks is not worth a second temporary file. */
  static final int MIN_GAP_COUNT = 1_000;

  private static final int SAMPLES_PER_BUCKET = 128;

  private final ChunkSpool source;
  private final ChunkBuckets buckets;
  private final int bucketRowCount;

  IdSorter(ChunkSpool source, int bucketRowCount) throws IOException {
    this.source = source;
    this.bucketRowCount = bucketRowCount;
    buckets = new ChunkBuckets(source.getSchema(), bucketRowCount);
  }

  /** Reads all of the source. Call it once, before {@link #readChunk}. */
  void distributeRecords() throws IOException {
    List<Run> boundaries = selectBoundaries();
    source.restartReading();
    while (source.hasNextChunk()) {
      Chunk chunk = source.readChunk();
      Map<Integer, List<Run>> runsByBucket = new TreeMap<>();
      for (Run run : chunk.runs()) {
        for (int index = 0; index < run.rowCount(); index++) {
          Run row = selectRow(run, index);
          int bucket =
              Math.abs(Collections.binarySearch(boundaries, row, ChunkBuckets.ID_ORDER) + 1);
          runsByBucket.computeIfAbsent(bucket, absent -> new ArrayList<>()).add(row);
        }
      }
      for (Map.Entry<Integer, List<Run>> bucket : runsByBucket.entrySet()) {
        buckets.addPart(bucket.getKey(), chunk.records(), bucket.getValue());
      }
    }
  }

  boolean hasNextChunk() {
    return buckets.hasNextChunk();
  }

  int getNextBucket() {
    return buckets.getNextBucket();
  }

  /** Returns the next bucket. Rows with equal ids keep the file's order. */
  Chunk readChunk() throws IOException {
    Chunk chunk = buckets.readChunk();
    int fieldCount = source.getSchema().getFieldCount();
    Columns rows =
        new Columns(RecordReader.appendIdFields(source.getSchema()), chunk.records().getRowCount());
    for (Run run : chunk.runs()) {
      for (int index = 0; index < run.rowCount(); index++) {
        int rowIndex = rows.addRows(1);
        for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
          rows.copyCell(fieldIndex, rowIndex, chunk.records(), fieldIndex, run.firstRow() + index);
        }
        rows.setLong(fieldCount, rowIndex, run.siteId());
        rows.setLong(fieldCount + 1, rowIndex, run.streamId());
        rows.setLong(fieldCount + 2, rowIndex, run.firstSequence() + index);
      }
    }
    return RunGrouper.groupRowsByOccurrence(rows, source.getSchema(), SpoolWriter.MAX_RUN_LENGTH);
  }

  @Override
  public void close() throws IOException {
    buckets.close();
  }

  /** Returns the least id of each bucket but the first. */
  private List<Run> selectBoundaries() throws IOException {
    int sampleInterval = Math.max(1, bucketRowCount / SAMPLES_PER_BUCKET);
    SplittableRandom random = new SplittableRandom(0);
    List<Run> samples = new ArrayList<>();
    source.restartReading();
    while (source.hasNextChunk()) {
      for (Run run : source.readChunk().runs()) {
        for (int index = 0; index < run.rowCount(); index++) {
          if (random.nextInt(sampleInterval) == 0) {
            samples.add(selectRow(run, index));
          }
        }
      }
    }
    samples.sort(ChunkBuckets.ID_ORDER);
    int step = bucketRowCount / sampleInterval;
    return IntStream.iterate(step, index -> index < samples.size(), index -> index + step)
        .mapToObj(samples::get)
        .toList();
  }

  private static Run selectRow(Run run, int index) {
    return new Run(
        run.siteId(), run.streamId(), run.firstSequence() + index, run.firstRow() + index, 1);
  }
}
