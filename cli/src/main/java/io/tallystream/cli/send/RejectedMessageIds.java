package io.tallystream.cli.send;

import io.tallystream.formats.RecordReader;
import io.tallystream.protocol.site.IdRange;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds record ids in the reason of a Kafka message's reject, which is truncated, invalid JSON. */
final class RejectedMessageIds {
  private static final String REASON_PREFIX = "source_error: undecodable_message ";
  private static final String VALUE_PREFIX = " value=";

  /** A producer may have serialized a record twice, or with single quotes or none. */
  private static final String QUOTES = "[\\\\\"']*+(?:u0022)?";

  private static final String QUOTE = "(?:[\"']|u0022)";

  /** Requires a character after the number, which the truncation may have shortened. */
  private static final String ID_VALUE = "\\s*[:=]\\s*" + QUOTES + "(\\d{1,19})\\D";

  /** Bounds the combinations of one object's values. */
  private static final int MAX_VALUES_PER_FIELD = 8;

  /** For each id field, its exactly quoted name, and then any name that may be that field. */
  private static final List<List<Pattern>> ID_MEMBERS =
      RecordReader.ID_FIELDS.stream()
          .map(
              field ->
                  Stream.of(
                          QUOTE + field.name() + "\\\\*+" + QUOTE,
                          "(?<![a-z_])" + field.name() + QUOTES)
                      .map(name -> Pattern.compile(name + ID_VALUE, Pattern.CASE_INSENSITIVE))
                      .toList())
          .toList();

  private RejectedMessageIds() {}

  static List<IdRange> parseIds(String reason) {
    List<IdRange> ids = new ArrayList<>();
    if (reason.startsWith(REASON_PREFIX)) {
      // The error before the value may quote a prefix of it that ends inside a number.
      String valueText = reason.substring(Math.max(0, reason.indexOf(VALUE_PREFIX)));
      for (String objectText : valueText.split("\\{", -1)) {
        List<long[]> values =
            ID_MEMBERS.stream().map(patterns -> findValues(patterns, objectText)).toList();
        for (long siteId : values.get(0)) {
          for (long streamId : values.get(1)) {
            for (long sequence : values.get(2)) {
              ids.add(new IdRange(siteId, streamId, sequence, 1));
            }
          }
        }
      }
    }
    return ids;
  }

  /** Returns the distinct values of the first of {@code patterns} that has any. */
  private static long[] findValues(List<Pattern> patterns, String objectText) {
    return patterns.stream()
        .map(
            pattern ->
                pattern
                    .matcher(objectText)
                    .results()
                    .mapToLong(match -> Long.parseUnsignedLong(match.group(1)))
                    .filter(value -> value >= 0)
                    .distinct()
                    .limit(MAX_VALUES_PER_FIELD)
                    .toArray())
        .filter(values -> values.length > 0)
        .findFirst()
        .orElse(new long[0]);
  }
}
