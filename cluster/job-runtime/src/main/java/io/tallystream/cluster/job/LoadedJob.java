package io.tallystream.cluster.job;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.cluster.config.ConfigurationException;

/** One version of a job, with the pipeline that its parameters define. */
public record LoadedJob(String name, Job job, JobParameters parameters, Pipeline pipeline) {
  /**
   * Refuses a new job or version with an invalid time option. One that release 0.1 ran may have it.
   */
  public void checkTimeOptions() {
    try {
      TimeOptions.parseOptions(parameters);
    } catch (IllegalArgumentException invalid) {
      throw new ConfigurationException("job=%s: %s".formatted(name, invalid.getMessage()), invalid);
    }
  }

  public JobSchemas getSchemas() {
    return pipeline.getSchemas();
  }
}
