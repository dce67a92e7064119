package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws usage records and keeps their expected totals, without any of the product's code. */
final class UsageTotals {
  private static final long FIRST_SUBSCRIBER_ID = 262_010_000_000_000L;
  private static final List<String> FIELDS =
      List.of("uplink_bytes", "downlink_bytes", "record_count");

  /** One row of {@link #FIELDS} per subscriber. */
  private final long[] totals;

  private final int subscriberCount;

  UsageTotals(int subscriberCount) {
    this.subscriberCount = subscriberCount;
    totals = new long[subscriberCount * FIELDS.size()];
  }

  /** Counts a new record, and appends its fields, without braces or an id, to {@code json}. */
  StringBuilder appendFields(RandomGenerator random, StringBuilder json) {
    // Squaring gives a Zipf distribution with exponent 0.5.
    double uniform = random.nextDouble();
    int subscriber = (int) (uniform * uniform * subscriberCount);
    long uplinkBytes = random.nextLong(100_000);
    long downlinkBytes = random.nextLong(10_000_000);
    totals[3 * subscriber] += uplinkBytes;
    totals[3 * subscriber + 1] += downlinkBytes;
    totals[3 * subscriber + 2]++;
    return json.append("\"subscriber_id\":\"")
        .append(FIRST_SUBSCRIBER_ID + subscriber)
        .append("\",\"event_time\":")
        .append(System.currentTimeMillis())
        .append(",\"uplink_bytes\":")
        .append(uplinkBytes)
        .append(",\"downlink_bytes\":")
        .append(downlinkBytes);
  }

  /** Compares every subscriber's row in the ledger with the sum of {@code parts}. */
  static void assertLedgerEquals(ClusterFixture cluster, List<UsageTotals> parts)
      throws IOException, InterruptedException {
    long[] differences = new long[parts.get(0).totals.length];
    for (UsageTotals part : parts) {
      for (int index = 0; index < differences.length; index++) {
        differences[index] -= part.totals[index];
      }
    }
    Iterator<String> lines = cluster.getPath("ledger-0", "/v1/totals").body().lines().iterator();
    while (lines.hasNext()) {
      JsonNode row = Json.parseJson(lines.next());
      int subscriber = Math.toIntExact(row.get("subscriber_id").asLong() - FIRST_SUBSCRIBER_ID);
      for (int field = 0; field < FIELDS.size(); field++) {
        differences[3 * subscriber + field] += row.get(FIELDS.get(field)).asLong();
      }
    }
    for (int index = 0; index < differences.length; index++) {
      if (differences[index] != 0) {
        assertThat(differences[index])
            .as("ledger minus expected %s of subscriber %s", FIELDS.get(index % 3), index / 3)
            .isZero();
      }
    }
  }
}
