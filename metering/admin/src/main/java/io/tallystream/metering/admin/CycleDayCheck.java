package io.tallystream.metering.admin;

import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cluster.admin.job.LookupTableReader;
import io.tallystream.cluster.admin.job.LookupTableUpload;
import io.tallystream.engine.DistinctKeys;
import io.tallystream.metering.CycleDayChanges;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Refuses a load of undated cycle days that would bill in a period that a subscriber never had. */
final class CycleDayCheck implements LookupTableUpload.ChangeCheck {
  private static final int SUBSCRIBER_ID = 0;
  private static final int CYCLE_DAY = 1;

  private final CycleDayUpload.TotalsReader totals;
  private final LookupTableReader loadedChanges;
  private final Set<Long> datedSubscriberIds;
  private final boolean retroactive;
  private final ByteWriter loadedDays = new ByteWriter(64);

  /**
   * The loaded rows whose day differs from the present one, which is 1 for an unlisted subscriber.
   */
  private final BitSet changedRows = new BitSet();

  private final Long2IntMap deletedDays = new Long2IntOpenHashMap();

  /**
   * Creates the check of one load.
   *
   * @param datedSubscriberIds the subscribers for which the file has a dated row, once it is read
   */
  CycleDayCheck(
      CycleDayUpload.TotalsReader totals,
      LookupTableReader loadedChanges,
      Set<Long> datedSubscriberIds,
      boolean retroactive) {
    this.totals = totals;
    this.loadedChanges = loadedChanges;
    this.datedSubscriberIds = datedSubscriberIds;
    this.retroactive = retroactive;
  }

  /** Must be called for each loaded row, in order. */
  void addLoadedRow(Columns rows, int rowIndex) {
    changedRows.set(loadedDays.asSlice().length(), getDay(rows, rowIndex) != 1);
    loadedDays.writeByte(getDay(rows, rowIndex));
  }

  boolean hasChangedRows() {
    return !changedRows.isEmpty() || !deletedDays.isEmpty();
  }

  /** A dated row says nothing about the time before its date. */
  @Override
  public boolean isRetained(Columns presentRows, int presentIndex) {
    return datedSubscriberIds.contains(presentRows.getLong(SUBSCRIBER_ID, presentIndex));
  }

  @Override
  public void checkChange(Columns presentRows, int presentIndex, int loadedIndex) {
    byte presentDay = getDay(presentRows, presentIndex);
    changedRows.set(loadedIndex, presentDay != loadedDays.asSlice().array()[loadedIndex]);
    if (changedRows.get(loadedIndex) && !retroactive) {
      throw createChangeError(
          presentRows.getLong(SUBSCRIBER_ID, presentIndex), presentDay, loadedIndex);
    }
  }

  @Override
  public void recordDeletion(Columns presentRows, int presentIndex) {
    if (getDay(presentRows, presentIndex) != 1 && !retroactive) {
      deletedDays.put(
          presentRows.getLong(SUBSCRIBER_ID, presentIndex), getDay(presentRows, presentIndex));
    }
  }

  @Override
  public NavigableMap<Long, Long> checkKeys(DistinctKeys loadedKeys) throws IOException {
    if (retroactive) {
      loadedChanges.readRows(rows -> checkNotOverridden(rows, loadedKeys.findKeys(rows)));
    } else if (hasChangedRows()) {
      totals.readTotals(rows -> checkNotBilled(rows, loadedKeys.findKeys(rows)));
    }
    NavigableMap<Long, Long> guards = new TreeMap<>();
    deletedDays
        .keySet()
        .longStream()
        .forEach(subscriberId -> guards.put(subscriberId, (long) Integer.MIN_VALUE));
    return guards;
  }

  /**
   * Returns the subscribers of {@code tableRows} that keep their day although the load added or
   * deleted them.
   */
  List<String> listUnchangedSubscribers(Columns tableRows, int[] loadedIndexes) {
    return IntStream.range(0, loadedIndexes.length)
        .filter(
            rowIndex ->
                (isChanged(loadedIndexes[rowIndex]) && getDay(tableRows, rowIndex) == 1)
                    || deletedDays.containsKey(tableRows.getLong(SUBSCRIBER_ID, rowIndex)))
        .mapToObj(rowIndex -> Digits.decodeDigits(tableRows.getLong(SUBSCRIBER_ID, rowIndex)))
        .toList();
  }

  private void checkNotOverridden(Columns changeRows, int[] loadedIndexes) {
    int changesField = changeRows.getSchema().getFieldIndex(CycleDayChanges.CHANGES.name());
    for (int rowIndex = 0; rowIndex < loadedIndexes.length; rowIndex++) {
      long subscriberId = changeRows.getLong(SUBSCRIBER_ID, rowIndex);
      if (isChanged(loadedIndexes[rowIndex]) && !datedSubscriberIds.contains(subscriberId)) {
        throw new MalformedDataException(
            "nothing was changed, because subscriber_id=%s has the dated changes \"%s\", and a row without an effective_date sets only the day before them; list those dates in the file too, each with the cycle_day that applies from it"
                .formatted(
                    Digits.decodeDigits(subscriberId),
                    changeRows.getString(changesField, rowIndex)));
      }
    }
  }

  private void checkNotBilled(Columns totalRows, int[] loadedIndexes) {
    for (int rowIndex = 0; rowIndex < loadedIndexes.length; rowIndex++) {
      long subscriberId = totalRows.getLong(SUBSCRIBER_ID, rowIndex);
      if (isChanged(loadedIndexes[rowIndex])) {
        throw createChangeError(subscriberId, 1, loadedIndexes[rowIndex]);
      }
      if (deletedDays.containsKey(subscriberId)) {
        throw new MalformedDataException(
            "nothing was changed, because the file lacks subscriber_id=%s, which has totals by cycle_day=%d; keep its row, or use --retroactive to bill any late record of a deleted subscriber by day 1"
                .formatted(Digits.decodeDigits(subscriberId), deletedDays.get(subscriberId)));
      }
    }
  }

  private boolean isChanged(int loadedIndex) {
    return loadedIndex >= 0 && changedRows.get(loadedIndex);
  }

  private MalformedDataException createChangeError(
      long subscriberId, int presentDay, int loadedIndex) {
    return new MalformedDataException(
        "nothing was changed, because the file changes cycle_day of subscriber_id=%s from %d to %d without an effective_date, which would bill late records in a period that the subscriber never had; give the date, or use --retroactive if the day so far was wrong"
            .formatted(
                Digits.decodeDigits(subscriberId),
                presentDay,
                loadedDays.asSlice().array()[loadedIndex]));
  }

  private static byte getDay(Columns rows, int rowIndex) {
    return (byte) Math.max(1, rows.getLong(CYCLE_DAY, rowIndex));
  }
}
