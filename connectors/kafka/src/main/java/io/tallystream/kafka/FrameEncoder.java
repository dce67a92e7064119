package io.tallystream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.client.Frame;
import io.tallystream.formats.JsonMessageReader;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RunGrouper;
import io.tallystream.kafka.EpochVerifier.ComparisonResult;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.runtime.Metrics.Metric;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Turns messages into frames. The ids depend only on the message, not on the poll that read it. */
final class FrameEncoder {
  private static final int ID_FIELD_COUNT = 3;

  /** A receiver counts a frame that arrives before its predecessor as a gap. */
  private static final Comparator<Frame> ID_ORDER =
      Comparator.comparingLong(Frame::siteId)
          .thenComparingLong(Frame::streamId)
          .thenComparingLong(Frame::firstSequence);

  /** A schema registry's serializer writes a zero byte and a schema id before the JSON. */
  private static final int REGISTRY_PREFIX_BYTES = 5;

  /** The result of {@link #addMessage}. */
  enum Outcome {
    ADDED,
    /** {@link MissingIds#STOP} applies to the message. */
    MISSING_ID,
    /** The message needs an id from its position, but its leader epoch is damaged. */
    CORRUPT_EPOCH,
    /** The message needs an id from its position, but its leader epoch could not be checked. */
    UNKNOWN_EPOCH
  }

  private final Schema inputSchema;
  private final KafkaOptions options;
  private final JsonMessageReader reader;
  private final JsonMessageReader idReader;
  private final Metric undecodableMessages;
  private final Columns rows;
  private final Columns ids;
  private final int siteField;
  private final List<Frame> placeholders = new ArrayList<>();
  private Runnable schemaCheck = () -> {};
  private Predicate<ConsumerRecord<byte[], byte[]>> isPossibleCopy = message -> false;
  private boolean schemaChecked;

  FrameEncoder(Schema inputSchema, KafkaOptions options, Metric undecodableMessages)
      throws IOException {
    this.inputSchema = inputSchema;
    this.options = options;
    this.undecodableMessages = undecodableMessages;
    reader = new JsonMessageReader(inputSchema);
    idReader = new JsonMessageReader(Schema.of());
    rows = new Columns(RecordReader.appendIdFields(inputSchema), 0);
    ids = new Columns(RecordReader.appendIdFields(Schema.of()), 0);
    siteField = inputSchema.getFieldCount();
  }

  /**
   * Runs {@code check}, once between two calls of {@link #takeFrames}, when a message has an
   * unknown field or is invalid. A later schema might read such a message differently.
   */
  void setSchemaCheck(Runnable check) {
    schemaCheck = check;
  }

  /** {@code check} says whether an invalid message may already be a reject under another id. */
  void setCopyCheck(Predicate<ConsumerRecord<byte[], byte[]>> check) {
    isPossibleCopy = check;
  }

  /** Returns how many of the input fields job upgrades have appended. */
  int countAddedFields() {
    return (int) inputSchema.fields().stream().filter(Field::added).count();
  }

  private void checkSchema() {
    if (!schemaChecked) {
      schemaCheck.run();
      schemaChecked = true;
    }
  }

