package io.tallystream.engine;

import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.protocol.proto.JobVersion;
import java.util.function.Function;

/** Turns a job into the form that workers execute. */
public final class JobCompiler {
  private JobCompiler() {}

  /** Compiles a job that starts with default parameters and whose code never changes. */
  public static CompiledJob compileJob(Job job, int partitionCount) {
    return compileVersions(
        job.definePipeline(JobParameters.EMPTY),
        version -> job.definePipeline(JobVersions.getParameters(version)),
        partitionCount);
  }

  /**
   * Compiles a job whose later versions are resolved when a batch's header names them.
   *
   * @param initial version 0
   * @param resolver called from any thread
   */
  public static CompiledJob compileVersions(
      Pipeline initial, Function<JobVersion, Pipeline> resolver, int partitionCount) {
    return new VersionedJob(new Program(initial, 0, partitionCount), resolver);
  }
}
