package io.tallystream.cli.send;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.ContentHash.StreamIdentity;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.protocol.RunList;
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
import org.jspecify.annotations.Nullable;

/**
 * Holds checked records in an unlinked temporary file until all of the input is checked. What is
 * sent is thus exactly what was checked, and the input is parsed once.
 */
final class ChunkSpool implements Closeable {
  private final Schema schema;
  private final FileChannel file;
  private final ByteWriter encoded = new ByteWriter(1 << 16);
  private long readPosition;
  private long recordCount;
  private long assignedCount;
  private @Nullable StreamIdentity assignedStream;

  ChunkSpool(Schema schema) throws IOException {
    this.schema = schema;
    file = FileChannel.open(Files.createTempFile("tally-send", null), READ, WRITE, DELETE_ON_CLOSE);
  }

  long getRecordCount() {
    return recordCount;
  }

  /** Returns the number of records that had no id. */
  long getAssignedCount() {
    return assignedCount;
  }

  /**
   * Restarts reading at the first chunk.
   *
   * @param stream the stream of the records that had no id, or null to leave out their runs
   */
  void startReading(@Nullable StreamIdentity stream) {
    assignedStream = stream;
    readPosition = 0;
  }

  /** Appends a chunk. All writes precede the first read. */
  void writeChunk(Chunk chunk) throws IOException {
    RunList runs = new RunList();
    for (Run run : chunk.runs()) {
      runs.addRun(run.siteId(), run.streamId(), run.firstSequence(), run.rowCount(), 0);
      assignedCount += run.siteId() == RecordReader.NO_ID ? run.rowCount() : 0;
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
      StreamIdentity stream =
          runList.getSiteId(runIndex) == RecordReader.NO_ID
              ? assignedStream
              : new StreamIdentity(runList.getSiteId(runIndex), runList.getStreamId(runIndex));
      if (stream != null) {
        runs.add(
            new Run(
                stream.siteId(),
                stream.streamId(),
                runList.getFirstSequence(runIndex),
                rowCount,
                runLength));
      }
      rowCount += runLength;
    }
    Columns records = new Columns(schema, rowCount);
    records.readRows(reader, rowCount);
    return new Chunk(records, runs);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
