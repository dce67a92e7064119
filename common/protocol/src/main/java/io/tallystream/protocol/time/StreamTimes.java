package io.tallystream.protocol.time;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.config.EventTimeLimits;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.StreamTimesSnapshot;
import io.tallystream.table.RowHashTable;
import io.tallystream.table.RowStore;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The event time that each active stream has reached, and the rule that derives a watermark from
 * them: that of the slowest stream, unless that is more than a limit behind the others both in
 * event time and in expiry time. A backfill spans days of event time in minutes.
 *
 * <p>A future-dated run keeps its stream active. It may be misdated, so it advances the stream to
 * plan time only once all of the stream's runs have been future-dated for the idle timeout.
 *
 * <p>The number of tracked streams is bounded. Those of a batch that find no room share one row
 * with the least of their times, which holds the watermark until it is idle. That can delay the
 * watermark, and never advances it.
 */
public final class StreamTimes {
  /** An active stream, and the latest event time of its accepted records. */
  public record Stream(long siteId, long streamId, long eventTimeMillis) {
    /** Names the stream and its time for an operator. */
    public String formatStream() {
      String name =
          siteId == UNTRACKED_SITE_ID
              ? "one of over %d active streams".formatted(MAX_STREAM_COUNT)
              : "site_id=%d stream_id=%d".formatted(siteId, streamId);
      return name + ", at " + Instant.ofEpochMilli(eventTimeMillis);
    }
  }

  /**
   * The watermark that the planned records allow.
   *
   * @param slowestStream present if an active stream is behind the latest event time
   */
  public record Watermark(long timeMillis, Optional<Stream> slowestStream) {}

  static final int MAX_STREAM_COUNT = 1 << 17;

  /** The site of a shared row, whose stream id is the time at which it was active. */
  private static final long UNTRACKED_SITE_ID = -1;

  private static final int SITE_ID = 0;
  private static final int STREAM_ID = 1;
  private static final int EVENT_TIME = 2;
  private static final int LAST_ACTIVE = 3;

  /** The expiry time from which future-dated runs advance the stream. */
  private static final int FUTURE_DEADLINE = 4;

  /** The {@link #FUTURE_DEADLINE} of a stream whose last run was not future-dated. */
  private static final long NO_DEADLINE = 0;

  private static final Schema SCHEMA =
      Schema.of(
          Field.ofInteger("site_id"),
          Field.ofInteger("stream_id"),
          Field.ofInteger("event_time"),
          Field.ofInteger("last_active"),
          Field.ofInteger("future_deadline"));

  private final RowHashTable streams = new RowHashTable(SCHEMA, 2);
  private final Columns updates = new Columns(SCHEMA, 0);
  private final EventTimeSamples samples = new EventTimeSamples();
  private int[] rowIndexes = new int[0];
  private long latestEventTimeMillis = Long.MIN_VALUE;

  /** Requests read it while another thread adds a batch. */
  private volatile long maxAcceptedEventTimeMillis = Long.MIN_VALUE;

  /** The expiry time since which every valid event time has been in the future. */
  private OptionalLong futureSinceMillis = OptionalLong.empty();

  /** Adds the accepted runs of a batch, and drops the idle streams. */
  public void addBatch(long cutTimeMillis, BatchTimes times, RunList acceptedRuns) {
    removeStreams(cutTimeMillis, times);
    // Only the batches of feature level 5 have a resend time.
    if (times.hasResendTimeMillis()) {
      raiseMaxAcceptedEventTime(times, acceptedRuns);
    }
    updates.clear();
    long currentMillis = computeCurrentMillis(times);
    int futureRunCount = 0;
    for (int runIndex = 0; runIndex < acceptedRuns.getRunCount(); runIndex++) {
      long timeMillis = acceptedRuns.getMaxEventTime(runIndex);
      if (timeMillis > currentMillis) {
        // A record that is dated in the future does not show how far its stream has come.
        timeMillis = acceptedRuns.getMinEventTime(runIndex);
      }
      // A run without event times has the time 0.
      if (timeMillis == 0 || !EventTimeLimits.isValid(timeMillis, times)) {
        continue;
      }
      long deadlineMillis = NO_DEADLINE;
      if (timeMillis > currentMillis) {
        futureRunCount++;
        deadlineMillis = times.getExpiryTimeMillis() + times.getIdleTimeoutMillis();
      }
      addUpdate(
          acceptedRuns.getSiteId(runIndex),
          acceptedRuns.getStreamId(runIndex),
          Math.min(timeMillis, cutTimeMillis),
          times.getExpiryTimeMillis(),
          deadlineMillis);
    }
    if (updates.getRowCount() > futureRunCount) {
      futureSinceMillis = OptionalLong.empty();
    } else if (futureRunCount > 0) {
      addFutureBatch(cutTimeMillis, times);
    }
    redirectUntrackedUpdates();
    applyUpdates();
    samples.addSample(times, latestEventTimeMillis);
  }

