package io.tallystream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.client.Frame;
import io.tallystream.formats.JsonMessageReader;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RunGrouper;
import io.tallystream.protocol.site.Placeholder;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.runtime.Metrics.Metric;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Turns messages into frames. The ids depend only on the message, not on the poll that read it. */
final class FrameEncoder {
  /** A character takes at most three bytes of UTF-8. */
  private static final int MAX_REASON_LENGTH = Placeholder.MAX_REASON_BYTES / 3;

  private static final int ID_FIELD_COUNT = 3;

  private static final Pattern CONTROL_CHARACTERS = Pattern.compile("\\p{Cc}");

  /** A receiver counts a frame that arrives before its predecessor as a gap. */
  private static final Comparator<Frame> ID_ORDER =
      Comparator.comparingLong(Frame::siteId)
          .thenComparingLong(Frame::streamId)
          .thenComparingLong(Frame::firstSequence);

  /** A schema registry's serializer writes a zero byte and a schema id before the JSON. */
  private static final int REGISTRY_PREFIX_BYTES = 5;

  private record OffsetId(long siteId, long streamId, long offset, int planVersion) {}

  private final Schema inputSchema;
  private final KafkaOptions options;
  private final JsonMessageReader reader;
  private final JsonMessageReader idReader;
  private final Metric undecodableMessages;
  private final Version1Corrections corrections;
  private final BooleanSupplier hasBatchOfVersion1;
  private final boolean coversAllSites;
  private final Columns rows;
  private final Columns ids;
  private final int siteField;
  private final List<Frame> placeholders = new ArrayList<>();

  /** The message for which no leader has answered whether a correction has billed it. */
  private @Nullable OffsetId uncheckedId;

  FrameEncoder(
      Schema inputSchema,
      KafkaOptions options,
      Metric undecodableMessages,
      KafkaSource.IdCounter idCounter,
      BooleanSupplier hasBatchOfVersion1,
      boolean coversAllSites)
      throws IOException {
    this.inputSchema = inputSchema;
    this.options = options;
    corrections = new Version1Corrections(idCounter, System::nanoTime);
    this.coversAllSites = coversAllSites;
    this.hasBatchOfVersion1 = hasBatchOfVersion1;
    this.undecodableMessages = undecodableMessages;
    reader = new JsonMessageReader(inputSchema);
    idReader = new JsonMessageReader(Schema.of());
    rows = new Columns(RecordReader.appendIdFields(inputSchema), 0);
    ids = new Columns(RecordReader.appendIdFields(Schema.of()), 0);
    siteField = inputSchema.getFieldCount();
  }

  /**
   * Adds the next message of the partition that {@code cursor} follows. Returns false, and adds
   * nothing, if {@link MissingIds#STOP} applies to it or {@link #isAwaitingLeader} is true
   * afterwards.
   */
  boolean addMessage(PartitionCursor cursor, ConsumerRecord<byte[], byte[]> message) {
    if (isAwaitingLeader()) {
      return false; // Later records would advance the watermark past the unchecked message.
    } else if (message.value() == null) {
      return true; // A tombstone holds no record.
    }
    // Version 1 rejected an invalid message as a whole. Other ids would bill it beside its
    // correction.
    boolean version1 = cursor.wasReadByVersion1(message.offset());
    if (!version1 && hasRegistryPrefix(message.value())) {
      // For version 1, this message was invalid.
      Optional<Boolean> corrected = checkCorrected(cursor, message, /* planVersion= */ 0);
      if (corrected.isEmpty()) {
        return false;
      } else if (corrected.get()) {
        return addCorrectedMessage(cursor, message);
      }
    }
    return decodeMessage(cursor, message, version1);
  }

  /** Repeats the reject of a corrected message, unless the credential does not cover its id. */
  private boolean addCorrectedMessage(
      PartitionCursor cursor, ConsumerRecord<byte[], byte[]> message) {
    return !coversAllSites || decodeMessage(cursor, message, /* version1= */ true);
  }

