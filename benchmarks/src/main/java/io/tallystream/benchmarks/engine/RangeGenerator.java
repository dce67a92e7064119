package io.tallystream.benchmarks.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.benchmarks.traffic.RecordGenerator;
import io.tallystream.benchmarks.traffic.SendSchedule;
import io.tallystream.benchmarks.traffic.SubscriberIds;
import io.tallystream.benchmarks.workload.Traffic;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.metering.UsageRecord;
import java.util.ArrayList;
import java.util.List;

/** Cuts the records of a workload with one site into batches of equal ranges. */
final class RangeGenerator {
  private static final long EVENT_TIME_START_MILLIS = 1_799_000_000_000L;

  private final RecordGenerator generator;
  private final SubscriberIds subscriberIds;
  private final Columns records = new Columns(UsageRecord.SCHEMA, 0);
  private long nextRecordIndex;

  RangeGenerator(Traffic traffic) {
    generator = new RecordGenerator(traffic, new SendSchedule(traffic), EVENT_TIME_START_MILLIS);
    subscriberIds = new SubscriberIds(traffic);
  }

  List<TestRange> generateBatch(int recordCount, int rangeCount, int frameRecordCount) {
    List<TestRange> ranges = new ArrayList<>();
    int rangeRecordCount = recordCount / rangeCount;
    for (int rangeIndex = 0; rangeIndex < rangeCount; rangeIndex++) {
      records.clear();
      generator.generateRecords(
          0, nextRecordIndex, nextRecordIndex + rangeRecordCount, this::appendRecord);
      ranges.add(TestRange.encodeRange(rangeIndex, 0, nextRecordIndex, records, frameRecordCount));
      nextRecordIndex += rangeRecordCount;
    }
    return ranges;
  }

  private void appendRecord(int rank, long eventTime, int ratingGroup, long uplink, long downlink) {
    int rowIndex = records.addRows(1);
    records.setLong(0, rowIndex, subscriberIds.getId(rank));
    records.setLong(1, rowIndex, eventTime);
    records.setLong(2, rowIndex, ratingGroup);
    records.setLong(3, rowIndex, uplink);
    records.setLong(4, rowIndex, downlink);
  }
}
