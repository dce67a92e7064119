package io.tallystream.benchmarks.check;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tallystream.api.data.Digits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.CharBuffer;
import java.util.function.Consumer;

/** One line of {@code GET /v1/totals}, reused from line to line. */
final class TotalsRow {
  long subscriberId;
  String billingPeriod = "";
  long ratingGroup;
  long uplinkBytes;
  long downlinkBytes;
  long recordCount;

  /** Passes each line of {@code jsonLines} to {@code consumer}. */
  static void readRows(InputStream jsonLines, Consumer<TotalsRow> consumer) throws IOException {
    TotalsRow row = new TotalsRow();
    try (JsonParser parser = LedgerClient.MAPPER.createParser(jsonLines)) {
      while (parser.nextToken() == JsonToken.START_OBJECT) {
        row.readFields(parser);
        consumer.accept(row);
      }
    }
  }

  private void readFields(JsonParser parser) throws IOException {
    subscriberId = -1;
    uplinkBytes = -1;
    downlinkBytes = -1;
    recordCount = 0;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      switch (name) {
        case "subscriber_id" ->
            subscriberId =
                Digits.encodeDigits(
                    CharBuffer.wrap(
                        parser.getTextCharacters(),
                        parser.getTextOffset(),
                        parser.getTextLength()));
        case "billing_period" -> billingPeriod = parser.getText();
        case "rating_group" -> ratingGroup = parser.getLongValue();
        case "uplink_bytes" -> uplinkBytes = parser.getLongValue();
        case "downlink_bytes" -> downlinkBytes = parser.getLongValue();
        case "record_count" -> recordCount = parser.getLongValue();
        default -> parser.skipChildren();
      }
    }
  }
}
