package io.tallystream.cli.audit;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.TimelineStatus;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Formats and checks the values of {@code --adjustments-after-batch}. A restore can use a batch
 * number again, so a position is {@code BATCH-BRANCH}, with the branch that planned the batch.
 */
record InvoicePositions(TimelineStatus timeline) {
  private static final Pattern POSITION_PATTERN = Pattern.compile("([0-9]{1,18})(-[0-9a-f]{8})?");

  static long parseBatch(String position) {
    Matcher parts = POSITION_PATTERN.matcher(position);
    if (!parts.matches()) {
      throw new MalformedDataException(
          "--adjustments-after-batch=%s must be 0, a batch, or the position that an export printed"
              .formatted(position));
    }
    return Long.parseLong(parts.group(1));
  }

  String formatPosition(long batch) {
    return timeline.branches().stream()
        .filter(branch -> branch.lastBatch() >= batch)
        .findFirst()
        .map(branch -> batch + "-%08x".formatted(branch.id()))
        .orElseThrow(
            () ->
                new MalformedDataException(
                    "batch=%d is not in the cluster's timeline".formatted(batch)));
  }

  /** Throws unless {@code position}, whose batch is visible, provably belongs to the timeline. */
  void checkPosition(String position) {
    long batch = parseBatch(position);
    if (batch == 0 || position.equals(formatPosition(batch))) {
      return;
    }
    if (position.contains("-")) {
      throw new MalformedDataException(
          "--adjustments-after-batch=%s is from another cluster, or from a batch that a restore lost; see docs/invoicing.md"
              .formatted(position));
    }
    if (timeline.historyNumber() > 0) {
      throw new MalformedDataException(
          "--adjustments-after-batch=%s is ambiguous, because the cluster was restored or resolved a fork. Give the position that the previous export printed; if no restore has lost that export's batch, it is %s"
              .formatted(position, formatPosition(batch)));
    }
  }
}
