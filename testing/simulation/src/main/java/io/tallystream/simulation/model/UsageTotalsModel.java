package io.tallystream.simulation.model;

import io.tallystream.api.job.Job;
import io.tallystream.metering.UsageTotalsJob;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.simulation.workload.SentRecord;
import java.util.List;

/** The model of {@code usage-totals}. */
public final class UsageTotalsModel implements JobModel {
  private final UsageSums sums = new UsageSums();

  @Override
  public Job getJob() {
    return new UsageTotalsJob();
  }

  @Override
  public void applyBatch(BatchHeader header, List<SentRecord> records, ExpectedOutput output) {
    sums.getBilledKeys()
        .takeReversedRecords(header)
        .forEach(record -> sums.subtractUsage(record.key(), record.usage(), output));
    for (SentRecord record : records) {
      if (!UsageSums.rejectIfTooLarge(record, output)) {
        sums.addRecord(List.of(record.getUsage().subscriberId()), record, output);
      }
    }
  }
}
