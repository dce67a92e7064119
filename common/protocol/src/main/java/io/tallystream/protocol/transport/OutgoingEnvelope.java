package io.tallystream.protocol.transport;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.Connection;
import java.util.ArrayList;
import java.util.List;

/** An encoded envelope, which leaves in one frame or in chunks. */
final class OutgoingEnvelope implements Comparable<OutgoingEnvelope> {
  /** Up to this size, a copy into one frame costs less than a chunk's separate messages. */
  private static final int MAX_FRAME_ENVELOPE_BYTES = 16 << 10;

  private final Priority priority;
  private final long batch;
  private final long sequence;
  private final int byteCount;
  private final int maxChunkBytes;

  /** The whole frame, unless the envelope is chunked. */
  private final List<ByteSlice> parts;

  private int sentBytes;
  private int partIndex;
  private int partOffset;

  /** Envelopes of one priority are ordered by {@code batch}, and then by {@code sequence}. */
  OutgoingEnvelope(
      Envelope envelope, Priority priority, long batch, long sequence, int maxChunkBytes) {
    this.priority = priority;
    this.batch = batch;
    this.sequence = sequence;
    this.maxChunkBytes = maxChunkBytes;
    byteCount = envelope.getSerializedSize();
    parts =
        isChunked()
            ? GatheringEncoder.encodeMessage(envelope)
            : List.of(Frames.encodeEnvelope(envelope));
  }

  boolean isChunked() {
    return byteCount > Math.min(MAX_FRAME_ENVELOPE_BYTES, maxChunkBytes);
  }

  int getSentBytes() {
    return sentBytes;
  }

  int getUnsentBytes() {
    return byteCount - sentBytes;
  }

  /**
   * Sends the only frame or the next chunk, and returns the bytes of the envelope that it holds.
   */
  int sendNext(Connection connection) {
    if (!isChunked()) {
      connection.sendMessage(parts.get(0));
      sentBytes = byteCount;
      return byteCount;
    }
    int chunkBytes = Math.min(maxChunkBytes, getUnsentBytes());
    List<ByteSlice> pieces = new ArrayList<>();
    for (int missingBytes = chunkBytes; missingBytes > 0; ) {
      ByteSlice part = parts.get(partIndex);
      int length = Math.min(missingBytes, part.length() - partOffset);
      pieces.add(part.slice(partOffset, length));
      missingBytes -= length;
      partOffset += length;
      if (partOffset == part.length()) {
        partIndex++;
        partOffset = 0;
      }
    }
    int checksum = Checksums.computeCrc32c(pieces.toArray(ByteSlice[]::new));
    connection.sendMessage(Frames.encodeChunkHeader(priority, byteCount, chunkBytes, checksum));
    pieces.forEach(connection::sendMessage);
    sentBytes += chunkBytes;
    return chunkBytes;
  }

  /** Makes the next chunk the first one again, for another connection. */
  void rewindChunks() {
    sentBytes = 0;
    partIndex = 0;
    partOffset = 0;
  }

  @Override
  public int compareTo(OutgoingEnvelope other) {
    return batch != other.batch
        ? Long.compare(batch, other.batch)
        : Long.compare(sequence, other.sequence);
  }
}
