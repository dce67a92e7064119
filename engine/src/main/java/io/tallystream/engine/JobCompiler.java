package io.tallystream.engine;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;

/** Turns a job into the form that workers execute. */
public final class JobCompiler {
  private JobCompiler() {}

  /** Throws {@link IllegalArgumentException} if workers could not run {@code pipeline}. */
  public static void checkPipeline(Pipeline pipeline) {
    new Program(pipeline, 0, pipeline.listStages().size()).createTasks();
  }

  /** Compiles a job that starts with default parameters and whose code never changes. */
  public static CompiledJob compileJob(Job job, int partitionCount) {
    return compileVersions(
        job.definePipeline(JobParameters.EMPTY),
        (version, jar) -> job.definePipeline(JobVersions.getParameters(version)),
        partitionCount);
  }

  /**
   * Compiles one version of a job, which then runs whatever version a header names.
   *
   * @param initialInputFieldCount the number of input fields of version 0
   */
  public static CompiledJob compileVersion(
      Pipeline pipeline, int initialInputFieldCount, int partitionCount) {
    JobSchemas schemas = pipeline.getSchemas();
    Schema input = schemas.inputSchema();
    JobSchemas stored =
        schemas
            .evolveSchemas(
                new Schema(input.fields().subList(0, initialInputFieldCount)),
                schemas.outputSchema())
            .evolveSchemas(input, schemas.outputSchema());
    return new VersionedJob(
        new Program(pipeline, stored, 0, partitionCount), (version, jar) -> pipeline);
  }

  /**
   * Compiles a job whose later versions are resolved when a batch's header names them.
   *
   * @param initial version 0
   */
  public static CompiledJob compileVersions(
      Pipeline initial, JobResolver resolver, int partitionCount) {
    return new VersionedJob(new Program(initial, 0, partitionCount), resolver);
  }
}
