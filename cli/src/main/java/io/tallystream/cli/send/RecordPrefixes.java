package io.tallystream.cli.send;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader;
import io.tallystream.protocol.StreamKey;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.UUID;

/**
 * Derives the id of a file's watermark hold, and recognizes those of its shorter versions. An id
 * consists of the record count and a hash of those records with their ids. The hash of each prefix
 * is kept in an unlinked temporary file.
 */
final class RecordPrefixes implements Closeable {
  private final FileChannel file;
  private long recordCount;
  private long hash = KeyHash.PARTITION_SEED;

  /** The length of the longest prefix in which each record has its own id. */
  private long identifiedCount;

  RecordPrefixes() throws IOException {
    file = FileChannel.open(Files.createTempFile("tally-send", null), READ, WRITE, DELETE_ON_CLOSE);
  }

  /** Adds the next records, whose last fields are the id fields. All calls precede the first id. */
  void addRecords(Columns records) throws IOException {
    Schema schema = records.getSchema();
    int siteField = schema.getFieldCount() - RecordReader.ID_FIELDS.size();
    ByteBuffer hashes = ByteBuffer.allocate(Long.BYTES * records.getRowCount());
    for (int row = 0; row < records.getRowCount(); row++) {
      for (int field = 0; field < schema.getFieldCount(); field++) {
        hash =
            schema.getField(field).type() == FieldType.STRING
                ? KeyHash.combineBytes(hash, records.getUtf8(field, row))
                : KeyHash.combineHash(hash, records.getLong(field, row));
      }
      hashes.putLong(hash);
      if (identifiedCount == recordCount && records.getLong(siteField, row) != RecordReader.NO_ID) {
        identifiedCount++;
      }
      recordCount++;
    }
    Channels.newOutputStream(file).write(hashes.array());
  }

  UUID deriveHoldId(StreamKey assignedStream) throws IOException {
    return derivePrefixHoldId(recordCount, assignedStream);
  }

  /** Returns whether {@code holdId} is that of a shorter file with which this one starts. */
  boolean isPrefixHold(UUID holdId, StreamKey assignedStream) throws IOException {
    long count = holdId.getMostSignificantBits();
    return count > 0
        && count < recordCount
        && derivePrefixHoldId(count, assignedStream).equals(holdId);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private UUID derivePrefixHoldId(long count, StreamKey assignedStream) throws IOException {
    long prefixHash =
        new DataInputStream(Channels.newInputStream(file.position(Long.BYTES * (count - 1))))
            .readLong();
    return new UUID(
        count,
        count <= identifiedCount
            ? prefixHash
            : KeyHash.combineHash(prefixHash, assignedStream.siteId()));
  }
}
