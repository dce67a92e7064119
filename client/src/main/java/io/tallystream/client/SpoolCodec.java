package io.tallystream.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.client.SpoolEntry.Cursor;
import io.tallystream.client.SpoolState.SyncedFile;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.site.SiteCodec;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.Endpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The spool's formats. Lists, texts and bodies start with their length, as a varint.
 *
 * <p>An entry is the format version (1 byte), the checksum of the field names and types (4), its
 * time (8), cursor, refusal reason and frames. A frame is its site id, stream id and first sequence
 * (8 each), record count (4) and body. In version 1, one frame follows the checksum, and its body
 * has no length. The time's lowest bit is 1 if the application chose the ids; it is arbitrary in an
 * entry of release 0.4.
 *
 * <p>A state is the length (4) and the CRC-32C (4) of the rest, the format version (1), and the
 * components of {@link SpoolState}. Bytes after it are ignored. Version 2 lacks the files' complete
 * offsets and the configured receivers. A state that ends before the cluster id has an empty one.
 * The acknowledging cluster's id and each file's retention follow; without them, nothing is
 * retained. The evicted ids with their flags (1), the least cursor version and the loss marker come
 * last, and may be absent too.
 */
final class SpoolCodec {
  private static final int FORMAT_VERSION = 3;
  private static final int STATE_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int INCOMPLETE_FLAG = 1;
  private static final int CHOSEN_IDS_FLAG = 2;

  private final int layoutChecksum;

  /** Also has the layouts without the last optional fields, which an upgrade may have added. */
  private final Set<Integer> readableChecksums = new HashSet<>();

  SpoolCodec(Schema schema) {
    List<String> layout = SiteClient.describeLayout(schema);
    layoutChecksum = computeChecksum(layout);
    readableChecksums.add(layoutChecksum);
    for (int index = layout.size() - 1; index > 0 && schema.getField(index).optional(); index--) {
      readableChecksums.add(computeChecksum(layout.subList(0, index)));
    }
  }

  private static int computeChecksum(List<String> layout) {
    return Checksums.computeCrc32c(ByteSlice.wrap(String.join(",", layout).getBytes(UTF_8)));
  }

  ByteSlice encodeEntry(SpoolEntry entry) {
    int capacity = 32;
    for (Frame frame : entry.frames()) {
      capacity += 32 + frame.body().length();
    }
    ByteWriter output = new ByteWriter(capacity);
    output.writeByte(FORMAT_VERSION);
    output.writeInt(layoutChecksum);
    output.writeLong(entry.storedMillis());
    writeCursor(entry.cursor(), output);
    writeText(entry.refusalReason(), output);
    writeList(
        entry.frames(),
        output,
        frame -> {
          output.writeLong(frame.siteId());
          output.writeLong(frame.streamId());
          output.writeLong(frame.firstSequence());
          output.writeInt(frame.recordCount());
          output.writeVarLong(frame.body().length());
          output.writeBytes(frame.body());
        });
    return output.asSlice();
  }

  /** Decodes a record whose checksum the log has verified. */
  SpoolEntry decodeEntry(ByteSlice payload) throws IOException {
    ByteReader input = new ByteReader(payload);
    int version = readVersion(input);
    if (!readableChecksums.contains(input.readInt())) {
      throw new IOException("the spool holds records with other fields than the client's schema");
    }
    if (version == 1) {
      return new SpoolEntry(List.of(readFrame(input, version)), Cursor.NONE, 0, "");
    }
    long storedMillis = input.readLong();
    Cursor cursor = readCursor(input);
    String refusalReason = readText(input);
    return new SpoolEntry(
        readList(input, () -> readFrame(input, version)), cursor, storedMillis, refusalReason);
  }

  static ByteSlice encodeState(SpoolState state) {
    ByteWriter output = new ByteWriter(512);
    output.writeLong(0);
    output.writeByte(FORMAT_VERSION);
    output.writeVarLong(state.generation());
    SiteCodec.writeSchema(state.schema(), output);
    writeList(
        state.files(),
        output,
        file -> {
          writeText(file.prefix(), output);
          output.writeVarLong(file.fileId());
          output.writeVarLong(file.endOffset());
          output.writeVarLong(file.completeOffset());
        });
    writeCursor(state.cursor(), output);
    writeList(state.losses(), output, loss -> writeText(loss, output));
    writeEndpoints(state.receivers(), output);
    writeEndpoints(state.configuredReceivers(), output);
    writeText(state.clusterId(), output);
    writeText(state.acknowledgingClusterId(), output);
    for (SyncedFile file : state.files()) {
      output.writeVarLong(file.retainedOffset());
      writeList(file.refusedSiteIds(), output, output::writeVarLong);
    }
    writeEvictedIds(state.evictedIds(), output);
    output.writeVarLong(state.minCursorVersion());
    state.files().forEach(file -> writeRanges(file.refusedIds(), output));
    if (state.lossMarker() != 0) {
      output.writeVarLong(state.lossMarker());
    }
    int length = output.getLength() - STATE_HEADER_BYTES;
    output.setInt(0, length);
    output.setInt(
        Integer.BYTES, Checksums.computeCrc32c(output.asSlice(STATE_HEADER_BYTES, length)));
    return output.asSlice();
  }

