package io.tallystream.protocol.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.site.SiteMessage.Acknowledgement;
import io.tallystream.protocol.site.SiteMessage.Busy;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.protocol.site.SiteMessage.Hello;
import io.tallystream.protocol.site.SiteMessage.PublicationAnswer;
import io.tallystream.protocol.site.SiteMessage.PublicationQuery;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.protocol.site.SiteMessage.SiteLimited;
import io.tallystream.protocol.site.SiteMessage.Welcome;
import io.tallystream.protocol.site.SiteMessage.WorkerList;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.Endpoint;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a {@link SiteMessage} as its type (1 byte), its little-endian fields, and the CRC-32C of
 * both (4 bytes). The transport adds the length prefix.
 */
public final class SiteCodec {
  /** The {@code optional} byte of a field that a job upgrade has appended. */
  private static final int ADDED_FIELD = 2;

  /** The bytes of an encoded {@link DataFrame} other than its body. */
  public static final int DATA_FRAME_OVERHEAD_BYTES = 1 + 4 * Long.BYTES + 2 * Integer.BYTES;

  private static final int HELLO = 1;
  private static final int WELCOME = 2;
  private static final int DATA_FRAME = 3;
  private static final int ACKNOWLEDGEMENT = 4;
  private static final int RETRY_LATER = 5;
  private static final int REFUSAL = 6;
  private static final int WORKER_LIST = 7;
  private static final int SITE_LIMITED = 8;
  private static final int BUSY = 9;
  private static final int PUBLICATION_QUERY = 10;
  private static final int PUBLICATION_ANSWER = 11;

  /** "TLLY" in ASCII, read as a little-endian integer. */
  private static final int MAGIC = 0x594C4C54;

  private static final int MAX_TEXT_BYTES = 65_535;
  private static final int MAX_PORT = 65_535;

  /** The field types, by wire value minus 1. */
  private static final List<FieldType> FIELD_TYPES =
      List.of(
          FieldType.INTEGER,
          FieldType.TIMESTAMP,
          FieldType.DATE,
          FieldType.DIGITS,
          FieldType.STRING);

  private SiteCodec() {}

  public static ByteSlice encodeMessage(SiteMessage message) {
    ByteWriter output =
        new ByteWriter(
            message instanceof DataFrame frame
                ? DATA_FRAME_OVERHEAD_BYTES + frame.body().length()
                : 16);
    if (message instanceof Acknowledgement acknowledgement) {
      output.writeByte(ACKNOWLEDGEMENT);
      output.writeLong(acknowledgement.requestId());
    } else if (message instanceof DataFrame frame) {
      output.writeByte(DATA_FRAME);
      output.writeLong(frame.requestId());
      output.writeLong(frame.siteId());
      output.writeLong(frame.streamId());
      output.writeLong(frame.firstSequence());
      output.writeInt(frame.recordCount());
      output.writeBytes(frame.body());
    } else if (message instanceof Hello hello) {
      output.writeByte(HELLO);
      output.writeInt(MAGIC);
      output.writeInt(hello.version());
    } else if (message instanceof Welcome welcome) {
      output.writeByte(WELCOME);
      output.writeInt(welcome.version());
      output.writeInt(welcome.maxFrameRecords());
      output.writeInt(welcome.maxMessageBytes());
      output.writeInt(welcome.commitIntervalMillis());
      writeSchema(welcome.schema(), output);
      if (welcome.version() > SiteMessage.WORKER_LIST_VERSION) {
        writeText(welcome.clusterId(), output);
      }
    } else if (message instanceof RetryLater retry) {
      output.writeByte(RETRY_LATER);
      output.writeLong(retry.requestId());
      output.writeInt(retry.delayMillis());
      output.writeByte(retry.switchReceiver() ? 1 : 0);
      writeText(retry.preferredReceiver(), output);
      writeText(retry.reason(), output);
    } else if (message instanceof Refusal refusal) {
      output.writeByte(REFUSAL);
      output.writeLong(refusal.requestId());
      output.writeByte(refusal.code().getWireValue());
      writeText(refusal.reason(), output);
    } else if (message instanceof WorkerList list) {
      output.writeByte(WORKER_LIST);
      writeEndpoint(list.ownEndpoint(), output);
      output.writeInt(list.workers().size());
      list.workers().forEach(worker -> writeEndpoint(worker, output));
    } else if (message instanceof SiteLimited limited) {
      output.writeByte(SITE_LIMITED);
      output.writeLong(limited.requestId());
      output.writeInt(limited.delayMillis());
      writeText(limited.reason(), output);
    } else if (message instanceof Busy busy) {
      output.writeByte(BUSY);
      output.writeInt(busy.delayMillis());
    } else if (message instanceof PublicationQuery query) {
      output.writeByte(PUBLICATION_QUERY);
      output.writeLong(query.queryId());
      writeRanges(query.ranges(), output);
    } else if (message instanceof PublicationAnswer answer) {
      output.writeByte(PUBLICATION_ANSWER);
      output.writeLong(answer.queryId());
      writeRanges(answer.missingRanges(), output);
    } else {
      throw new IllegalArgumentException("Cannot encode " + message);
    }
    output.writeInt(Checksums.computeCrc32c(output.asSlice()));
    return output.asSlice();
  }

