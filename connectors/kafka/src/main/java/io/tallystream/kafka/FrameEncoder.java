package io.tallystream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.client.Frame;
import io.tallystream.formats.JsonMessageReader;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RunGrouper;
import io.tallystream.protocol.Placeholder;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.runtime.Metrics.Metric;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Turns messages into frames. The ids depend only on the message, not on the poll that read it. */
final class FrameEncoder {
  /** A character takes at most three bytes of UTF-8. */
  private static final int MAX_REASON_LENGTH = Placeholder.MAX_REASON_BYTES / 3;

  private static final Pattern CONTROL_CHARACTERS = Pattern.compile("\\p{Cc}");

  /** A receiver counts a frame that arrives before its predecessor as a gap. */
  private static final Comparator<Frame> ID_ORDER =
      Comparator.comparingLong(Frame::siteId)
          .thenComparingLong(Frame::streamId)
          .thenComparingLong(Frame::firstSequence);

  private final Schema inputSchema;
  private final JsonMessageReader reader;
  private final Metric undecodableMessages;
  private final Columns rows;
  private final int siteField;
  private final List<Frame> placeholders = new ArrayList<>();

  FrameEncoder(Schema inputSchema, Metric undecodableMessages) throws IOException {
    this.inputSchema = inputSchema;
    this.undecodableMessages = undecodableMessages;
    reader = new JsonMessageReader(inputSchema);
    rows = new Columns(RecordReader.appendIdFields(inputSchema), 0);
    siteField = inputSchema.getFieldCount();
  }

  /** Adds the next message of the partition that {@code cursor} follows. */
  void addMessage(PartitionCursor cursor, ConsumerRecord<byte[], byte[]> message) {
    if (message.value() == null) {
      return; // A tombstone holds no record.
    }
    int firstRow = rows.getRowCount();
    try {
      reader.readMessage(message.value(), rows);
      if (!hasOwnIds(firstRow)) {
        rows.setLong(siteField, firstRow, cursor.getSiteId());
        rows.setLong(siteField + 1, firstRow, takeOffsetId(cursor, message));
        rows.setLong(siteField + 2, firstRow, message.offset());
      }
    } catch (MalformedDataException invalid) {
      rows.truncateRows(firstRow);
      undecodableMessages.increment();
      placeholders.add(
          Frame.createReject(
              cursor.getSiteId(),
              takeOffsetId(cursor, message),
              message.offset(),
              describeError(message, invalid)));
    }
  }

  /** Returns the frames of the messages that were added since the last call. */
  List<Frame> takeFrames() {
    List<Frame> frames = new ArrayList<>(placeholders);
    RecordReader.Chunk chunk =
        RunGrouper.groupRows(rows, inputSchema, SiteMessage.MAX_FRAME_RECORDS);
    for (RecordReader.Run run : chunk.runs()) {
      frames.addAll(
          Frame.encodeFrames(
              run.siteId(),
              run.streamId(),
              run.firstSequence(),
              chunk.records(),
              run.firstRow(),
              run.rowCount()));
    }
    frames.sort(ID_ORDER);
    placeholders.clear();
    rows.clear();
    return frames;
  }

  /** Returns true if every row from {@code firstRow} has an id, or false for one row without. */
  private boolean hasOwnIds(int firstRow) {
    int rowCount = rows.getRowCount() - firstRow;
    if (rowCount == 0) {
      throw new MalformedDataException("the message has no record");
    }
    for (int rowIndex = firstRow; rowIndex < rows.getRowCount(); rowIndex++) {
      boolean hasSite = rows.getLong(siteField, rowIndex) != RecordReader.NO_ID;
      boolean hasStream = rows.getLong(siteField + 1, rowIndex) != RecordReader.NO_ID;
      boolean hasSequence = rows.getLong(siteField + 2, rowIndex) != RecordReader.NO_ID;
      if (rowCount == 1 && !hasStream && !hasSequence) {
        return false;
      } else if (!hasSite || !hasStream || !hasSequence) {
        // Falling back to the offset would bill a resend twice because of a misspelled name.
        throw new MalformedDataException(
            "record %d of %d needs all of site_id, stream_id and sequence"
                .formatted(rowIndex - firstRow + 1, rowCount));
      }
    }
    return true;
  }

  /**
   * Returns the message's stream id, and declares the unused sequences before it empty. A gap of
   * more than one frame stays open, which bounds both the filler and the rate of gaps.
   */
  private long takeOffsetId(PartitionCursor cursor, ConsumerRecord<byte[], byte[]> message) {
    long streamId = cursor.getStreamId(message.leaderEpoch());
    long unusedCount = cursor.takeSequence(streamId, message.offset());
    if (unusedCount > 0 && unusedCount <= SiteMessage.MAX_FRAME_RECORDS) {
      placeholders.add(
          Frame.createEmptyRange(
              cursor.getSiteId(), streamId, message.offset() - unusedCount, (int) unusedCount));
    }
    return streamId;
  }

  private static String describeError(
      ConsumerRecord<byte[], byte[]> message, MalformedDataException invalid) {
    byte[] value = message.value();
    String reason =
        "undecodable_message topic=%s partition=%s offset=%s: %s; value=%s"
            .formatted(
                message.topic(),
                message.partition(),
                message.offset(),
                invalid.getMessage(),
                new String(value, 0, Math.min(value.length, MAX_REASON_LENGTH), UTF_8));
    return CONTROL_CHARACTERS
        .matcher(reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)))
        .replaceAll(" ");
  }
}
