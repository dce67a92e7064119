package io.tallystream.protocol;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.SplitOutcomes;
import io.tallystream.table.RowHashTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Settles the outcome of the records whose rows went to several partitions. No reducer or shard
 * sees such a record whole, so the control totals count it as processed, each reducer that rejects
 * or filters its part lists it in {@code PartitionOutput.split_records}, and the leader logs the
 * outcome with the publish intent.
 */
public final class SplitRecords {
  /** What a partition did with its rows of a record, unless it applied them all. */
  public enum PartOutcome {
    FILTERED(0),
    REJECTED(1),
    /** Listed as a reject, but counted in some of its windows. */
    PARTLY_COUNTED(2);

    private final int code;

    PartOutcome(int code) {
      this.code = code;
    }
  }

  /** A record is identified within its batch by {@code rangeIndex << 32 | recordIndex}. */
  public static final Schema SCHEMA =
      Schema.of(
          Field.ofInteger("record", 0, Long.MAX_VALUE),
          JobSchemas.SITE_ID,
          Field.ofInteger("part_count"),
          Field.ofInteger("outcome", 0, 2));

  private static final int RECORD_FIELD = 0;
  private static final int SITE_FIELD = 1;
  private static final int PART_COUNT_FIELD = 2;
  private static final int OUTCOME_FIELD = 3;

  private SplitRecords() {}

  /** Appends one partition's part of a record to {@code parts}, which has {@link #SCHEMA}. */
  public static void appendPart(
      Columns parts, long record, long siteId, int partCount, PartOutcome outcome) {
    int rowIndex = parts.addRows(1);
    parts.setLong(RECORD_FIELD, rowIndex, record);
    parts.setLong(SITE_FIELD, rowIndex, siteId);
    parts.setLong(PART_COUNT_FIELD, rowIndex, partCount);
    parts.setLong(OUTCOME_FIELD, rowIndex, outcome.code);
  }

  /**
   * Returns the outcomes. A record is rejected if any of its parts is, and filtered if all are.
   *
   * @param partitionParts one batch's {@code split_records} of all partitions
   */
  public static SplitOutcomes settleRecords(List<EncodedRows> partitionParts) {
    Columns parts = new Columns(SCHEMA, 0);
    partitionParts.forEach(encoded -> RowCodec.appendRows(encoded, parts));
    RowHashTable records = new RowHashTable(Schema.of(SCHEMA.getField(RECORD_FIELD)), 1);
    int[] recordRows = new int[parts.getRowCount()];
    records.findOrAddRows(parts, recordRows);
    int[] partRows = new int[records.getRowCount()];
    int[] uncountedPartCounts = new int[records.getRowCount()];
    BitSet rejectedRecords = new BitSet();
    for (int partRow = 0; partRow < recordRows.length; partRow++) {
      long outcome = parts.getLong(OUTCOME_FIELD, partRow);
      partRows[recordRows[partRow]] = partRow;
      uncountedPartCounts[recordRows[partRow]] +=
          outcome == PartOutcome.PARTLY_COUNTED.code ? 0 : 1;
      if (outcome != PartOutcome.FILTERED.code) {
        rejectedRecords.set(recordRows[partRow]);
      }
    }
    Map<Long, SplitOutcomes.Site.Builder> sites = new TreeMap<>();
    List<BitSet> uncountedByRange = new ArrayList<>();
    for (int recordRow = 0; recordRow < partRows.length; recordRow++) {
      int partRow = partRows[recordRow];
      boolean rejected = rejectedRecords.get(recordRow);
      boolean uncounted =
          uncountedPartCounts[recordRow] == parts.getLong(PART_COUNT_FIELD, partRow);
      if (rejected || uncounted) {
        SplitOutcomes.Site.Builder site =
            sites.computeIfAbsent(
                parts.getLong(SITE_FIELD, partRow),
                siteId -> SplitOutcomes.Site.newBuilder().setSiteId(siteId));
        site.setRejectedCount(site.getRejectedCount() + (rejected ? 1 : 0))
            .setFilteredCount(site.getFilteredCount() + (rejected ? 0 : 1));
      }
      if (rejected && uncounted) {
        addRecord(parts.getLong(RECORD_FIELD, partRow), uncountedByRange);
      }
    }
    SplitOutcomes.Builder outcomes = SplitOutcomes.newBuilder();
    sites.values().forEach(outcomes::addSites);
    uncountedByRange.forEach(
        bits -> outcomes.addUncountedRecords(ByteString.copyFrom(bits.toByteArray())));
    return outcomes.build();
  }

  /**
   * Returns the indexes of the records that are in no total, among a partition's rejects of a part.
   * Its output lists those in the order of the plan.
   */
  public static BitSet findUncountedRejects(EncodedRows partitionParts, SplitOutcomes outcomes) {
    Columns parts = new Columns(SCHEMA, 0);
    RowCodec.appendRows(partitionParts, parts);
    long[] records =
        IntStream.range(0, parts.getRowCount())
            .filter(row -> parts.getLong(OUTCOME_FIELD, row) != PartOutcome.FILTERED.code)
            .mapToLong(row -> parts.getLong(RECORD_FIELD, row))
            .sorted()
            .toArray();
    BitSet uncounted = new BitSet();
    for (int index = 0; index < records.length; index++) {
      int rangeIndex = (int) (records[index] >>> 32);
      int recordIndex = (int) records[index];
      ByteString bits =
          rangeIndex < outcomes.getUncountedRecordsCount()
              ? outcomes.getUncountedRecords(rangeIndex)
              : ByteString.EMPTY;
      uncounted.set(
          index,
          recordIndex / 8 < bits.size()
              && (bits.byteAt(recordIndex / 8) >> (recordIndex % 8) & 1) != 0);
    }
    return uncounted;
  }

  private static void addRecord(long record, List<BitSet> recordsByRange) {
    int rangeIndex = (int) (record >>> 32);
    while (recordsByRange.size() <= rangeIndex) {
      recordsByRange.add(new BitSet());
    }
    recordsByRange.get(rangeIndex).set((int) record);
  }
}
