package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.JobSamples;
import java.util.List;

/** The alarms that the job's code may cause, and that a replan may therefore end. */
public final class JobAlarms {
  private static final String JOB_NEXT_STEP =
      "If the batch stays unpublished, correct the job and run `tally job upgrade --job-jar FILE`, which reruns it.";

  public static final AlarmType JOB_ERROR = new AlarmType("job_error", JOB_NEXT_STEP);

  public static final AlarmType JOB_FAILS_WIDELY =
      new AlarmType(
          "job_fails_widely",
          "Correct the job and run `tally job upgrade --job-jar FILE`, which reruns the batch.");

  public static final AlarmType SCREENING_UNAVAILABLE =
      new AlarmType(
          "screening_unavailable",
          "Restart this worker if its JDK was updated or removed. Otherwise correct the error.");

  public static final AlarmType CHECKSUM_CONFLICT =
      new AlarmType(
          "checksum_conflict",
          "Correct the job or remove the faulty worker. Then run `tally job upgrade --job-jar FILE`, or `tally job upgrade --job NAME` for unchanged code, which reruns unpublished batches and ends this alarm.");

  public static final AlarmType CONTROL_TOTALS = new AlarmType("control_totals", JOB_NEXT_STEP);

  public static final List<String> CODES =
      List.of(
          JOB_FAILS_WIDELY.code(),
          JOB_ERROR.code(),
          CHECKSUM_CONFLICT.code(),
          CONTROL_TOTALS.code(),
          JobSamples.MISMATCH_ALARM_CODE);

  private JobAlarms() {}

  public static String describeConflict(String detail) {
    return "Two attempts produced different output, so the job is not deterministic or a worker's memory is faulty: "
        + detail;
  }
}
