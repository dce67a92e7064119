package io.tallystream.simulation.workload;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.site.Placeholder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One usage record that a site produced, and what has become of it. */
public final class SentRecord {
  /** A record's id. */
  public record Id(long siteId, long streamId, long sequence) {
    public static Id readRow(Columns rows, int row) {
      return new Id(rows.getLong(0, row), rows.getLong(1, row), rows.getLong(2, row));
    }
  }

  /** The fields of {@link UsageRecord#SCHEMA}, in order and as stored. */
  public record Usage(
      long subscriberId, long eventTime, long ratingGroup, long uplinkBytes, long downlinkBytes) {
    public static Usage readRow(Columns rows, int row) {
      return new Usage(
          rows.getLong(0, row),
          rows.getLong(1, row),
          rows.getLong(2, row),
          rows.getLong(3, row),
          rows.getLong(4, row));
    }

    public List<Long> listValues() {
      return List.of(subscriberId, eventTime, ratingGroup, uplinkBytes, downlinkBytes);
    }
  }

  /** The fields of a placeholder in the reject output: each one's valid value nearest to zero. */
  public static final Usage PLACEHOLDER_USAGE = new Usage(Digits.encodeDigits("0"), 0, 0, 0, 0);

  private final Id id;
  private final Usage usage;
  private final @Nullable Placeholder placeholder;
  private boolean sent;
  private boolean acknowledged;
  private long batch;

  SentRecord(Id id, Usage usage, @Nullable Placeholder placeholder) {
    this.placeholder = placeholder;
    this.id = id;
    this.usage = usage;
  }

  public Id getId() {
    return id;
  }

  public Usage getUsage() {
    return usage;
  }

  /** Returns the value, never 0, that HTTP input has for the first appended field. */
  public long getRatType() {
    return 1 + id.sequence() % 9;
  }

  /** Returns the value that HTTP input has for the second appended field. */
  public String getApn() {
    return "apn" + id.sequence() % 5;
  }

  /** Returns what the site sent for this id instead of a record, or null. */
  public @Nullable Placeholder getPlaceholder() {
    return placeholder;
  }

  /** Returns whether the record has been handed to a client; a site may hold it back. */
  public boolean isSent() {
    return sent;
  }

  public boolean isAcknowledged() {
    return acknowledged;
  }

  /** Returns the first batch that gives a copy of the record its outcome, or 0. */
  public long getBatch() {
    return batch;
  }

  public boolean isPlanned() {
    return batch > 0;
  }

  public void setBatch(long newBatch) {
    batch = newBatch;
  }

  @Override
  public String toString() {
    return id + " " + usage;
  }

  void markSent() {
    sent = true;
  }

  void markAcknowledged() {
    acknowledged = true;
  }

  void appendTo(Columns columns) {
    int rowIndex = columns.addRows(1);
    List<Long> values = usage.listValues();
    for (int fieldIndex = 0; fieldIndex < values.size(); fieldIndex++) {
      columns.setLong(fieldIndex, rowIndex, values.get(fieldIndex));
    }
  }
}
