package io.tallystream.engine.testkit;

import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import java.time.Instant;

/** Gives a {@link JobTester} the jobs and plans that only an upgraded cluster has. */
public final class EarlierReleases {
  private EarlierReleases() {}

  /** Returns a tester for a running job, which a new cluster may refuse. */
  public static JobTester resumeJob(Pipeline pipeline, Instant startTime) {
    return new JobTester(parameters -> pipeline, startTime, JobParameters.EMPTY);
  }

  public static JobTester setPlanVersion(JobTester tester, int planVersion) {
    tester.setPlanVersion(planVersion);
    return tester;
  }
}