  /**
   * Keeps the streams of a batch's excluded runs active, because new records may wait behind a
   * rewind. A resend advances no stream.
   */
  public void addResends(long cutTimeMillis, BatchTimes times, RunList excludedRuns) {
    updates.clear();
    for (int runIndex = 0; runIndex < excludedRuns.getRunCount(); runIndex++) {
      long timeMillis = excludedRuns.getMaxEventTime(runIndex);
      // A future-dated run would add its stream at a time that no record has reached.
      if (timeMillis != 0
          && timeMillis <= computeCurrentMillis(times)
          && EventTimeLimits.isValid(timeMillis, times)) {
        addUpdate(
            excludedRuns.getSiteId(runIndex),
            excludedRuns.getStreamId(runIndex),
            Math.min(timeMillis, cutTimeMillis),
            times.getExpiryTimeMillis(),
            NO_DEADLINE);
      }
    }
    redirectUntrackedUpdates();
    reserveRowIndexes();
    streams.findOrAddRows(updates, rowIndexes);
    RowStore rows = streams.getRows();
    for (int index = 0; index < updates.getRowCount(); index++) {
      if (rows.getLong(EVENT_TIME, rowIndexes[index]) == 0) {
        rows.setLong(EVENT_TIME, rowIndexes[index], updates.getLong(EVENT_TIME, index));
      }
      rows.setLong(LAST_ACTIVE, rowIndexes[index], times.getExpiryTimeMillis());
    }
  }

