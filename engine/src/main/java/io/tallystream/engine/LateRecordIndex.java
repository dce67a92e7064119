package io.tallystream.engine;

import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.LateRecords;
import io.tallystream.protocol.proto.MissedWindows;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/** The {@code late_records} of a batch, for one partition. */
final class LateRecordIndex {
  private final Map<Integer, IntervalSet> recordKeysByWindowCount =
      new TreeMap<>(Comparator.reverseOrder());

  LateRecordIndex(BatchHeader header, int partition) {
    for (LateRecords records : header.getLateRecordsList()) {
      MissedWindows windows = records.getMissedWindows();
      if (!windows.hasPartition() || windows.getPartition() == partition) {
        long firstKey = (long) records.getRangeIndex() << 32 | records.getFirstRecordIndex();
        recordKeysByWindowCount
            .computeIfAbsent(windows.getWindowCount(), absent -> new IntervalSet())
            .addInterval(firstKey, firstKey + records.getRecordCount());
      }
    }
  }

  int getMissedWindowCount(long recordKey) {
    for (Map.Entry<Integer, IntervalSet> entry : recordKeysByWindowCount.entrySet()) {
      if (entry.getValue().containsInterval(recordKey, recordKey + 1)) {
        return entry.getKey();
      }
    }
    return 0;
  }
}
