package io.tallystream.worker.ingest;

import io.tallystream.api.data.AddedColumns;
import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.site.Placeholder;
import io.tallystream.protocol.site.SiteMessage;

/**
 * Checks everything that later stages assume about a frame. A column is decoded only if its base
 * and width could express an invalid value, or its values are needed. Not thread-safe.
 */
final class FrameValidator {
  private final Field[] fields;
  private final int eventTimeIndex;
  private long[] values = new long[0];

  FrameValidator(Schema schema) {
    fields = schema.fields().toArray(Field[]::new);
    eventTimeIndex = schema.findEventTimeIndex();
  }

  /** Throws {@link MalformedDataException}, naming the field and the value, for a bad frame. */
  ValidFrame validateFrame(
      long siteId, long streamId, long firstSequence, int recordCount, ByteSlice body) {
    if (recordCount < 1 || recordCount > SiteMessage.MAX_FRAME_RECORDS) {
      throw new MalformedDataException(
          "record_count=%d must be between 1 and %d"
              .formatted(Integer.toUnsignedLong(recordCount), SiteMessage.MAX_FRAME_RECORDS));
    }
    checkId("site_id", siteId, Long.MAX_VALUE);
    checkId("stream_id", streamId, Long.MAX_VALUE);
    checkId("first_sequence", firstSequence, Long.MAX_VALUE - (recordCount - 1));
    if (values.length < recordCount) {
      values = new long[recordCount];
    }
    ByteReader input = new ByteReader(body);
    Placeholder placeholder = Placeholder.readIfPresent(input);
    if (placeholder != null) {
      checkPlaceholder(placeholder, recordCount, input.getRemaining());
      return new ValidFrame(siteId, streamId, firstSequence, recordCount, 0, 0, body);
    }
    long minEventTime = 0;
    long maxEventTime = 0;
    // A site may omit the last added columns and their markers. A block has the markers.
    ByteWriter markedBody = null;
    int copiedBytes = 0;
    for (int fieldIndex = 0; fieldIndex < fields.length; fieldIndex++) {
      Field field = fields[fieldIndex];
      if (field.added() && input.getRemaining() == 0) {
        break;
      }
      boolean lacksMarker = field.added() && !AddedColumns.readMarker(field, input);
      int columnOffset = body.length() - input.getRemaining();
      if (lacksMarker) {
        markedBody =
            markedBody == null ? new ByteWriter(body.length() + fields.length) : markedBody;
        markedBody.writeBytes(body.slice(copiedBytes, columnOffset - copiedBytes));
        AddedColumns.writeMarker(field, markedBody);
        copiedBytes = columnOffset;
      }
      BitPacking.Bounds bounds = skipColumn(field, input, recordCount);
      if (fieldIndex != eventTimeIndex
          && field.type() != FieldType.STRING
          && field.acceptsRange(bounds.minimum(), bounds.maximum())) {
        continue;
      }
      ByteSlice column = body.slice(columnOffset, body.length() - columnOffset);
      BitPacking.readColumn(new ByteReader(column), values, 0, recordCount);
      long maximum = checkValues(field, firstSequence, recordCount);
      if (fieldIndex == eventTimeIndex) {
        minEventTime = findMinEventTime(recordCount, maximum);
        maxEventTime = maximum;
      } else if (field.type() == FieldType.STRING) {
        checkStrings(field, input, firstSequence, recordCount);
      }
    }
    if (input.getRemaining() != 0) {
      throw new MalformedDataException(
          "body has %d bytes after its %d fields".formatted(input.getRemaining(), fields.length));
    }
    if (markedBody != null) {
      markedBody.writeBytes(body.slice(copiedBytes, body.length() - copiedBytes));
    }
    ByteSlice storedBody = markedBody == null ? body : markedBody.asSlice();
    return new ValidFrame(
        siteId, streamId, firstSequence, recordCount, minEventTime, maxEventTime, storedBody);
  }

  private static void checkPlaceholder(
      Placeholder placeholder, int recordCount, int trailingBytes) {
    if (trailingBytes != 0) {
      throw new MalformedDataException(
          "body has %d bytes after its placeholder".formatted(trailingBytes));
    }
    if (recordCount > 1 && !placeholder.reason().isEmpty()) {
      throw new MalformedDataException(
          "record_count=%d must be 1 for a placeholder with a reason".formatted(recordCount));
    }
  }

  private static BitPacking.Bounds skipColumn(Field field, ByteReader input, int recordCount) {
    try {
      return BitPacking.skipColumn(input, recordCount);
    } catch (MalformedDataException exception) {
      throw new MalformedDataException(
          "column %s: %s".formatted(field.name(), exception.getMessage()), exception);
    }
  }

  /** Checks the decoded column and returns its maximum. */
  private long checkValues(Field field, long firstSequence, int recordCount) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = 0; index < recordCount; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    if (!field.acceptsRange(minimum, maximum)) {
      for (int index = 0; index < recordCount; index++) {
        if (!field.accepts(values[index])) {
          throw new MalformedDataException(
              "sequence %d: %s".formatted(firstSequence + index, describeError(field, index)));
        }
      }
    }
    return maximum;
  }

  /** Skips the decoded times that are omitted, in another unit or from a clock that was reset. */
  private long findMinEventTime(int recordCount, long maxEventTime) {
    long plausibleMillis = TimeOptions.DEFAULTS.minEventTimeMillis();
    long minimum = maxEventTime;
    for (int index = 0; index < recordCount; index++) {
      if (values[index] >= plausibleMillis) {
        minimum = Math.min(minimum, values[index]);
      }
    }
    return minimum;
  }

  private String describeError(Field field, int index) {
    if (field.type() == FieldType.DIGITS) {
      return "%s=%d must be a 1 followed by 1 to 18 digits".formatted(field.name(), values[index]);
    }
    String name = field.type() == FieldType.STRING ? field.name() + " length" : field.name();
    return "%s=%d must be between %d and %d"
        .formatted(name, values[index], field.minimum(), field.maximum());
  }

  private void checkStrings(Field field, ByteReader input, long firstSequence, int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      if (values[index] > input.getRemaining()
          || !ByteStrings.wrapSlice(input.readSlice((int) values[index])).isValidUtf8()) {
        throw new MalformedDataException(
            "sequence %d: %s must be %d bytes of UTF-8"
                .formatted(firstSequence + index, field.name(), values[index]));
      }
    }
  }

  private static void checkId(String name, long value, long maximum) {
    if (value < 0 || value > maximum) {
      throw new MalformedDataException(
          "%s=%s must be between 0 and %d".formatted(name, Long.toUnsignedString(value), maximum));
    }
  }
}