  private boolean decodeMessage(
      PartitionCursor cursor, ConsumerRecord<byte[], byte[]> message, boolean version1) {
    MissingIds missingIds = version1 ? MissingIds.OFFSET : options.missingIds();
    byte[] value = version1 ? message.value() : removeRegistryPrefix(message.value());
    int firstRow = rows.getRowCount();
    try {
      reader.readMessage(value, rows);
      if (hasOwnIds(rows, firstRow)) {
        if (!version1 && hasRegistryPrefix(message.value()) && hasBatchOfVersion1.getAsBoolean()) {
          // The upgraded cluster may have planned a reject of version 1.
          Optional<Boolean> corrected = checkCorrected(cursor, message, /* planVersion= */ 2);
          if (corrected.orElse(true)) {
            rows.truncateRows(firstRow);
            return corrected.isPresent() && addCorrectedMessage(cursor, message);
          }
        }
        return true;
      } else if (missingIds == MissingIds.STOP) {
        rows.truncateRows(firstRow);
        return false;
      } else if (missingIds == MissingIds.REJECT) {
        throw new MalformedDataException("the record has no stream_id and sequence");
      }
      rows.setLong(siteField, firstRow, cursor.getSiteId());
      rows.setLong(siteField + 1, firstRow, takeOffsetId(cursor, message));
      rows.setLong(siteField + 2, firstRow, message.offset());
    } catch (MalformedDataException invalid) {
      rows.truncateRows(firstRow);
      Optional<Boolean> rejectsWhole =
          version1 ? Optional.of(true) : checkCorrected(cursor, message, /* planVersion= */ 0);
      if (rejectsWhole.isEmpty()) {
        return false;
      } else if (!version1 && rejectsWhole.get()) {
        return addCorrectedMessage(cursor, message);
      } else if (rejectsWhole.get()) {
        rejectUnderOffsetId(cursor, message, describeError(message, value, invalid));
      } else {
        addInvalidMessage(cursor, message, value, invalid);
      }
      undecodableMessages.increment();
    }
    return true;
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

  /** Returns whether {@link #addMessage} refuses all messages until a leader answers. */
  boolean isAwaitingLeader() {
    return uncheckedId != null;
  }

  /** Repeats the request that no leader has answered, if any. */
  void retryCorrectionCheck() {
    if (uncheckedId != null) {
      checkCorrected(uncheckedId);
    }
  }

  private Optional<Boolean> checkCorrected(
      PartitionCursor cursor, ConsumerRecord<byte[], byte[]> message, int planVersion) {
    return checkCorrected(
        new OffsetId(
            cursor.getSiteId(),
            cursor.getStreamId(message.leaderEpoch()),
            message.offset(),
            planVersion));
  }

  private Optional<Boolean> checkCorrected(OffsetId id) {
    Optional<Boolean> corrected =
        corrections.checkCorrected(id.siteId(), id.streamId(), id.offset(), id.planVersion());
    uncheckedId = corrected.isEmpty() ? id : null;
    return corrected;
  }

  /**
   * Adds each valid line that has ids, and rejects each invalid record under its own id, so that a
   * correction and a resend are not both billed. The rest is one reject under the offset's id.
   */
  private void addInvalidMessage(
      PartitionCursor cursor,
      ConsumerRecord<byte[], byte[]> message,
      byte[] value,
      MalformedDataException invalid) {
    if (rejectUnderOwnId(message, value, invalid)) {
      return;
    }
    ByteArrayOutputStream remainder = new ByteArrayOutputStream();
    MalformedDataException remainderError = null;
    boolean hasIdentifiedLine = false;
    for (int start = 0, end = 0; start < value.length; start = end) {
      do {
        end++;
      } while (end < value.length && value[end - 1] != '\n');
      byte[] line = Arrays.copyOfRange(value, start, end);
      if (new String(line, UTF_8).isBlank()) {
        continue;
      }
      int firstRow = rows.getRowCount();
      try {
        reader.readMessage(line, rows);
        if (!hasOwnIds(rows, firstRow)) {
          throw new MalformedDataException(
              "a record among several needs all of site_id, stream_id and sequence");
        }
        hasIdentifiedLine = true;
      } catch (MalformedDataException lineError) {
        rows.truncateRows(firstRow);
        if (rejectUnderOwnId(message, line, lineError)) {
          hasIdentifiedLine = true;
        } else {
          remainder.writeBytes(line);
          remainderError = remainderError == null ? lineError : remainderError;
        }
      }
    }
    if (!hasIdentifiedLine) {
      rejectUnderOffsetId(cursor, message, describeError(message, message.value(), invalid));
    } else if (remainderError != null) {
      rejectUnderOffsetId(
          cursor, message, describeError(message, remainder.toByteArray(), remainderError));
    }
  }

  /** Returns false unless {@code text} is one JSON object with a valid id. */
  private boolean rejectUnderOwnId(
      ConsumerRecord<byte[], byte[]> message, byte[] text, MalformedDataException invalid) {
    ids.clear();
    try {
      idReader.readMessage(text, ids);
      if (ids.getRowCount() != 1 || !hasOwnIds(ids, 0)) {
        return false;
      }
    } catch (MalformedDataException noId) {
      return false;
    }
    placeholders.add(
        Frame.createReject(
            ids.getLong(0, 0),
            ids.getLong(1, 0),
            ids.getLong(2, 0),
            describeError(message, text, invalid)));
    return true;
  }

  private void rejectUnderOffsetId(
      PartitionCursor cursor, ConsumerRecord<byte[], byte[]> message, String reason) {
    long streamId = takeOffsetId(cursor, message);
    placeholders.add(Frame.createReject(cursor.getSiteId(), streamId, message.offset(), reason));
  }

  private static boolean hasRegistryPrefix(byte[] value) {
    return value.length > REGISTRY_PREFIX_BYTES
        && value[0] == 0
        && value[REGISTRY_PREFIX_BYTES] == '{';
  }

  private static byte[] removeRegistryPrefix(byte[] value) {
    return hasRegistryPrefix(value)
        ? Arrays.copyOfRange(value, REGISTRY_PREFIX_BYTES, value.length)
        : value;
  }

  /** Returns true if every row from {@code firstRow} has an id, or false for one row without. */
  private static boolean hasOwnIds(Columns rows, int firstRow) {
    int siteField = rows.getSchema().getFieldCount() - ID_FIELD_COUNT;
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
   * more than one frame stays open, which bounds both the filler and the rate of gaps. So does any
   * gap that compaction may have left.
   */
  private long takeOffsetId(PartitionCursor cursor, ConsumerRecord<byte[], byte[]> message) {
    long streamId = cursor.getStreamId(message.leaderEpoch());
    long unusedCount = cursor.takeSequence(streamId, message.offset());
    if (!options.compactionAllowed()
        && unusedCount > 0
        && unusedCount <= SiteMessage.MAX_FRAME_RECORDS) {
      placeholders.add(
          Frame.createEmptyRange(
              cursor.getSiteId(), streamId, message.offset() - unusedCount, (int) unusedCount));
    }
    return streamId;
  }

  private static String describeError(
      ConsumerRecord<byte[], byte[]> message, byte[] value, MalformedDataException invalid) {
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
