package io.tallystream.coordinator.status;

import com.google.protobuf.ByteString;
import io.tallystream.coordinator.status.ClusterStatus.AlarmStatus;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.RunList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The stored records, resends included, that the leader knows of and that no batch up to {@code
 * publishedBatch} covers. Immutable, so it can be counted off the event loop.
 *
 * @param lastVersion1Batch the last batch that release 0.1 planned, or 0
 * @param alarms those about acknowledged records that these may omit
 */
public record PendingRecords(
    long publishedBatch,
    long lastVersion1Batch,
    List<ByteString> encodedRuns,
    List<FrameRange> resends,
    List<AlarmStatus> alarms) {
  public SortedMap<Long, Long> countBySite() {
    SortedMap<Long, Long> counts = new TreeMap<>();
    for (ByteString encoded : encodedRuns) {
      RunList runs = RunList.decodeRuns(encoded);
      for (int run = 0; run < runs.getRunCount(); run++) {
        counts.merge(runs.getSiteId(run), runs.getCount(run), Long::sum);
      }
    }
    resends.forEach(records -> counts.merge(records.siteId(), (long) records.count(), Long::sum));
    return counts;
  }
}
