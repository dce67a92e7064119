package io.tallystream.metering;

import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;

/** Keeps each subscriber's lifetime uplink bytes, downlink bytes and record count. */
public final class UsageTotalsJob implements Job {
  public static final String NAME = "usage-totals";

  @Override
  public Pipeline definePipeline(JobParameters parameters) {
    parameters.checkNames();
    return UsageRecord.readBillableRecords()
        .keyBy(UsageRecord.SUBSCRIBER_ID)
        .aggregate(UsageRecord.createTotals());
  }
}
