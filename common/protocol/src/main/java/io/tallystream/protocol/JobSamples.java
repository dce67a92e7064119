package io.tallystream.protocol;

/** What workers and the leader agree on about the samples of a job that two JVMs compare. */
public final class JobSamples {
  /** Batches wait for their samples until the workers have compared this many of the version. */
  public static final int TRUSTED_MATCH_COUNT = 8;

  public static final String MISMATCH_ALARM_CODE = "jvm_dependent_job";

  private JobSamples() {}
}
