package io.tallystream.cli.send;

import io.tallystream.formats.RecordReader;
import io.tallystream.protocol.site.IdRange;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Finds record ids in the reason of a Kafka message's reject, which is truncated, invalid JSON. */
final class RejectedMessageIds {
  private static final String REASON_PREFIX = "source_error: undecodable_message ";
  private static final String VALUE_PREFIX = " value=";

  /** A producer may have serialized a record twice, or with single quotes or none. */
  private static final String QUOTES = "[\\\\\"']*+(?:u0022)?";

  /** Each requires a character after the number, which the truncation may have shortened. */
  private static final List<Pattern> ID_MEMBERS =
      RecordReader.ID_FIELDS.stream()
          .map(
              field ->
                  Pattern.compile(
                      "(?<![a-z_])%1$s%2$s\\s*[:=]\\s*%2$s(\\d{1,19})\\D"
                          .formatted(field.name(), QUOTES),
                      Pattern.CASE_INSENSITIVE))
          .toList();

  private RejectedMessageIds() {}

  static List<IdRange> parseIds(String reason) {
    List<IdRange> ids = new ArrayList<>();
    if (reason.startsWith(REASON_PREFIX)) {
      // The error before the value may quote a prefix of it that ends inside a number.
      String valueText = reason.substring(Math.max(0, reason.indexOf(VALUE_PREFIX)));
      for (String objectText : valueText.split("\\{", -1)) {
        long[] values =
            ID_MEMBERS.stream()
                .flatMap(member -> member.matcher(objectText).results().limit(1))
                .mapToLong(match -> Long.parseUnsignedLong(match.group(1)))
                .filter(value -> value >= 0)
                .toArray();
        if (values.length == ID_MEMBERS.size()) {
          ids.add(new IdRange(values[0], values[1], values[2], 1));
        }
      }
    }
    return ids;
  }
}
