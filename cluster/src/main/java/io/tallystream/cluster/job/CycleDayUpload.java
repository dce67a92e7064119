package io.tallystream.cluster.job;

import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.engine.DistinctKeys;
import io.tallystream.formats.RowReader;
import io.tallystream.metering.CycleDayChanges;
import io.tallystream.metering.PeriodTotalsJob;
import java.io.IOException;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Loads a file of cycle days. Its rows without an {@code effective_date} go to {@link
 * PeriodTotalsJob#CYCLE_DAYS}; the others are added to the subscribers' {@link CycleDayChanges}.
 */
public final class CycleDayUpload {
  /** Reads the ledger's rows, whose first field is the subscriber. */
  public interface TotalsReader {
    void readTotals(LookupTableReader.RowConsumer consumer) throws IOException;
  }

  public static final Schema FILE_SCHEMA =
      PeriodTotalsJob.CYCLE_DAYS
          .getSchema()
          .appendFields(List.of(Field.ofDate("effective_date").asOptional()));

  private static final int SUBSCRIBER_ID = 0;
  private static final int CYCLE_DAY = 1;
  private static final int EFFECTIVE_DATE = 2;

  private final JobClient client;
  private final TotalsReader totals;
  private final RowReader file;
  private final Columns undatedRow = new Columns(FILE_SCHEMA, 1);
  private final NavigableMap<Long, NavigableMap<Long, Integer>> changesBySubscriber =
      new TreeMap<>();
  private final ByteWriter undatedDays = new ByteWriter(64);
  private long rowCount;

  /** Creates an upload of {@code file}, which has {@link #FILE_SCHEMA}. */
  public CycleDayUpload(JobClient client, TotalsReader totals, RowReader file) {
    this.client = client;
    this.totals = totals;
    this.file = file;
  }

  public static boolean isCycleDayTable(JobStatus status, String tableName) {
    return status.job().equals(PeriodTotalsJob.NAME)
        && tableName.equals(PeriodTotalsJob.CYCLE_DAYS.name());
  }

  /**
   * Sends all rows; {@code mode} applies to those without a date.
   *
   * @param retroactive whether such a row may change the day of a listed or billed subscriber
   */
  public LookupTableUpload.Result uploadRows(LookupTableUpload.Mode mode, boolean retroactive)
      throws IOException {
    String tableName = PeriodTotalsJob.CYCLE_DAYS.name();
    long version = 0;
    readUndatedRow();
    if (undatedRow.getRowCount() > 0 || changesBySubscriber.isEmpty()) {
      version =
          new LookupTableUpload(client, tableName)
              .uploadRows(new UndatedRows(), mode, retroactive ? null : new SameDayCheck())
              .version();
    }
    if (!changesBySubscriber.isEmpty()) {
      client.openTable(CycleDayChanges.TABLE.name()).readRows(this::addLoadedChanges);
      version =
          new LookupTableUpload(client, CycleDayChanges.TABLE.name())
              .uploadRows(new ChangeRows(), LookupTableUpload.Mode.MERGE)
              .version();
    }
    return new LookupTableUpload.Result(tableName, rowCount, version);
  }

  /** Collects the dated rows up to the next undated one; there is none at the end of the file. */
  private void readUndatedRow() throws IOException {
    undatedRow.clear();
    while (file.readRow(undatedRow)) {
      rowCount++;
      long effectiveDay = undatedRow.getLong(EFFECTIVE_DATE, 0);
      if (effectiveDay == 0) {
        return;
      }
      long subscriberId = undatedRow.getLong(SUBSCRIBER_ID, 0);
      if (changesBySubscriber
              .computeIfAbsent(subscriberId, absent -> new TreeMap<>())
              .put(effectiveDay, (int) Math.max(1, undatedRow.getLong(CYCLE_DAY, 0)))
          != null) {
        throw new MalformedDataException(
            "line %d repeats subscriber_id=%s, effective_date=%s; list each change once"
                .formatted(
                    file.getLineNumber(),
                    Digits.decodeDigits(subscriberId),
                    LocalDate.ofEpochDay(effectiveDay)));
      }
      undatedRow.clear();
    }
  }

  private void addLoadedChanges(Columns rows) {
    int changesField = rows.getSchema().getFieldIndex(CycleDayChanges.CHANGES.name());
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      NavigableMap<Long, Integer> changes =
          changesBySubscriber.get(rows.getLong(SUBSCRIBER_ID, rowIndex));
      if (changes != null) {
        CycleDayChanges.parseChanges(rows.getString(changesField, rowIndex))
            .forEach(changes::putIfAbsent);
      }
    }
  }

  /** Refuses an undated row that changes the day by which a subscriber is billed. */
  private final class SameDayCheck implements LookupTableUpload.ChangeCheck {
    private final BitSet listedRows = new BitSet();

    @Override
    public void checkChange(Columns presentRows, int presentIndex, int loadedIndex) {
      listedRows.set(loadedIndex);
      checkSameDay(
          presentRows.getLong(SUBSCRIBER_ID, presentIndex),
          Math.max(1, presentRows.getLong(CYCLE_DAY, presentIndex)),
          loadedIndex);
    }

    /** An unlisted subscriber with totals was billed by day 1. */
    @Override
    public void checkAdditions(DistinctKeys loadedKeys) throws IOException {
      if (listedRows.cardinality() == undatedDays.asSlice().length()) {
        return;
      }
      totals.readTotals(
          rows -> {
            int[] loadedIndexes = loadedKeys.findKeys(rows);
            for (int rowIndex = 0; rowIndex < loadedIndexes.length; rowIndex++) {
              if (loadedIndexes[rowIndex] >= 0 && !listedRows.get(loadedIndexes[rowIndex])) {
                checkSameDay(rows.getLong(SUBSCRIBER_ID, rowIndex), 1, loadedIndexes[rowIndex]);
              }
            }
          });
    }

    private void checkSameDay(long subscriberId, long presentDay, int loadedIndex) {
      int loadedDay = Math.max(1, undatedDays.asSlice().array()[loadedIndex]);
      if (presentDay != loadedDay) {
        throw new MalformedDataException(
            "nothing was changed, because the file changes cycle_day of subscriber_id=%s from %d to %d without an effective_date, which would bill late records in a period that the subscriber never had; give the date, or use --retroactive if the day so far was wrong"
                .formatted(Digits.decodeDigits(subscriberId), presentDay, loadedDay));
      }
    }
  }

  private final class UndatedRows implements RowReader {
    @Override
    public boolean readRow(Columns target) throws IOException {
      if (undatedRow.getRowCount() == 0) {
        return false;
      }
      int rowIndex = target.addRows(1);
      target.setLong(SUBSCRIBER_ID, rowIndex, undatedRow.getLong(SUBSCRIBER_ID, 0));
      target.setLong(CYCLE_DAY, rowIndex, undatedRow.getLong(CYCLE_DAY, 0));
      undatedDays.writeByte((int) undatedRow.getLong(CYCLE_DAY, 0));
      readUndatedRow();
      return true;
    }

    @Override
    public long getLineNumber() {
      return file.getLineNumber();
    }
  }

  private final class ChangeRows implements RowReader {
    private final Iterator<Map.Entry<Long, NavigableMap<Long, Integer>>> subscribers =
        changesBySubscriber.entrySet().iterator();

    @Override
    public boolean readRow(Columns target) {
      if (!subscribers.hasNext()) {
        return false;
      }
      Map.Entry<Long, NavigableMap<Long, Integer>> subscriber = subscribers.next();
      int rowIndex = target.addRows(1);
      target.setLong(SUBSCRIBER_ID, rowIndex, subscriber.getKey());
      target.setLong(1, rowIndex, subscriber.getValue().firstKey());
      target.setString(2, rowIndex, CycleDayChanges.formatChanges(subscriber.getValue()));
      return true;
    }

    @Override
    public long getLineNumber() {
      return file.getLineNumber();
    }
  }
}