  /**
   * Adds the next message of the partition that {@code cursor} follows, entirely or not at all.
   *
   * @param verifyEpoch is called only for a message that needs an id from its position
   */
  Outcome addMessage(
      PartitionCursor cursor,
      ConsumerRecord<byte[], byte[]> message,
      Function<ConsumerRecord<byte[], byte[]>, ComparisonResult> verifyEpoch) {
    if (message.value() == null) {
      return Outcome.ADDED; // A tombstone holds no record.
    }
    byte[] value = removeRegistryPrefix(message.value());
    int firstRow = rows.getRowCount();
    MessageRejects rejects = null;
    try {
      long unknownFieldCount = reader.getUnknownFieldCount();
      reader.readMessage(value, rows);
      if (reader.getUnknownFieldCount() > unknownFieldCount) {
        checkSchema();
      }
      if (hasOwnIds(rows, firstRow)) {
        return Outcome.ADDED;
      } else if (options.missingIds() == MissingIds.STOP) {
        rows.truncateRows(firstRow);
        return Outcome.MISSING_ID;
      } else if (options.missingIds() == MissingIds.REJECT) {
        throw new MalformedDataException("the record has no stream_id and sequence");
      }
    } catch (MalformedDataException invalid) {
      rows.truncateRows(firstRow);
      checkSchema();
      rejects = new MessageRejects(message, isPossibleCopy.test(message));
      addIdentifiedLines(rejects, value, invalid);
      if (!rejects.needsPositionId()) {
        addRejects(cursor, rejects);
        return Outcome.ADDED;
      }
    }
    ComparisonResult comparisonResult = verifyEpoch.apply(message);
    if (comparisonResult != ComparisonResult.VALID) {
      rows.truncateRows(firstRow);
      return comparisonResult == ComparisonResult.CORRUPT
          ? Outcome.CORRUPT_EPOCH
          : Outcome.UNKNOWN_EPOCH;
    }
    long streamId = takeOffsetId(cursor, message);
    if (rejects == null) {
      rows.setLong(siteField, firstRow, cursor.getSiteId());
      rows.setLong(siteField + 1, firstRow, streamId);
      rows.setLong(siteField + 2, firstRow, message.offset());
    } else {
      rejects.assignPositionId(cursor.getSiteId(), streamId);
      addRejects(cursor, rejects);
    }
    return Outcome.ADDED;
  }

  private void addRejects(PartitionCursor cursor, MessageRejects rejects) {
    placeholders.addAll(rejects.takeFrames(cursor, options.compactionAllowed()));
    undecodableMessages.increment();
  }

  /** Returns the frames of the messages that were added since the last call. */
  List<Frame> takeFrames() {
    List<Frame> frames = new ArrayList<>();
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
    // The sort is stable, so a valid record precedes an invalid one with the same id.
    frames.addAll(placeholders);
    frames.sort(ID_ORDER);
    placeholders.clear();
    schemaChecked = false;
    rows.clear();
    return frames;
  }

  /**
   * Adds each valid line that has ids, and rejects each invalid record under its own id, so that a
   * correction and a resend are not both billed. Passes all other text to {@code rejects} too.
   */
  private void addIdentifiedLines(
      MessageRejects rejects, byte[] value, MalformedDataException invalid) {
    if (rejectUnderOwnId(rejects, value, invalid)) {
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
        if (rejectUnderOwnId(rejects, line, lineError)) {
          hasIdentifiedLine = true;
        } else {
          remainder.writeBytes(line);
          remainderError = remainderError == null ? lineError : remainderError;
        }
      }
    }
    if (!hasIdentifiedLine) {
      rejectFragments(rejects, value, invalid);
    } else if (remainderError != null) {
      rejectFragments(rejects, remainder.toByteArray(), remainderError);
    }
  }

  /** Returns false unless {@code text} is one JSON object with a valid id. */
  private boolean rejectUnderOwnId(
      MessageRejects rejects, byte[] text, MalformedDataException invalid) {
    if (!readId(text)) {
      return false;
    }
    rejects.addIdentified(
        ids.getLong(0, 0),
        ids.getLong(1, 0),
        ids.getLong(2, 0),
        new RejectedText(text),
        invalid,
        /* isWholeObject= */ true);
    return true;
  }

  /**
   * Rejects each apparent record of {@code text}, such as a truncated one or an array's element.
   */
  private void rejectFragments(
      MessageRejects rejects, byte[] text, MalformedDataException invalid) {
    for (RejectedText record : new RejectedText(text).splitRecords()) {
      if (record.findIdObject().filter(this::readId).isPresent()) {
        rejects.addIdentified(
            ids.getLong(0, 0),
            ids.getLong(1, 0),
            ids.getLong(2, 0),
            record,
            invalid,
            /* isWholeObject= */ false);
      } else {
        rejects.addUnidentified(record, invalid);
      }
    }
  }

  /**
   * Fills {@link #ids}, or returns false unless {@code text} is one JSON object with a valid id.
   */
  private boolean readId(byte[] text) {
    ids.clear();
    try {
      idReader.readMessage(text, ids);
      return ids.getRowCount() == 1 && hasOwnIds(ids, 0);
    } catch (MalformedDataException noId) {
      return false;
    }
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
}