  /**
   * Decodes one message. The ids and the body of a {@link DataFrame} are not validated.
   *
   * @throws MalformedDataException if the checksum, the type or the layout is wrong
   */
  public static SiteMessage decodeMessage(ByteSlice encoded) {
    ByteReader outer = new ByteReader(encoded);
    ByteSlice content = outer.readSlice(Math.max(1, encoded.length() - Integer.BYTES));
    int checksum = outer.readInt();
    int expectedChecksum = Checksums.computeCrc32c(content);
    if (checksum != expectedChecksum) {
      throw new MalformedDataException(
          "message checksum=%08x, expected %08x".formatted(checksum, expectedChecksum));
    }
    ByteReader input = new ByteReader(content);
    SiteMessage message = readMessage(input);
    if (input.getRemaining() != 0) {
      throw new MalformedDataException(
          "message has %d trailing bytes".formatted(input.getRemaining()));
    }
    return message;
  }

  private static SiteMessage readMessage(ByteReader input) {
    int type = input.readByte();
    return switch (type) {
      case DATA_FRAME ->
          new DataFrame(
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readInt(),
              input.readSlice(input.getRemaining()));
      case ACKNOWLEDGEMENT -> new Acknowledgement(input.readLong());
      case HELLO -> readHello(input);
      case WELCOME -> readWelcome(input);
      case RETRY_LATER ->
          new RetryLater(
              input.readLong(),
              input.readInt(),
              input.readByte() != 0,
              readText(input),
              readText(input));
      case REFUSAL -> new Refusal(input.readLong(), readRefusalCode(input), readText(input));
      case WORKER_LIST -> readWorkerList(input);
      case SITE_LIMITED -> new SiteLimited(input.readLong(), input.readInt(), readText(input));
      case BUSY -> new Busy(input.readInt());
      case PUBLICATION_QUERY ->
          new PublicationQuery(input.readLong(), readRanges(input, SiteMessage.MAX_QUERY_RANGES));
      case PUBLICATION_ANSWER ->
          new PublicationAnswer(
              input.readLong(),
              readRanges(input, SiteMessage.MAX_QUERY_RANGES * SiteMessage.MAX_MISSING_PER_RANGE));
      default ->
          throw new MalformedDataException("message type=%d must be 1 to 11".formatted(type));
    };
  }

  private static Hello readHello(ByteReader input) {
    int magic = input.readInt();
    if (magic != MAGIC) {
      throw new MalformedDataException("hello magic=%08x, expected %08x".formatted(magic, MAGIC));
    }
    int version = input.readInt();
    if (version < SiteMessage.VERSION || version > SiteMessage.LATEST_VERSION) {
      // Only the magic and the version have the same layout in every version.
      input.skip(input.getRemaining());
    }
    return new Hello(version);
  }

  private static Welcome readWelcome(ByteReader input) {
    int version = input.readInt();
    return new Welcome(
        version,
        input.readInt(),
        input.readInt(),
        input.readInt(),
        readSchema(input),
        version > SiteMessage.WORKER_LIST_VERSION ? readText(input) : "");
  }