  /** Returns null if {@code content} is torn or damaged. */
  static @Nullable SpoolState decodeState(ByteSlice content) throws IOException {
    try {
      ByteReader header = new ByteReader(content);
      int length = header.readInt();
      int checksum = header.readInt();
      if (length < 1 || length > header.getRemaining()) {
        return null;
      }
      ByteSlice payload = header.readSlice(length);
      if (checksum != Checksums.computeCrc32c(payload)) {
        return null;
      }
      ByteReader input = new ByteReader(payload);
      int version = readVersion(input);
      long generation = input.readVarLong();
      Schema schema = SiteCodec.readSchema(input);
      List<SyncedFile> files = readList(input, () -> readFile(input, version));
      Cursor cursor = readCursor(input);
      List<String> losses = readList(input, () -> readText(input));
      List<Endpoint> receivers = readEndpoints(input);
      List<Endpoint> configuredReceivers = version < 3 ? List.of() : readEndpoints(input);
      String clusterId = input.getRemaining() == 0 ? "" : readText(input);
      String acknowledgingClusterId = "";
      if (input.getRemaining() > 0) {
        acknowledgingClusterId = readText(input);
        files.replaceAll(
            file ->
                new SyncedFile(
                    file.prefix(),
                    file.fileId(),
                    file.endOffset(),
                    file.completeOffset(),
                    input.readVarLong(),
                    readList(input, input::readVarLong),
                    List.of()));
      }
      boolean hasEvictedIds = input.getRemaining() > 0;
      EvictedIds.Stored evictedIds = hasEvictedIds ? readEvictedIds(input) : EvictedIds.Stored.NONE;
      long minCursorVersion = hasEvictedIds ? input.readVarLong() : 0;
      if (input.getRemaining() > 0) {
        files.replaceAll(file -> file.withRefusedIds(readRanges(input)));
      }
      return new SpoolState(
          generation,
          schema,
          files,
          cursor,
          losses,
          receivers,
          configuredReceivers,
          clusterId,
          acknowledgingClusterId,
          evictedIds,
          minCursorVersion,
          input.getRemaining() == 0 ? 0 : input.readVarLong());
    } catch (MalformedDataException truncated) {
      return null;
    }
  }

  private static void writeEvictedIds(EvictedIds.Stored ids, ByteWriter output) {
    writeRanges(ids.ranges(), output);
    output.writeByte(
        (ids.incomplete() ? INCOMPLETE_FLAG : 0) | (ids.mayReuseIds() ? CHOSEN_IDS_FLAG : 0));
  }

  private static EvictedIds.Stored readEvictedIds(ByteReader input) {
    List<IdRange> ranges = readRanges(input);
    int flags = input.readByte();
    return new EvictedIds.Stored(
        ranges, (flags & INCOMPLETE_FLAG) != 0, (flags & CHOSEN_IDS_FLAG) != 0);
  }

  private static void writeRanges(List<IdRange> ranges, ByteWriter output) {
    writeList(
        ranges,
        output,
        range -> {
          output.writeVarLong(range.siteId());
          output.writeVarLong(range.streamId());
          output.writeVarLong(range.firstSequence());
          output.writeVarLong(range.count());
        });
  }

  private static List<IdRange> readRanges(ByteReader input) {
    return readList(
        input,
        () ->
            new IdRange(
                input.readVarLong(),
                input.readVarLong(),
                input.readVarLong(),
                input.readVarLong()));
  }

  private static SyncedFile readFile(ByteReader input, int version) {
    String prefix = readText(input);
    long fileId = input.readVarLong();
    long endOffset = input.readVarLong();
    long completeOffset = version < 3 ? 0 : input.readVarLong();
    return new SyncedFile(
        prefix, fileId, endOffset, completeOffset, completeOffset, List.of(), List.of());
  }

  private static int readVersion(ByteReader input) throws IOException {
    int version = input.readByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IOException(
          "spool version=%d must be between 1 and %d".formatted(version, FORMAT_VERSION));
    }
    return version;
  }

  private static Frame readFrame(ByteReader input, int version) {
    return new Frame(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readInt(),
        input.readSlice(
            version == 1 ? input.getRemaining() : input.readCount(input.getRemaining())));
  }

  private static void writeEndpoints(List<Endpoint> endpoints, ByteWriter output) {
    writeList(
        endpoints,
        output,
        endpoint -> {
          writeText(endpoint.host(), output);
          output.writeInt(endpoint.port());
        });
  }

  private static List<Endpoint> readEndpoints(ByteReader input) {
    return readList(input, () -> new Endpoint(readText(input), input.readInt()));
  }

  private static void writeCursor(Cursor cursor, ByteWriter output) {
    output.writeVarLong(cursor.version());
    writeText(cursor.value(), output);
  }

  private static Cursor readCursor(ByteReader input) {
    return new Cursor(input.readVarLong(), readText(input));
  }

  private static void writeText(String text, ByteWriter output) {
    byte[] bytes = text.getBytes(UTF_8);
    output.writeVarLong(bytes.length);
    output.writeBytes(bytes, 0, bytes.length);
  }

  private static String readText(ByteReader input) {
    ByteSlice text = input.readSlice(input.readCount(input.getRemaining()));
    return new String(text.array(), text.offset(), text.length(), UTF_8);
  }

  private static <T> void writeList(List<T> elements, ByteWriter output, Consumer<T> writer) {
    output.writeVarLong(elements.size());
    elements.forEach(writer);
  }

  private static <T> List<T> readList(ByteReader input, Supplier<T> reader) {
    List<T> elements = new ArrayList<>(1);
    for (int count = input.readCount(input.getRemaining()); count > 0; count--) {
      elements.add(reader.get());
    }
    return elements;
  }
}
