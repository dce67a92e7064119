package io.tallystream.metering.admin;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.cluster.admin.job.LookupTableReader;
import io.tallystream.cluster.admin.job.LookupTableUpload;
import io.tallystream.cluster.job.command.JobStatus;
import io.tallystream.formats.RowReader;
import io.tallystream.metering.CycleDayChanges;
import io.tallystream.metering.PeriodTotalsJob;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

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
  private static final int MAX_NAMED_COUNT = 100;

  private final JobClient client;
  private final TotalsReader totals;
  private final RowReader file;
  private final EffectiveDateCheck dateCheck;
  private final LookupTableUpload upload;
  private final LookupTableUpload datedUpload;
  private final Columns undatedRow = new Columns(FILE_SCHEMA, 1);
  private final NavigableMap<Long, NavigableMap<Long, Integer>> changesBySubscriber =
      new TreeMap<>();

  private long rowCount;
  private boolean checksDates;

  /** Creates an upload of {@code file}, which has {@link #FILE_SCHEMA}. */
  public CycleDayUpload(JobClient client, TotalsReader totals, RowReader file) {
    this(client, totals, file, System::nanoTime);
  }

  CycleDayUpload(
      JobClient client, TotalsReader totals, RowReader file, LongSupplier monotonicNanos) {
    this.client = client;
    this.totals = totals;
    this.file = file;
    dateCheck = new EffectiveDateCheck(client);
    upload = new LookupTableUpload(client, PeriodTotalsJob.CYCLE_DAYS.name(), monotonicNanos);
    datedUpload = new LookupTableUpload(client, CycleDayChanges.TABLE.name(), monotonicNanos);
    upload.setDependentLoad(datedUpload);
  }

  public static boolean isCycleDayTable(JobStatus status, String tableName) {
    return status.job().equals(PeriodTotalsJob.NAME)
        && tableName.equals(PeriodTotalsJob.CYCLE_DAYS.name());
  }

  /**
   * Sends all rows; {@code mode} applies to those without a date.
   *
   * @param retroactive whether a row may change the day of a listed or billed subscriber
   */
  public LookupTableUpload.Result uploadRows(LookupTableUpload.Mode mode, boolean retroactive)
      throws IOException {
    try {
      return uploadTables(mode, retroactive);
    } catch (IOException | RuntimeException failure) {
      upload.abortLoad(failure);
      datedUpload.abortLoad(failure);
      throw failure;
    }
  }

  private LookupTableUpload.Result uploadTables(LookupTableUpload.Mode mode, boolean retroactive)
      throws IOException {
    checksDates = !retroactive;
    LookupTableReader loadedChanges = client.openTable(CycleDayChanges.TABLE.name());
    CycleDayCheck check =
        new CycleDayCheck(
            consumer -> readTotals(upload, consumer),
            loadedChanges,
            changesBySubscriber.keySet(),
            retroactive);
    if (retroactive) {
      upload.expectVersion(loadedChanges);
    } else {
      // The scan of the ledger cannot see the records that are planned between it and the load.
      upload.keepUsedDefaults();
    }
    readUndatedRow();
    boolean hasUndatedRows = undatedRow.getRowCount() > 0 || changesBySubscriber.isEmpty();
    if (hasUndatedRows) {
      upload.prepareLoad(new UndatedRows(check), mode, check);
    }
    long version;
    if (changesBySubscriber.isEmpty()) {
      version = upload.finishLoad();
    } else {
      prepareDatedRows();
      version = hasUndatedRows ? finishBothLoads() : datedUpload.finishLoad();
    }
    if (!retroactive) {
      checkChangesApplied(check, version);
    }
    return new LookupTableUpload.Result(upload.getTable().name(), rowCount, version);
  }

  private void readTotals(LookupTableUpload checkedUpload, LookupTableReader.RowConsumer consumer)
      throws IOException {
    // Only the keys of closed periods leave the state, and a later close ends the load.
    if (client.getStatus().parameters().containsKey(PeriodTotalsJob.CLOSED_THROUGH)) {
      checkedUpload.trackEvictedKeys();
    }
    totals.readTotals(
        rows -> {
          upload.renewLoadIfDue();
          consumer.acceptRows(rows);
        });
  }

  private void prepareDatedRows() throws IOException {
    LookupTableReader loadedChanges = client.openTable(CycleDayChanges.TABLE.name());
    readChanges(
        loadedChanges,
        changesBySubscriber,
        (changes, loaded) -> loaded.forEach(changes::putIfAbsent));
    datedUpload.expectVersion(loadedChanges);
    datedUpload.prepareLoad(new ChangeRows(), LookupTableUpload.Mode.MERGE, null);
  }

  private long finishBothLoads() {
    if (client.readFeatureLevel() >= 5) {
      return upload.finishJointLoad(datedUpload);
    }
    upload.finishLoad();
    try {
      return datedUpload.finishLoad();
    } catch (ClusterException failure) {
      throw new ClusterException(
          "any rows without an effective_date are loaded, but the file must be loaded again for the others: "
              + failure.getMessage(),
          failure);
    }
  }

  private void checkChangesApplied(CycleDayCheck check, long version) throws IOException {
    List<String> unchangedSubscribers =
        new ArrayList<>(dateCheck.listUnchangedSubscribers(version));
    if (check.hasChangedRows()) {
      client.waitUntilVisible(version);
      client
          .openTable(upload.getTable().name())
          .readRows(
              rows ->
                  unchangedSubscribers.addAll(
                      check.listUnchangedSubscribers(rows, upload.findLoadedKeys(rows))));
    }
    if (!unchangedSubscribers.isEmpty()) {
      throw new MalformedDataException(
          "%d subscribers keep their earlier cycle days, because a period was first billed while the load ran: %s; the other rows are in effect from batch %d. Give those subscribers a future effective_date, or use --retroactive"
              .formatted(
                  unchangedSubscribers.size(),
                  unchangedSubscribers.stream().limit(MAX_NAMED_COUNT).toList(),
                  version));
    }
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
    if (checksDates && !changesBySubscriber.isEmpty()) {
      dateCheck.checkChanges(consumer -> readTotals(datedUpload, consumer), changesBySubscriber);
      datedUpload.guardKeys(dateCheck.computeGuards());
    }
  }

  /**
   * Calls {@code action} with each of {@code changesBySubscriber} and its loaded changes, if any.
   */
  static void readChanges(
      LookupTableReader table,
      Map<Long, NavigableMap<Long, Integer>> changesBySubscriber,
      BiConsumer<Map<Long, Integer>, Map<Long, Integer>> action)
      throws IOException {
    table.readRows(
        rows -> {
          int changesField = rows.getSchema().getFieldIndex(CycleDayChanges.CHANGES.name());
          for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            Map<Long, Integer> changes =
                changesBySubscriber.get(rows.getLong(SUBSCRIBER_ID, rowIndex));
            if (changes != null) {
              action.accept(
                  changes, CycleDayChanges.parseChanges(rows.getString(changesField, rowIndex)));
            }
          }
        });
  }

  private final class UndatedRows implements RowReader {
    private final CycleDayCheck check;

    UndatedRows(CycleDayCheck check) {
      this.check = check;
    }

    @Override
    public boolean readRow(Columns target) throws IOException {
      if (undatedRow.getRowCount() == 0) {
        return false;
      }
      int rowIndex = target.addRows(1);
      target.setLong(SUBSCRIBER_ID, rowIndex, undatedRow.getLong(SUBSCRIBER_ID, 0));
      target.setLong(CYCLE_DAY, rowIndex, undatedRow.getLong(CYCLE_DAY, 0));
      check.addLoadedRow(undatedRow, 0);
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
