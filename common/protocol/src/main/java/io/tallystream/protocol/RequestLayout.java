package io.tallystream.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.protocol.proto.Reversal;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.proto.SourceUpdate;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Says which fields of a client's message are messages or packed varints. Its fields are counted
 * before it is parsed, because a field of two bytes becomes an object of over twenty times that.
 */
public enum RequestLayout {
  /** A message with neither kind of field. */
  FLAT,
  SOURCE_UPDATE,
  JOB_UPGRADE,
  JOB_VERSION,
  SCHEMA_VERSION,
  LOOKUP_CHUNK,
  PARTITION_ROWS,
  REVERSAL;

  /** More than any valid request has: a lookup chunk has five for each of 65,536 partitions. */
  static final int MAX_FIELD_COUNT = 400_000;

  private static final int PACKED_VARINTS_PER_FIELD = 4;
  private static final int MAX_DEPTH = 8;

  /** Calls {@link #checkFieldCount}, and then {@link ByteStrings#parseMessage}. */
  public <T> T parseRequest(Parser<T> parser, ByteSlice source) {
    checkFieldCount(source);
    return ByteStrings.parseMessage(parser, source);
  }

  /** Throws {@link MalformedDataException} if {@code source} is invalid or has too many fields. */
  public void checkFieldCount(ByteSlice source) {
    long fieldCount;
    try {
      fieldCount = countFields(ByteStrings.wrapSlice(source).newCodedInput(), /* depth= */ 1);
    } catch (IOException exception) {
      throw ByteStrings.createParseError(exception);
    }
    if (fieldCount > MAX_FIELD_COUNT) {
      throw new MalformedDataException(
          "the request has %d fields and list elements, expected at most %d"
              .formatted(fieldCount, MAX_FIELD_COUNT));
    }
  }

  private long countFields(CodedInputStream input, int depth) throws IOException {
    if (depth > MAX_DEPTH) {
      throw new IOException("it has more than %d levels of nesting".formatted(MAX_DEPTH));
    }
    long fieldCount = 0;
    for (; !input.isAtEnd(); fieldCount++) {
      int tag = input.readTag();
      int fieldNumber = WireFormat.getTagFieldNumber(tag);
      int wireType = WireFormat.getTagWireType(tag);
      RequestLayout nested = findNestedLayout(fieldNumber);
      if (wireType == WireFormat.WIRETYPE_START_GROUP
          || wireType == WireFormat.WIRETYPE_END_GROUP) {
        throw new IOException("field_number=%d is a group".formatted(fieldNumber));
      } else if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED
          && (nested != null || hasPackedVarints(fieldNumber))) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        fieldCount +=
            nested != null
                ? nested.countFields(input, depth + 1)
                : countVarints(input) / PACKED_VARINTS_PER_FIELD;
        input.popLimit(outerLimit);
      } else {
        input.skipField(tag);
      }
    }
    return fieldCount;
  }

  private static long countVarints(CodedInputStream input) throws IOException {
    long varintCount = 0;
    for (; !input.isAtEnd(); varintCount++) {
      input.readRawVarint64();
    }
    return varintCount;
  }

  private boolean hasPackedVarints(int fieldNumber) {
    return this == LOOKUP_CHUNK
        && (fieldNumber == LookupChunk.GUARDED_KEYS_FIELD_NUMBER
            || fieldNumber == LookupChunk.GUARD_MINIMUMS_FIELD_NUMBER);
  }

  private @Nullable RequestLayout findNestedLayout(int fieldNumber) {
    return switch (this) {
      case FLAT -> null;
      case SOURCE_UPDATE ->
          switch (fieldNumber) {
            case SourceUpdate.CHANGES_FIELD_NUMBER, SourceUpdate.UNUSED_IDS_FIELD_NUMBER -> FLAT;
            default -> null;
          };
      case JOB_UPGRADE ->
          switch (fieldNumber) {
            case JobUpgrade.VERSION_FIELD_NUMBER -> JOB_VERSION;
            case JobUpgrade.PREVIOUS_TABLES_FIELD_NUMBER -> FLAT;
            case JobUpgrade.SCHEMAS_FIELD_NUMBER -> SCHEMA_VERSION;
            default -> null;
          };
      case JOB_VERSION -> fieldNumber == JobVersion.PARAMETERS_FIELD_NUMBER ? FLAT : null;
      case SCHEMA_VERSION ->
          switch (fieldNumber) {
            case SchemaVersion.INPUT_FIELDS_FIELD_NUMBER,
                SchemaVersion.OUTPUT_FIELDS_FIELD_NUMBER ->
                FLAT;
            default -> null;
          };
      case LOOKUP_CHUNK ->
          switch (fieldNumber) {
            case LookupChunk.PARTITIONS_FIELD_NUMBER -> PARTITION_ROWS;
            case LookupChunk.EXPECTED_TABLES_FIELD_NUMBER -> FLAT;
            case LookupChunk.JOINT_CHUNK_FIELD_NUMBER -> LOOKUP_CHUNK;
            default -> null;
          };
      case PARTITION_ROWS ->
          fieldNumber == LookupChunk.PartitionRows.ROWS_FIELD_NUMBER ? FLAT : null;
      case REVERSAL ->
          switch (fieldNumber) {
            case Reversal.COLUMNS_FIELD_NUMBER, Reversal.RECORDS_FIELD_NUMBER -> FLAT;
            default -> null;
          };
    };
  }
}