  /**
   * Returns the watermark of a batch with {@code times}, or nothing before the first event time.
   *
   * @param stallMillis the part of a stream's lag that the cluster may have caused
   */
  public Optional<Watermark> computeWatermark(BatchTimes times, long stallMillis) {
    if (latestEventTimeMillis == Long.MIN_VALUE) {
      return Optional.empty();
    }
    RowStore rows = streams.getRows();
    long slowestMillis = latestEventTimeMillis;
    int slowestRow = RowHashTable.ABSENT;
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (rows.getLong(EVENT_TIME, row) < slowestMillis && !isIdle(row, times)) {
        slowestMillis = rows.getLong(EVENT_TIME, row);
        slowestRow = row;
      }
    }
    long minMillis =
        Math.min(
            latestEventTimeMillis - times.getMaxLagMillis() - stallMillis,
            samples.getEventTimeMillis(times.getExpiryTimeMillis() - times.getMaxLagMillis()));
    return Optional.of(
        new Watermark(
            Math.max(slowestMillis, minMillis),
            slowestRow == RowHashTable.ABSENT
                ? Optional.empty()
                : Optional.of(
                    new Stream(
                        rows.getLong(SITE_ID, slowestRow),
                        rows.getLong(STREAM_ID, slowestRow),
                        slowestMillis))));
  }

  /** Returns the latest event time that any stream has reached, or {@link Long#MIN_VALUE}. */
  public long getLatestEventTimeMillis() {
    return latestEventTimeMillis;
  }

  /** Returns a time that no valid record of feature level 5 exceeds, or {@link Long#MIN_VALUE}. */
  public long getMaxAcceptedEventTimeMillis() {
    return maxAcceptedEventTimeMillis;
  }

  public StreamTimesSnapshot writeSnapshot() {
    StreamTimesSnapshot.Builder snapshot =
        StreamTimesSnapshot.newBuilder().setLatestEventTimeMillis(latestEventTimeMillis);
    RowStore rows = streams.getRows();
    for (int row = 0; row < rows.getRowCount(); row++) {
      snapshot
          .addSiteIds(rows.getLong(SITE_ID, row))
          .addStreamIds(rows.getLong(STREAM_ID, row))
          .addEventTimeMillis(rows.getLong(EVENT_TIME, row))
          .addLastActiveMillis(rows.getLong(LAST_ACTIVE, row))
          .addFutureDeadlineMillis(rows.getLong(FUTURE_DEADLINE, row));
    }
    samples.writeSnapshot(snapshot);
    if (maxAcceptedEventTimeMillis != Long.MIN_VALUE) {
      snapshot.setMaxAcceptedEventTimeMillis(maxAcceptedEventTimeMillis);
    }
    futureSinceMillis.ifPresent(snapshot::setFutureSinceMillis);
    return snapshot.build();
  }

  /** Fills this empty table from {@code snapshot}. */
  public void readSnapshot(StreamTimesSnapshot snapshot) {
    int streamCount = snapshot.getSiteIdsCount();
    boolean hasDeadlines = snapshot.getFutureDeadlineMillisCount() > 0;
    if (snapshot.getStreamIdsCount() != streamCount
        || (hasDeadlines && snapshot.getFutureDeadlineMillisCount() != streamCount)
        || snapshot.getEventTimeMillisCount() != streamCount
        || snapshot.getLastActiveMillisCount() != streamCount) {
      throw new MalformedDataException(
          "every list of stream_times must have streamCount=%d elements".formatted(streamCount));
    }
    for (int index = 0; index < streamCount; index++) {
      addUpdate(
          snapshot.getSiteIds(index),
          snapshot.getStreamIds(index),
          snapshot.getEventTimeMillis(index),
          snapshot.getLastActiveMillis(index),
          hasDeadlines ? snapshot.getFutureDeadlineMillis(index) : NO_DEADLINE);
    }
    applyUpdates();
    samples.readSnapshot(snapshot);
    if (snapshot.hasMaxAcceptedEventTimeMillis()) {
      maxAcceptedEventTimeMillis = snapshot.getMaxAcceptedEventTimeMillis();
    }
    if (snapshot.hasFutureSinceMillis()) {
      futureSinceMillis = OptionalLong.of(snapshot.getFutureSinceMillis());
    }
    if (snapshot.hasLatestEventTimeMillis()) {
      latestEventTimeMillis = snapshot.getLatestEventTimeMillis();
    }
  }

  /** A run with invalid times can also have valid ones, up to the limit. */
  private void raiseMaxAcceptedEventTime(BatchTimes times, RunList runs) {
    long limitMillis = times.getMaxEventTimeMillis();
    long maxMillis = maxAcceptedEventTimeMillis;
    for (int runIndex = 0; runIndex < runs.getRunCount(); runIndex++) {
      if (runs.computeEventTimeLowerBound(runIndex) <= limitMillis) {
        maxMillis = Math.max(maxMillis, Math.min(runs.getMaxEventTime(runIndex), limitMillis));
      }
    }
    maxAcceptedEventTimeMillis = maxMillis;
  }

  /** Follows plan time once all input has been dated in the future for the idle timeout. */
  private void addFutureBatch(long cutTimeMillis, BatchTimes times) {
    long sinceMillis = futureSinceMillis.orElse(times.getExpiryTimeMillis());
    futureSinceMillis = OptionalLong.of(sinceMillis);
    if (times.getExpiryTimeMillis() - sinceMillis >= times.getIdleTimeoutMillis()) {
      latestEventTimeMillis = cutTimeMillis;
    }
  }

  /** Removes the idle streams, and the times after a plan time that was reset. */
  private void removeStreams(long cutTimeMillis, BatchTimes times) {
    if (latestEventTimeMillis > cutTimeMillis) {
      latestEventTimeMillis = Long.MIN_VALUE;
      samples.clear();
    }
    for (int row = streams.getRowCount() - 1; row >= 0; row--) {
      if (isIdle(row, times) || streams.getRows().getLong(EVENT_TIME, row) > cutTimeMillis) {
        streams.removeRow(row);
      }
    }
  }

  private boolean isIdle(int row, BatchTimes times) {
    return times.getExpiryTimeMillis() - streams.getRows().getLong(LAST_ACTIVE, row)
        >= times.getIdleTimeoutMillis();
  }

  private void addUpdate(
      long siteId, long streamId, long eventTimeMillis, long activeMillis, long deadlineMillis) {
    int index = updates.addRows(1);
    updates.setLong(SITE_ID, index, siteId);
    updates.setLong(STREAM_ID, index, streamId);
    updates.setLong(EVENT_TIME, index, eventTimeMillis);
    updates.setLong(LAST_ACTIVE, index, activeMillis);
    updates.setLong(FUTURE_DEADLINE, index, deadlineMillis);
  }

  /** Gives the updates of the new streams that do not fit the key of their batch's shared row. */
  private void redirectUntrackedUpdates() {
    if (streams.getRowCount() + updates.getRowCount() <= MAX_STREAM_COUNT) {
      return;
    }
    reserveRowIndexes();
    streams.findRows(updates, rowIndexes);
    int freeRowCount = MAX_STREAM_COUNT - streams.getRowCount();
    for (int index = 0; index < updates.getRowCount(); index++) {
      if (rowIndexes[index] == RowHashTable.ABSENT && freeRowCount-- <= 0) {
        updates.setLong(SITE_ID, index, UNTRACKED_SITE_ID);
        updates.setLong(STREAM_ID, index, updates.getLong(LAST_ACTIVE, index));
      }
    }
  }

  private void reserveRowIndexes() {
    if (rowIndexes.length < updates.getRowCount()) {
      rowIndexes = new int[2 * updates.getRowCount()];
    }
  }

  private void applyUpdates() {
    reserveRowIndexes();
    streams.findOrAddRows(updates, rowIndexes);
    RowStore rows = streams.getRows();
    for (int index = 0; index < updates.getRowCount(); index++) {
      int row = rowIndexes[index];
      long timeMillis = updates.getLong(EVENT_TIME, index);
      long previousMillis = rows.getLong(EVENT_TIME, row);
      long activeMillis = updates.getLong(LAST_ACTIVE, index);
      long deadlineMillis = updates.getLong(FUTURE_DEADLINE, index);
      boolean followsFutureRun = rows.getLong(FUTURE_DEADLINE, row) != NO_DEADLINE;
      if (followsFutureRun && deadlineMillis != NO_DEADLINE) {
        deadlineMillis = rows.getLong(FUTURE_DEADLINE, row);
      }
      boolean showsProgress = deadlineMillis == NO_DEADLINE || activeMillis >= deadlineMillis;

      // A new row has the time 0.
      if (previousMillis == 0) {
        rows.setLong(EVENT_TIME, row, timeMillis);
      } else if (updates.getLong(SITE_ID, index) == UNTRACKED_SITE_ID) {
        rows.setLong(EVENT_TIME, row, Math.min(previousMillis, timeMillis));
      } else if (showsProgress && (followsFutureRun || timeMillis > previousMillis)) {
        // After a future-dated run, previousMillis may be a plan time that no record has reached.
        rows.setLong(EVENT_TIME, row, timeMillis);
      }
      rows.setLong(LAST_ACTIVE, row, activeMillis);
      rows.setLong(FUTURE_DEADLINE, row, deadlineMillis);
      if (showsProgress) {
        latestEventTimeMillis = Math.max(latestEventTimeMillis, timeMillis);
      }
    }
  }

  /** Returns the latest event time that does not count as future-dated. */
  private static long computeCurrentMillis(BatchTimes times) {
    return Math.min(
        times.getLatestArrivalMillis() + EventTimeLimits.CLOCK_TOLERANCE_MILLIS,
        times.getMaxEventTimeMillis());
  }
}
