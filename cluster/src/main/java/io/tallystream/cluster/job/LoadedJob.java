package io.tallystream.cluster.job;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;

/** One version of a job, with the pipeline that its parameters define. */
public record LoadedJob(String name, Job job, JobParameters parameters, Pipeline pipeline) {
  public JobSchemas getSchemas() {
    return pipeline.getSchemas();
  }
}
