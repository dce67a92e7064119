package io.tallystream.client;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.site.Placeholder;
import io.tallystream.protocol.site.SiteCodec;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.runtime.Network;
import java.util.ArrayList;
import java.util.List;

/**
 * Encoded records with consecutive sequences of one stream: the unit of acknowledgement.
 *
 * @param body the records as {@link Columns#writeRows} encodes them, or a {@link Placeholder}
 */
public record Frame(
    long siteId, long streamId, long firstSequence, int recordCount, ByteSlice body) {
  private static final int MAX_BODY_BYTES =
      Network.Audience.SITES.getMaxMessageBytes() - SiteCodec.DATA_FRAME_OVERHEAD_BYTES;

  /** Covers a pending frame's memory apart from its body. */
  private static final int OVERHEAD_BYTES = 512;

  public Frame {
    if (recordCount < 1 || recordCount > SiteMessage.MAX_FRAME_RECORDS) {
      throw new IllegalArgumentException(
          "recordCount=%d must be between 1 and %d"
              .formatted(recordCount, SiteMessage.MAX_FRAME_RECORDS));
    }
    if ((siteId | streamId | firstSequence | (firstSequence + recordCount - 1)) < 0) {
      throw new IllegalArgumentException(
          "siteId=%d, streamId=%d and the %d sequences from %d must be between 0 and 2^63-1"
              .formatted(siteId, streamId, recordCount, firstSequence));
    }
    if (body.length() > MAX_BODY_BYTES) {
      throw new IllegalArgumentException(
          "body length=%d must be at most %d".formatted(body.length(), MAX_BODY_BYTES));
    }
  }

  public IdRange getIds() {
    return new IdRange(siteId, streamId, firstSequence, recordCount);
  }

  long estimateMemoryBytes() {
    return (long) body.length() + OVERHEAD_BYTES;
  }

  /** Declares that {@code count} sequences have no records, so that they leave no gap. */
  public static Frame createEmptyRange(long siteId, long streamId, long firstSequence, int count) {
    return new Frame(siteId, streamId, firstSequence, count, new Placeholder("").encodeBody());
  }

  /** Puts an id in the reject output, in place of a record that its source could not decode. */
  public static Frame createReject(long siteId, long streamId, long sequence, String reason) {
    if (reason.isEmpty()) {
      throw new IllegalArgumentException("reason must not be empty");
    }
    return new Frame(siteId, streamId, sequence, 1, new Placeholder(reason).encodeBody());
  }

  /** Encodes all rows of {@code records} as frames that respect the protocol's size limits. */
  public static List<Frame> encodeFrames(
      long siteId, long streamId, long firstSequence, Columns records) {
    return encodeFrames(siteId, streamId, firstSequence, records, 0, records.getRowCount());
  }

  /** Encodes {@code rowCount} rows from {@code firstRow}, which has {@code firstSequence}. */
  public static List<Frame> encodeFrames(
      long siteId, long streamId, long firstSequence, Columns records, int firstRow, int rowCount) {
    List<Frame> frames = new ArrayList<>(1);
    int maxFrameRecords = SiteMessage.MAX_FRAME_RECORDS;
    int encodedCount = 0;
    while (encodedCount < rowCount) {
      int count = Math.min(maxFrameRecords, rowCount - encodedCount);
      ByteWriter body = new ByteWriter(64 + 16 * count);
      records.writeRows(firstRow + encodedCount, count, /* compact= */ true, body);
      if (body.getLength() > MAX_BODY_BYTES && count > 1) {
        maxFrameRecords = count / 2;
      } else {
        frames.add(
            new Frame(siteId, streamId, firstSequence + encodedCount, count, body.asSlice()));
        encodedCount += count;
      }
    }
    return frames;
  }
}
