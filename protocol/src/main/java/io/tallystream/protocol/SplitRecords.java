package io.tallystream.protocol;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.table.RowHashTable;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Settles the outcome of the records whose rows went to several partitions. No reducer sees such a
 * record whole, so the control totals count it as processed, and each reducer that rejects or
 * filters its part lists it in {@code PartitionOutput.split_records}.
 */
public final class SplitRecords {
  /** A record is identified within its batch by {@code rangeIndex << 32 | recordIndex}. */
  public static final Schema SCHEMA =
      Schema.of(
          Field.ofInteger("record"),
          JobSchemas.SITE_ID,
          Field.ofInteger("first_partition"),
          Field.ofInteger("part_count"),
          Field.ofInteger("rejected", 0, 1));

  private static final int RECORD_FIELD = 0;
  private static final int SITE_FIELD = 1;
  private static final int FIRST_PARTITION_FIELD = 2;
  private static final int PART_COUNT_FIELD = 3;
  private static final int REJECTED_FIELD = 4;

  /** The records of one site that count as rejected or filtered instead of processed. */
  public record Outcomes(long rejectedCount, long filteredCount) {
    Outcomes add(Outcomes other) {
      return new Outcomes(rejectedCount + other.rejectedCount, filteredCount + other.filteredCount);
    }
  }

  private SplitRecords() {}

  /** Appends one partition's part of a record to {@code parts}, which has {@link #SCHEMA}. */
  public static void appendPart(
      Columns parts,
      long record,
      long siteId,
      int firstPartition,
      int partCount,
      boolean rejected) {
    int rowIndex = parts.addRows(1);
    parts.setLong(RECORD_FIELD, rowIndex, record);
    parts.setLong(SITE_FIELD, rowIndex, siteId);
    parts.setLong(FIRST_PARTITION_FIELD, rowIndex, firstPartition);
    parts.setLong(PART_COUNT_FIELD, rowIndex, partCount);
    parts.setLong(REJECTED_FIELD, rowIndex, rejected ? 1 : 0);
  }

  /**
   * Returns, ascending, the sites with a rejected part if {@code rejected}, else with a filtered
   * one.
   */
  public static List<Long> listSites(Map<Integer, EncodedRows> partsByPartition, boolean rejected) {
    Columns parts = decodeParts(partsByPartition);
    return IntStream.range(0, parts.getRowCount())
        .filter(rowIndex -> (parts.getLong(REJECTED_FIELD, rowIndex) != 0) == rejected)
        .mapToObj(rowIndex -> parts.getLong(SITE_FIELD, rowIndex))
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Returns the outcomes by site. A record is rejected if any of its parts is, and filtered if all
   * are. It is settled only with the partition of its first row, so that two shards never both
   * count it.
   *
   * @param partsByPartition one batch's {@code split_records} for every partition of a shard
   */
  public static SortedMap<Long, Outcomes> settleRecords(
      Map<Integer, EncodedRows> partsByPartition) {
    Columns parts = decodeParts(partsByPartition);
    // The values are the parts that were filtered so far, or -1 once one was rejected.
    RowHashTable records =
        new RowHashTable(
            Schema.of(SCHEMA.getField(RECORD_FIELD), Field.ofInteger("filtered_count")), 1);
    int[] recordRows = new int[parts.getRowCount()];
    records.findOrAddRows(parts, recordRows);
    SortedMap<Long, Outcomes> outcomes = new TreeMap<>();
    for (int rowIndex = 0; rowIndex < parts.getRowCount(); rowIndex++) {
      long filteredCount = records.getRows().getLong(1, recordRows[rowIndex]);
      if (filteredCount < 0
          || !partsByPartition.containsKey((int) parts.getLong(FIRST_PARTITION_FIELD, rowIndex))) {
        continue;
      }
      boolean rejected = parts.getLong(REJECTED_FIELD, rowIndex) != 0;
      records.getRows().setLong(1, recordRows[rowIndex], rejected ? -1 : filteredCount + 1);
      if (rejected || filteredCount + 1 == parts.getLong(PART_COUNT_FIELD, rowIndex)) {
        outcomes.merge(
            parts.getLong(SITE_FIELD, rowIndex),
            rejected ? new Outcomes(1, 0) : new Outcomes(0, 1),
            Outcomes::add);
      }
    }
    return outcomes;
  }

  private static Columns decodeParts(Map<Integer, EncodedRows> partsByPartition) {
    Columns parts = new Columns(SCHEMA, 0);
    partsByPartition.values().forEach(encoded -> RowCodec.appendRows(encoded, parts));
    return parts;
  }
}
