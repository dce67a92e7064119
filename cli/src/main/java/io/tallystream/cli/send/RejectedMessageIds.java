package io.tallystream.cli.send;

import io.tallystream.formats.RecordReader;
import io.tallystream.protocol.site.IdRange;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Finds record ids in the reason of a Kafka message's reject, which is truncated, invalid JSON. */
final class RejectedMessageIds {
  private static final String REASON_PREFIX = "source_error: undecodable_message ";

  /** Each requires a character after the number, which the truncation may have shortened. */
  private static final List<Pattern> ID_MEMBERS =
      RecordReader.ID_FIELDS.stream()
          .map(
              field ->
                  Pattern.compile(
                      "\"" + field.name() + "\"\\s*:\\s*\"?(\\d{1,19})\\D",
                      Pattern.CASE_INSENSITIVE))
          .toList();

  private RejectedMessageIds() {}

  static List<IdRange> parseIds(String reason) {
    List<IdRange> ids = new ArrayList<>();
    if (reason.startsWith(REASON_PREFIX)) {
      for (String objectText : reason.split("\\{", -1)) {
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
