package io.tallystream.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.formats.RecordReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Bytes of a message that are no valid records. No way of splitting them omits a byte. */
final class RejectedText {
  /** Leaves room in a reason for base64, a topic's name and an error. */
  private static final int MAX_PART_BYTES = 2048;

  /** Bounds the rejects of a message with many short fragments. */
  private static final int MAX_RECORD_COUNT = 4096;

  private static final int MAX_CONTINUATION_BYTES = 3;

  /** Ends before an object that starts a line, or that follows another object. */
  private static final Pattern RECORD_SEPARATOR = Pattern.compile("(?:\\}\\s*+,?\\s*+|\\n)(?=\\{)");

  private static final Pattern BINARY_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\t\\n\\r]]");
  private static final Pattern LINE_WHITESPACE = Pattern.compile("[\\t\\n\\r]");

  /** Requires no quotes, which may be escaped or single. */
  private static final Pattern ID_NAME =
      Pattern.compile("(?<![a-z_])(?:stream_id|sequence)(?!\\w)", Pattern.CASE_INSENSITIVE);

  /** Each requires the delimiter after the number, which a truncation may have shortened. */
  private static final List<Pattern> ID_MEMBERS =
      RecordReader.ID_FIELDS.stream()
          .map(
              field ->
                  Pattern.compile(
                      "\"" + field.name() + "\"\\s*+:\\s*+\"?\\d++\"?(?=\\s*+[,}])",
                      Pattern.CASE_INSENSITIVE))
          .toList();

  private final byte[] bytes;

  /** Has one character for each byte, so that its indexes are those of {@link #bytes}. */
  private final String characters;

  RejectedText(byte[] bytes) {
    this.bytes = bytes;
    characters = new String(bytes, ISO_8859_1);
  }

  /** Returns one text for each apparent record, and at least one. */
  List<RejectedText> splitRecords() {
    List<RejectedText> records = new ArrayList<>();
    int start = 0;
    int firstObjectIndex = Math.max(0, characters.indexOf('{'));
    Matcher separator = RECORD_SEPARATOR.matcher(characters).region(firstObjectIndex, bytes.length);
    while (records.size() < MAX_RECORD_COUNT - 1 && separator.find()) {
      records.add(new RejectedText(Arrays.copyOfRange(bytes, start, separator.end())));
      start = separator.end();
    }
    records.add(new RejectedText(Arrays.copyOfRange(bytes, start, bytes.length)));
    return records;
  }

  /**
   * Returns the first object up to its last id field, with a closing brace, if it has all three.
   */
  Optional<byte[]> findIdObject() {
    int start = characters.indexOf('{');
    int end = 0;
    for (Pattern member : ID_MEMBERS) {
      Matcher match = member.matcher(characters);
      if (start < 0 || !match.find(start)) {
        return Optional.empty();
      }
      end = Math.max(end, match.end());
    }
    return Optional.of((characters.substring(start, end) + "}").getBytes(ISO_8859_1));
  }

  /** Returns whether this may be a record with an id, which its site could send again. */
  boolean mayHaveId() {
    return ID_NAME.matcher(characters).find()
        || characters.lastIndexOf('{') > characters.lastIndexOf('}');
  }

  /** Ignores the whitespace around a record, which depends on its position in a message. */
  int computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(characters.trim().getBytes(ISO_8859_1));
    return (int) checksum.getValue();
  }

  /**
   * Returns at least one {@code value=TEXT} or {@code value_base64=BYTES}, each fit for a reason.
   */
  List<String> formatParts() {
    List<byte[]> parts = new ArrayList<>();
    int start = 0;
    do {
      int end = findPartEnd(start);
      parts.add(Arrays.copyOfRange(bytes, start, end));
      start = end;
    } while (start < bytes.length);
    Stream<String> values =
        isText()
            ? parts.stream()
                .map(
                    part ->
                        "value=" + LINE_WHITESPACE.matcher(new String(part, UTF_8)).replaceAll(" "))
            : parts.stream()
                .map(part -> "value_base64=" + Base64.getEncoder().encodeToString(part));
    return values.toList();
  }

  /** Splits no character of UTF-8. */
  private int findPartEnd(int start) {
    if (bytes.length - start <= MAX_PART_BYTES) {
      return bytes.length;
    }
    int end = start + MAX_PART_BYTES;
    for (int count = 0; count < MAX_CONTINUATION_BYTES && (bytes[end] & 0xC0) == 0x80; count++) {
      end--;
    }
    return end;
  }

  private boolean isText() {
    try {
      return !BINARY_CHARACTER.matcher(UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes))).find();
    } catch (CharacterCodingException binary) {
      return false;
    }
  }
}
