package io.tallystream.cli.send;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import io.tallystream.runtime.Checksums;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds checked records in an unlinked temporary file until all of the input is checked. What is
 * sent is thus exactly what was checked, and the input is parsed once.
 */
final class ChunkSpool implements Closeable {
  /**
   * The stream of the records without an id, of which the first {@code skippedCount} are left out.
   */
  record AssignedIds(StreamKey stream, long skippedCount) {
    static final AssignedIds NONE =
        new AssignedIds(new StreamKey(RecordReader.NO_ID, RecordReader.NO_ID), 0);
  }

  private final Schema schema;
  private final FileChannel file;
  private final ByteWriter encoded = new ByteWriter(1 << 16);
  private Schema namedSchema;
  private long readPosition;
  private long recordCount;
  private int chunkCount;
  private long gapCount;
  private long stringByteCount;
  private AssignedIds assignedIds = AssignedIds.NONE;
  private RecordIdSet omittedIds = new RecordIdSet();
  private boolean hasCorrections;

  ChunkSpool(Schema schema) throws IOException {
    this.schema = schema;
    namedSchema = schema;
    file = FileChannel.open(Files.createTempFile("tally-send", null), READ, WRITE, DELETE_ON_CLOSE);
  }

  long getRecordCount() {
    return recordCount;
  }

  int getChunkCount() {
    return chunkCount;
  }

  /** Returns the number of sequence gaps between the runs of one stream within each chunk. */
  long getGapCount() {
    return gapCount;
  }

  long getStringByteCount() {
    return stringByteCount;
  }

  boolean hasCorrections() {
    return hasCorrections;
  }

  /** Leaves the records with {@code ids} out of every later read. */
  void omitIds(RecordIdSet ids) {
    omittedIds = ids;
  }

  AssignedIds getAssignedIds() {
    return assignedIds;
  }

  Schema getSchema() {
    return schema;
  }

  /** See {@link RecordReader.Lines#namedSchema}. */
  Schema getNamedSchema() {
    return namedSchema;
  }

  void setNamedSchema(Schema value) {
    namedSchema = value;
  }

  /** As {@link #startReading}, with the same ids. */
  void restartReading() {
    readPosition = 0;
  }

  /** Restarts reading at the first chunk. */
  void startReading(AssignedIds ids) {
    assignedIds = ids;
    readPosition = 0;
  }

  /** Appends a chunk, and returns its position. All writes precede the first read. */
  long writeChunk(Chunk chunk) throws IOException {
    long position = file.position();
    RunList runs = new RunList();
    Run previous = null;
    for (Run run : chunk.runs()) {
      if (previous != null
          && previous.siteId() == run.siteId()
          && previous.streamId() == run.streamId()
          && run.firstSequence() - previous.firstSequence() > previous.rowCount()) {
        gapCount++;
      }
      previous = run;
      hasCorrections |= CorrectionIds.isCorrectionStream(run.streamId());
      runs.addRun(run.siteId(), run.streamId(), run.firstSequence(), run.rowCount(), 0);
    }
    encoded.clear();
    runs.writeRuns(encoded);
    chunk.records().writeRows(0, chunk.records().getRowCount(), encoded);
    ByteSlice bytes = encoded.asSlice();
    DataOutputStream output = new DataOutputStream(Channels.newOutputStream(file));
    output.writeInt(bytes.length());
    output.writeInt(Checksums.computeCrc32c(bytes));
    output.write(bytes.array(), bytes.offset(), bytes.length());
    recordCount += chunk.records().getRowCount();
    stringByteCount += chunk.records().getStringByteCount();
    chunkCount++;
    return position;
  }

  Chunk readChunkAt(long position) throws IOException {
    readPosition = position;
    return readChunk();
  }

  boolean hasNextChunk() throws IOException {
    return readPosition < file.size();
  }

  Chunk readChunk() throws IOException {
    DataInputStream input =
        new DataInputStream(Channels.newInputStream(file.position(readPosition)));
    int length = input.readInt();
    int expectedChecksum = input.readInt();
    ByteSlice bytes = ByteSlice.wrap(input.readNBytes(length));
    if (Checksums.computeCrc32c(bytes) != expectedChecksum) {
      throw new IOException("the temporary file is corrupt at position " + readPosition);
    }
    readPosition = file.position();
    ByteReader reader = new ByteReader(bytes);
    RunList runList = new RunList();
    runList.readRuns(reader);
    List<Run> runs = new ArrayList<>();
    int rowCount = 0;
    for (int runIndex = 0; runIndex < runList.getRunCount(); runIndex++) {
      int runLength = (int) runList.getCount(runIndex);
      long firstSequence = runList.getFirstSequence(runIndex);
      StreamKey stream = new StreamKey(runList.getSiteId(runIndex), runList.getStreamId(runIndex));
      int skippedCount = 0;
      if (stream.siteId() == RecordReader.NO_ID) {
        stream = assignedIds.stream();
        skippedCount =
            (int) Math.min(runLength, Math.max(0, assignedIds.skippedCount() - firstSequence));
      }
      Run run = new Run(stream.siteId(), stream.streamId(), firstSequence, rowCount, runLength);
      int startOffset = skippedCount;
      for (IntervalSet.Interval omitted :
          omittedIds.listOffsets(stream.siteId(), stream.streamId(), firstSequence, runLength)) {
        addPart(run, startOffset, (int) omitted.start(), runs);
        startOffset = (int) omitted.end();
      }
      addPart(run, startOffset, runLength, runs);
      rowCount += runLength;
    }
    Columns records = new Columns(schema, rowCount);
    records.readRows(reader, rowCount);
    return new Chunk(records, runs);
  }

  private static void addPart(Run run, int startOffset, int endOffset, List<Run> runs) {
    if (startOffset < endOffset) {
      runs.add(
          new Run(
              run.siteId(),
              run.streamId(),
              run.firstSequence() + startOffset,
              run.firstRow() + startOffset,
              endOffset - startOffset));
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