  private static WorkerList readWorkerList(ByteReader input) {
    Endpoint ownEndpoint = readEndpoint(input);
    long workerCount = Integer.toUnsignedLong(input.readInt());
    List<Endpoint> workers = new ArrayList<>();
    while (workers.size() < workerCount) {
      workers.add(readEndpoint(input));
    }
    return new WorkerList(ownEndpoint, workers);
  }

  private static void writeRanges(List<IdRange> ranges, ByteWriter output) {
    output.writeInt(ranges.size());
    for (IdRange range : ranges) {
      output.writeLong(range.siteId());
      output.writeLong(range.streamId());
      output.writeLong(range.firstSequence());
      output.writeLong(range.count());
    }
  }

  private static List<IdRange> readRanges(ByteReader input, int maxCount) {
    long rangeCount = Integer.toUnsignedLong(input.readInt());
    if (rangeCount > maxCount) {
      throw new MalformedDataException(
          "range_count=%d must be at most %d".formatted(rangeCount, maxCount));
    }
    List<IdRange> ranges = new ArrayList<>();
    while (ranges.size() < rangeCount) {
      IdRange range =
          new IdRange(input.readLong(), input.readLong(), input.readLong(), input.readLong());
      if (!range.isValid()) {
        throw new MalformedDataException(range + IdRange.VALIDITY_RULE);
      }
      ranges.add(range);
    }
    return ranges;
  }

  private static void writeEndpoint(Endpoint endpoint, ByteWriter output) {
    writeText(endpoint.host(), output);
    output.writeInt(endpoint.port());
  }

  private static Endpoint readEndpoint(ByteReader input) {
    Endpoint endpoint = new Endpoint(readText(input), input.readInt());
    if (endpoint.port() < 0 || endpoint.port() > MAX_PORT) {
      throw new MalformedDataException(
          "port=%d must be between 0 and %d".formatted(endpoint.port(), MAX_PORT));
    }
    return endpoint;
  }

  private static RefusalCode readRefusalCode(ByteReader input) {
    int wireValue = input.readByte();
    for (RefusalCode code : RefusalCode.values()) {
      if (code.getWireValue() == wireValue) {
        return code;
      }
    }
    throw new MalformedDataException("unknown refusal code=%d".formatted(wireValue));
  }

  /** Writes {@code schema} as the welcome holds it. */
  public static void writeSchema(Schema schema, ByteWriter output) {
    output.writeInt(schema.getFieldCount());
    for (Field field : schema.fields()) {
      writeText(field.name(), output);
      output.writeByte(FIELD_TYPES.indexOf(field.type()) + 1);
      output.writeByte(field.added() ? ADDED_FIELD : field.optional() ? 1 : 0);
      output.writeLong(field.minimum());
      output.writeLong(field.maximum());
    }
  }

  /** Reads what {@link #writeSchema} wrote, or throws {@link MalformedDataException}. */
  public static Schema readSchema(ByteReader input) {
    long fieldCount = Integer.toUnsignedLong(input.readInt());
    List<Field> fields = new ArrayList<>();
    try {
      while (fields.size() < fieldCount) {
        String name = readText(input);
        int type = input.readByte();
        if (type < 1 || type > FIELD_TYPES.size()) {
          throw new MalformedDataException("unknown field type=%d".formatted(type));
        }
        int optional = input.readByte();
        fields.add(
            new Field(
                name,
                FIELD_TYPES.get(type - 1),
                input.readLong(),
                input.readLong(),
                optional != 0,
                optional == ADDED_FIELD));
      }
      return new Schema(fields);
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException("invalid schema: " + exception.getMessage(), exception);
    }
  }

  private static void writeText(String text, ByteWriter output) {
    byte[] bytes = text.getBytes(UTF_8);
    output.writeInt(bytes.length);
    output.writeBytes(bytes, 0, bytes.length);
  }

  private static String readText(ByteReader input) {
    long length = Integer.toUnsignedLong(input.readInt());
    if (length > MAX_TEXT_BYTES) {
      throw new MalformedDataException(
          "text length=%d must be at most %d".formatted(length, MAX_TEXT_BYTES));
    }
    ByteSlice text = input.readSlice((int) length);
    return new String(text.array(), text.offset(), text.length(), UTF_8);
  }
}
