package io.tallystream.api.job;

import io.tallystream.api.data.JobSchemas;

/**
 * A stream processing program: a public class with a public constructor without parameters.
 *
 * <p>Every function of the pipeline must be deterministic and thread-safe, because lost results are
 * recomputed. Functions read time from {@link Row#getBatchContext}, never from a clock.
 */
public interface Job {
  /** Describes the computation. Called on every node, and again when the parameters change. */
  Pipeline definePipeline(JobParameters parameters);

  /**
   * Called before a running cluster switches to {@code next}.
   *
   * @throws IllegalArgumentException to refuse the change
   */
  default void checkParameterChange(JobParameters current, JobParameters next) {}

  /** Returns the schemas of the pipeline with default parameters; parameters cannot change them. */
  default JobSchemas getSchemas() {
    return definePipeline(JobParameters.EMPTY).getSchemas();
  }
}
