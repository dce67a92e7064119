package io.tallystream.benchmarks;

import io.tallystream.benchmarks.traffic.RunPlan;
import io.tallystream.benchmarks.traffic.TrafficModel;
import io.tallystream.benchmarks.workload.Workload;
import io.tallystream.benchmarks.workload.WorkloadParser;
import java.time.Instant;
import java.util.List;

/** A small workload that tests vary by overriding fields. */
public final class TestWorkloads {
  public static final long STREAM_ID = 500;
  public static final long EVENT_TIME = Instant.parse("2027-01-31T23:59:55Z").toEpochMilli();

  private static final String BASE_JSON =
      """
      {"sites": 20, "subscribers": 1000, "subscriber_zipf_exponent": 0.5, "site_zipf_exponent": 0.75,
       "phases": [{"duration_s": 2, "records_per_s": 500, "subscriber_order": "sweep", "warmup": true},
                  {"duration_s": 8, "records_per_s": 1000}]}
      """;

  private TestWorkloads() {}

  public static Workload parseWorkload(String overrideJson) {
    return WorkloadParser.parseWorkload(BASE_JSON, List.of(overrideJson));
  }

  public static TrafficModel createModel(String overrideJson) {
    Workload workload = parseWorkload(overrideJson);
    return new TrafficModel(
        new RunPlan(workload.traffic(), workload.faults(), STREAM_ID, EVENT_TIME));
  }
}
